# The status told every broker what the others were doing

**Found by** an independent test of the console, by a model.

**How it showed.** "Who uses what" showed broker 7 the backlog, new balances and execution time of broker 8.

**Cause.** `/v1/status` passed on every metric of every node, and four of the gateways' are labelled by broker.

**Fix.** A broker gets no series whose label `broker` is another's. That goes by the label, so it covers metrics yet to be added.

**Test.** `no_read_shows_a_broker_the_business_of_another`.

**Cost.** None. `/metrics` needs no key and still has these series, so it belongs behind a firewall as before.
