# An upgrade is one stop

## The problem

A node could write two sets of formats and talk to three releases, so that a venue of 0.4 could be upgraded one node at a time, and go back. A review found `Formats` consulted in 52 files.
The posters had a composer of their own, the archives a second checkpoint protocol, and the gateways a way to vet rules. Four test programs ran twice. Five known issues were about older releases.

| option | verdict |
|---|---|
| Go on running beside the last release. | Every change to a message, of which this release has many, needs an old form and a new one, and a test with two programs that CI never ran. |
| Drop the old folders too. | What users stored must open. |
| **Run only beside the same release, and read all that was stored.** | Chosen. It costs one stop, and the way back. |

## First, the kept venues

The kept venues had all been stopped at rest. The risk in deleting is elsewhere: the next entry on the ledger must continue a stream byte for byte, and annexes and the posters' composer had shaped that stream.
So [`make-venue`](../tests/golden/make-venue) had 48b8ed49, 2b2a973a and 998d44d5 each stop with a batch half posted and more that was not yet anchored. The first of them landed before anything was deleted.

A half-posted batch needs over 256 KiB that will not compress. Five rules padded with random bytes do it, and xz keeps such a venue at 1.3 MB. With slots of 300 ms the script stopped the posters too late, so those venues have slots of 2 s.

The design had not foreseen one of them: a venue that was activated while its unsigned backlog still waited. Archives used to post that backlog unsigned, so that an auditor of 0.4 met the level before any entry that it could not read.
They now sign at once, in the middle of that batch, as they already did after a recovery.

## Keeping the old programs out

Every release already refused a folder's stamp or a plan of another format. So raising those two numbers shuts out 0.4 and 0.5 with no help from them. The stamp is renamed, which no crash can leave half done.
The protocol's version went from 8 to 10, since 0.5 takes 9 as well.

Only sequencers refuse a venue that never saw `activate 2`. The ledgers must run for the recovery that migrates it. An archive cannot tell such a venue from one whose switch it has yet to reach, so it starts.
It makes no checkpoint before the switch, because a peer may hold one of the same name in the old form, and archives mend each other's files by name.

## Comparing the ledgers

Older releases gave every idle slot the same entry, so two histories that both ended idle [passed for one](bugs/log-foreign-ledger-folder-is-spliced-in.md). These were weighed by reasoning, and only the last was built.

| option | verdict |
|---|---|
| Compare the last append of each. | It misses an append that the longer log has where the shorter is idle, if a later append follows. |
| Put the chain's hash in each command. | A foreign replica that leads would make the true ones stop. |
| Compare all of both logs. | The log is never pruned, and a running leader would read it all. |
| **Compare all entries from the last append on.** | An append names its parent, so it vouches for the chain, and what follows is small. Only a log without `high-water` asks for it. |

The test that showed the known issue now passes, with the foreign log both the longer and the shorter. Notes from before the last append are not compared.

The log's doubted end went too. It told a damaged end from a sound one in a log without `high-water`, which mattered only because `--trust-old-folders` let a sound one go on without a peer. Now neither does.

## 0.4's hidden failures

0.4 did not record which accounts of a failed transaction were open, so [brokers were not shown some](bugs/gateway-older-failures-are-hidden.md). Only execution can tell. The design had put this down as a limit.
But a correction already sets the tables aside from some batch on, and has the archives store what a new execution gives. A recovery with `--folders current` now does the same from the first such entry. In the test, a broker saw 3 of its 7 entries before, and all 7 after.

It is left out without that flag, since a recovery after a disaster should not execute old history. It is also left out beyond 50 million transactions, where `recover` already [gives up on reading every file](../crates/server/recovery/README.md#old-files-of-the-tables).
That many take about 20 minutes on one core, the history is executed twice, and the venue is down meanwhile. The entries moved nothing, and the venue's key still shows them.

## What stayed

- The registry's fold over old entries, the engine's old blocks and `v0_4.rs`. A stop can come before an archive has passed the switch, and a recovery replays old entries.
- The wrapper in which rosters travel. It was made so that 0.4 could not misread them, and we removed it. A fault test drops messages by that wrapper, and it saves a byte in every entry, so it came back.
- The index's way to write a run without marks, which only the tests of reading old runs now use.

## What it gained

The two commits that delete took 847 lines from the product, by `tools/code-size`, net of the migration and the comparison. Tests that only old formats had exercised now run in today's: all of the archives', the log's with rosters, and those of posting with archives that sign.
