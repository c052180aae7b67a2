# A holder whose pledge was released was never redeemed

**Found by** the simulation, at seed 2830000096 of `e9dd55c9`.

**How it showed.** A `pay_holders` was left undone, and both clerks were healthy and idle.

**Cause.** One entry of the log had a `set_date` that ended a batch, and then the `release`. Such an entry comes as several deltas, which all end at its last transaction. After the first, an executor took its base to include them all. It told the clerk that the holding was still pledged, and a clerk asks only once for each release.

**Fix.** The base includes an entry once its last delta is folded. A clerk's feed made the same mistake, and counts likewise.

**Test.** `the_base_includes_an_entry_only_once_all_its_deltas_are_folded`. The seed passes at that commit with the fix.

**Cost.** None.

**Wrong guesses.** The clerk's 81 refusals played no part. We then blamed an `issue` to the pledged holder, but that is refused during a redemption.
