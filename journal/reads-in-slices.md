# Reads in slices

## The problem

On `national` with 3,000,000 accounts, a million assets and 3,000 brokers, 4d8845ed confirmed 14 transactions a second in time out of 50,000 once the back offices read, and 23,500 without them. The resolvers' longest turns in each half second went from 13-37 ms to 47-237.
Over half of the thread's samples were in sorting, of wide accounts and of the catalog.

Loading that book took 95 s. We had expected the state's tables to be the cause. The profile showed four fifths of the thread in collecting and sorting the catalog, and the only read that a set-up makes of it is a gateway's: whenever any rule has changed, it asks for every asset that has one.

Three more faults were found by reading. A turn served every read that was ready, so each broker's share bounded nothing when there were thousands. `submit`'s search of a broker's streams was charged 1 µs, whatever it took.
And for its feeds a gateway fetched the brokers of 64 neighbours with each account, and kept them for ever: about 800 MB for 200,000,000 dense ids, and up to 64 times that for scattered ones.

**All runs here had 9 cores of a machine whose load was 70 to 130, and each was made once.** Wall times and waits are therefore poor evidence. Processor times are inflated too.

## The floor

A balance in a sorted leaf is 12 bytes to copy, so a broker's largest answer, of 100,000, is a few tenths of a millisecond. A cold account is one or two prefetched misses, so 10,000 are under 1 ms. Only the venue's 200,000 accounts, and rules in a dry run, need more than a turn can spare.

## Options

| option | verdict |
|---|---|
| A third copy of the state, for reads alone | Perfect isolation, for 16 GiB more and a second applier. Reading one's own writes would wait for it. Not built. |
| A copy-on-write state, read on other threads | Every write pays, on the path that must get to 0.8 µs. Not built. |
| Read from the executors' shards | They have versions, but lag behind the archives, and a query spans shards. Not built. |
| Long reads on one resolver only | The other's answers hide the stall only until one fails. |
| **A slice of each turn, and several turns for long reads** | Chosen. It costs nothing while nobody reads. |

## Keeping a long read consistent

**A query** could have the blocks' writes applied to what it has copied. But an `issue` writes a difference and not a value, so it matters whether an account was copied before it, and a page that loses a balance must be filled up again.
Marking accounts as stale and copying them again needs neither. Its price is one pause of execution at the end of an entry.

**A dry run** could go on in the next turn with its overlay. That overlay and the newer state together are a state that never existed, and execution asserts its invariants, so the resolver could panic.
Running its rules on another thread needs the state's answers there, in rounds that each repeat the legs. So each pass starts afresh, and keeps only the verdicts whose questions still have the same answers.
Rules that read a balance which changes in every turn then make no progress. They get up to 4 ms, where they had 20, and the rest is refused with `fits`.

**The list of rules** is ordered by the sequence number of each asset's last `set_rule`. That is the same on both resolvers, so a hedged read can go on at either.

## What each change gained

| change | before | after |
|---|---|---|
| The list of rules by its changes: one resolver's thread, for a transaction of the set-up | 28.6 µs | 3.7 µs |
| and the wall time of loading, which also had the quicker roots | 95 s | 22 s |
| Slices, before the state kept its balances in order: the longest turns with reads | 47-237 ms | 72-140 ms |
| With the ordered state, at 60,000 a second without rules: the longest turns beside queries; feeds; the list of assets | | 6-19; 5-10; 6-11 ms |

Slices alone did little, as one page of assets still sorted the catalog. The last row is near this machine's noise: with no reads at all, at 100,000 a second, they were 5-21 ms.
The cache of brokers, the passes of dry runs and the long queries have tests, and were not timed by themselves.

## Then the gateway was in the way

With all the reads together at 100,000 a second, payments waited for seconds while the resolver's thread was a quarter busy. Nine starved cores explain some of that. But each kind of read alone showed the port's threads decoding, building and encoding large answers, between the payments that they pass on.
So balances now travel as 12 plain bytes each, and large answers are built on another thread. We have no figure for either by itself.

## What is left

An account's record still holds all its balances, since to cut it short would mislead programs that were written for 0.4. One call of a slow rule cannot be divided. Nor can the last pass of a dry run of thousands of transactions.
