# Open faults, as they were measured

[Known issues](../docs/known-issues.md) and [Limits](../docs/limits.md) say what an operator sees and does. These are the runs behind them that no other entry records, as they stood at `2b2a973a`.

## Failover in the simulation

Two simulated losses of a site kept their bounds only with the random draws that they had. With one more draw, a resolver's failover took 51 ms, and with three sites 20 ms apart nothing became final in 4.5 s.
With a far site 150 ms away and slots of 300 ms, the loss of a site also kept anything from becoming final for over 4.5 s.

The simulated cuts of links, losses of sites and failovers of resolvers ran with 0.4's formats, so their bounds were not shown for a new venue. The sites' tests passed once with 0.5's.

With two sites 2 ms apart and the third 30 ms away, `./test --test partial_failures site -- --nocapture` gave:

| lost | longest wait | each result from then on |
|---|--:|--:|
| the far site | 10 ms | as before |
| the near site that does not lead | 36 ms | 30 ms more |
| the leader's site | 140 ms | 30 ms more |

[A far site](a-far-site.md) has greater distances, and the run on real processes.

## Load

- Beside five hostile brokers with ordinary rules, on shared cores, the honest brokers' p99 was up to 2.2 s.
- One request of the venue's, with 128,000 calls to a rule of 10,000,000 instructions, took four executors about 30 s. Other requests failed meanwhile.
- In `national`'s burst of 300,000 a second on one machine, some feeds fell 10 s behind. Beside 100,000 a second, listing a million assets took 5 s or more.

## Clerks

- With a suspended rule, seeds 3500000001 and 3500000003 of the simulation ended with work left. They passed when given eleven minutes more.
- On shared cores, a large coupon, an allotment and instructions that fell due at once each took about twice as long as a country needs, and doubled or tripled the brokers' p99.
