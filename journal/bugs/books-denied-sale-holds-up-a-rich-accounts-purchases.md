# One denied sale held up its seller's purchases of other bonds

**Found by** an independent test of the clerks, by a model. [The check of precedence](books-younger-instructions-overtake-a-bond-with-a-rule.md) had caused it.

**How it showed.** An account with 10^15 waited 38 s or more to pay 100, while another broker's 30,000 denied instructions were tried. It now waits 0.1 s.

**Cause.** A deferred sale claims its rule's `charge_max` of the seller's cash, and by default that is all. The purchase waited behind the sale, and the sale behind its asset's whole backlog, which backdated instructions could prolong without end.

**Fix.** [Each wait is now bounded](../../crates/roles/clerk/src/instructions/precedence.rs).

- A deferred instruction that another waits behind is tried ahead of its turn. Such ones alternate with the oldest, and still give way for their own funds.
- An instruction gives way only eight times to those that were postponed during its wait.
- Only 32 of an account's untried sales claim an unlimited charge.

**Test.** `a_denied_sale_does_not_put_its_sellers_purchase_behind_a_backlog` and `a_stream_of_backdated_sales_does_not_starve_a_purchase`, in [random_books.rs](../../crates/roles/clerk/src/instructions/random_books.rs).

**Cost.** The last point brings back a corner of the older bug. If a later one of those sales is charged more than its price, a younger purchase can take the cash first. `known_issue_each_of_many_deferred_sales_keeps_the_cash_for_its_unlimited_charge` shows that.
Precedence covers funds only, so one that is tried ahead of its turn can also use up what a rule rations, such as room under a cap on holdings.

**What we weighed.** Claiming no charge at all is simpler, but any delivery free of payment could then lose the cash for its charge. Only a call of the rule tells the charge, so with many sales the purchase must either wait for all or pass some.
