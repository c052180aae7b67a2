# What the first repairs of 0.6 cost

Of the repairs, three touch the main path: [larger batches for slower syncs](bugs/log-slow-followers-take-256-kib-a-sync.md), [no copies for a slow log](bugs/log-slow-disks-bring-copies-and-elections.md), and [the search past removed keys](searching-past-removed-keys.md). They were timed together, and not each by itself: 39dfb97d and ed2b5400 in turn, three times, on 32 cores that ran nothing else.

    benchmarks/targets.py market target/release/keelhaul --rounds 1 --seconds 15 --warm-up 5
    benchmarks/targets.py national target/release/keelhaul --rounds 1 --seconds 20 --warm-up 5

| | before | after |
|---|---|---|
| `market`: p99, ms | 34.6, 9.2, 9.5 | 10.1, 10.7, 9.5 |
| all nodes, µs | 127, 115, 117 | 122, 125, 113 |
| stolen, s | 38.6, 0.2, 0.2 | 0.3, 1.3, 0.2 |
| `national`: missed, % | 0.83, 0.59, 0 | 0, 0, 0 |
| median, ms | 41, 35, 23 | 27, 50, 25 |
| p99, ms | 319, 334, 52 | 122, 317, 78 |
| longest, ms | 10,027, 10,027, 91 | 256, 469, 151 |
| all nodes, µs | 68.5, 67.9, 65.5 | 68.3, 68.2, 67.4 |
| stolen, s | 14.4, 11.1, 0.6 | 0.8, 13.9, 0.6 |

No cost shows beyond the spread. On a quiet host, though, the burst's p99 was 52 ms in the one such run before, and 78 and 122 in the two after, which is too few runs to tell. Beside 11 to 14 s of stolen time the old build twice left requests unanswered for 10 s, and the new one, in its one such run, left none.

These runs of 20 s end before the burst's costly bond, so they say nothing of the whole minute. No run was held to serial execution.

## Formats and protocols

- `plan.json` has format 8, and archives have two new kinds of file for closes. Older ones are read.
- The messages between nodes changed, and the wire's version is 11.
- What users must change is in the changelog's upgrade steps.
