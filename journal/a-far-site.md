# Two near sites and a far one

## The problem

The target has two sites 2 ms apart and a third 30 ms away. Election timeouts already followed the round trip to a quorum, but all our tests had equal distances. So we gave the simulation unequal ones, and lost each site in turn.

| layout and loss | before | after |
|---|---|---|
| three sequencers, the leader's site | 158 ms, 2 terms | 140 ms, 1 term |
| five sequencers, the same | 144 ms, 1 term | 144 ms, 1 term |
| the far site listed second, the same | 170 ms, 2 terms | 140 ms, 1 term |
| the far site listed first, the near one that does not lead | 148 ms, and the far site took the lead | 36 ms, no election |
| the far site at 150 ms, the leader's site | 754 ms | 662 ms |

These are the longest waits at a near gateway, from `./test --test partial_failures site -- --nocapture`. The floor is a pre-vote, a vote and a commit, which is 90 ms, plus the silence that the far sequencer wants before it gives its leader up.

## What changed

| change | gain by itself |
|---|---|
| A round of votes is left alone for two round trips to the *furthest* replica. The quorum's round trip was that of the site just lost, so the heir began again before its vote came. | rows 1 and 3 |
| A site is remote if its best score ever is far worse than another's, and is then never preferred. Present scores cannot tell, since without its neighbour a near site is as far from a quorum as the far one. | row 4 |
| Pre-votes are repeated at a fixed period. Those on their way still count, so that period had no reason to grow with distance. | 740 to 662 ms |
| Requests to the ledger wait two measured round trips, where they had 250 ms. | none in these runs; it matters once a read takes longer than that |

The first two were measured together, but bear on different rows. The third broke an older test at 300 ms: a follower that had yielded asked again just before its rival's request came, and was granted stale pre-votes at once. So a follower that yields now waits for the round of votes too.

## What we did not change

- **The far sequencer's patience.** It ignores pre-votes for 40 ms after it last heard the leader. Without that a failover would be about 35 ms quicker, by calculation, but every stall of 8 ms would cost one of 100.
- **The lead of an append.** Settlement missed the new test's deadline after a loss, and we blamed the 60 ms by which an append precedes the slot's end. Making it follow the distance only moved the failures to other cases.
  The time went to the archives' 2 s wait for a second vote on a root, and then to a seeded rewrite of the ledger. A real slot gives a lead of 2 s, so we took the change out, and ran the new test without rewrites.
  At 150 ms its slots of 300 ms stretch to 450, so there it asks only that bodies are published in time, and not that they are final.
- **Heartbeats' timeouts.** Heartbeats come in a stream, so the gaps between them do not depend on distance. The gateway's hedge of a commit, and the resolver's of a chunk, were measured already.
- **Hedges of reads and fetches,** at 20 and 12 ms. Across 30 ms each costs one needless message, and no wait.

## Real delays without netem

`[faults]` delays messages above TCP, so no window ever fills. `benchmarks/wide_area.py` gives each site a network namespace and a TUN device, and holds each packet in a small program.
One connection carried 251 MiB/s through it at 2 ms and 83 at 30, on two shared cores.

## The far site alone

It needed no new code: `init`, a copy of the ledger's disk, and `recover`. To have every commit wait for the far site would lose nothing in that disaster, but would add 30 ms to every result, where the target is 25.
