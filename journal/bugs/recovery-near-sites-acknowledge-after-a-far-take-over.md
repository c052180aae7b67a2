# Two venues acknowledged at once after a take-over from the far site

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Both near sites were cut off from the far one and from the store, and ran on. The operator took them for lost. They acknowledged 359 requests in the 30 s after `recover` had ended, with a lease of 10 s, under numbers that the new venue gave out too. All of that was lost.

**Cause.** A lease is safe only if whatever can confirm it overlaps with what a recovery takes. This one takes the store and one replica of the ledger, and makes a new majority of copies of that. The other two replicas were still a majority, and their word alone renewed the lease.

**Fix.** The ledger's word now counts only as far as the store has confirmed too, or each other site with a ledger has answered. The operator stops the far site's nodes before `recover` begins, and `recover` waits for a term, so the old lease ends first. The sequencers already asked all sequencers and archives twice a second, so no message is new. A site that has only a ledger is asked through that.

| option | verdict |
|---|---|
| Always need the store. | An outage of the store alone would stop trading. |
| Need the far site only. | Nothing says which is far but the measured distances, and any site can be the one that is left. |
| Need every replica of the ledger, without the store. | It also covers a venue without sites, but one dead process would then stop trading in an outage of the store. No guide takes such a venue over from a minority of its ledgers. |
| **Need the store or every site.** | Chosen. |

**Test.** [`near_sites_that_hear_neither_the_far_one_nor_the_store_stop_though_they_have_most_ledgers`](../../crates/testing/sim-cluster/src/run/succession.rs). It also trades through the loss of the store alone, and of the site alone.

**Cost.** A venue that has lost both a whole site and its store stops trading after 60 s, until either returns or the site's nodes are replaced. No fix can avoid that, since the other sites see just what they would in a take-over. A venue without sites is as it was.
