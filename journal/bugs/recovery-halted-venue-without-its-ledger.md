# A halted venue that had lost its ledger had no way back

**Found by** an independent test of the operator's tools, by a model, on real processes. It had been suspected, and never tried. One bit was flipped in an executor, the referee halted the venue, and every machine was lost. `--new-ledger` refused the false header in the backup, `--correct` refused the empty ledger, and the two could not be given together.
With the ledger intact, a false root that no referee had judged was refused too.

**Cause.** A correction learnt where to begin only from the base ledger.

**Fix.** The pass is a witness too. If it believes a batch that then comes out otherwise, or finds a halt for such a batch in the log, a correction begins again with that batch in doubt. Without `--correct`, the refusal names the batch and the flag.
The two flags go together, and nothing is taken back on a new ledger. `halted_at` now comes from the log as well, so a recovery onto a new ledger says if the venue stays halted.

**Not chosen.** Doubting every batch when there is no verdict. That executes the whole history and sets all the tables aside, for a fault that is usually minutes old.

**What remains.** A wrong batch before the newest sound checkpoint, for which the log has no halt, is posted as it was. A challenge and a second correction mend it.

**Tests.** In the simulation's `corrections.rs`: `a_venue_that_false_roots_have_halted_is_corrected_onto_a_new_ledger`, `false_roots_in_the_venues_own_backup_are_corrected_though_no_verdict_names_them`, and the two on a verdict that is lost with the ledger.

**Cost.** A correction without a verdict surveys its sources once or twice more.
