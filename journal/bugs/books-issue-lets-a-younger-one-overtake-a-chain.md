# A younger instruction passed one that a third was about to fund, or its rule to allow

**Found by** an independent test of the books, by a model.

**How it showed.** The younger got the bonds in 5 of 5 rounds. The case of the rule followed from the code, and then showed in the simulation.

**Cause.** A clerk looked only at the older one's own balances for an unread gain. It tried a denied one again only in spare time.

**Fix.** It follows the older one's suppliers too. Before it tries an instruction, it wakes the older denied ones of those accounts whose facts have changed.

**Test.** `an_older_instruction_that_an_issue_funds_through_a_third_is_not_overtaken` and `an_older_instruction_that_its_rule_comes_to_allow_is_not_overtaken`.

**Cost.** A younger one waits for a read, or for up to 64 calls of a rule.

**What failed, and what is left.** Our first try followed only parked suppliers, but one that waits for the read is not parked. Only 32 denied ones of an account are woken, since [a crowd would starve the rest](books-blocked-instructions-starve-the-rest.md).
