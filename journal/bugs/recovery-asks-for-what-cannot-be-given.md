# `recover` asked for what could not be given

**Found by** independent tests of older plans and of recovery, by a model.

| how it showed | cause | fix |
|---|---|---|
| With a plan from before a recovery, `recover` said to give `up` a later `--publish` or store. `up` refused, and said to run `recover`. | `up` checked the store's generation before it wrote the plan. | If it is given a mode, mirrors or a store, it writes the plan first. |
| Five ledgers were lost, and the new list had three, which ran on empty folders. `--new-ledger` waited for the other two. | It surveyed and stamped the ledgers that were leaving too. | A log that begins from nothing does without those that are off the list and silent. |

**Tests.** [`up_gives_a_plan_from_before_a_recovery_the_mode_and_the_store_that_recover_asks_for`](../../crates/cli/tests/operations/recovery/older_plans.rs) and [`a_new_ledger_begins_on_running_ledgers_without_the_lost_ones_that_are_off_the_list`](../../crates/cli/tests/operations/recovery/new_ledger.rs).

**Cost.** None. If such a ledger comes back, its folder lacks the new ledger's stamp, and is refused.
