# One faulty executor got a false root posted

**Found by** an independent review of the documented limits, by a model.

**How it showed.** In the archives' tests, one copy of a shard was down and another executor gave a false hash. After 2 s the batch was finished with it, against promise 7.

**Cause.** A shard has two copies, and settlement must go on without one (14). So a lone vote was believed.

**Fix.** We had thought that only another executor could give a second vote. But executors get their state from the archives, which so have all that it takes. An archive now [hashes the part itself](../../crates/roles/archive/src/root_checker.rs), and a lone vote counts only if the two agree. Its own hash never counts alone, so a fault in it can stop settlement but post nothing false. No message or file changes.

It also lets a contested batch be finished when the faulty executor has been restarted and the other stays down.

**Tests.** In [`root_votes.rs`](../../crates/roles/archive/tests/archive/root_votes.rs): `a_false_root_does_not_count_while_the_other_copy_is_down` and the two after it. Two older tests needed a lone vote to count. One now has it come from a shard's only copy, and the other supplies the archive's hash.

**Cost.** While a copy is down or over 2 s late, every archive does that executor's hashing too, and holds up to about 1.5 GiB of state and one more slice. Past that, slices are loaded and hashed from nothing for each run of batches. On a national book we expect that to delay roots by tens of seconds, or by minutes once a site is lost. Proofs may then time out, and the brake may slow trading. An independent test of the fix, by a model, measured 20,000,000 accounts in one shard of 2.1 GB, at 2,000 a second with one copy killed. These are single runs, and the second had busier cores.

| | before | after |
|---|---|---|
| proofs answered | 7 of 7 | 3 of 11 |
| roots | steady | stood for 40 s at a time |
| each archive's memory | 0.5 to 0.9 GB | 2.4 to 3.5 GB |
| each archive's processor | 0.35 cores | 0.7 cores |
| payments refused | 0 | 0 |

The archives held 2.2 GB even before the kill, probably after a late vote as the book was loaded. We kept the fix, since a false root is worse than a late one. The failing proofs are [a known issue](../../docs/known-issues.md#proofs-fail-while-a-copy-of-a-large-shard-is-down).
That test found no wrong root and no lasting stall. Nobody has tried a real executor that lies, a lost site, or the national book.

**What we did not build.** Having another executor take the shard up leaves its own shard with one copy, or doubles its memory, and two executors have no third. Waiting for the referee makes settlement depend on a role that may have one node.

**What remains.** A shard with one executor in the plan is believed, and so is an archive of an earlier release that has finished a batch.
