# Clerks

A clerk must know within a second that an instruction can settle, among 10,000,000 open ones and 500,000,000 balances. It may neither hold the state nor use much of the resolver's thread. [How clerks work](../docs/internals/clerks.md) describes what we built. The options that lost were reasoned about and not built, so their figures are estimates.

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
