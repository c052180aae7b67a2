# Strangers: a budget for each kind of caller, enforced by closing connections

*These budgets stand, but [the numbers of connections](../docs/reference/gateway-budgets.md#connections) have changed. [A later entry](one-queue-at-the-front.md) lets busy connections pass them for a while, and shares out processor time and bandwidth.*

**The problem.** Anyone who can reach a port could do two things without a key. HTTP/2 lets a client open 1,024 streams and announce
a window of 0, and the server then keeps every answer. And when the port was full, a newcomer pushed out a connection of the address that
had the most, which under a flood from many addresses was always a broker.

A script asked for one page on 1,000 streams of each connection, read nothing, and noted the node's peak memory. It ran once against
each version, on one machine, after 240,000 transactions.

| node and page | connections | commit `84378d3` | now |
|---|---|---|---|
| a gateway, `/openapi.json` | 40 | 76 to 1,450 MiB | 122 to 139 MiB |
| a gateway, `/metrics` | 20 | 86 to 621 MiB | 105 to 146 MiB |
| a ledger, `/v1/entries` | 4 | 38 to 2,175 MiB | 51 to 232 MiB |

**The options.** Only the last was built.

| option | why not |
|---|---|
| fewer streams for each connection | The limit is announced before any key is seen, so it would bind brokers too, and connections multiply it. |
| a timeout on unread answers | A stranger can ask again sooner than any timeout that a slow but honest reader survives. |
| permits for keyless requests, held until the answer is sent | Whoever holds them all, by not reading, shuts out the auditor and the load balancer's health check. |
| a rate limit on keyless requests | The same, as the health check queues behind the flood. |
| **count what each connection holds, and close the largest holder when its budget is passed** | |

**The choice.** A connection is a stranger's until a request on it shows a valid key. Strangers share 2,048 connections and 64 MiB, and
each broker has 384 MiB. What counts is each open request, each piece of an answer until the library drops it, and what a stranger has
sent since it last had no request open. The same count covers a broker's small unread answers, which its quota at the API had left out.

The keyless pages were made cheap instead of being rationed. `/openapi.json` is made once. `/health` and `/metrics` are computed at
most 50 times a second, for all who asked before the computation began, so no answer is older than its request.

**A wrong guess:** that closing the connection ends the harm. The test still found all 1,000 pages alive at once, because each stream
has a task of its own, and those were queued already. A task now looks whether its connection was closed before it starts.

**What the brokers saw.** `keelhaul attack unread-answers crowd --rate 2000 --seconds 8`, under TLS, with a development build, on one machine of 32 cores that other
work kept at a load of 60 to 400. No honest request was refused in any run. Each figure is one run's p99, in milliseconds.

| attack | |
|---|---|
| none | 7, 34, 16, 15 |
| a crowd of 6,000 to 7,000 new connections a second, when each newcomer counted all the others under the port's lock | 549 |
| the same, with the counts kept up to date instead | 19, 20 |
| unread answers, at a load near 100 | 17 |
| unread answers, at a load of 250 to 400 | 528, 249, 283, 73 |

So memory is bounded, but a flood of keyless requests still takes processor time from brokers when the machine has none to spare. Serving strangers on a thread of their own
would bound that. It was not built, as every broker's new connection would begin on that thread too.

**What is left.** Strangers can disturb each other: an auditor who is reading a large page may be the largest holder, and must ask again.
A broker's new connection is a stranger's for one round trip, or three with TLS, so more than 2,048 new connections within that time,
from many addresses, can push it out. The processor time of handshakes is not rationed.
