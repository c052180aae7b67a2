# Younger instructions took the cash of older ones in a bond with a rule

**Found by** an independent test of the clients, by a model. That one of over 32 denied instructions could be passed was a known issue.

**How it showed.** Each of 3,000 buyers could pay for one of two instructions. Up to 2,440 paid for the younger.

**Cause.** An asset whose rule had had its share of the time was deferred, and made no claim on its funds. This was the fourth way of being put off that let a younger one pass.

**Fix.** The order is now [checked just before anything settles](../../crates/roles/clerk/src/instructions/precedence.rs). For each balance that it draws on, an instruction gives way to older ones that were funded, postponed, sent in part, or that their rule may have come to allow. It does not if the balance is enough for all. Behind a crowd of denied ones it waits for one turn of each. This replaced the waking of denied ones before every attempt.
A search's result also loses the members that its first one does not need, which had settled out of turn.

**Test.** In [random_books.rs](../../crates/roles/clerk/src/instructions/random_books.rs): the seeded books, which execute every older instruction and part on the true state at each `settle`, and a test each for the deferred, the denied and starvation.

**Cost.** An instruction waits for a slow rule of another asset if an older instruction there competes for the same scarce balance. Each lack of a parked instruction has one more entry in an index.

**What failed, and what is left.** The seeded books found two holes in our first version: a first rule that charged a parked seller while an `issue` was unread (1736), and a gain that was offered only to a deferred instruction (2676).
We did not stop deferring, since a slow rule would then hold up every asset. An instruction gives way to denied ones eight times, or once to a crowd, or a rule that reads a busy balance would starve it. So a denial that ends during that wait can come too late.
