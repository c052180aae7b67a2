# A log that was exported as CSV did not replay

**Found by** [a back office's trial of CSV](../a-back-office-tries-csv-and-references.md), by a model. It then stood among the limits.

**How it showed.** `replay` refused an amount from before its asset had decimals, an unknown asset's `#7`, and a second listing of one id. A listing lost the spaces around its symbol.

**Cause.** The writer knew the assets as they were at the end, and the reader only as the rows before gave them.

**Fix.** The writer begins with no asset, and learns from each row by the reader's own function. So both know the same at every row, even where a listing failed. The reader takes `#7`, and an id that is listed twice must be written so from then on, in smallest units.
To write smallest units only before each `set_decimals` would have left the other three cases.

**Test.** `any_log_is_read_back_by_one_who_knows_no_asset` in [cases.rs](../../crates/cli/src/sheet/tests/cases.rs), and `an_exported_log_replays_though_an_asset_was_unknown_or_had_no_decimals_at_first` in [sheets.rs](../../crates/cli/tests/api/sheets.rs).

**Cost.** Rows from before an asset's decimals say `1250 smallest units`. After a failed listing that repeats an id or a symbol, that asset is written by its id.
