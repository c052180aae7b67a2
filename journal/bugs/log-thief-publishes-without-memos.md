# A thief who publishes without memos can have a gap's payment made twice

**How it showed.** In the simulation, a poster whose memos nobody could read published a true payment while the other was paused. After a recovery from the base ledger, it was sent again under its id, and was sequenced a second time. A stream that was opened so was taken for new.

**Cause.** Posters took all that is published to have its memos, and `recover` takes transactions that no memo covers to have had no ids.

**Fix.** In part. A poster reads all that is published anyway, to compress it again. It now posts the memos of whatever another has published since it started. `recover` doubts what any memo names, so a false one beside the true one changes nothing.

That leaves the transactions for which no true poster has done so by the disaster:

- those of the last moment, or since all true posters lost touch with the archives or the ledger
- those that were published before each true poster started, unless an earlier one had told of them. To repeat a segment's memos at each start could take millions.
- those of a segment that was final before any true poster read it, since they skip that.

It would not help if `recover` doubted widely wherever a memo is missing, since the thief can post a false one. The ledger is then, byte for byte, that of an honest venue whose transactions had other ids. So whatever `recover` refuses there, it must refuse after every honest gap: all ids up to the recovery, for which it would need a right clock.
Only a proof that no poster can make would tell the two apart. The archives hold the store's key, and could vouch with it for each memo, also for transactions that have no ids. `recover` would then doubt widely only where none is vouched for. That changes the archives' answers, the memos and the registry, and has not been tried.

**Test.** [In the simulation](../../crates/testing/sim-cluster/src/run/gaps/thief.rs): `a_payment_that_a_thief_published_without_its_true_memo_is_not_taken_again_after_a_gap`, and the two after it. `known_issue_a_payment_that_only_a_thief_had_read_…` shows what is left.

**Cost.** A poster that has fallen behind the other posts memos again, about one for each 2 s that it missed in the current segment. Publishing does not wait for those. They can widen the doubt at a gap's edge by the ids of 2 s.
