# The true disks were refused after a start on old ones

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A venue on old copies served nothing, rightly. With the true disks back and the gateways restarted, as the guide said, it still refused, and advised `recover`.

**Cause.** The gateways had taken receipts for the old copy's log, though they never served it. The sequencers heard those before the gateways restarted, and a witness's word stands.

**Fix.** A gateway takes receipts only once it has accepted the history. Its word that the check failed needs none. A venue that did trade on the copy still contradicts the true disks, so the guide now stops the nodes first.

**Not chosen.** To let a gateway forget its receipt once it has no leader would race with the sequencers' start.

**Test.** `gateways_that_refused_an_old_copy_do_not_hold_it_against_the_true_disks`, in [one_history.rs](../../crates/cli/tests/operations/one_history.rs). It failed before the fix.

**Cost.** The receipt in a `Ping` becomes optional. No release has had that field.
