# The backlog's budget lapsed for 5 s

**Found by** a model's review of [an earlier fix](settle-restart-inflates-backlog.md), which listed it as its cost.

**How it showed.** The base ledger was away, and a gateway restarted with all archives. It took payments beyond a full budget until they gave up waiting for the ledger.

**Cause.** The archives said only that they could not tell, and a new gateway has no last figure.

**Fix.** An archive also gives the backlog by what it had saved, which is an upper bound. While none can tell and every bound is over the budget, a gateway says `unavailable`. The bound never calls for a certificate.
To refuse whenever the backlog is unknown would have stopped every such start for 5 s.

**Tests.** `while_no_archive_can_tell_the_backlog_its_bound_is_held_to_the_budget` in the gateway, and `archives_that_all_restart_give_the_saved_backlog_as_a_bound_at_once` in the archive.

**Cost.** One last field in an archive's status, which older releases ignore. If a full backlog was published during the stop, payments are refused until an archive hears so.

**Left open.** While no archive is up at all, a new gateway has no figure. To refuse then would stop a venue that must trade without archives. The gateways would have to tell each other, and count what they take meanwhile.
