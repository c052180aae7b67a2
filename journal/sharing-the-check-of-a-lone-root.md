# Sharing the check of a lone root

**The problem.** While a copy of a shard is down, [an archive must hash that shard](bugs/settle-lone-false-root-is-posted.md) before the other copy's root counts. All three did, each on its own.
So one executor's death started three loads of its shard, and its return a fourth. At 150,000 a second on one machine that had 36,424 transactions refused.
An archive also keeps only 1.5 GiB of such state, and loads the rest again for each run of batches, so proofs failed.

## The options

Only the last was built, and the others were weighed on paper.

| | work | time to the first root | largest shard that stays in memory |
|---|--:|--:|--:|
| each archive checks all | 3 | 1 | 1.5 GiB |
| one checks, and the others take its headers | 1 | 1 | 1.5 GiB |
| wait, in case the executor returns | 0 or 3 | 2 | 1.5 GiB |
| **each checks a third, and tells the others** | 1 | 1/3 | 4.5 GiB |

The plan had been the second. But a proof waits for its batch's header, so with one checker proofs would have failed just as before.

## The design

A shard's partitions go to the archives in turn, so the shares do not depend on how an archive cuts them into slices. An archive sends its slice's roots in the message that executors use.
They confirm a lone vote, and never count alone. That trusts a peer no further than before, when its finished header was taken.

- **A peer that disagrees with the executor** makes each archive hash that part itself. Otherwise one faulty archive could stop settlement.
- **A peer that is away, behind or damaged** passes its share to the next. So does one that has been awaited for 15 s in all since its last new hash.
  Our first version had one timer for the batch, which the archive's own progress reset. With all hashes between archives lost, a test then finished 5 of 11 batches in 30 s.
- **Loading yields.** The checker used to count as late after one batch, and so took the cores from the executor that was returning. It now has a batch's time for each slice.

## What it costs, and what is left

Every slice has its own copy of the catalog, and hashes it. With a million assets that is a large part of a slice, and there are now at least three slices where a small shard had one.
At 30,000,000 accounts each archive loaded two slices, in 4 to 8 s each on busy cores. The executor was back after 9 to 11 s, so for a quick restart the check still gains little.

Its gain was not timed apart from [the cores for background work](cores-for-background-work.md).
