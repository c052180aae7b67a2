# `1,250,000.00` and `12,50 € net` were paid short

**Found by** an independent test of the strict reader of CSV, by a model.

**How it showed.** Without quotes and in a short row, the first paid 1.00 to account 250, and the second 12.00.

**Cause.** The second reading joined only two cells. And two words after the digits, or one with a digit, were taken as proof of a reference.

**Fix.** Every run of cells is tried as the amount, and words after the digits prove nothing. Only digits that go on into a date or a code, as in `17/2027`, are no half.
The first attempt joined one amount's run, and so overlooked a row in which a quantity and its price both spill. Up to three amounts are now joined at once.

**Test.** `an_amount_with_commas_and_no_quotes_is_refused_whatever_follows_it` and `two_amounts_with_commas_and_no_quotes_are_refused` in [properties.rs](../../crates/cli/src/sheet/tests/properties.rs). The earlier properties always put quotes around a comma.

**Cost.** Between commas, `500,3 months rent` and books' `3750,12 High Street` need quotes or decimals: see [the refusals that stay](../one-rule-for-csv.md#refusals-that-stay).
