# Two instructions that cancel out never settled beside two larger ones that cannot

**Found by** an independent test of the books, by a model.

**How it showed.** Two accounts owed each other 100, and also 300 and 500. The ring of 100 stayed open.

**Cause.** The greedy search adds the oldest suppliers first, and then cuts whatever does least harm, which was the ring. It never takes a cut back.

**Fix.** If it finds nothing, a breadth-first search looks for the shortest chain or ring in which each whole instruction covers what those before it lack.

**Test.** `a_ring_settles_though_larger_instructions_between_its_accounts_cannot`. Our first version sent all at once, and passed without the fix, since another member's search then finds the ring.

**Cost.** A search that fails can take twice as many steps.

**What we weighed, and what is left.** The second search visits each instruction once, and joins no two suppliers for one shortfall. Neither search is an exact solver.
