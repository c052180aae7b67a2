# A true repeat got `id_conflict` after a recovery

**How it showed.** One row group of a file was damaged, and a request lay across its edge. `recover` took a part from the file, with the id, and the rest from the base ledger, without. A repeat then seemed longer than its original.

**Cause.** Row groups ended after 8,192 rows, and a stretch from the base ledger wherever one of its frames did.

**Fix.** No file or row group ends among the rows of one id, and a stretch from the base ledger runs on to the next row group. So an id keeps all of its transactions or none. A simulated store now has row groups of 150, so that the simulation meets their edges.

**Test.** `a_repeat_gets_its_results_or_none_whichever_row_group_was_damaged` in [the simulation's gaps](../../crates/testing/sim-cluster/src/run/gaps.rs).

**Cost.** A row group may be longer by one request, so a lookup in the store decodes up to twice as many rows.
