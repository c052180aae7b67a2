# Brokers' shares

*This design, of version 0.2, was replaced by [Admission by measurement](../admission-by-measurement.md).*

**The problem.** One key could stop the venue. Admission counted transactions, while the scarce things are execution time, ledger
bytes, state and the resolver's thread. We knew from attacks on version 0.1, which `keelhaul attack` now repeats.
[The guide](../../docs/operators/overload.md) says what was built, and defines a broker's *window*, *pace* and *overrun*. This is why it was built so. *The model* below is the gateway's real code in front of a simulated cluster.

## Execution

An honest broker at half the peak has some 300 calls in flight. At the worst speed that any valid rule can have, those would take over a
second. So no reservation by `cost_max` alone both serves that broker and protects the rest.

**The first design lent on trust.** A broker's window held 10 ms of *expected* time, and opened as in TCP's slow start, up to 250,000,000 of
`cost_max`. It failed in both directions. An attacker could earn the window and then fill it with the slowest rule, which is 3 s, and one group of
16 calls was 1.9 s with nothing earned. And honest brokers paid round trips whenever a window was cold or results were slow: the venue's own trades waited
225 ms under `heavy`, and 740 ms after a disk had stalled for 150. With sites 20 ms apart the p99 was 41 ms only with the windows switched off.

| option | what became of it |
|---|---|
| abort a request that overruns a budget, as gas does | On paper only. It alone would remove the *first strike*, the stall that an attacker causes before it is found out. But sequence numbers are given out before execution, and an abort would renumber everything behind it. A budget in cost would also still leave the hundredfold range of time. |
| make the slowest rule faster | On paper only. It waits for the cache at every instruction, in native code too. |
| a fixed price for each unit of cost | On paper only. It either strangles honest brokers or lets attackers through. |
| shrink a broker's window when results are late, as TCP Vegas does | Kept only for the count of transactions. For rules it cannot tell who caused the delay. |
| a window of measured time, which is earned | the first design |
| run every request on an executor before sequencing it | It would double the executors' work, and proves nothing about a rule that reads a balance. |
| **a bound for each rule from its code, a window of that, a token bucket, and a trial for long calls only** | chosen |

Each of the four has one job.

