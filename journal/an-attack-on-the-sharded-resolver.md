# An attack on the sharded resolver

[Shards and leases](shards-and-leases.md), intake on lanes, reads on the shards and the new block format all landed within an hour. A model that wrote none of them read their code, and then attacked a release build of d5409145 on real processes.
**It found no fork, no loss and no wrong answer.** Two runs broke claims about time.

## How the leased path was forced

By default the book is split only from 64 MiB on, and while over 2,048 transactions wait. Most of the checks' books are far smaller, so **as they stand, they do not test the leases.**
Here they were given a script as their program, which added this to `up` and `init`:

    --set resolver.cores=4 --set resolver.sharded_bytes_min=0 --set resolver.parallel_transactions_min=N

N was from 4 to 512. Up to 64, it also makes batches and caches tiny, so that leases are evicted and spilled often. Another script read `leased_total` every 1.5 s.
The column *leased* sums both resolvers, and misses what one did just before it was killed.

## What ran

| run | transactions | leased | faults | outcome |
|---|--:|--:|---|---|
| [black-box](../tests/black-box/README.md) `usual` at 8,000 a second with surges, rising from level 2 to 4 | 1,660,297 | 495,524 | 12 | right answers, but **late** |
| `chaos`, 8 rounds, rising to level 4 | 582,918 | 637,952 | 80 | all kept |
| `smalljob` without its forgeries: level 4, TLS and a recovery | 122,708 | 147,126 | 16 | right answers, but **late** once |
| `surges`, 3 rounds: a resolver is killed, one is paused, and both are lost | 157,348 | 109,903 | 5 | all kept |
| `batches`, 6 rounds | 251,530 | 273,493 | 37 | all kept |
| [careless-operator](../tests/careless-operator/README.md) `strikes_through_faults`, with 433 strikes logged | 20,356 | 23,631 | 74 | kept |
| `level_2_through_faults` | 44,758 | 79,158 | many | kept |
| `clerks_through_faults` | 60,658 or more | 72,462 or more | many | kept |
| `moments_through_faults` | 37,160 or more | 69,864 or more | many | kept |
| `upgraded_in_mid_flight`, from 998d44d5 | 31,512 | 4,144 | all killed | kept |
| `busy_book_upgraded_on_its_disks`, from 998d44d5 | 31,025 | 12 | all killed | kept |
| `bench --check`: `depository` at level 4, 30,000 accounts, TLS | 301,603 | 418,117 | 19, and `rotate` thrice | equals serial execution |
| the same on 50,000 accounts | 595,378 | 692,201 | not counted | equals serial execution |
| the same on 1,500,000 accounts without TLS, **with default settings** | 1,832,422 | 466,229 | 15, and `rotate` thrice | equals serial execution |
| `market` with conflicting rules, rule changes, openings, references and `reruns=serial` | 70,572 | not counted apart | 7 | equals serial execution |
| `chain` | 248,885 | not counted apart | 7 | equals serial execution |
| `national` on streams, with `reads=fetched` | 104,198 | 161,868 | 7 | equals serial execution |

The faults beside `bench` were kills and pauses of each resolver. Beside `depository` both were also paused at once, and beside the others executors failed too.

The black-box runs held 71,991 queries to the model's state at their `seq`. They also checked that each broker's feed and log show its own entries, legs and references, and no others.
During `depository` on 30,000 accounts, 1,385 queries of busy accounts went on through the faults and the rotation. Their 147,663 balances all equalled the legs of `replay` up to their `seq`.

## What was late

The runs shared eight cores with each other and with the whole test suite, at a load of 120 to 390 on 32 cores. Neither of these was run again, so starvation is a likely cause, and not a proven one.

- In `usual`, 2,233 of 74,317 answers took over 5 s. An archive whose files were truncated was still compressing what was already posted two minutes later, which ended the faults long before their 14 rounds.
- In `smalljob`, one submission got `unavailable` after 5.07 s.

## The tester's own mistakes

- On 50,000 accounts, its script kept the old authority after `rotate`, and stopped before it compared the queries.
- On 1,500,000 accounts, its comparison of 5,282 queries was too slow, and was ended with no verdict.
- `batches` was first started in the wrong folder, where it could not import the Python client. Only the two claims about that client failed.

## What the reading found

Nothing that forks. It followed eviction against writes that a shard has yet to make, a batch that is admitted a term late, the wrap of a term's number, gathers that span a loan of the whole book,
a strike with batches under way, and a copied block that finishes a run whose balances are sorted by group.

## Not reached

- `mainjob`, any book over 1,500,000 accounts, and real rates. Quiet cores give other interleavings.
- Strikes with batches of the default size, and a raise from level 1 that is known to fall within a leased step.
- Moves of accounts between brokers, against the brokers that blocks now name.
- The contents of dry runs and listings on a split book, beyond what those scenarios ask.
- Whether a given query was served by the shards, which was not measured.
- Upgrades from 0.4 and 0.5.0, and all commits after d5409145.
