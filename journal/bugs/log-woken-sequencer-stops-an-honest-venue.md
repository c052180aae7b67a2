# A sequencer that woke after a spare had replaced it stopped an honest venue

**Found by** an independent test of [the fix for pruned receipts](log-late-receipt-passes-once-the-log-is-pruned.md), by a model.

**How it showed.** A sequencer froze, a spare ran under its address and went away, the log was pruned, and the old process woke. The leader then stopped, and advised `recover`.

**Cause.** The old process took any other incarnation for an earlier one, so the spare's receipt looked like proof of a loss.

**Fix.** It judges only a receipt that is within what this incarnation has committed. The spare signed none before it joined, which is beyond that. The finder's script then passed 5 of 5 runs, against 2 of 5 before.

**Not chosen.** To compare the numbers of lives fails, since restored disks use them again.

**Test.** `a_sequencer_that_wakes_takes_no_receipt_of_a_spare_in_its_place_for_a_proof`, in [sequencer.rs](../../crates/roles/sequencer/tests/sequencer.rs). It failed before the fix. Its first version did not, as the sleeper was sent the entries before they were pruned.

**Cost.** None.
