# One divisible instruction with a slow rule stopped both clerks

**Found by** an independent test of the clerks, by a model. [Trying parts alone](books-sale-back-keeps-a-funded-part-from-settling.md) had caused it.

**How it showed.** An unrelated instruction waited 9 to 22 s. It now waits 0.3 s.

**Cause.** The search for a part made up to 80 calls of the rule in one turn. The other clerk took over, and did the same.

**Fix.** [The search](../../crates/roles/clerk/src/instructions/parts.rs) pauses after a quarter of a turn's steps, ends the turn, and goes on once nothing else is ready. The instruction keeps its claim on its funds meanwhile.
If facts change during a search it still runs to its end, since a busy balance would restart it for ever. What it finds is tried once more before it is sent. If that leaves nothing, it is repeated in spare time.

**Test.** `the_search_for_a_part_under_a_costly_rule_lets_others_settle_meanwhile`, in [random_books.rs](../../crates/roles/clerk/src/instructions/random_books.rs). The seeded books now also run with costly rules.

**Cost.** Such a part settles later while a clerk is busy. The number of calls is the same.

**What failed.** We first left it to the asset's share of the time to defer a paused search. The test showed that one call in each turn can stay within that share, and keep all others waiting.
