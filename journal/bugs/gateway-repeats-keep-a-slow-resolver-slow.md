# Repeated reads kept a slow resolver slow

**Found by** [the full book under faults](../the-full-book-under-faults.md). An earlier test at that size had noted twenty times the messages after a stall, and had not traced them.

**How it showed.** One resolver lost its power at 200,000 a second. Eight seconds later the other fell behind, as a costly rule came in and its host stole 40% of its time. It then executed 45,000 a second, and requests were refused for 54 s: 4,900,000 in all, and 1,040,000 more were left in doubt.
Its messages had gone from 6,000 a second to 158,000.

**Cause.** A gateway looks up a request's id before it gives most refusals, and brokers keep reading, so thousands of reads were open at each. Each was sent nine times in its first second. A resolver can say which reads it has queued, but that holds back only those that it is not behind for.
The resolver made it worse. Every 8 ms it listed the queues of all 3,000 brokers for each of six gateways, and each read that came had all of its broker's looked through again, which took a ninth of its thread in one profile.

**Fix.**

- Each node is still asked once, 20 ms apart, so failover is as quick. Each read may then be repeated twice a second, and all earlier copies share 500 a second at each gateway.
- Only the 64 longest queues are announced.
- A read that waits for execution wakes nobody.

One resolver was paused, and the other got a third of its time for 6 s. Each build ran once, and the host stole more in the first run, so only the messages are a firm figure.

| | most messages a second | executed a second, at the worst | refused |
|---|--:|--:|--:|
| before | 81,000 | 82,000 | 783,020 |
| after | 17,000 | 126,000 | 186,512 |

**Wrong guesses.** We first suspected the gateways' requests for lost results, but a resolver that was still loading got as many messages, and the other sent few answers. To pause both resolvers for 3 s did not show it either: after a clean stop nothing is behind for long.

**The first version,** which the table shows, had only the shared rate. An independent test, by a model, cut a gateway off from both resolvers for a second, and over a third of 3,000 open reads then failed beside idle resolvers. With two repeats a second, a lookup is sent three times and not nine.

**Not chosen.** Never to repeat within 500 ms would be simpler, but one lost message would then cost that long on a quiet venue.

**Tests.** `a_resolver_that_answers_nothing_gets_each_read_again_within_a_second_and_few_more`, in [queued_reads.rs](../../crates/roles/gateway/tests/gateway/queued_reads.rs), and `reads_that_wait_for_execution_wake_nobody_and_only_the_longest_queues_are_announced`, in [tests.rs](../../crates/roles/resolver/src/read_service/tests.rs).

**Cost.** While thousands of reads wait, one whose copies were all lost waits up to half a second longer.
