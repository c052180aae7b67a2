# A repeat that asked for over a million legs got `outcome_unknown`

**Found by** an independent test of the clients, by a model.

**How it showed.** The request had been applied without `legs`. No repeat with them got its results.

**Cause.** A repeat is not refused as too large, since it was applied, and its legs then found no room.

**Fix.** It gets its results without the legs, and a `warning`.

**Test.** `a_repeat_that_asks_for_more_legs_than_an_answer_holds_gets_its_results`.

**Cost.** A repeat that may have 800,000 to a million legs used to get them if its broker's memory was free.
