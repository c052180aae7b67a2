# Thirteen million streams

*The temporary streams of this entry are gone: [ids](five-million-ids.md) forget in the same way, and need no stream. So is the limit: [idle streams are now left to the history](bugs/ops-streams-run-out.md).*

**The problem.** Each of 200 brokers may open 65,536 streams with names of 128 bytes. The registry held every name, and travelled in one
message with the last page of a checkpoint. Eight brokers were enough to take it past the 64 MiB of a message. The runtime dropped that message
each time that it was sent, so no resolver could ever start again. At the full limit it would have been 1.8 GB, sorted and encoded on the
archive's own thread at the end of every segment. And `keelhaul transfer` used up one of the venue's streams each time.

**Size.** The registry needs to recognise a name, and never to say it. So a stream is now 16 bytes, its broker and 112 bits of BLAKE3, and 8 for
its number. A cheaper hash with a fixed key would let a broker make two of its own streams collide, and we did not want to reason about what
that does to the archives' indexes. The entries lie in [shared pages](../crates/core/sequencing/src/paged_map.rs), so the copy that is taken at the
end of a segment costs one pointer for each few hundred streams, and the compactor encodes it.

We first meant to spread them over 64 buckets by hash. But brokers choose the names, and can find 65,536 that fall in one bucket, so pages split
by size instead. For the same reason a segment's index of streams is now divided by broker alone.

**A safe end.** Each number of a stream is applied once, *ever*. If a stream were simply forgotten, a late resend of its first request would
look like a new stream.

| way to forget | why not |
|---|---|
| after some idle time | It breaks the promise for a resend that is later than that. |
| into a Bloom filter | It is safe, as a false match only refuses a new name. But the filter fills, and then refuses every name. |
| refuse unknown names that sort before the last one forgotten | With random names, half of all new ones are soon refused. |
| **let the name carry the time of its opening** | Chosen. One number for each broker, the latest opening time that was forgotten, stands for all of them. |

That is how the registry already forgot the gateways' channels. It needs the broker's help, so ordinary names stay permanent and limited, and
`tmp.SECONDS.ANYTHING` is the new kind. The registry only compares those times with each other, so no clock can change an outcome. The one harm is
a time in the future, which would shut out its broker's new streams once it was forgotten, so gateways refuse those.

A first design ended only streams that had been idle for 15 minutes, and refused new ones while none was. A script that runs `keelhaul transfer`
in a loop would have been stopped by it. Ending a stream is always safe, so the least recently used now simply go.

**The rest of the class.** We listed everything that grows and travels whole.

| what | could reach | now |
|---|---|---|
| the registry | 1.8 GB | pages of 4,096 entries |
| a checkpoint's manifest, between archives | no bound | pieces of 1 MiB |
| the balances of 10,000 accounts with 2,000 assets each | 160 MB | the resolver stops at 1,000,000, where the gateway used to check afterwards |
| what 8,000 numbers of a stream were used for | 512 MB of rules | it stops once it is longer than any request, which proves a conflict |
| the list of keys | no bound | 65,536 keys, or 3 MB |

These sizes are by arithmetic. The simulated network now panics at a message of over 4 MiB, a sixteenth of the real limit. It at once caught a
stand-in for the archive in another test, which sent 41 MB.

**At the limit.** [A test](../crates/cli/tests/operations/maxima.rs) takes brokers to every limit and restarts the venue. On a loaded machine its small form found
a bug of another kind: the client hedged the call that adds a key, and each gateway made one.

At full size, 200 brokers opened 13,000,000 permanent streams and used up their temporary ones, and the venue added 20,000 keys. In
[that run](../benchmarks/results/backlog/every-limit.txt) every node was healthy 25 s after a restart of everything, and none had more than 1.1 GiB.

An earlier attempt, on a machine with too few cores to spare, found a trap. The clients resent what was slow, so thousands of lookups waited at each archive that lagged.
It looked through all of them between one block and the next, which took a third of its thread. It now looks at 256 at a time.

Two things are still slow. A change of keys costs time in proportion to their number, about 15 ms at 17,000, so that run did not go on to the limit of 65,536. And a lookup in
a finished segment decodes a sixty-fourth of its index.

The keys were taken to their limit in a run of their own, at commit `581fc9f`, on an otherwise empty venue with its files in memory, on one busy machine. 32 callers added 65,536 keys over HTTP in about eight minutes,
and every further one was `forbidden`. Every node was healthy 31 s after a restart of everything, all the keys were still listed, and one could still be revoked. No node had more than 243 MiB.
