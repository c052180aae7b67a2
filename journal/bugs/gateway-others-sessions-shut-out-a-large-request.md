# Others' idle sessions shut out a large request

**Found by** an independent test of the gateway's bounds on memory, by a model. It was a regression from [those bounds](gateway-small-bodies-take-gigabytes.md), and was never released.

**How it showed.** While five brokers kept all the sessions that they may, another's only call, 9 MB of JSON, got `overloaded` every time. So did one of six brokers that each sent 27 MB at once.

**Cause.** Parsing reserved three times the body beside the body itself. So a body of over 8 MiB needed the common pool, which idle clients can hold for good.

**Fix.** Parsing that finds no room in its broker's budget queues for 96 MiB that the gateway keeps spare. Only running work holds that, and a broker has one place in the queue.

**Rejected, untried.** A smaller factor only moves the threshold, as a body may fill a broker's own 32 MiB. Letting each broker overdraw would take 96 MiB for each.

**Test.** `a_brokers_idle_sessions_do_not_shut_out_anothers_large_request`.

**Cost.** A gateway may hold 96 MiB more. A body that has waited 1.5 s for the spare still gets `overloaded`.
