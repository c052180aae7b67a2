# Past the library

**The problem.** In the burst the gateways took 18 µs a transaction, the most of any role, and the aim was 8. [Two](what-a-message-costs.md) [earlier](counting-what-a-request-costs.md) attempts had found a flat profile.
They thought that only a second protocol would take off much, and did not build one. **The aim is still missed, and the layer that this page describes was [taken out again](#why-it-is-not-in-the-product).**

All runs are from one virtual machine of 32 AMD EPYC cores, with a load average of 50 to 140 from other work. Waits there say nothing, and a role's processor time differs by a quarter between like runs.

## Where it went, and the roofline

This is 3dbb7fe2 in 40 s of `national` at 300,000 a second. The last column is our estimate.

| µs a transaction, both gateways | took | the least for these messages |
|---|--:|--:|
| the kernel, on the serving threads: `send`, `recv`, `epoll`, naps | 3.7 | 3.3 |
| TLS to the brokers | 1.0 | 0.5 |
| h2 | 1.9 | 0 |
| tokio's tasks, channels and timers | 1.6 | 0.2 |
| the port's turns and budgets | 1.5 | 0.2 |
| the API: decoding, checks, answers, and the handlers of reads | 2.3 | 0.8 |
| the state machine's thread: admission 1.0, its links 0.9, the rest 1.2 | 3.1 | 1.7 |
| the threads of feeds, statements and wide queries | 2.8 | not worked out |
| all | 18 | 6.7, and the reads |

The unit is a message, which holds four to seven transactions. Each costs one `recv` and one `send`, and on loopback over half of a `send` is the other end's receipt of it. So 8 µs with the reads would take nearly everything to its floor.

A message and its answer were five steps of four tasks: the connection's, the copier of its frames, the session's, the response's, and the connection's again. Nearly every sample is a first touch of some allocation.

## The options

| option | finding |
|---|---|
| Sessions on a connection of their own, without HTTP/2 | Reads would need a second connection, proxies the old path, and every budget a second form. Not built. |
| Our own HTTP/2 | It would have to withstand all that h2 does. Not built. |
| One task for the connection and its session, through h2 | It leaves h2's tables and locks. Not built. |
| **[A layer beneath h2](../experiments/past-the-library/README.md) that handles one stream's data** | The wire is unchanged, so any gRPC client gains at the gateway. Whatever is unusual is declined, and goes as before. |
| That, and prefetching | Built, and no better than its noise. |

The hard part is the windows, which h2 shares among all streams.

- *Keeping some of each window update for ourselves* deadlocks. The other end sends an update only once up to half of its window is used, and what we hold idle never is.
- *Sending first and telling h2 later* overflows its count if the other end keeps its window at the maximum, as nginx does.
- **Paying first** has neither fault. h2 is given 8 KiB of filler to send, the layer drops those frames, and the sender may then write as much itself. What is unspent when the stream ends, or the settings change, goes back to h2 as a window update.

## What it gained

[One program](../experiments/past-the-library/README.md) ran each variant on a thread of its own, at both gateways and in the load, so all met the same machine. The figures are a thread's whole time, as a multiple of its time in `send`.
Each cell is one run, with 300 to 650 samples in `send`, and so is good to about a tenth. They include the reads.

| | through h2 | past it | prefetched | with all it points to |
|---|--:|--:|--:|--:|
| a gateway, at 300,000 a second | 6.75 | **4.54** | 4.25 | 4.49 |
| of that, outside the kernel, the checks and the reads' handlers | 4.30 | **2.32** | 2.20 | 2.29 |
| a gateway, at 80,000 a second without feeds | 5.68 | **4.96** | 4.46 | 4.57 |
| the client, in that run | 4.07 | **3.33** | 3.77 | 3.46 |

Whole runs show less. In one of 15 s the gateways took 16.8 µs. Their serving threads took 3.6 times as much as their state machines' did, where three runs of the old gateway had 4.2 to 4.5. That is a sixth of those threads, or **about 2 µs a transaction.**
The threads compare the cost of a message, and a cheaper gateway is sent more of them, since clients linger less. We did not measure how much of the difference that explains.

Two small venues, old and new, then ran at once on four crowded cores with 200 brokers. These are the gateways' µs a transaction, which at such rates are mostly heartbeats and wake-ups.

| | old | new |
|---|---|---|
| sessions, at 4,000 a second | 126, 134, 120 | 119, 126, 120 |
| streams, at 3,000 | 131 | 121 |
| large messages on shared connections, at 30,000 | 9.8, 8.3, 9.9 | 8.2, 8.4, 9.5 |
| plain gRPC calls, at 700 | 619, 543 | 629, 552 |
| the median wait of a lone request, in ms | 10.5, 9.4 | 9.5, 9.4 |

So plain calls pay about 2% for the layer. In two pairs that refused five in six of the large messages, the new client took 11 and 14% more, and we did not find why. `market` at 80,000 a second was not timed.

A run with each gateway paused, one killed and one stopped equals serial execution. So does a burst of 9,572,763 transactions with its book, of whose traffic the crowded machine refused half.

## Wrong guesses

- **Prefetching.** We counted about a hundred cold lines for a message, and expected them to overlap if asked for together. The samples only moved into the prefetching loop. We take it that the time goes on finding pages, which is done one at a time,
  and did not check that. Prefetching the blocks alone was a little ahead at the gateway and behind in the client, which does not pay for `unsafe`.
- **Counting a connection's input in steps of 4 KiB** spares a visit to its owner's account. But that is only for its first 64 KiB, and a test with small budgets lost its connections.
- **Acknowledgements can be saved.** Half of `recv` is the kernel sending one. It does so even when the answer follows within 10 ms, probably whenever a second small segment comes first.

Three small changes came and went with it, unmeasured: a session asks an atomic whether its gateway is stopping, where it took a lock that all threads share; a frame is decoded from a buffer of its thread's; and two empty lists of notes are no longer compared, which was 0.04 µs.

## Why it is not in the product

An independent test of sessions, by a model, hung them in two ways within a quarter of an hour, with Python's h2 as the client. Nothing was lost or answered wrongly, and the program before answered all.

- **Credit that was paid for and not spent is missing from the connection's window.** A client that opens its window only when it reaches 0 then waits for data that waits for the window. Answer 106 of 400 never came, with default settings.
- **Filler that is written after the client has narrowed its windows** uses them up and is dropped, so the client never opens them again.

So paying first does have the fault of the first design above, and "the wire is unchanged" was wrong: the bytes are, but the windows are not. Giving the credit back whenever h2 has data waiting should mend both.
We did not try that. The layer is 750 lines that lean on how h2 writes its frames, and it saves about 2 µs of 70. The whole minute is carried without it, and a third such fault would show only with some broker's own client.

## What stands in the way

These are from the run in which the gateways took 16.8 µs.

| | µs | what would remove it |
|---|--:|---|
| the kernel, on the serving threads | 4.0 | Fewer messages, or a real network, on which the receiver pays for its own receipt |
| the way in and out of a session | 3.8 | About 70 misses, none over 0.2. A quarter is rustls, whose unbuffered interface would save some of that, and a tenth is allocation. |
| 2,100 calls a second, feeds, and the messages that still go through h2 | 2.1 | A query costs as much as ten messages, as all its code is cold. Queries in the session would be a new part of the protocol. |
| tokio's driver and timers | 0.9 | A loop of our own. Each broker's key is also looked at twice a second. |
| the state machine's thread | 3.0 | Admission decodes every transaction again, and each call and reply crosses between cores. |
| the threads of feeds, statements and wide queries | 3.0 | |

The client took 14 µs in that run. The kernel has 4.1 of them, its driver 2.9, and making the traffic 1.5. Most of the rest is decoding feeds and queries.
