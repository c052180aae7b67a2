# What holds the executors in a surge, and whom admission blames

## The problem

Every minute of `national` was refused where the close picks [a bond with a costly rule](surges-of-rules.md). The executors reached only 8 to 11 cores in those seconds, while the resolvers idled.

[A patch](../experiments/surges-and-folds/README.md) repeats both surges every 10 s, and writes each node's metrics ten times a second. We ran it for 20 s at 300,000 a second on 30,000,000 accounts and 32 cores.
**Other tests took about four of those cores, so even the calm seconds were overloaded.** Trust the counts below, and no latency. Each figure is from one run, which was not checked against serial execution.

## The roofline

27% of the traffic makes calls of 1,899,000 instructions for 0.83 s, twice. At the measured 9,000 a microsecond that needs 34 cores, and natively compiled C would need 21. The smaller surge needs 7 more than usual.
No scheduling carries the first on this machine. Either its calls get cheaper, or it is answered late.

## What held them

| in the worst surge | cores |
|---|--:|
| executors | 11 |
| gateways, which spend nearly as much on refusing as on answering | 4.4 |
| the load | 4 |
| archives, resolvers and sequencers | 5 |
| other tests | about 4 |
| idle | 4 |

**The machine was full.** Four or five cores stayed idle in every second, while the busiest threads waited for one a third of the time. The kernel is started with `sched_vcpu_pack=15`, and that is 15%. We did not change it, so the link is a guess.

| we suspected | what the worst surge showed |
|---|---|
| calls that are repeated after a wrong guess | None. No read missed, nothing was fetched, and under 20 calls a second ran again. |
| hedges, and chunks that are sent twice | None: the executors ran 2.0 times the instructions that were used. |
| too few threads | 32 were there. |
| too few chunks in flight | 14 or 15 of 16 were out. A full window lasted eight threads under 5 ms, and chunks came back 2 to 20 ms later than their work. With more cores, or cheaper calls, this binds next. |

**The waste was in the calm seconds.** The lead changed 287 times in 20 s, since on a crowded machine a claim is often over 6 ms late. Each change sends some chunks twice.

## Dispatch

| change | what it gained | what it costs |
|---|---|---|
| The wait for a claim grows by 1 ms for each 20,000,000 instructions that both resolvers sent, up to 20 ms, and halves each second. | 81 changes of lead. 0.86 transactions were sent for each call that was used, against 0.91. | A leader that fails on a crowded machine is replaced up to 20 ms later. Hedges wait as before. |
| Chunks grow as far as all executors are quicker than 20,000 instructions a microsecond, up to as many times as they have threads. | The executors reached 12 to 13 cores against 11, which is within the noise. It is for calls that take far less than their cost says. | A chunk that is abandoned may be eight times as large. |
| Helpers are called by the measured time of a unit of cost, and again after each slice. | Not told from the noise, and for the same purpose. | A chunk that turns slow has one thread for its first millisecond. |

The last two were not timed apart from the first.

| not built | why |
|---|---|
| More chunks, rather than larger ones | With calls ten times as quick it would take thousands of messages a second. |
| Beginning each chunk's pass as it arrives, so that helpers never sleep between two | On a full machine others use those gaps, and a chunk's time would include its wait. |
| A wait for claims that follows the chunks' lateness | Only the sender measures that. |

## Admission

A broker was to blame if it made a quarter more calls than usual. In a surge every broker makes three times as many, so all the large ones were refused as soon as the cluster was a quarter of a second behind.

No gateway can know that a surge will end. It can know that what it holds will be answered within a second, and that the brokers have not sent more movements. So [the brokers vote](../crates/roles/gateway/src/admission/mix.rs) on how many calls a movement brings,
and a rise in that is counted as usual for all, until the backlog passes a second. Each has one vote in 100 ms, so it takes a good part of the market to move it.

These are from [the gateway's model](../crates/roles/gateway/tests/gateway/surges.rs), at 200,000 a second, of which a quarter turns to a costly rule.

| | before: refused | the longest wait, ms | now: refused | the longest wait |
|---|--:|--:|--:|--:|
| 0.83 s at 1.4 times the capacity | 34,984 | 214 | 0 | 300 |
| 0.83 s at 1.8 times | not run | | 0 | 639 |
| 0.83 s at 5.4 times | 239,320 | 1,041 | 195,715 | 519 |
| 5 s at 2.4 times | 560,242 | 233 | 563,156 | 479 |
| the largest broker alone | 25,202, all its own | 107 for the others | the same | the same |

**It costs a lasting overload its good start.** In the fourth row, 46,000 were in time in the first second, against 89,000, and the slowest refusal took 336 ms against 187.
By then nearly every broker is blamed at once. So the 190 small ones had 162,679 refused against 27,568, though as much was in time in all from the next second on.

| option | verdict |
|---|---|
| Bear every overload for a second | Not built. A market that doubles would be late as a whole, where now nine tenths of the capacity is in time. |
| Count only movements as usual | Not built. One broker could then turn all its traffic to a slow rule, and keep everybody a second behind. |
| The latest rise only | At 1.8 times it refused 74,712 just after the surge, whose calls still waited when the votes turned back. The largest rise since the last calm now counts. |
| Any rise, however small | Noise in the votes excused the lone broker's costly calls, and the others waited 367 ms. A rise must now pass three standard deviations. |
| Excuse it until requests time out | On real processes the worst surge held everybody for a second, and then refused 524,000 a second. So the backlog ends the excuse. |

## What stands in the way

- **A venue with under about 50 active brokers at a gateway** has too few votes to show a rise of a quarter, and is refused as before.
- **A venue that was never calm at its present rate** has no usual traffic to go by.
- **None of this was timed on a quiet machine.** Two later runs met so much other work that they confirmed only half of the load.
