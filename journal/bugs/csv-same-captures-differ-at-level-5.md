# At level 5, a file whose applied rows were respelled "differs"

**Found by** an independent test of level 5, by a model.

**How it showed.** A `capture` of `5 EUR` was applied, and the row was then rewritten as `500 smallest units`. A second run said that the file differs from what was applied. Nothing is paid twice.

**Cause.** The first spelling states its asset at level 5, and the second cannot. `submit` allows for applied rows that lack an asset, but not for those that have one.

**Still open,** and not tried. [The script](../../tests/known-bugs/csv-same-captures-differ-at-level-5.py) is expected to fail.
