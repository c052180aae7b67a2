# Resending safely

*The rules for resending still hold. The timings, and how a gateway finds the leader, [changed in version 0.2](routing-round-a-broken-link.md). Since 0.3 the client [does resend what is late](a-late-request-goes-twice.md).*

**The problem.** A refusal must mean that nothing was added and never will be, while leaders and gateways fail unseen. And the loss of a
gateway may cost a broker 200 ms at most.

**In the gateway: refuse only what was never sent.** Bundles are numbered in a channel, so the gateway can repeat them to any leader.
A request that has gone out ends in the log's answer or in `outcome_unknown`. While no leader is heard, new requests are held unsent,
so that after a second they can still be refused truthfully.

We first sent each overdue bundle again in its own message. The log drops a bundle that is out of turn, so on a network that reorders,
each round of resending got only the first few through. The fault test in the simulator saw `outcome_unknown` with every node well
(`cargo test -p keelhaul-gateway --test gateway faults`). Now they share a message, and a commit out of turn triggers it within 10 ms.

We also first sent all held requests at once when a leader returned. Then one gateway's youngest requests stood before the other's
oldest, and a stall of 300 ms at 80% load made a wait of 475 ms. Releasing 16 ms of arrivals every 2 ms makes it 335 ms.

**In the client: a request in doubt keeps its numbers.** After a refusal the client could keep the numbers and retry, or give them to
the next request. Only the second lets an open-loop broker shed load, and it is safe only if no attempt at those numbers can still
land. So a request whose attempt went unanswered keeps its numbers, with all before it, until its results come, even after its caller
has been told `outcome_unknown`. The gateway refuses the rest of a pipeline together with its refused head, so the numbers are free
after one round trip.

**Slow is not dead.** A timeout on answers would resend everything just when the cluster is overloaded or electing. So the client pings
every gateway every 15 ms while anything is in flight, and moves only when its gateway has been silent for 70 ms, or says that it has
lost the cluster, *and* another has been well meanwhile.

With one of two gateways paused under `keelhaul bench --workload plain --rate 80000`, nothing was refused and the longest waits in three
runs were 266, 137 and 163 ms. That was a development build on a shared machine with a load of 70 on 32 cores. We did not find the
cause of the first figure.

Later, at a load of 40, one run each: 79 ms with a gateway killed, and 138 ms with the sequencers' leader paused, with no refusal.
