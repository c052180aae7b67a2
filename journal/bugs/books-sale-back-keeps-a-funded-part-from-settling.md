# A funded part never settled if its buyer had a sale back

**Found by** an independent test of the core, by a model. It also read that no part was tried if a rule denied the whole, or the largest part.

**How it showed.** Two accounts sold to each other, both with `partial`. One had cash for 44%, and a dry run of that part was `ok`. Nothing settled.

**Cause.** Parts came only from the search for a ring. That cut both instructions to nothing. It also takes legs to be in proportion, and knows no rules.

**Fix.** Whatever is still parked after its attempt is [tried alone in part](../../crates/roles/clerk/src/instructions/parts.rs), with real trials: the most that is funded, round lots below that, and the least. The best that works is then raised by bisection.

**Test.** `a_sale_back_does_not_keep_a_funded_part_from_settling`, and the seeded books, in [random_books.rs](../../crates/roles/clerk/src/instructions/random_books.rs). Those failed at seed 18 before.

**Cost.** A divisible instruction that a rule denies takes about one more call for each digit of its quantity, and a part that is found up to 63. A rule that caps each trade now has a divisible instruction settled in parts below its cap, as the seller always could.

**What failed, and what is left.** We first took a charge that goes to the buyer to be in proportion. Seed 522 showed a flat one.
A rule is a program, so only trying every quantity could be complete. Lots of 37 are missed, which `known_issue_a_part_settles_in_any_lots_that_its_rule_allows` shows.
