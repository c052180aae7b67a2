# Java called a payment that never left unknown

**Found by** an independent test of the clients, by a model.

**How it showed.** Its connections were dropped in silence, as by a firewall.

**Cause.** It believed that a call had not left only with gRPC's `UNAVAILABLE`.

**Fix.** `DEADLINE_EXCEEDED` counts too.

**Test.** `a_payment_for_which_no_handshake_is_ever_answered_is_refused_and_names_each_gateway`.

**Cost.** None.
