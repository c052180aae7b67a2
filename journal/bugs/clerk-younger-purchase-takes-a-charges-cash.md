# A younger purchase took the cash for an older sale's charge

**Found by** the clerks' random books, with seed 10,646. It then stood among the limits.

**How it showed.** An older sale's buyer got the cash for a part. That part's flat charge was more than its price, so it needed the seller's cash too. A younger purchase by that seller spent it first.

**Cause.** We had blamed the cost of calling the rule, which was a wrong guess. The buyer's cash had been offered to a still older instruction, which was deferred, so the sale stayed parked. A purchase gives way to such funded ones, but looked only among the debtors of the cash that it takes. The whole sale's price covered its charge, so it was none.
Seed 16,624 of the monthly bonds had the same cause, with room under a rule in place of cash.

**Fix.** A settlement also gives way to the funded ones among its payers' oldest sales under a rule, and among the oldest debtors in its asset if it changes what that rule reads.

**Test.** `a_part_of_a_sale_keeps_the_cash_for_its_flat_charge`, which was expected to fail, and `an_instruction_keeps_its_room_under_a_rule_that_reads_a_third_account`, in [random_books.rs](../../crates/roles/clerk/src/instructions/random_books.rs).

**Cost.** Two more entries for each parked instruction, and a look at up to 32 of each kind before a settlement.

**What remains.** Of 60,000 random books, two still have an overtaking: 11,089 of the yearly bonds and 14,940 of the monthly. In both the older one was tried first, and the search missed its part. Six more leave a part undone.
And only 32 of one seller's deferred sales keep cash for a charge that has no `charge_max`. Only a call shows whether the 33rd needs it. To wait for all would put a purchase behind a thousand slow denials, which `a_denied_sale_does_not_put_its_sellers_purchase_behind_a_backlog` forbids. So that test and the one that is expected to fail cannot both pass, and no fix was built.
