# Four clients that behave alike

**The problem.** Brokers write Java and Go, and had no client. The Python client's own README made two replicas pay once while both were told `ok`, because both continued one stream.
It also took 505 ms to leave a paused gateway, against a target of 60, since it tried one gateway at a time.

[clients/README.md](../clients/README.md) says what the clients do now. This entry says why.

## One call for each request

The Rust client multiplexes a `Session`, and is some thousands of lines. For Java and Go we chose the plain `Submit` call on one HTTP/2 connection to each gateway. A request can hold
8,000 transactions, so volume does not need a session, and the whole of failing over is then one loop of about 50 lines that reads alike in all three languages.

gRPC has hedging of its own, in a service config. We did not use it: grpc-go does not implement it, its delay is fixed, and it cannot say afterwards whether a copy is in doubt. That last is the point of the client.
A status alone cannot say it either, since `UNAVAILABLE` is both a refusal and a broken connection. The clients read the trailer `keelhaul-code`, and ask the library whether the copy was ever given to a connection.
Without that question, one dead gateway in the list would turn every plain refusal into "outcome unknown".

Python uses aiohttp. httpx has both a blocking and an asynchronous face, but had made no release for two years, and a blocking call cannot wait for two sockets anyway. So the blocking client hands each call to one
background event loop. That loop is kept by process id, because a fork inherits the loop without its thread.

## When is a request late?

A fixed delay is wrong for somebody: 25 ms would double every request of a broker 20 ms away, and 100 ms misses the target. So it is twice a moving average of the client's own waits, between 25 ms and a second.
Only submissions feed the average, as queries would pull it down. After a 429 it is a second. Not hedging at all would be simpler, but a gateway that is paused during an overload would then cost six seconds.

## Splitting a request that has an id

On a stream the pieces of a `too_large` request keep their numbers, so they and a late copy of the whole exclude each other. Ids have no such thing. We considered three designs.

| the pieces get | what goes wrong |
|---|---|
| new random ids | A late copy of the whole, or a resend after a crash, pays twice. It is safe only if the client made the id and no copy is in doubt, which is the rule of the Rust client. |
| ids derived from the request's id and the cut | `fits` comes from measurements, so two gateways cut differently, and their pieces overlap. |
| **the request's own id for the first, and then an id derived from where each begins** | Nothing is paid twice: at each place only one cut can be applied, and the loser gets `id_conflict`, looks up the winner's length, and follows it. |

Since 0.4 [each piece says how long the whole is](bugs/clients-split-request-refused-though-applied.md). Until then, the price was that a request which extends an earlier one under the same id looks like its continuation. At first we followed it always, and a review showed that this turned a reused id into a payment.
Now only a resend does, or a call that was itself told `too_large`. A resend with a longer list therefore still applies its tail, though never twice, which the suite checks. We weighed refusing it unless a second piece exists. But that is also what a crash after the first piece
leaves, with the second perhaps on its way, and a caller who then sent the rest under a new id would pay twice.
We derive with SHA-256 and not by adding the offset, because some libraries make
consecutive ids within a millisecond.

## Two senders on one stream

A sender knows of another if its request is `replayed` though it sent only one copy. But a late request goes twice, and then its own copy is the usual cause, so on a busy venue both senders were told `ok`.
Of copies that are all answered, exactly one is the original unless somebody else's was. So the Python client waits 25 ms for its other copies when the first answer is a replay. The Rust client copies a stream's
request only when a gateway has failed, and says `maybe_replayed`. To be sure even then, the log would have to name each request's sender, which is what an id does.

## What the tests showed

gRPC's stock retry policy, with 64 senders and a gateway killed halfway, paid 1, 19 and 5 times too often in three runs of 1,280 payments without ids, and never with them in 24 runs.

The suite fails, as it should, if a client lets a refusal clear all doubt, gives the first piece an id of its own, hedges under overload, or forgets its place in the feed.

## The waits

`cargo bench --bench client_waits` ran three times, on one machine of 32 cores that was **very busy** with other work, at a load of 65 to 140. Each client had one request under way. Each run has five rounds of
each fault, and a round's figure is its longest wait. All are in milliseconds.

| | p50 | p99 | gateway paused: median round | worst of 15 rounds | gateway killed: median round | worst of 15 rounds |
|---|---|---|---|---|---|---|
| Python | 6.5 to 7.4 | 15 to 22 | 33 to 38 | 52 | 18 to 21 | 30 |
| Java | 2.6 to 3.2 | 8 to 10 | 28 to 39 | 79 | 23 to 52 | 80 |
| Go | 2.7 to 3.1 | 7 to 11 | 30 to 34 | 37 | 10 to 23 | 28 |
| Rust | 2.5 to 2.9 | 7 to 10 | 13 to 35 | 89 | 13 to 17 | 18 |

The median rounds are within the target of 60 ms, as are all of Python's and Go's. Java and Rust missed it in one run of the three; we did not find out whether the busy machine was the cause.

We ran it once more, at a high priority on 16 cores of that machine, with a build without link-time optimization. Every round was then within the target.

| | p50 | p99 | gateway paused: worst of 5 rounds | gateway killed: worst of 5 rounds |
|---|---|---|---|---|
| Python | 3.6 | 9.5 | 31 | 16 |
| Java | 2.7 | 5.4 | 30 | 30 |
| Go | 2.5 | 8.5 | 35 | 15 |
| Rust | 2.8 | 6.4 | 14 | 10 |

Python's wait includes its driver's starting a thread for each request.