- **The bound** adds up a rule's instructions, and takes for each loop the time of all of them over the cost of the cheapest way round. The benchmarks' rule, `stress-charge.wat`, gets 1.05 ns a unit
  in place of 12, so the 300 calls can take 100 ms, and a fixed window of 150 ms serves that broker. [The search for the slowest rule](../slowest-rule.md#a-bound-for-each-rule) checks it.
- **The window** holds whatever a broker has done before, so there is nothing to earn. The venue needs none for its rules, so the constant that widened its window a hundredfold is gone.
- **The pace** bounds sustained use. Being a rate, it does not care how long results take.
- **The trial** keeps out even the first call of a rule that its arguments make slow. The attack `sleeper` was written to defeat it, and does, so passing a trial widens nothing.

**The price** falls on rules whose code shows little: one that recurses, calls through a table or chases pointers. With such a rule at a `cost_max` of 400,000 a broker has 31
calls in flight where it could earn 625, unless the market uses the rule too. At the default, a group of two such calls is refused while the venue is busy. We chose that,
because a large honest broker with such a rule cannot be told from an attacker until it is too late.

Overrun is charged by the broker's own time in flight and never by the clock, so a failover or a pause charges nobody.

### A resend that is too large

The limit on a request used to grow with the window. So a request could be taken, get no answer, and be `too_large` at the next gateway for ever. That kept the
API's promise, which is that a request that *was applied* gives its results again: a gateway looks a request up before it refuses it, and says `unavailable` if it
cannot. But it left the broker to send pieces to learn its fate. The limit is now the same at every gateway and at all times. The exceptions are a change of rule in between,
and 16 long calls that were taken because the venue was quiet.

## A gateway's threads and bandwidth

On separate machines the worst attacks were not rules. `small-bodies` sent 500 MB a second and the others waited 3.6 s, and `modules`, of which every request is forbidden,
made them wait 225 ms. A refusal comes after the bytes have been received, and turns on a quarter of the threads bound no bytes at all. So heavy brokers now share one thread's time,
with bytes counted as time, and their sockets pause when they are ahead. That is also the share of feeds, statements and pages of the log. Strangers share another thread's time in the same way.

**A broker's feeds starved its own trading.** At first a broker had one pace, and its whole socket stood still while it was ahead of that. The independent check then saw one call in 1,882,037
take 5.13 s, and reproduced it with no fault: ten brokers read eight feeds each from the first transaction, and one of them submitted meanwhile. Of its 40 requests 21 timed out, and even the answer that said so
waited behind the feeds, for up to 6.65 s. We had bounded each wait at a second, and overlooked that a call must win the race for the pace anew at every step.

| option | |
|---|---|
| Let a call ignore the pace once it is old. | A broker with thousands of calls open would get them all served. |
| Make feeds wait until the broker has more credit than calls need. | A socket cannot tell them apart, since HTTP/2 carries both on one connection. |
| **A second pace for history, which is applied to each answer and not to the socket.** | An answer to a call is never held back, and its bytes are charged afterwards. A feed or a snapshot waits between pieces of 64 KiB. |

Only the last was built. The same 40 requests then took at most 30 ms. The price is that one broker can take two shares of a gateway, although all heavy ones together still get one thread's time.

That moved the race to the broker's statements and pages of the log, which share the second pace with its feeds. Beside the same feeds, pages took up to 4.2 s and one in seven was refused.
So a feed now stops 40 ms of credit before a call does, and the same pages took at most 40 ms.

## The ledger and the state

Equal parts of the backlog would give a broker 1/200 of it, and half the peak would not fit. A switch has the same problem with its buffer,
and we took its answer (Choudhury and Hahne's dynamic thresholds): each may hold a fraction of what is still *free*. In the model one flooder
stops at 39% of the budget and five at 76%, and the others are never refused. An outside check then found a broker with 21 bytes told
that it was over its share, when others had filled the rest. An equal part of the budget for each of 200 was no cure, as the check had few brokers. So a broker may now always hold an eighth of what the others do.

New state is counted by the engine, as balances that leave or reach 0. Counting transfers at the gateway instead could not tell dust from trade.

## Reads

Serving large reads from a copy would need a second state, or a snapshot of it. It was simpler to make them small and rare: the reader is
checked before anything is copied, a query holds 100,000 balances, and each broker gets a sixteenth of the thread.

## What the others saw

    keelhaul attack --rate 80000 --attackers 1 --seconds 3 -- --workload=close --seed=71

Eight machines of 8 cores were 2 ms apart, with 12 executors and default settings. The attackers and the honest load shared one machine and its link, on four cores each.
Each figure is [one run](../../benchmarks/results/shares) of four seconds, in which a single pause of 50 ms sets the p99. The machines were not quiet: in other runs with no attack the p99 was 61 and 95 ms.
Bold misses the target. The first column is from before much else was made faster too, and its raw results were not kept.

| p99 and longest wait in ms | the first design, at 80,000 | at 80,000, `a4ae07d` | five, at 80,000, `22f8119` |
|---|---|---|---|
| `none` |  | 32, 47 | 36, 60 |
| `flood` | 87, 140 | 44, 68 | **131, 1,089 refused** |
| `not-permitted` |  | 37, 55 | 33, 51 |
| `last-leg` |  | 30, 47 | 31, 44 |
| `decoy` |  | **73, 104** | **92, 112** |
| `two-faced` |  | 45, 80 | **57, 97** |
| `turncoat` |  | 34, 49 | 31, 55 |
| `costly-groups` |  | 20, 54 | 20, 41 |
| `slowest-rule` |  | 18, 37 | 47, 70 |
| `sleeper` |  | **250, 281** | **1163, 1237** |
| `large-instance` |  | 16, 22 | 42, 55 |
| `modules` | 225, 261 | 25, 40 | **159, 211** |
| `noise` | 69, 106 | 33, 48 | **93, 136** |
| `dust` | 51, 119 | 34, 56 | **88, 124** |
| `large-reads` |  | 44, 65 | **57, 68** |
| `scatter` | 93, 126 | **156, 239** | 50, 93 |
| `replay` | 170, 206 | 39, 59 | 30, 51 |
| `small-bodies` | 3555, 3703 | **120, 160** | **352, 418** |
| `empty-parts` | 203, 243 | **98, 147** | **260, 401** |
| `empty-submissions` | 45, 58 | 48, 86 | **136, 164** |
| `authorities` | 95, 170 | 49, 65 | 46, 71 |
| `out-of-order` | 98, 138 | **66, 110** | 43, 115 |
| `snapshots` | 53, 126 | **106, 179** | **68, 109** |
| `unread-answers` | 57, 75 | **63, 100** | **151, 172** |
| `crowd` | 136, 165 | 30, 70 | **67, 133** |

So one attacker got nobody refused, and the target held under 16 of the 24 attacks. With five it held under 10. What is left:

- **`sleeper`** got one call through, which took about twice the 120 ms that any call should. Five got 13 through. Only aborting a request in its turn would end this.
- **`decoy`** and `two-faced` pass their trials one transaction at a time, and a request holds nine of those.
- **Attacks of many connections or large bodies** still raise the p99. We did not separate what they do to a gateway from what they do to the link that they share with the honest load.
  `snapshots` with one attacker ran before strangers were paced together.
- **Five floods** once set off the shedding for overload, which refused 1,089 honest transactions.
- The venue's remedies took at most 181 ms against one attacker, and 509 ms against five, **except 2.7 s under `snapshots` with five.** They are timed in the attackers' process,
  which then had 7,680 requests open, so that figure may be the attack's own.

### The first design, on one machine

[The raw results](../../benchmarks/results/shares/attacks.txt) have every attack, with one attacker and five, at 2,000 and 80,000 a second, and against version 0.1.

| p99 and longest wait in ms, at `dc10294` | version 0.1, at 2,000 | at 2,000 | at 80,000 | five, at 80,000 |
|---|---|---|---|---|
| no attack | | 12, 59 | 10, 31 | |
| a flood of payments | 206, 239 | 47, 67 | 41, 58 | 34, 49 |
| groups that are not permitted | down | 22, 42 | | 37, 56 |
| groups that fail in their last leg | down | 19, 30 | 32, 71 | 30, 51 |
| a decoy | down | 8, 30 | 22, 50 | 20, 40 |
| a rule that turns slow at 13 | down | 37, 60 | 48, 92 | **80**, 104 |
| the same, after earning a window | | **60**, 101 | **117**, 169 | **108**, 135 |
| groups of 16 of the costliest calls | | **103**, 141 | **76**, 118 | |
| the slowest rule | | **385, 442** | | |
| the last three, with a `cost_max` of 400,000 | | at most 18, 25 | | |
| 16 pages and a full table | 1,160 missed | 7, 11 | | |
| modules; noise; dust | | 12, 21; 42, 56; 34, 52 | noise: 44, 64 | noise: 29, 49 |
| large reads | 594 missed | 10, 17 | 14, 26 | 23, 36 |

"Down" means that nearly every honest transaction was missed, and that the venue needed over 30 s to stop the attack. In this series none was missed,
and no remedy took over 152 ms. These are single runs of six seconds, with everything on one machine of 32 cores.

A second series, at `0f6427c`, came after windows were made quicker to earn. Most figures were alike, and the slowest rule cost 230 and 293 ms.
With a `cost_max` of 400,000, all four hostile rules stayed within 46 and 67 ms at 80,000 a second. But **five attackers with the rule that turns slow
now had 1,132 honest transactions missed,** with a p99 of 218 ms. We take that to be the price of the quicker start, and did not trace it.

**The other misses** are all a first strike at the default `cost_max`, after which the attacker is refused or slowed. They weigh heavily in a p99
over six seconds. A group cannot be split and must be taken, so only a lower `cost_max` cures them.

## Wrong guesses

In the second design:

- That a broker may borrow an eighth of what the market has in flight, for any rule. Its own stall swells that by 1.6 s for each second, so the bound was gone. In the model five brokers
  had 100,000 honest transactions refused. Time is now lent only for the market's own rules, or while the log is what has stalled.
- That a pace for each broker is enough. Five that each stayed under the idle share built a queue of 200 ms before any was seen to be heavy. A broker now has 6% until it is, and heavy brokers share a window too.
- That a trial which is not answered in time may as well pass. A slow call on a busy machine is just what outlasts it: two got through on real machines, for a p99 of 297 ms.
- That an empty window may take any one request. With three gateways that is three, and `sleeper` cost 342 ms. The trial's executor now lets gateways take turns.
- That an overrun is excused by as much as the others' rules took meanwhile. That is meant for the moment before a rule is compiled, but a slow call got its broker excused, and a second call through.
- That only an attacker overruns. On a starved machine two honest brokers with half the peak each were barred within 0.3 s, and had three quarters refused. Short calls now count half, and not at all among equals.

In the first:

- That a request could always make 16 calls, since a group can. The first request then did most of the harm: 157 ms at p99 for a plain loop,
  and 3.3 s for the slowest rule, on a busy machine. Now that much is taken only on a quiet venue, or once it is earned.
- That a broker may always have an eighth of what the others have in flight. Its own delay swells that, so five brokers fed on the queue
  that they caused, up to 635 ms in the model. Time is now lent so only while ten brokers are queueing.
- That the worst-case guess at a new broker's speed should fade slowly. On real machines the largest broker then spent 260 to 670 ms in its
  queue when `heavy` began, and as long after moving to another gateway. The first results now outweigh the guess.
- That a gateway's part of a window should follow the execution time that goes through it. It then doubled just when a broker's calls turned slow.
