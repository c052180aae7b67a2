# When the benchmark measured itself, or its neighbours

Before the large register was rebuilt, `national` only said that most transactions were late. That did not say which role to mend.
`benchmarks/national.py` now reads each thread's processor time from `/proc` in the middle of a run, and divides it by the transactions offered.

## What the first profile showed

These are three runs of 7 s at ac981341 on 32 quiet cores: 5,000,000 accounts, all the assets and brokers, the reads, 8 executors, and 100,000 a second. About half was refused.

| thread | µs for each transaction offered | mended in |
|---|---|---|
| the executors' own | 52 to 61 | [Thousands of rules](thousands-of-rules.md) |
| the gateways' ports | 41 to 46 | [Turns at being read](turns-at-being-read.md) |
| the load's own connections | 29 to 31 | below |
| the archives' statements | 12 to 28 | [History of a large book](history-of-a-large-book.md) |
| each resolver's own | 5.5 to 6.3 | [The resolver's thread](the-resolvers-thread-on-a-real-book.md) |
| the gateways' admission | under 2 | |

We had expected the resolver to come first. It was fifth. The statements' threads were so short-lived that a list of threads would have missed them, so the script also counts the time of those that have ended.

## The load's own limits

**The set-up** kept 960 transactions in flight, in requests of 80. At a round trip of 10 ms, that alone would hold the full book to over 5 minutes.
Requests are now cut by the accounts that they write, and hold up to 1,000 transactions. Loading fell from 67, 67 and 87 s to 13, 15 and 14.
That comparison also includes the state's new layout and a change to the gateways' list of rules, so we do not know this change's part.

**Each broker's sessions** now stay on one thread of the load, where they used to move among a pool's. We did not time that by itself. Afterwards the connections took 21 µs without reads, on another machine.
Their profile is flat, with a quarter in the kernel. With 3,000 brokers a message seldom holds more than one payment, so at 300,000 a second the load still needs several of the machine's cores.

**Reads of the widest accounts** were refused as too large, which flattered the venue. A session now reads the first 100,000 balances.
That at once took about a quarter of the ports' threads, and led to building large answers elsewhere.

## Two wrong guesses

We pinned each run to its own cores, and gave the compilers beside it the lowest priority. Venues that used half of their cores were still overloaded.
Linux was sharing the cores equally among terminals (`sched_autogroup_enabled`), and a priority counts only within one. So the waits that this release's other entries report from a shared machine are too long. Their processor times are less affected.

A test that restarts a local cluster failed once, and only its name was kept. We first suspected two tests that shared ports.
But a child holds a copy of every socket between its fork and its exec, so another test's `spawn` can make a node's ports seem taken, and `up` then moved the node.
A test of that race failed in 0.1 s, and `up` now waits for a node's old ports. We take that to have been the cause, without proof.
