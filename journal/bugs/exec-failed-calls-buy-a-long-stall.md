# A broker whose earlier calls had trapped could stop the venue for 20 s, and was not struck

**Found by** an independent test of execution, by a model. After 3,000 calls that trapped at once, one request of 2,048 calls of 6 ms held another broker's payment for 19.6 s.

**Cause.** A gateway prices calls by their time, and so let all of them in. A resolver allowed each call time in proportion to its broker's usual *cost*, and a failed call costs its whole `cost_max`.
Calls that fill memory are dear and quick too, so to mend the cost of failures would not have been enough. And calls that ran on executors counted only by their cost, whatever they took.

**Fix.** A broker's *stall* is [now bounded](../../crates/roles/resolver/README.md#what-is-too-slow) at 750 ms, with no allowance and no regard to cost. It is made of processor times, which executors report for each transaction.

| how a resolver might learn the executors' times | verdict, by reasoning |
|---|---|
| Use the chunk's `busy_us`. | That is the time that passed, so a starved executor would get honest brokers struck. |
| Make that a processor time, and divide it by cost. | Slow calls of low cost would have a neighbour in the chunk blamed. It would also change prices and hedging. |
| Add a message. | It raises the version of the wire, and a node of 0.4 could no longer be upgraded while the others run. |
| **Put short entries before the traces.** | Older resolvers already skip whatever they cannot read there. |

A plain limit on time was [once rejected](../striking-slow-requests.md#what-we-got-wrong), as it may strike a large honest broker when the executors fail. It still may, if that broker alone holds up the log for 750 ms.
We chose that over 500 ms because a gateway takes a request of 200 ms, and each call runs twice.

**Test.** `a_long_stall_is_objected_to_however_much_its_brokers_calls_usually_cost` and `calls_that_stall_the_executors_are_objected_to_unless_their_number_is_now_another_brokers`, in [the strikes' tests](../../crates/roles/resolver/src/strikes/tests.rs), and the executor's `the_resolvers_are_told_what_slow_calls_took`.
With the whole venue on four shared cores, a payment sent 0.3 s after the request now waited 1.2 s, or 0.6 s after calls that filled memory. Four honest files, with calls that cost 400,000 to 8,000,000, took as long as before and were not struck.
Nobody objected in `benchmarks/starved.sh`. These are single runs.

**Cost.** Executors read the clock twice for each transaction, and send about 8 bytes for one that takes over 50 µs. During an upgrade, an older resolver must decode such chunks to compare them.

**What remains.** Calls still count at a twentieth while their rule waits for the compiler.
