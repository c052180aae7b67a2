# The lease lapsed though every site had its ledger

**Found by** an independent test of recovery and settlement, by a model.

**How it showed.** The store was away, and the far site's sequencer and archive were dead while its ledger ran. Trading stopped after one term. [The fix for a take-over from the far site](recovery-near-sites-acknowledge-after-a-far-take-over.md) had brought this in.

**Cause.** A sequencer asked a site's ledger only if the site had no sequencer or archive on the list.

**Fix.** Once the store has been silent for a quarter of a term, it asks the other sites' ledgers too. A take-over starts the far ledger again, so its answer counts only if its chain ends just where the sequencer's own reading does, with no successor. Reads are linearizable, so no answer passes once `recover` has appended its succession there, and `recover` then waits for a term.

| option | verdict |
|---|---|
| Say so in the manual. | The first guess, as any answer of that ledger seemed unsafe. It is no fix. |
| Count any answer. | The restarted ledger would renew the old lease without end. |
| Follow the chain through each site's replica. | It needs a reader for each site, where comparing one hash says as much. |
| **Count an answer whose tip is known to have no successor.** | Chosen, and the only one built. |

**Tests.** [`a_venue_without_its_store_trades_on_while_a_site_has_only_its_ledger_left`](../../crates/testing/sim-cluster/src/run/succession.rs) and [`it_does_not_vouch_for_a_copy_of_the_ledger_that_has_a_successor`](../../crates/server/recovery/src/lease/ledger_check.rs).

**Cost.** While the store is silent, each sequencer reads the head twice a second from each ledger at another site. An answer that crosses an append does not count, and the next one must.
