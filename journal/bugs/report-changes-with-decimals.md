# A past day's report changed when an asset got its decimals

**Found by** an independent test of a back office's weeks, by a model.

**How it showed.** After `set decimals`, a closed day's files had `12.50` where they had had `1250 smallest units`.

**Cause.** `report` wrote every amount by today's assets. Nothing said when an asset had got its decimals.

**Fix.** The index has a row for each `set_decimals`, at the end of its table of marks. `report` asks which assets have got theirs since the close, and writes those as it did then. `--books` may still use today's decimals.

| option | against |
|---|---|
| Search the log from the close on | Last year's report would read a year. |
| Keep the date in the asset's record | It changes the roots, and helps no venue below a new level. |
| Index the decimals that an asset had by then | An index that was written before would call every asset undecided. |
| **Index only `set_decimals`, and ask for those since** | The archive must have reached the log's end. |

**Test.** `a_past_report_stays_the_same_when_an_asset_gets_its_decimals` in [reports.rs](../../crates/cli/tests/api/closes/reports.rs), which was expected to fail, and a test of [the index](../../crates/roles/history/tests/history/moments.rs).

**Cost.** One more call for a report, which reads a row group of each later run, and waits if the archives are far behind. A `set_decimals` that an earlier release indexed is not found until the index is rebuilt, so the reports of the days before it stay as they have been since.
