# An awaited sale takes an older one's room under a cap (open)

**Found by** an independent test of the fixes to the clerks, by a model.

**How it showed.** A sale that another instruction waited for was tried ahead of its asset's backlog, and filled the cap.

**Cause.** The order of instructions protects balances, and a clerk cannot see that two of them compete for room under a rule. `b4b37a52` let one pass another.

**Fix.** None is built. That commit stays, since without it one broker could stop the clerks for all.

**Test.** [Its script](../../tests/known-bugs/books-awaited-sale-takes-an-older-ones-room-under-a-cap.py) is expected to fail.

**Cost.** None yet.
