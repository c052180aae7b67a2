# A paid reference was called unused after a recovery that "loses nothing"

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The store was lost after the archives had pruned, and `recover --folders current` took the old transactions from the mirrors. It said that it lost nothing. The lookup of a paid transfer's reference then gave 200 with no entries, on which a broker would pay again.

**Cause.** The ledger and the mirrors have no references. The registry knew which ids were lost, but nothing that answers a lookup knew of the stretch. The report's sentence went by the keys alone.

**Fix.** Each recovery's record, which the gateways have in their files, lists such stretches. A lookup that finds nothing and reaches into one is `unavailable`, and names the `from` that gets past it. The report says what is lost, and that no broker is warned.

**Not chosen.** To refuse every lookup that reaches into the stretch would hide all later references, as `from` is 1 by default. To void the keys would stop every broker, and tell each that all was kept.

**Test.** [`a_reference_that_a_gap_has_lost_is_not_called_unused`](../../crates/cli/tests/operations/recovery/answers.rs).

**Cost.** After such a recovery, a broker must give `from` to be told that a reference is unused. A reference that was used both inside the stretch and outside shows only the entries outside. An earlier release's recoveries have no such list.
