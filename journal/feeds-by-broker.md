# Feeds by broker

## The problem

Each gateway fetched [the whole log](the-feed.md), decoded it once to check its form and again to sort it out, and asked a resolver for terms and issuers. In the burst that took 1.2 µs a transaction on each gateway's feed thread, and 0.4 on its state machine's.
On separate machines each of six gateways spent 0.45 of a core on it, and feeds were up to 37 s late.

There was a cliff too. A gateway kept the newest 80,000 entries, which is a quarter of a second of the burst. A feed that was held up for longer fetched and sorted the log again, on a thread that serves submissions.

## The least that it could cost

Somebody must decode each entry and find its brokers, once: about 0.3 µs. A gateway must decode what its brokers see, at about 0.3 µs, and show it to each. With 100 of 3,000 brokers following, the largest among them, that is about half of the log in all.

## Options

Only the last was built.

| option | |
|---|---|
| The block names each entry's whole audience | The resolver would read each issuer's record, and blocks would need another switch of formats. |
| Each gateway passes over entries by the brokers that their blocks name | It still gets the whole log, and cannot tell whether an issuer is its broker's without the terms. |
| The archive sends all entries with an issuer's leg to every gateway | That is every subscription, redemption and charged trade, and a resolver is still asked about them. |
| The archive keeps its own directory of assets and accounts | It would have to be checkpointed, or rebuilt at each start. |
| **The archive uses the store's catalog, and sends what that lacks to every gateway** | Every archive has the catalog in memory already. It is a slot old, so an asset is unknown for its first seconds, and while the store is away. |

The archive only leaves entries out. The gateway still applies every rule of who sees what, with the code that pages of the log use, so a fault in the split can lose an entry but not leak one.
Both find an entry's parties with one function. A test compares each page with serial execution while accounts open and move, and a planted bug shows that it notices a stale catalog.

A broker stays on its gateway's list for a minute after its last follower has left. A long poll, or a submission that wants its legs, makes a new follower for each call, when the log may be on its way already.

## The largest broker

The split alone left the p99 of a feed at 8 to 11 s, with a median of 70 ms. The largest broker sees some 135,000 entries a second. Its feed made batches of about 280, on a thread that serves thousands of connections, and got one batch in each pass through them.
A feed that fills a batch now makes the next eight times as large, and shows and encodes it on another thread. Its bandwidth is still [64 MB a second](../docs/reference/gateway-budgets.md), which we estimate at 190,000 such entries.

Gateways first asked whichever archive had answered last, so up to three split the same bundles. Those of one site now ask the same one while it is heard.

## Measured, and what still stands in the way

One burst of 40 s at f49f010d, beside one of 15 s from before the split. Both were on 32 cores that compilers shared, so threads waited for a core for up to half of the time. Only processor times mean much.

| µs a transaction | before | after |
|---|--:|--:|
| both gateways' feed threads | 2.1 | 1.3 |
| their state machines, of which the log's pages were a quarter | 2.7 | 2.0 |
| the archive's splitter | | 1.1 |

So with two gateways the total is about the same, and the gain is only in what no longer grows with their number. The splitter took over three times our estimate, partly as it split again for a feed that was late.

**The feeds' p99 was still 17 s,** with a median of 154 ms. We believe that it is the largest broker's feed, but have no figure by broker. A feed that has left the gateway's memory fetches a page, shows it, and only then fetches the next.
From the archive's disk a page was 5,000 transactions, which cannot follow 300,000 a second unless a round trip takes under 16 ms. Such pages are now four times as large, which has not been timed.
The next steps are to fetch a late feed's next page while it shows the last, and to read those pages off the archive's own thread.
