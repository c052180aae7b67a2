# An instruction never settled if a new rule's charge was what funded it

**Found by** an independent test of the clients, by a model.

**How it showed.** The issuer was the buyer, and lacked 10. A `set_rule` then charged the seller 15. The instruction waited for nothing, and stayed open.

**Cause.** A clerk took it that only a balance can help an instruction whose asset has no rule.

**Fix.** One whose buyer gets the charge also watches its asset. We did not have all do so, since each change of a mark would then wake them.

**Test.** `a_new_rules_charge_funds_the_issuers_purchase`, and the seeded books, in [random_books.rs](../../crates/roles/clerk/src/instructions/random_books.rs).

**Cost.** An issuer's unfunded purchases are tried again, in spare time, when the asset changes.
