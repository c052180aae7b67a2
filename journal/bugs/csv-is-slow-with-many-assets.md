# Reading CSV took time in proportion to the assets

**Found by** an independent test of the files that people write, by a model.

**How it showed.** With 100,000 assets, 100,000 payments took over a minute if `amount` stood before `from`.

**Cause.** Each symbol that was not found was compared with all others, for a hint, and the second reading of a row looked up cells that were no symbols. An amount was also tried at each of its spaces.

**Fix.** The hint comes from a map, and a symbol is looked for only in the last 33 bytes of an amount.

**Test.** None in the repository, since no test judges speed. The times are in [one rule for CSV](../one-rule-for-csv.md).

**Cost.** One more map of the symbols.
