# Why `anchored` and `checked` lag

## The problem

In [30 s of the burst](the-first-shards-timed.md), `anchored` went from 1 million transactions behind to 6, and `checked` to 8.6. We took that for stages that cannot keep up.

## What is the base ledger's

- **`anchored` moves once in a slot,** and is [14 to 26 s behind the seal](../docs/auditors/settlement.md#stages) at any rate. At 300,000 a second that is a sawtooth between 4.2 and 7.8 million, so 6 is no sign of trouble.
  The first sample was taken after a warm-up at a third of the rate, and so had to be smaller. Compare lags in seconds, over several slots.
- **Bodies go at 3,500 to 3,900 a second** without `overflow`. That holds up `published` and `final`, and neither of these two.

## What is ours

The referee begins a batch only once that is anchored. So it gets a slot's transactions all at once, and `checked` is a further slot behind if it is only just as fast as the venue.

[Its example](../crates/ledger/audit/examples/checking.rs), on `national` with 10,000,000 accounts and batches of 600,000, on four cores of a busy machine:

| threads | a second | µs of the processors |
|--:|--:|--:|
| 1 | 283,000 | 3.9 |
| 4, twice | 448,000 and 430,000 | 5.0 and 4.9 |
| 4, with the machine's load average at 350 | 218,000 | 6.1 |

So it follows the burst if it has about two cores, and does not follow 1,200,000 a second. On a full machine it yields to trading: in 40 s of the burst beside compilers, `anchored` ended 25 s behind, and `checked` went from 19 s behind to 36. In its first seconds it also interprets rules that it has not compiled yet, which was half of its time in a short burst.

## Why it does not use the resolver's engine

| | |
|---|---|
| It would gain little. | With runners on 4 or 16 cores, the engine's own thread took 0.88 or 0.70 µs in place of 1.04, for three times the processor time. The referee takes 2.3 µs by the clock, of which the rest is rules and hashing. |
| It would check less. | The referee exists to find a wrong root. If it planned and committed as the resolver does, a fault in that code would give both the same wrong root, and no second pass would follow. |

What would help is to overlap the three phases: tracing the next window, executing this one, and hashing the last batch. That needs a view of the state that stands still, and was not built.
Nor did we measure mirrors at these rates. A mirror and the referee each fetch about 6,000 transactions in a round trip, which bounds them at 200,000 a second from a site 30 ms away.
