# A paused search for a part loses its room under a cap (open)

**Found by** an independent test of the fixes to the clerks, by a model.

**How it showed.** While the search for an older instruction's part paused, a younger sale of that bond filled the buyer's cap.

**Cause.** The order of instructions protects balances, and a clerk cannot see that two of them compete for room under a rule. `b4b37a52` let one pass another.

**Fix.** None is built. That commit stays, since without it one broker could stop the clerks for all.

**Test.** [Its script](../../tests/known-bugs/books-paused-search-loses-its-room-under-a-cap.py) is expected to fail.

**Cost.** None yet.
