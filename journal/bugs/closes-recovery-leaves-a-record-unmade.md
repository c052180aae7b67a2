# A recovery still lost a day's fails, in four ways

**Found by** an independent test of recovery, by a model.

**How it showed.** Each time `recover` exited with 0, and the day's fails were gone for good.

| case | cause | fix |
|---|---|---|
| The store refused writes to `closes/`. | The failure went to a log that `recover` never shows. | It stops, before the new generation counts or any folder is replaced. So it does if it cannot read a record that it must judge. |
| The power failed within a second of a close, in a venue with a rule. | The pass asked whether the record counted for the old generation. The new one disowns all after what brokers are told was kept. | The pass makes each record after that figure, which it has from the rehearsal, by the function that the lineage is made with. |
| The only surviving `close.NUMBER` had a bad byte. | It was skipped, and the pass began at the checkpoint after the close. | The folder is called damaged, and the pass begins before the close. |
| The store had lost a part, and kept the directory. | Only the directory was read. | All parts are read. |

**Wrong guesses.** That no record is worth a venue's way back. But a repeat costs minutes, and the loss is for good.

**Options that were judged, and not built.** Making every record again would need no test of the old one, but writes over good objects, and makes each recovery that meets a close execute twice. Going back before a damaged record whatever the sources hold could cross a gap, and so lose ids or void the keys. So the pass goes back only over archives without a flaw, to a checkpoint that loads.

**Tests.** [The last four of recoveries](../../crates/cli/tests/api/closes/recoveries.rs). No test can place a close in the uncertain second, so the second case's test lowers the same figure by losing a lineage.

**Cost.** A recovery waits for a store that refuses `closes/`. Each pass reads the whole record of each close that it executes, and the survey each that waits in a folder.
