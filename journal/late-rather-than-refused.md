# Late rather than refused

**The problem.** [The last design](refusing-on-evidence.md) refused somebody in 24 of 100 random honest markets, at 0.8 of their capacity. It judged overload by how far behind the cluster was,
and a slow spell of the machines leaves it just as far behind.

**The design** is in [Brokers' shares](../docs/shares.md). A broker that sends no more than it did while the venue was calm is not to blame.

## A broker whose calls turn slow

Its calls are in the log before the first of them has a result, so no gateway can stop them.
