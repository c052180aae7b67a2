# Which Raft library, and how it is driven

*The choice of library stands. The sections on failover and on commits describe version 0.1, and [Faster failover](faster-failover.md) has what replaced them: shorter timeouts, and a leader that does not wait for its own disk.*

**Problem.** The log must run on an existing Raft library, and every role must be a `Node` with no threads,
clock or unseeded randomness, so that one seed replays a whole cluster.

**Options.** This was decided by reading, not by a race: only the second was built.

- *openraft* is maintained, but it is a set of async tasks. It replays a seed only inside a specially
  configured runtime, which every other role would then have to live in too.
- *raft-rs* (`raft` 0.7, from TiKV) is a state machine that returns what to write and send. It was last
  released in 2023.

**Choice.** raft-rs. What we had to settle:

| worry | what we did |
|---|---|
| Needs `protoc` | It builds with none installed: `protobuf-build` carries one for Linux and for x86-64 macOS. Other platforms need a `protoc` 3.x on the path. |
| RUSTSEC-2024-0437, a stack overflow in parsing `protobuf` 2 | Unreachable. Its structs are copied to and from our own encoding (`wire.rs`, `log/`), and only nine kinds of message can be built, none of them a change of configuration. |
| RUSTSEC-2025-0057, `fxhash` is unmaintained | Accepted. It hashes five replica ids, and having no random state is what we want of it. |
| Election timeouts come from `thread_rng` | We never call `tick`, so the number that it draws is never read. `a_seed_replays_its_storm` checks this. |
| `RawNode` reads back every committed entry, and panics if one is damaged | We drive the `Raft` struct beneath it. Readers fetch entries when they want them. |
| It panics when a leader's commit index is beyond a follower's log | A replica [holds all that it ever acknowledged](restarting-without-trusting-the-disk.md) before Raft hears anything, so the leader's `matched` never has to go back. |

**Pinned, not vendored.** The manifest asks for exactly 0.7.0, and `Cargo.lock` holds its checksum. We write to fields that the library does not mean to be
written: `raft_log.persisted`, `unstable.offset`, `vote`, `msgs` and a follower's `next_idx`. So even a patch release could break an argument of safety without breaking the build.
A vendored copy would guard against that no better, as crates.io never changes or deletes a version, and it would add the whole library to what a reader must take to be ours.
Vendor it on the day that we need to change it. To move the pin, read the library's difference against each of those writes, and run the storms and the simulation at length.

## Failover

A client may wait 300 ms in all. Heartbeats go every 20 ms, and the replica after the lost leader stands
after 100 ms, the next 14 ms later, and so on. Timers count only time in which the replica was awake, so
a pause or a jump of its clock starts no election. After three elections in quick succession each further
one doubles the timeouts, up to 32 times, so that a starved machine still makes progress.

Check-quorum alone is too slow for a leader that can send but not hear: 100 ms to notice, and only then do
its followers begin their own 100 ms. So it tells them that it resigns. It also resigns when its last five
fsyncs each took over 10 ms, and four times as long as any of a majority's last five.

The longest gap between commits, in **simulated** time: 2 ms round trip, fsync free unless stated, 40 runs
each on three and five replicas. `cargo test -p keelhaul-replicated-log --test log failover -- --nocapture`

| the leader | median | worst |
|---|---|---|
| is killed, or paused | 108 ms | 110 ms |
| cannot send | 106 ms | 108 ms |
| cannot hear | 110 ms | 110 ms |
| takes 30 ms to fsync | 30 ms | 60 ms |
| takes 300 ms to fsync | 108 ms | 110 ms |

## Commits on real disks

Five replicas on threads, sharing one disk, with no network. Halfway, one is wiped and copies the whole log.
These are single runs on a **busy shared machine** of 32 cores, whose load matters more than any change below.
The command was `cargo run -p keelhaul-replicated-log --example commit_latency FOLDER RATE BYTES SECONDS`, which versions up to 0.2 have.

| entries | batch gap | load average | leader's fsyncs a second | p50 | p99 | max |
|---|---|---|---|---|---|---|
| 2,000/s of 1 kB | none | 38 | 1,930 | 0.7 ms | 2.9 ms | 11 ms |
| | 2 ms | 86 | 370 | 2.3 ms | 18 ms | 28 ms |
| 2,000/s of 10 kB | none | 38 | 1,080 | 1.8 ms | 20 ms | 57 ms |
| | 2 ms | 72 | 350 | 2.8 ms | 117 ms (with elections) | 206 ms |
| | 2 ms | 75 | not recorded | 4.6 ms | 29 ms | 71 ms |
| | 2 ms | 86 | 380 | 2.6 ms | 20 ms | 84 ms |
| 2/s of 8 MB | 2 ms | 86 | 3 | 157 ms | 262 ms (with elections) | 268 ms |

With no gap, a fast disk makes nearly every entry its own batch, and a batch costs the leader eight messages.
At about 50 us each that would be most of a core. The 2 ms gap (`batch_gap_us`) trades about 1 ms for that.

**A limit of that version.** A replica synced on its only thread. A leader whose write took over 100 ms was silent for that
long and was replaced, as happened here with 8 MB entries. That cost time, never an entry.
