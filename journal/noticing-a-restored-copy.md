# Noticing that the venue was restored from an earlier copy

*Since 0.3 the sequencers [refuse to start](one-history.md) behind the archives or the store. The check below still stands, for when the store was put back too.
Since 0.4 a gateway [makes it itself](bugs/promises-no-poster-no-service.md) while no poster can. It now [waits for the ledger](bugs/gateway-serves-a-restored-venue-unchecked.md) however long that takes.*

## The problem

An outside check put an earlier copy of the data folders back on every node but the ledger's. The venue started, was healthy, and
gave out sequence numbers that the ledger already held. It called them `final`, because stages are compared by number. With a
backlog it also published the new transactions under the old headers, so that the audit failed and a challenge halted it for good.

Each replicated log already refuses a minority of old disks. Here all of them agree with each other, so no check among the venue's
own nodes can help. Only the base ledger remembers more.

## What to compare

The ledger's newest header, pending or not. Each header holds the hash of the one before, so one equal hash vouches for the whole chain.

Our first thought was to fetch the archives' header *with the same number*. But a venue that has forked may have more transactions than
the ledger and fewer batches, and the fork would go unseen until it had sealed as many. So the poster asks for the header that *holds the
ledger's last transaction*. If the venue has that many, the answer comes within one batch. If it has fewer, the gateway sees that by itself.

## Who compares, and who waits

These were weighed by reasoning. Nothing here was timed.

| option | for | against |
|---|---|---|
| Each gateway reads the ledger and the archives. | It needs no poster. | It puts a second copy of the poster's logic on the path that brokers use. |
| A poster proposes "checked" to the log, and the registry takes nothing before it. | Every node agrees on it. | The restored log holds the old "checked". A cold start cannot be seen from inside the log. |
| **Posters compare and tell the gateways, which wait for that after they start.** | The posters talk to both sides already. | A cold start needs one poster and one archive. |

The wait must end when the ledger is down, because an outage of the ledger may not stop the venue. It must not end merely because
the posters are slow. So a gateway judges by the reports that it gets from every node: it gives up after 5 s only if the ledger shows
neither a leader nor all its replicas, or if another gateway is serving, which proves that this is no cold start.

## What we got wrong at first

- We meant to treat "the archives have no such header" as a fork. An archive that is catching up says the same, so that would have stopped
  a sound venue. It now stops a gateway only if the resolvers have not executed that far either.
- We meant to remember a match until the ledger's tip moved. But posters and gateways have no disk, so an operator may well leave them running
  through the restore. A match now allows posting for 3 s and is renewed every second. And a gateway that is given a sequence number which it had seen
  executed before the request arrived answers `outcome_unknown`, and stops.
- That last check was not enough. It fires only once the fork is in the log, and another gateway could then answer the resent request as a repeat.
  So a gateway now also stops as soon as the resolvers that it hears have gone back behind the ledger, and sends them nothing.

## What remains

Transactions that were acknowledged, but whose header never reached the ledger, are lost without a sign if every disk goes back to before them.
And a venue that starts while the ledger is away may fork. It stops when the ledger returns, with nothing posted.

The planted bug `post-on-a-fork` takes the comparison out, and a test catches it. Three tests on real processes restore a copy: with the ledger up, with it down, and with gateways and posters running.
