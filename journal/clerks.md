# Clerks

A clerk must know within a second that an instruction can settle, among 10,000,000 open ones and 500,000,000 balances. It may neither hold the state nor use much of the resolver's thread. [How clerks work](../crates/roles/clerk/README.md) describes what we built. The options that lost were reasoned about and not built, so their figures are estimates.

## Knowing what can settle

- **A whole copy of the state.** It is the simplest, and takes another resolver's memory for each clerk, and minutes to start.
- **Planning on the resolver.** Its state is exact, but every search and every trial of a rule would be on the one thread that all brokers wait for.
- **Polling with dry runs.** Going once through 10,000,000 takes at least 10 s of that thread.
- **Reading each fact once, and then following the writes** (chosen). Archives already serve those to executors. An instruction costs the resolver four lookups, and a blocked one costs nobody anything.

The hard part is that a read, the feed and the clerk's own transactions are each of another moment. Two rules make them agree. Nothing of the feed is applied that is later than an unanswered read or request. And an `issue` writes a difference, which may already be in what was read, so it only marks the balance to be read again.

## Finding holders

- **An index by asset** would have 400,000,000 entries, and every trade that opens a position would pay for it.
- **A scan on the resolver** takes seconds of its thread for each event.
- **Streaming a checkpoint** to the clerk moves 10 GB.
- **A scan on the executors** (chosen) is spread over the shards, and serves all waiting events in one pass. The price is that a bond with ten holders waits for a pass over the whole book.

We first meant executors to leave out those who were paid. But an asset's paid ranges are in one shard only, so the clerk follows that table.

## Two clerks

Heartbeats, or a lease from a resolver, leave both at work in a partition, and let one that wakes from a pause send a stale plan. Dividing the work between them breaks rings. The log already applies each number of a stream once, so one shared stream is an exact fence and needs no election. A clerk that is alive and stuck cannot keep the other out, either.

Two things were wrong at first. A clerk that was cut off from the gateways waited ten seconds for its receipt, though the resolver showed its number as used. And a struck request makes the stream and the sequence go back, so a clerk could wait for a transaction that never came. Reading the code found that.

## The key

The first keys name the venue, so none can be added. A key that resolvers learn from their files would let two of them differ while the files are copied out. One added through the log needs the venue's key at hand, and a recovery voids it. Trusting the gateway's word would let a stolen gateway act as a clerk.
Whatever the leader appends is the same for everybody. So sequencers check the key, and write a constant in its place.

## `init` adds no node unasked

At first it put two clerks beside the posters. The test that follows the operator's guide to the letter then failed, as its operator copies one file to each machine. So would a real one's script. The list now stays the truth, and `init` says when it has no clerk.

## Beside a suspended rule

A gateway refused a call to a suspended rule only as "too costly". So the clerk halved its request until one chain or ring was left, and set all of that one's assets aside for 32 s. That held up sound assets, outlasted the suspension, and left the clerk healthy. Seeds 3500000001 and 3500000003 ended with work undone.

The refusal now names each rule and its time, which deleted the halving and the guess. It names rules and not assets, because a gateway hears of a `set_rule` some 50 ms late, and would have had the asset set aside for ten more minutes.
We did not let clerks call a suspended rule, though they try each call first: a trial on a view that is 50 ms old does not bound the real call.

## Measurements

All are single runs on cores that other work shared, so they show faults better than speeds.

`benchmarks/clerks.py --accounts 2000000 --holders 1000000 --brokers 500 --rate 30000`, with one archive and two executors on 9 cores:

| | took | a second | full size needs | the brokers' p99 |
|---|--:|--:|--:|--:|
| the load alone | | | | 46 ms |
| a coupon to 1,000,000 holders | 5.9 s | 170,000 | 333,000 | 148 ms |
| an allotment of 500,000 orders | 6.5 s | 77,000 | 167,000 | 92 ms |
| 500,000 instructions due at once | 14.3 s | 35,000 | 56,000 | 96 ms |

So each case missed its rate there, and the p99 of 50 ms. None of the 81,579 transactions failed. The clerk's own thread took 0.5, 0.7 and 8 µs for each, which would be enough. We believe that the limit was one request in flight, on a venue whose median wait was 26 ms.

A second request in flight is no small change. It could follow the other clerk's first, if that had as many transactions, and the stream would no longer keep work from being sequenced twice.
We would first try larger ones. Each may take 8 ms of a resolver's time, and by the figures above they took about 1.3, since they shrink whenever the brokers' own work is slow. A floor of a fifth of the round trip would cover all three rates by the clerk's own estimates. It has not been measured, nor has its cost to the brokers, so it is not in.

`depository` at 10,000 a second on 300,000 accounts matched serial execution. The clerks settled 23,261 items in it, and 83 of their 4,001 transactions failed.

**Searches starved everything else.** With every trade instructed on that small book, the busiest clients ran dry, and thousands of instructions were blocked. The clerk then settled a third of the 10,000 that came each second. Searches were meant to get two fifths of its time, but they were charged by steps, and a profile showed them taking nearly all of it. They are now charged by the clock too, and pass over suppliers that can never settle. In three runs of 8 s, each with about 85,000 instructions, the clerks settled 20,098, 27,437 and 11,953 items before, and 70,728, 69,672 and 29,664 after. In the last the whole venue was slow, with a p99 of 287 ms, and the clerk fell behind again.

## What an instructed trade costs

In bare execution it is still about eight plain ones: 856 ns for each `instruct` and 1,504 for an item, against 397. The profile is flat, with finding and loading rows first. We removed a second lookup of each balance in a `settle`, and three runs in turn could not tell that from the noise.

Through a whole venue, in those same runs of a development build at 20,000 transactions a second, all nodes took 173, 196 and 182 µs for a plain trade. For a settled item with its instructions they took 466, 507 and 946. That is 2.7 and 2.6 plain trades where the clerk kept up, and 5.2 where it did not. At so low a rate most of the cost is that of a request, so expect a higher ratio near capacity.

Admission's window and its bounds on calls count each item and each account of a range, and a clerk names the assets whose rules it calls. The brake on background work still counts a range as one transaction.
