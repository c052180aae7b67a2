# An archive that restarts reports published bytes as backlog

**Found by** an independent test of settlement, by a model.

**How it showed.** With a few hundred bytes unpublished, the status showed 342,000 of a budget of 300,000. Payments got `settlement_backlog`, and with `--publish overflow` a certificate replaced bodies for good.

**Cause.** The archive began from what was published at its last checkpoint, and reported the difference before it had read the ledger. It also counted published blocks as it caught up on them, until the next announcement.

**Fix.** An archive reports its peers' figure until it hears what is published, and counts no block up to there. It saves that point in the file `published`, and goes by the file if it hears nothing for 5 s.

**Tests.** `archives_that_restart_count_nothing_as_backlog_that_is_published` and `an_archive_that_catches_up_counts_nothing_as_backlog_that_is_published`, in `crates/roles/archive/tests/archive/main.rs`.

**Cost.** One small synced write a slot. If a gateway and all archives restart together while the ledger is away, it does not enforce the budget for 5 s.

**What failed.** A first draft saved nothing, and counted from where the archive caught up. Each restart during an outage of the ledger would have granted a new budget, and two archives could have echoed a stale figure to each other for ever.
The second reported 0 while it could not tell. An independent test of the fix, by a model, then had 46,500 payments taken past the budget. Such an archive now reports `BACKLOG_UNKNOWN`, and a gateway keeps its last figure.

**What remains.** An archive that was down for long overstates the backlog if the ledger is away and every other archive has restarted since.
