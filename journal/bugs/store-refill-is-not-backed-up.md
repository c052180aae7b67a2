# Nothing was backed up while all archives refilled

**Found by** an independent test of the operator's tools, by a model, on ae0fb7ef.

**How it showed.** All archives were emptied, and brokers paid for 20 s of the refill. Then the sequencers' disks were lost too. All 144 payments were gone, though the store had worked throughout.

**Cause.** A piece of the backup is a copy of an archive's files, and spooled blocks are in none.

**Fix.** Each archive that spools [also stores the bare entries](../spooling-during-a-refill.md#backing-it-up) once a second, and goes on until the pieces have caught up. `recover` follows them by the hash chain.

**Wrong guess.** That the spool always joins the backup's end. A resolver kept 32 MiB of blocks, which is about a second at 200,000 transactions a second, and the backup lags by as much. It now keeps what the backup lacks too, while it has room.

**Test.** [refills.rs](../../crates/testing/sim-cluster/src/run/tests/refills.rs) loses every disk during a refill, and just after one.

**Cost.** The backup has a new folder, `spool/`, which older releases ignore. During a refill each archive uploads every entry. A resolver may hold up to 128 MiB of blocks while the backup lags. `backed_up` stands still meanwhile, and so understates what is safe.
