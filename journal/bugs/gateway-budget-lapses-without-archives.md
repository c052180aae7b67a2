# The backlog's budget lapsed while no archive was up

**Found by** an independent test of [an earlier fix](settle-restart-inflates-backlog.md), by a model. The first fix was undone, and [the second](#the-resolvers-count) holds.

**How it showed.** With every archive down, gateways took transactions past `backlog_budget_bytes`.

**Cause.** A gateway went by the archives' last figure, or after a restart by 0, and added nothing to it.

**Fix.** While it hears no archive, a gateway counts the bytes that it has added since, and takes only its equal part of the room that was left. Then it says `unavailable`, as it cannot know that the backlog is full. One that has heard no archive starts from 64 bytes for each transaction that is executed and not on the base ledger.

**Tests.** `the_backlogs_budget_holds_while_no_archive_is_up` and the next, in [`streams.rs`](../../crates/roles/gateway/tests/gateway/streams.rs). They replace a test that raised the dead archives' figure without sending a transaction. Only refusing everything could have passed that.

**Cost.** With no archive in reach, a busy gateway refuses before the budget is used. One that restarts while the base ledger is away too takes the whole log for backlog.

**What remains.** The guess is too low if the waiting transactions average over 64 bytes, and a gateway that restarts takes a new part of the room that is left by then. An exact figure needs the resolvers to count the log's bytes, in their checkpoints and their reports, and the ledger's entries to say how many they cover. Those are new formats.

**Undone.** An independent test of the fix on real processes, by a model, found two regressions and a gap.

- A gateway that started with no archive in reach refused every payment, with an empty backlog and healthy ledgers. It learns how much is published only from archives, so it counted the venue's whole life. At the default budget that hits any venue past 168,000,000 transactions. We had thought that the ledger must be away too.
- Once its part was spent, a gateway refused a repeat of the last acknowledged request, against promise 33.
- The check was off for a gateway's first 1.5 s, in which it took four times the budget.

To refuse honest payments is worse than a backlog that grows during an outage. Two of the new tests stay, and are expected to fail.

## The resolvers count

We had thought that an exact figure needs new formats. But only archives publish, so without them the backlog only grows, and by just what the resolvers execute.
Each resolver now [adds those bytes](../../crates/roles/resolver/src/backlog.rs) to the last figure that an archive gave it, and reports the sum. A gateway that hears no archive goes by that, as it would by an archive's. So nothing is guessed or divided, and a gateway's restart changes nothing.

**Cost.** One sum for each entry. Annexes are not counted, nor is what the pending entries still publish. A gateway turns to the resolvers 1.5 s after it last heard an archive. While the backlog is full and no archive is up, a repeat stays in doubt, as it did if the backlog had filled first.

**Tests.** Both that were expected to fail now pass. The first had required the undone fix's halves of the room, and now requires that just as much is taken as with the archives up. `the_backlogs_budget_holds_while_no_archive_is_up_and_the_gateways_restart` has the real resolvers.

**Its own bug.** An independent test, by a model, cut a gateway and one resolver off from the archives. The gateway believed whichever resolver spoke last, and refused payments for 162,000 bytes where there were 12,000. It now takes the least figure of those that it hears (`a_resolver_that_hears_no_archive_does_not_fill…`).
