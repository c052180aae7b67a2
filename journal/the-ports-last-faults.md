# The port's last faults

## Calls in doubt in an overload

[We knew](late-calls-in-an-overload.md) that a call whose time ended in flight ended its whole channel. It is now answered alone, and stays in its bundle, which may not change. Outside an outage, the channel ends only when a call has spent all its time inside the gateway.
The forecast that refuses late calls also takes in the last flight's time. That was not measured by itself.

We expected that to be the end of it. But four runs on shared cores still left 448 to 1,268 transactions unknown, and the gateways' state machines had counted no `outcome_unknown` at all. So there was another cause.

A basket's body takes several reads, and each queued behind all the connections of its broker. The API's deadline then ended the call as `outcome_unknown`, though nothing had been submitted.
The rest of a body now goes first among its broker's reads, and a call whose body is late gets `unavailable`.

Four runs then left none unknown, and the p99 of refusals was 3.4 to 3.9 s, where it had been 4.6 to 5.3. But the machine was less busy by then, the versions did not take turns, and the two changes were not measured apart.
**Ten runs in a row were not made,** and nor was the cost to honest traffic measured. Few of the results in such an overload come within 200 ms.

## A slow reader

A session's unread answers used up its broker's memory. It is now held back once under 16 MiB are left, until its client has read what waits.

| option | why not |
|---|---|
| a few MiB of answers for each session | It would deadlock a client that sends 500,000 transactions before it reads, which the API allows. |
| the same, lifted for a client that reads nothing | A very slow reader looks just like that. |
| pausing the socket, as for a gateway that is behind | The client's leave to send answers comes through that socket too. |

So the stream is left unread while its connection is read. But the library of HTTP/2 closes a connection with about 10,000 unread frames of under 256 bytes, and hyper does not let us raise that.
A session of such frames is therefore ended in good order, while its broker still has room. A larger window for the connection would raise the limit, and with it what every connection can make a gateway hold.

## Resending after a take-over

Two scenarios [took 174 and 407 s](independent-check-of-the-new-roles.md#seen-and-not-explained) to send 1,514 and 3,298 lost requests again. We had suspected the notice board. But that is about 120 ms for each, and an archive's heartbeat is 100 ms.

`expired` is said only once the backup holds the entry that closed the id. So each waited for the next piece, and then for a heartbeat to tell of it. With true slots a piece is made once a second, so 3,000 would have taken 50 minutes.

A gateway now tells the archives which entry it waits for. They add the piece and say so at once. Any broker can cause that, so there is a budget of 10,000 early pieces, and then one a second.
To close many ids at once would need no pieces, but after a jump of the clocks it would close good ones. To trust the notice board alone would weaken the promise.

On real processes with true slots and a folder for a store, one `expired` after another took 877 ms each before, and 36 after. Those are single runs on a busy machine.
The first version still took 125 ms for each in the simulation. Its job began before the block was written, found nothing, and rested.

## Smaller faults

**A revoked key's connections** share the venue's budgets. To move them to the strangers' would need an owner that can change, on every read's path. They are now the first to go when those budgets are short, which costs nothing until then.

**A rewrite of the ledger** can name the head's count of rewrites. An id for each would have needed a table in the ledger's checkpoint.
