# One buyer's blocked instructions held up everybody's

**Found by** an independent test of the books, by a model.

**How it showed.** 100,000 purchases waited for cash that came by small `issue`s, or for a suspended bond whose mark ticked. A funded instruction of other accounts did not settle in 15 s.

**Cause.** An `issue` makes a balance unknown, and an unknown balance woke every debtor. Any change of an asset woke all that waited for it. They were older, so they always went first.

**Fix.** An unknown balance is read before it is offered. A change of an asset wakes nothing while the asset, or its rule, is still suspended.
We did not give younger instructions a share of each turn, since that lets them overtake. The clerk's health still does not measure its backlog.

**Test.** Both in [tests.rs](../../crates/roles/clerk/src/instructions/tests.rs).

**Cost.** None: the balance had to be read anyway.
