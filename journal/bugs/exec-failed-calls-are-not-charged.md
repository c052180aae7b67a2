# Costly groups without an authority held everybody up, and their broker was never charged

**How it showed.** Beside `keelhaul attack not-permitted --attackers 5`, honest brokers had a p99 of 963 and 1,376 ms in two runs on eight cores, and a median of 250. No gateway said that a request had held up the log.

**Cause.** Executors take every authority to be granted, so they ran each group's 16 calls, and the log waited for them. The group then failed before its first call, and only calls that are made were charged. So these brokers' price was nothing.

**Fix.** [A transaction that fails is charged](../../crates/roles/resolver/src/usage_meter.rs) at least what the executors ran for it, whatever it failed of. The p99 was then 168 and 124 ms, and the longest wait 244.

`chain` and `costly-groups` make their calls, and [still hold the others up](gateway-slow-request-is-taken-whole.md). Their p99 was 750 and 1,237 ms, against 786 and 1,012 before, and 557 and 721, against 496 and 1,073. `chain` [has since become milder](exec-abandoned-calls-demote-a-rule.md).

**Test.** `a_transaction_that_fails_is_charged_once_for_all_that_was_run_for_it`, in [that file](../../crates/roles/resolver/src/usage_meter.rs).

**Cost.** A resolver decodes a chunk of costly calls once more if one of its transactions fails. An honest broker's failures count towards its price.
