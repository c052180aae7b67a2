# Memos filled the notice board, and a stolen file could forge one for ever

**How it showed.** Memos were notes. A venue whose brokers open streams all day posts one or two in every slot, some millions a year. Each replica of the ledger held them all in memory,
a poster or referee that started read them all before it posted anything, and `challenge` read them all each time that it looked for its verdict. `recover` held every stream that was ever opened.

Also, anyone who had once had a poster's file could post a memo as the public, however often the secrets were rotated since. One that claimed 2^64 - 1 revocations made `recover` refuse, and `--accept-lost-revocations` would never have finished.

**Cause.** The board was made for a challenge now and then, and is open to all. A memo was believed for its seal alone, whose key never changes.

**Fix.** The ledger keeps memos in a list of their own, on disk, and takes them only from the venue. Nothing but a recovery reads them, and that keeps only the streams of its gaps.
The seal now only keeps them private, and is ChaCha20-Poly1305 in place of a cipher that was put together from BLAKE3.

A poster that is in a thief's hands can still leave a false memo until `rotate`, as it can a false entry.

**Test.** `memos_do_not_lengthen_the_notice_board` and `whoever_has_stolen_the_key_of_the_memos_cannot_stop_a_recovery` in [the tests of repeated recoveries](../../crates/testing/sim-cluster/src/run/gaps/again.rs), and `memos_are_kept_once_each_and_survive_a_power_cut` in [the ledger's replicas](../../crates/ledger/base-ledger/tests/replicas.rs).

**Cost.** The ledger has two more requests and one more file, and its checkpoint has changed. A memo takes up to 1.7 kB of disk, and names 57 streams where it named 59. A recovery that has a gap reads the memos twice.
