# A `capture` moved a wrongly scaled amount of another asset

**Found by** [a back office's trial of CSV](../a-back-office-tries-csv-and-references.md), by a model. It then stood among the limits.

**How it showed.** `12.50 EUR` became 1,250 smallest units once the reservation had been seen to hold euros. If that `ref` was used again before the row was applied, the row moved 1,250 units of whatever it held by then. `release` and `settle` did the same.

**Cause.** The asset was checked by the command, and the transaction did not carry it.

**Fix.** At [level 5](../level-5.md) these take an `asset`, which the commands state for any amount that has a symbol. A row or a command that was applied below that level is repeated without it.

**Test.** The first two tests of [level_5.rs](../../crates/cli/tests/api/level_5.rs).

**Cost.** A feature level. A transaction with the field has three more bytes or so, and the ledger's codec stores it verbatim. A `settle` in CSV whose parts are of several assets must give them in smallest units.
