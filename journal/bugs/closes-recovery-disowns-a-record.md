# A recovery that lost nothing disowned the fails of earlier days

**Found by** two independent tests, of a back office's weeks and of the operator's tools, each by a model.

**How it showed.** The newest file of `transactions/` was lost, and `recover` made it again. A close from before then gave `not_found`, though its record was whole. A correction in which no result changed did the same to every close since the wrong batch.

**Cause.** A record counted only as far as the *tables* had reached at the recovery. They always lag, and a correction sets them back. And the new generation begins at a snapshot of its last entry, so no archive met those closes again.

**Fix.** A record counts as far as each recovery's lineage says that the state was kept unchanged. A recovery stores a true record of each close that it executes, if there is none or it corrects. At first it wrote over the good ones too, which a simulation refused: a recovery destroys no object.

**A wrong guess.** That a correction in which no result changes leaves the records true. A wrong balance that nobody has spent changes no result, but does change a shortfall. See [keeping a close](../keeping-a-close.md).

**Tests.** [Those of recoveries](../../crates/cli/tests/api/closes/recoveries.rs), and [those of lineages](../../crates/roles/history/src/closes/lineage.rs) as 0.6.0 stored them.

**Cost.** A recovery that lacks a record cannot skip the execution in its second pass.
