# A revoked key worked again if only the base ledger was left from after its revocation

**How it showed.** The disks and the store were put back to before a revocation. `recover` took the later transactions from the base ledger, exited with 0, and the key paid again. The same happened if no transaction had followed, and the backup's end was lost with the copy in `keys/`.

**Cause.** Everything that said how many keys had been revoked was in the store or on the disks.

**Fix.** Posters post that count on the base ledger, as a sealed memo, as soon as a resolver tells them of it. They publish no transaction before the count as of that transaction is there. `recover` refuses if it knows of fewer.

To refuse whenever the last transactions come from the ledger would have been simpler. But it would have refused venues that lost no revocation, and so taught operators to give the flag, and it says nothing of a revocation after the last transaction.

A revocation that reached neither the store nor the ledger, and whose disks are all lost, leaves the same sources as one that was never made. It is lost like the transactions of those moments, and the report warns of both.

**Test.** `a_lost_revocation_shows_if_only_the_base_ledger_is_left_from_after_it` and `a_lost_revocation_shows_though_no_transaction_followed_it` in [the tests of repeated recoveries](../../crates/testing/sim-cluster/src/run/gaps/again.rs), and `no_transaction_is_published_before_its_memos_are_on_the_ledger` in [the posters' faults](../../crates/ledger/audit/tests/settlement/faults.rs).

**Cost.** A memo for each revocation, whose time anyone can see. The ledger's entries are as they were. A resolver's progress has one more field, and a poster's file the `memo_key`. `recover` reads all the memos.
