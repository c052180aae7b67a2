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
  At 150 ms its slots of 300 ms stretch to 450, so there it asks only that bodies are published in time, and not that they are final. Both changes weakened the test, so its strict form stood beside it as an expected failure, until [the wait was cut](#no-vote-is-awaited-from-a-lost-site).
- **Heartbeats' timeouts.** Heartbeats come in a stream, so the gaps between them do not depend on distance. The gateway's hedge of a commit, and the resolver's of a chunk, were measured already.
- **Hedges of reads and fetches,** at 20 and 12 ms. Across 30 ms each costs one needless message, and no wait.

## No vote is awaited from a lost site

A lost site takes one copy of every shard with it, so the next root waited the whole 2 s for a second vote. That wait lets an honest executor outvote a faulty one that is quicker, so it cannot simply be shortened.

| option | verdict |
|---|---|
| Scale the wait with the slot | It passes the test, and changes nothing in a real venue. |
| Heartbeats from executors to archives | It would also cover one dead executor. But a pause of half a second would then let a lone false root through. |
| **Do not wait for a site whose sequencers, resolvers and archives are all silent** | Taken. They send heartbeats already, and a venue with one site is as it was. |

A contested batch still needs a majority. In the simulation, with a new venue's formats, something new is final this many seconds after the loss of each site, without the change and with it. The bound is 4.5.

| the sites | first | second | third |
|---|--:|--:|--:|
| all 2 ms apart | 3.2, 2.0 | 3.2, 2.0 | 1.6, 1.6 |
| all 20 ms apart | 3.6, 2.6 | 3.2, 2.0 | 1.6, 1.6 |
| the third at 30 ms | 3.4, 2.2 | **4.9**, 2.6 | not run, 1.6 |
| the third at 150 ms | 4.4, 3.6 | 4.0, 3.6 | 1.4, 1.4 |

That is one seed. Running the cuts of links with those formats also found a poster that called itself healthy though it could send to no archive, as it took their offers for answers.

With real slots the gain is at most those 2 s, or one slot if they made a header miss its entry.

## Real delays without netem

`[faults]` delays messages above TCP, so no window ever fills. `benchmarks/wide_area.py` gives each site a network namespace and a TUN device, and holds each packet in a small program.
One connection carried 251 MiB/s through it at 2 ms and 83 at 30, on two shared cores.

## Under load

    benchmarks/sites.py PROGRAM here --accounts 1000000 --seed 4907 --seconds 5 --rates 100000 300000 --lose west east --bench='--list-assets false'

This ran all three sites and the load on one machine of 32 cores, with `4a82b031` and with the same commit under the old election timers, three times in turn. East leads. Each run lasts 5 s, and the site is cut off after 2.
A cell is the p99 and the longest wait in ms, or else how many were refused. No outcome was unknown.

| a second | lost | old timers | new timers |
|--:|---|---|---|
| 100,000 | west | 223, 283; 214, 246; 57, 259 | 66, 236 |
| 100,000 | east | 303, 377; 11,723 refused; 206, 279 | 214, 266 |
| 300,000 | west | 289, 354; 276, 303; 164,510 refused | 130, 195 |
| 300,000 | east | 395, 514; 301, 500; 71,098 refused | 34,745 refused |

Only one run of the new timers has figures. The other two passed the 82 s that we had allowed, and our filter kept only the interruption's traceback. They used as much processor time as a whole run, but we cannot rule out that they were stuck.
The host was short of processors in the last pair. So this shows no gain with any confidence.

**It does show that the target is missed:** that asks for a p99 of 100 ms and no refusal at 300,000. The medians of 37 to 39 ms at 100,000 are near the floor of one far round trip.
The loss of west costs about 240 ms, where the simulation has 36. Our guess, which we have not tested, is the clients: they also use the gateways of a site that is only 2 ms away, and give a silent one up after 100 ms.
The simulation's clients stay with their gateways. One machine does not always carry 300,000 even with no loss, so that rate needs real machines.

## The far site alone

It needed no new code: `init`, a copy of the ledger's disk, and `recover`. To have every commit wait for the far site would lose nothing in that disaster, but would add 30 ms to every result, where the target is 25.
