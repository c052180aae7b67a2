# `recover` passed over a rescued disk because of its name, and dropped acknowledged payments

**Found by** an independent test of backup and restore, by a model. With three whole sequencers' folders under `data/disk/` or `recovery-20270108/`, the report called them missing, and `--confirm` kept 3 of 8 acknowledged transactions.

**Cause.** The search skipped, in silence, every `disk` and `lost+found`, any `recovery-` with a number, any folder with a `leases/` in it, every link that led nowhere, and all below eight levels.

**Fix.** `disk` and `lost+found` are searched like any folder. `recovery-N` is skipped only if the plan has reached generation N or it holds a `report.json`. Of a store, only its own folders of objects are skipped. Every other folder that is not searched is in the report. A link that leads nowhere is *unreadable*, which refuses the recovery unless the logs agree without it.

**Not chosen.** A set of visited inodes would make the limit on depth needless. But a ledger's folder is known as its home by its path, so the order of the search would have decided whether it counts.

**Tests.** Those of `crates/server/node/src/recovery/folders.rs`.

**Cost.** An operator must remove a dead link under the venue's folder before a recovery that lacks the logs' end.
