# `recover --new-ledger` brought replaced secrets back

**Found by** an independent test of the operator's tools, by a model, on real processes. With a `plan.json` from before a rotation, the replaced signing key signed again, and the replaced token worked.

**Cause.** Only the old ledger was asked whether the plan was old. A new ledger knows none of the lost one's keys, so every later recovery was blind too.

**Fix.** Each set of secrets in the plan names the version of the store's key that came with it. Any recovery refuses if the store uses a later version than the plan's secrets, or has retired that of secrets which the plan still accepts.
That replaces the plan's field for the version that comes next.

**Not chosen.** Comparing the plan's version before and after it follows the store, which needs no field. But `init` follows the store too, and the manual runs it first, so it would have erased the evidence.

**The other checks that rested on the old ledger.** The operator's token is covered by this one. [The halt](recovery-halted-venue-without-its-ledger.md) and [an earlier new ledger](recovery-second-new-ledger-passes-for-the-first.md) now come from the store. Nothing in a store can show that it is an old copy.

**What remains.** A rotation that did not replace the store's key leaves no sign there. `rotate` warns of that. Those that 0.5 made are such rotations.

**Tests.** `a_plan_that_accepts_replaced_secrets_is_refused_though_the_ledger_that_knew_of_it_is_lost`, `a_plan_that_has_missed_a_rotation_says_so_until_it_has_had_its_own` and `a_rotation_goes_on_from_any_step_of_a_plan_in_format_7`.

**Cost.** The plan's format is 8. Earlier ones are migrated, and 0.6.0 refuses a plan that this release has written.
