# A recovery on a machine with a slow clock let an id be applied twice

**How it showed.** `recover` bridged a gap from the base ledger, on a machine that was five minutes slow. A resend from the gap was applied again. On one that was a day fast, fresh ids stayed `unavailable`.

**Cause.** The ids in doubt ended at that machine's time.

**Fix.** `recover` relies on no clock, and its own can only [add some doubt](log-thief-publishes-without-memos.md). The new sequencers are given the venue's last time, and judge their clocks by it.
Most of them may be slow too, so the ids in doubt are those of [the times that the ledger's memos give](log-slow-clocks-end-a-gap-too-soon.md).

**Test.** In [the tests of `recover`](../../crates/cli/tests/operations/recovery/clocks.rs): `a_gap_keeps_its_ids_and_no_others_whatever_the_clock_of_the_machine_that_recovers`.
In [the registry's tests](../../crates/core/sequencing/tests/ids.rs): `a_request_from_a_gap_is_neither_new_nor_expired_though_the_clocks_around_it_were_wrong`.

**Cost.** That of the memos.
