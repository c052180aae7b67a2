# A recovery claims only what its sources prove

Three known issues of `recover` gave false answers. Two had one cause: it decided a question that its sources cannot decide.

## Old copies

Given copies of most sequencers' folders from one moment, it said that nothing was lost, and kept the keys. No broker then had a reason to reconcile.

**No program can tell.** Take a venue that dies at time T, and one that is copied at T, trades on without reaching the ledger, and is then put back, store and all. Every byte that `recover` can read is the same. The first has lost nothing.

| option | why not |
|---|---|
| Write each lease's nonce to the disk too, and compare it with the store's | It needs a store that is current, and then the backup already shows more. |
| Record the folder's inode and birth time | A snapshot of a volume keeps both. A true disk that is copied to the recovering machine, as the guide asks, keeps neither. |
| Mark a clean stop | An old copy bears the mark too. |
| Put every acknowledgement on the ledger first | A slot takes 12 s, and a result is due in 0.2. |
| **Never say it, unless the operator says that the folders are current** | chosen |

So by default every recovery voids the keys. That costs each broker a renewal in the rare recovery that has the whole log, unless the operator gives `--folders current`.

## An overruled end

**No default is right in both of these cases.** Leader A has entry X, B lacks it, and C's disk is lost.

1. C held X, so it was acknowledged. To drop it loses data after the failure of a minority.
2. C lacked X. B and C went on and called its id `expired`, and B's folder is an old copy. To keep it applies an expired id.

The sources are the same again. We keep X by default, since the first case needs only one lost disk, while the second needs an old copy, a deposed leader and a store that shows nothing of its successor.
To refuse until the operator chooses would stop most recoveries of a venue that died under load, since a leader is nearly always an entry ahead.

What changed is that nothing vouches for X any more. The report names the stretch, and the `kept_through` that brokers get ends before it, so they undo it and read it again from their feeds.
An operator who knows of a copy gives `--folders old`, and X is left out.

## Unsigned batches

Before `activate 2`, a thief with a poster's file can post a batch with right roots. The bytes on the ledger are those that an honest poster would have written before the backup lost its end, and 0.4's entries cannot be signed afterwards.
Nor can the batch be dropped, since every auditor has counted it.

A header that the venue kept itself vouches for all before it, and so does a signed entry. What lies beyond both is now listed as `unsigned`, and `--confirm` changes nothing until the operator accepts it.
The option takes a number, so that a batch which is added after the check is not accepted with it. We first meant to stop only if most logs end before the batch, but a thief can wait for a disaster.

## A repeated recovery

A second run reads the backup that the first wrote, in which nothing is bridged or left out. The first's findings now go into the object that makes its generation count, in the same write, and each later report includes them until that generation has taken a lease.

None of this let us delete code. The tests are [in the simulation](../crates/testing/sim-cluster/src/run/prefix.rs), and on real processes in [`claims.rs`](../crates/cli/tests/operations/recovery/claims.rs) and [`upgraded.rs`](../crates/cli/tests/operations/recovery/upgraded.rs).
