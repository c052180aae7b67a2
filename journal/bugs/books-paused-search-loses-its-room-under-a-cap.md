# A paused search for a part loses its room under a cap

**Found by** an independent test of the fixes to the clerks, by a model.

**How it showed.** While the search for an older instruction's part paused, a younger sale of that bond filled the buyer's cap.

**Cause.** The order of instructions protects balances, and a clerk cannot see that two of them compete for room under a rule. `b4b37a52` let one pass another.

**Fix.** Room under a rule is a stake like a balance. A `settle` that changes a balance which its rule read gives way to the asset's older untried instructions. We first kept that to the same parties for denied ones, but the random books then failed with a rule that reads a third account.

**Test.** `a_paused_search_keeps_its_room_under_a_cap`, in [the random books](../../crates/roles/clerk/src/instructions/random_books.rs), whose judge now counts a denial too.

**Cost.** Such a `settle`, and any purchase that waits for it, waits for one try of each of those.
