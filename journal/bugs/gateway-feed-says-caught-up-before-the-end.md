# A feed said `caught up` before the log's end

**Found by** an independent test of the gateway, by a model.

**How it showed.** With the archives cut off from the resolvers, a feed lacked an acknowledged payment and went on saying `caught up`.

**Cause.** The gateway took the end of an archive's log for the end of the venue's.

**Fix.** The mark also needs the feed to be past the last transaction that the gateway has heard of, as of at most 50 ms before its last read. To distrust only empty answers would have missed an archive that lags and still moves.

**Test.** `a_feed_is_not_caught_up_while_the_archives_lack_an_acknowledged_payment`.

**Cost.** In such an outage a client's feed tries other gateways, and fails after its timeout, where it was silent.
