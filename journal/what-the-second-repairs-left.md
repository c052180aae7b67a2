# What the second repairs of 0.6 left

Each fix from `ae0fb7ef` to `b380ce40` has its page in [bugs/](bugs/README.md), with its cost. This page has what those do not show together. [Known issues](../docs/known-issues.md) has every open bug.

## What the tests of the fixes found

Five independent tests, by models, each read some fixes and tried to break them on real processes. All five succeeded.

| fixes | finds | mended | open |
|---|--:|---|---|
| CSV, level 5, `machine`, the console, repeated reads | 7 | 6 | a respelled file "differs" |
| recovery and the stages | 5 | 5, one of them in part | an older plan's last four private slots |
| the clients and the reads | 3 | 1 | a repeat needs a majority; a pipe holds results back |
| the log and the archives' disks | 2 | [a fork](readmitting-without-a-quorum.md#undone), by undoing its fix | a refill overflows a tight disk |
| the mends of recovery, and SIGTERM | 2 | a lone ledger renewed the lease | a stop in a short silence needs `resume` |

The whole test suite passed with the fork in it, as did its model. Only the test on real processes found it.
Nobody has tested the last mends of the console, of `machine` and of the lone ledger, beyond the finders' own scripts.

## Tried, and failed

- Counting an excused replica again without a quorum forked the log. Trusting a running leader after a crash forks in the model.
- Slow syncs that cost refusals gave no verdict, since the control was saturated too.
- A stolen archive's false floor has two designs, and neither was built.

## Not tried

- Slow rules: the stall that outlasts a dead resolver, mildly slow calls, a first rule's bound, and the honest broker that is throttled when skipping ends.
- Strangers at the gateway, and overloads that get no refusal.
- Trading through a long refill of all archives, publishing after all archives restart, proofs beside a lost copy, and the late referee.
- Ids after a recovery from the base ledger, a stale copy of the store, and a stopped venue that waits for its store.
- The limit of 32 older sales, for which [a review](a-third-review-of-changed-tests.md#the-charge-of-one-of-over-32-older-sales) names a fix, and the order of instructions from below level 4.
- [At full size](the-full-book-under-faults.md): these fixes, statements, a refill of all archives, and why feeds are late after a gateway is lost. The black box's `mainjob` was not run either.

## Gaps in the checks

- The black box's model does not know level 5, and the demo stays at level 4.
- [The promises' verdicts](../tests/black-box/promises.md) are still those of an earlier build.
- Many new tests were never seen to fail without their fix. Most of those bugs had a script that was.
- These have no test that is expected to fail: the late feeds, a thief who overstates `published` before an upgrade, a reference's partial list after a recovery, refusals behind a NAT, and an older plan's last private slots.
