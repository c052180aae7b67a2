# `verify` proved a balance that the referee had found false

**Found by** an independent test of the core, by a model.

**How it showed.** One bit flipped in a resolver, and the referee halted the venue. `verify --final` still said "Proven" of the false balance, and exited with 0.

**Cause.** It checked the proof against the anchored root, and never read the verdicts on the same ledger.

**Fix.** `prove` and `verify` prove nothing while a verdict stands against their batch or an earlier one. The exit is 2 and not 1, since most balances under a false root are still true. One type, `Verdicts`, now says which verdicts stand.

**Test.** `nothing_is_ok_or_proven_or_awaited_beyond_a_halt_whose_batch_was_never_published`.

**Cost.** After a mistaken verdict there are no proofs from that batch on, until it is withdrawn.
