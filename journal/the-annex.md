# The annex: a recovery that does not guess

## The problem

The base ledger held only transactions. A recovery from it lost every id, stream, run of `submit` and change of a key. Version 0.4 guessed at them: posters left memos, clocks cast doubt where a memo might be missing,
and a Bloom filter of the gap's transactions refused what looked like a resend. Each guess had needed another, and twenty entries in [bugs/](bugs/README.md) are about them. Six known issues were left, of which two paid twice, and three limits.

The cause was that a transaction could be published without the facts that make it apply only once. So those facts now travel with it, in [an annex](../crates/core/sequencing/README.md).

## What it should say of streams

The budget was a tenth of the ledger, with 3,000 brokers always on streams. A transaction's body takes 5.5 bytes, and a header 99. Each figure is the annex's share of all that is posted, with one transaction a request,
and brokers and their streams picked uniformly, which is the worst case. The first three columns are [a model](../experiments/annex-encodings/compare.py), and the last is [the product](../crates/core/sequencing/tests/annex/sizes.rs). Sizes do not vary between runs.

| streams a broker | a second | each used stream's next number | counts, less what the body shows | each request's rank, deflated | the same, arithmetic code |
|--:|--:|--:|--:|--:|--:|
| 1 | 1 | 38.2% | 30.4% | 32.9% | 30.4% |
| 1 | 50 | 63.8% | 6.9% | 7.8% | 7.3% |
| 1 | 500 | 63.2% | 0.9% | 1.2% | 0.9% |
| 1 | 3,900 | 41.4% | 0.1% | 0.2% | **0.1%** |
| 1 | 80,000 | 3.6% | 0.0% | 0.1% | 0.0% |
| 4 | 50 | 63.8% | 14.3% | 15.1% | 10.7% |
| 4 | 500 | 65.3% | 7.8% | 8.1% | 5.2% |
| 4 | 3,900 | 59.6% | 4.9% | 6.8% | **4.5%** |
| 4 | 80,000 | 13.0% | 0.6% | 6.1% | 4.4% |
| 16 | 50 | 63.8% | 19.9% | 19.7% | 14.4% |
| 16 | 500 | 66.1% | 13.9% | 13.2% | 9.2% |
| 16 | 3,900 | 64.9% | 10.5% | 11.8% | **8.5%** |
| 16 | 80,000 | 36.6% | 2.2% | 11.0% | 8.3% |

The ledger is full at 3,900 a second. At 50 and below, the fixed 46 bytes are over a tenth of what is posted, but that is 0.1% of the ledger's room, and the rest is empty. Of those bytes 28 are the cipher's nonce and tag.
Requests of one to four transactions add 1.8%. Giving half of the requests an id changes nothing at four streams. The floor is the entropy of the choice, 2 and 4 bits, which is 4.3% and 8.3%, so nothing is left to gain there.

**Counts win at the close, and we did not take them.** They restore where each stream stands, but not which transaction had which number. The registry forgets all but 65,536 of a broker's streams, and asks the history about the rest.
So a history without streams needs all the old machinery again: streams that may never be forgotten, and doubt about those that were. Ranks restore the history itself. A resend then gets its results, where counts could give only `already_applied`.

Ranks need a list of recent streams that outlives the batch. Spelling each name once a batch is the first column. The list is part of the registry, so checkpoints have it. It follows from the uses alone, however they were cut into requests,
since the ledger does not show requests. Each annex has a digest of the list that it goes by, and each recovery empties the list. So a recovery that has missed a use knows that, and a later one is not misled by what an earlier one knew.

## Other choices

| question | chosen | why not the other |
|---|---|---|
| Who drafts it? | The registry, on resolvers too | A recorder in the archives alone saves a resolver one lookup for each request on a stream. But the bound on changes decides answers, so resolvers need the count anyway, and two kinds of registry could not be compared. The lookup's cost was not measured. |
| Requests or their effects? | Effects for keys, requests for runs | Whether a key may be set depends on the time and on other keys. A run's effect can touch a Bloom filter, and is larger than the request. |
| One span of ids, or several? | Up to 16 | A batch in which a jump of the clocks is taken back would lose all ids until the false time. That was one of the known issues. |
| Close what is forgotten in a gap? | No, only what was refused | Every broker forgets a bucket each 4 s, which is the first column again. The gap's span covers those ids. |
| Changes that no transaction follows | They wait for the next batch | Empty batches would change every reader of the chain. The wait needed a bound, since a broker can begin runs all night. |
| A file of the tables that ends within a batch | It waits for the seal, and has the whole annex | Each change has its place among the transactions, so a recovery applies only those that came before the file's end. Otherwise a run could count as finished though its last lines were lost. |

## What got worse

A memo told the ledger of an `expired` within a second. An annex does so only with the next transaction. So three of 0.4's tests now fail if the broker resends such an id under its new key, and are kept as expected failures.
We first added a transaction to them, which hid that. A late copy carries the old key, and is refused.

## Batches without an annex

Without a clock, nothing bounds the ids of such a batch, and any name may have been opened in it. We had thought that closing "all that it might hold" was a small bluntness. It is a venue that can take no reference at all.
So each has a way out that is no guess. A stream's name can say that it is younger than the gap. For ids, a later time of the log is a bound, and failing that the operator is asked.

## Migration

We first meant to drop 0.4's doubts on loading a checkpoint, and to be blunter until the switch. That would fork: a resolver of 0.4 beside one of 0.5 must make the same of every request, and an archive takes 0.4's blocks in again.
So [their reading half](../crates/core/sequencing/src/v0_4.rs) stays until the switch. A test holds 29,563 answers and 15,800 checkpoints to a hash that 0.4.0's own source gave.

## Closed times that were joined across a jump

A broker has 16 spans of closed times, and the nearest two of the older half were joined. A jump that was shorter than its nights was the nearest. We tried "the nearest but for the newest pause", on paper: it joins the jump at the second trade in it.
The rule now spares a pause that is longer than all that follows it, since only then can the true time still lie within it.

## What the tests found

[The registry's test](../crates/core/sequencing/tests/annex/main.rs) loses a random log from a random entry on, and requires the annex that is made again to equal the first. It failed at once: the base ledger gives several requests as one,
and a change that lay between two of them was applied late. [The simulation of two disasters](../crates/testing/sim-cluster/src/run/gaps/twice.rs) found at its 14th seed that a read after a gap did not move the keys' time, and later that a lost read did not either.

An annex also has the venue's last time. So sequencers that come back hours slow after a recovery from the ledger now wait for their operator, where they used to start.
