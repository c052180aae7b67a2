# One thread for a role and all its links

**The problem.** An executor has one core, and a chunk's wait is a handful of messages in a row. Whatever a message costs in
system calls and context switches comes out of the time for rules, and shows in the slowest 1%.

**The options.** All three are in `experiments/task-per-link`. Two nodes on one core bounce 200-byte messages over loopback:

    taskset -c 0 cargo run --release -p task-per-link

| microseconds a message | 1 in flight | 8 | 64 |
|---|---|---|---|
| **inline**: one `mio` loop reads, runs the role, and writes | 3.8-4.4 | 0.66-0.78 | 0.28-0.31 |
| tokio tasks for reading, writing and the role, on one thread | 4.3-4.6 | 0.92-0.99 | 0.52-0.56 |
| tokio for the links, and the role on a thread of its own | 8.7-9.0 | 1.68-1.82 | 0.71 |

These are the ranges of three runs, without TLS, on a shared machine that was busy.

**What we had wrong.** We took tokio to be the cost. It is not: on one thread it is within 20% for a lone message, where the kernel
does most of the work. The cost is the *second thread*, which doubles it. Batching matters more than either: 64 messages in one write
cost a thirteenth each.

**The choice** is inline. It is the cheapest, and it gives a role what tasks on one thread would not: `Io::flush`, which puts a leader's
appends on the wire *before* it blocks on its own fsync. The price is that we drive rustls and reconnection by hand, and that a role which
blocks also stops its links. HTTP stays on tokio, on other threads, and reaches the role through a `Handle` that makes a system call only
when the role is asleep.

Resolvers and archives later got a second thread after all, as they are short of time and not of cores: see [the resolver's thread](the-resolvers-thread.md).

## Coming back after a partition

When packets vanish, TCP doubles its pause before each retry, so a healed link can stay silent about as long as it was cut. Heartbeats on
every link would notice, but 64 executors have 2,016 links, and they should be quiet when idle. We set `TCP_USER_TIMEOUT` to 2 s instead,
and start a new dial every 200 ms without waiting for the last to fail.

    unshare --net experiments/healing-links/heal-time target/debug/keelhaul [--plain-tcp]

| every link cut for | 1 s | 4 s | 8 s | 15 s |
|---|---|---|---|---|
| served again after, with TCP's own back-off | 0.72 s | 3.2 s | 6.7 s | 13.7 s |
| with the timeout | 0.81 s | 0.56 s | 0.12 s | 0.11 s |

That is one run each, on a busy machine, and it includes an election and two runs of curl. A cut shorter than the timeout still waits for
TCP's next retry. A shorter timeout would mend that, but the kernel also applies it to a peer that is only slow to read, and we would drop
that peer's queue. Other systems than Linux lack the option, and get the first row.

## A bug that only load showed

On a starved machine, gateways logged that they were closing HTTP/2 connections. Clients cancel the slower copy of a hedged read, and hyper
takes more than 20 cancelled calls that it has not yet looked at for an attack. The limit is now that of open calls.
