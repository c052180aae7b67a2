# Running rules ahead of the audit

## The problem

Once bodies [come at the venue's pace](checking-by-the-anchored-hash.md), the referee must execute 100,000 a second of `national`, and catch up after 300,000. It may use nothing that the venue computed, and it may share a machine with the venue.

## The floor

In a profile on 3,000,000 accounts, the rules' own native code has 57% of the samples, or 3.9 of 6.9 µs a transaction. Nobody who distrusts the venue can avoid that. Of the rest, the largest parts are waiting for prefetched balances and hashing.
The resolver needs [about 1.5 µs](the-resolvers-thread-on-a-real-book.md) on the thread that executes, so with the rules on other cores, one machine could reach some 600,000 a second.

## Options

Only the last was built.

| option | why, or why not |
|---|---|
| Ranges between snapshots, as a whole audit does | Each thread holds a state of 14 GiB, and a range can begin only when the venue has made its snapshot. |
| The resolver's `Engine::step` | It looks ahead by walking every leg on the one thread, 512 transactions at a time, and packs blocks that an audit has no use for. |
| A second copy of the state, on which rules run while the first executes | It overlaps the two phases, for another 10 GiB. |
| **Trace a window on all cores, and then execute it on one** | No more memory, and the audit stays one loop that executes one transaction at a time. |

The workers take slices of 64 from a window of 4,096. Each skips what has no rule, and runs the rest on the engine's forecast of its own slice. The executing thread then uses the resolver's `find_conflict`, and runs any rule whose trace is stale.
In a live venue that was 3,277 of 371,571 calls. The other threads have a low priority, and the executing thread traces slices too, so it needs no idle core to go on.

## Measured

    cargo run --release -p keelhaul-audit --example checking -- national --accounts 30000000 --threads 1,8

Each run checks every root against headers from plain execution. The bodies come from memory, and the rules are compiled beforehand. These are of the `quick` profile, on nine cores of a machine that was also compiling.

| transactions a second, and µs of the processors for each | one thread | four | eight |
|---|---|---|---|
| 3,000,000 accounts, one run | 152,334; 7.3 | 305,935; 6.9 | 317,846; 7.8 |
| 30,000,000 accounts, in turn | 150,795, 152,058 and 148,300; 7.8 | | 280,055 and 277,752; 9.7 and 8.8 |

The third run on eight threads was cut off by a time limit. The full size was not run.

## The checkpoint

It used to be built whole in memory, twice over, and synced at once. It is now written and synced eight partitions at a time. At 30,000,000 accounts it has 170 MiB. Saving took 1.7 s, during which nothing is checked, and loading and hashing it 1.8 s.
By proportion, the full size stops for 11 s in every 16,000,000 transactions.

## Wrong guesses

- From `market`'s 35,000 a second we expected one thread to fall far short. It follows 150,000 of `national`, in which only a fifth of the assets has a rule. The other threads are for bursts and restarts.
- A first timing of the checkpoint showed 7 s for a small state. The benchmark's chain was unsigned, so it had timed the form that is kept for 0.4.
- Eight threads gained little over four. We did not separate the busy machine from the wait at each window's end, and did not tune the window.
