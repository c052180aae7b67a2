# Brokers' shares

**The problem.** One key could stop the venue. Admission counted transactions, while the scarce things are execution time, ledger
bytes, state and the resolver's thread. We knew from attacks on version 0.1, which `keelhaul attack` now repeats.
[The guide](../docs/shares.md) says what was built. This is why.

## Execution

An honest broker at half the peak has some 300 calls in flight. At the worst speed that a valid rule can have, those would take over a
second. So no fixed reservation both serves that broker and protects the rest, and something has to be lent on trust.

| option | what became of it |
|---|---|
| abort a request that overruns a budget, as gas does | On paper only. Cost is deterministic, so replicas would agree. But sequence numbers are given out before execution, and an abort would renumber everything behind it. |
| run each request on an executor before sequencing it | On paper only. It adds a round trip for everybody, and the state may change before the request's turn. |
| a fixed price for each unit of cost | On paper only. Rules differ over a hundredfold in time for the same cost, so it either strangles honest brokers or lets attackers through. |
| shrink a broker's window when results are late, as TCP Vegas does | Kept only for the count of transactions. For rules it cannot tell who caused the delay, so it punishes the largest honest broker for an attack or a hiccup. |
| **measure each request's time on the resolver, and size the window by it** | chosen |

A window bounds how long others wait *behind* a broker, which a rate does not. Overrun is charged by the broker's own time in flight
and never by the clock, so a failover or a pause charges nobody.

## The ledger and the state

Equal parts of the backlog would give a broker 1/200 of it, and half the peak would not fit. A switch has the same problem with its buffer,
and we took its answer (Choudhury and Hahne's dynamic thresholds): each may hold a fraction of what is still *free*. In the model one flooder
stops at 39% of the budget and five at 76%, and the others are never refused. An outside check then found a broker with 21 bytes told
that it was over its share, when others had filled the rest. So an equal part is now always its own.

New state is counted by the engine, as balances that leave or reach 0. Counting transfers at the door instead could not tell dust from trade.

## Reads

Serving large reads from a copy would need a second state, or a snapshot of it. It was simpler to make them small and rare: the reader is
checked before anything is copied, a query holds 100,000 balances, and each broker gets a sixteenth of the thread.

## What the others saw

[The raw results](../benchmarks/results/shares/attacks.txt) have every attack, with one attacker and five, at 2,000 and 80,000 a second, and against version 0.1.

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

- That a request could always make 16 calls, since a group can. The first request then did most of the harm: 157 ms at p99 for a plain loop,
  and 3.3 s for the slowest rule, on a busy machine. Now that much is taken only on a quiet venue, or once it is earned.
- That a broker may always have an eighth of what the others have in flight. Its own delay swells that, so five brokers fed on the queue
  that they caused, up to 635 ms in the model. Time is now lent so only while ten brokers are queueing.
- That the worst-case guess at a new broker's speed should fade slowly. On real machines the largest broker then spent 260 to 670 ms in its
  queue when `heavy` began, and as long after moving to another gateway. The first results now outweigh the guess.
- That a gateway's part of a window should follow the execution time that goes through it. It then doubled just when a broker's calls turned slow.
