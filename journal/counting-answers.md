# One budget for what a broker makes a gateway hold

## The problem

One read-only key opened sessions, sent each a message of 150,000 empty submissions, and read nothing. A gateway passed 8 GiB, and revoking the key freed none of it.
[Our test](../crates/cli/tests/api/memory.rs) does so with 48 sessions, which took 2,893 MiB.

There was a budget of 256 MiB for each broker, but four things stood outside it. A session counted as 2 MiB whatever it held, and had a *credit* of its own, counted in transactions.
A decoded message was not counted. Nor was a gRPC answer, until the client was ready to read it, since the library encodes it only then. And a key was checked for each submission, but never for the session itself.

## Options

| option | why, or why not |
|---|---|
| Lower each session's credit, and the number of sessions. | It leaves several limits whose product is the real one. |
| Make a session wait for memory. | Sessions that each hold half a message can wait for each other for ever, and one that is never read stalls its broker's others without a word. |
| Count everything at the port, and close the connection that holds the most. | It has no refusals, and charges a proxy's first broker for all the others. It remains as the last resort, and for strangers. |
| **One count of bytes, reserved before anything is built, and a refusal when it is spent.** | The credit and the threshold for small answers could go. |

A session that finds no room answers what it has taken, and ends. That loses the backpressure of the credit, but only for a client with over 400,000 submissions unanswered or unread.

A plain call used to count as 64 KiB, so a broker could have 4,096 open. At half the peak, with one transaction to a call, that is 100 ms: an election would have had it refused. It now counts as 8 KiB.

With the same test the gateway's peak was 339 MiB, in one run on a busy machine. One broker alone then sent 40,000 a second for 3 s, in a session and in plain gRPC calls, and none was refused.

## Ending with the key

We first meant to end the stream with an error, as feeds did. But a client that reads nothing never takes that message, and HTTP/2's library gives no way to reset one stream from outside.
Its broker would stay locked out of that gateway after the venue had revoked the key. So each broker's open calls are looked at once a second, and one that outlives its key by 5 s costs its connection.
Closing every connection that had shown the key would be simpler, but would cut off a proxy's other brokers.

## What a gateway may ask

A stolen gateway could ask a resolver for the brokers of four billion accounts in 14 bytes. We went through every message that is taken from a gateway:

| message | trusted | now |
|---|---|---|
| a read | its counts and lists; the reader's name, which gave it 65,536 queues and shares of time | bounded in [the table of permissions](../crates/core/protocol/src/permissions.rs); one queue and one share for each gateway as well |
| a request for results again | that it comes rarely, though its answer may be 8 MB | paced by the bytes sent |
| a statement, or old entries | the limit | bounded |
| a lookup by stream | the name's length, in a queue of 16,384 | bounded |
| a bundle | its size, though it must later fit in one message with its results | bounded |
| proofs, checkpoints, deltas | nothing | |

One gap is left. A message is decoded before it is judged, and one byte can stand for an item of a hundred.
