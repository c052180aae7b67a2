# Statements while merging lags

## The problem

At full size, 1% of 100 statements a second were refused with 40 runs in the index, and 71% once merging had fallen behind to 109. [An earlier entry](what-the-archives-still-cost.md#statements-from-s3) had seen such a collapse too.

## The least that it could cost

A statement must read one row group in each run that has a line of its page, or that has no filter. Any other run should cost a look at a filter, which is under a microsecond.

## Causes

| cause | now |
|---|---|
| Once one read had been slow, each further run got a thread, though its filter would then rule it out. The search for notes did so again, for every run, also in a book without notes. That is 200 threads for a statement. | Runs are first sifted by what is in memory. |
| A gateway asks the next archive after a second, and the first kept the question for 2.5 s. So under overload each statement was made up to three times. | An archive drops a search that has found no worker in half a second. One that waits for the log stays. |
| A broker's six permits were held through two questions to a resolver. When a query's median was 326 ms, 277 of 2,000 statements were refused. Six permits then serve ten a second, and the largest broker asks for 25. | It has 32, and six of those are at the archives. This was not timed. |
| A bundle in which the venue opened an account, listed an asset or issued one was decoded whole, up to three times for each statement. | Its digest keeps the listings, the dates and the ranges. `national` has no such bundles in its burst, so this was not timed. |

## Measured

[The experiment](../experiments/statements-on-many-runs/README.md) has 103 runs, of 5,000,000 transactions on 1,000,000 accounts. Each figure is one run of 1,500 statements, in turn with the others, on three cores that other work shared. The load average was 120 to 190.

| | refused | made | median, ms |
|---|---|---|---|
| before | 1,047, 1,109, 1,044, 832 | 870, 830, 1,063, 1,289 | 2,000 |
| runs are sifted | 0, 0, 151, 0 | 1,681, 1,535, 1,930, 1,500 | 279, 52, 465, 18 |
| and late searches dropped | 0, **300**, 0, 0 | 1,500, 1,563, 1,503, 1,500 | 19, 1,000, 89, 17 |
| sifted, on a store of 1,500 calls a second | 844, 473 | 1,312, 1,594 | 2,000, 813 |
| and dropped | 686, 393 | 1,182, 1,440 | 2,000, 786 |

So the threads were the collapse: 70% were refused here, as at full size. Dropping ends most of the repeated work, but its gain in refusals is within these runs' noise.

## What was tried and left

A statement reads 16 runs at once, some of them beyond its page's end, and makes 16.4 calls. Growing from one read by fours made that 14.4, by twos 13.8, and reading one at a time 12.6.
On the full store, fours had 184 refused against 424, in one pair. But each step is another round trip, of 15 to 40 ms on S3, for every account that needs all its runs. We kept 16.

A decoder of our own for one account's rows would save about 0.15 µs a transaction, by the profile. The library stays.

## What still stands in the way

**A store that is full still refuses more than it must.** At 1,500 calls a second it could serve nine statements in ten, and a quarter to nearly a half were refused. Three archives have 72 workers, whose calls queue in the store until a statement takes over a second, and is asked again.
The next step is to limit an archive's calls under way by how long they take.

An active account's page costs a row group for each run that it lies in, 0.7 ms here. Only merging makes that less. Nothing was run at full size, or on a real S3.
