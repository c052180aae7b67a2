# A year's keys held up the copy of a revocation, and `recover`

**How it showed.** With 73,000 keys, each change waited for a listing of `keys/`, which is 74 round trips to a bucket. If the folder had been lost, a revocation waited until all the older copies were stored again. `recover --confirm` read every copy four times, one after another.
Also, a damaged copy of a key's addition could not be mended once the key was revoked, so every rehearsal called `keys` damaged.

**Cause.** Each job began from the whole folder.

**Fix.** An archive stores what has changed since it last looked, revocations first and 16 copies at a time, and lists the folder only if much seems new. `recover` reads each copy once, 16 side by side, and needs no addition whose revocation it has.
The check of the copies has a thread of its own, and never held up the backup's. It still takes 20 ms for each key, so about half an hour for a year's.

**Test.** `a_revocation_waits_neither_for_a_listing_nor_for_older_copies`, `a_recovery_reads_each_copy_once` and `a_damaged_copy_does_not_count_once_its_key_is_revoked` in the tests of the copies.

**Cost.** An archive keeps a second list of the keys in memory, about 4 MB for a year's. The folder still grows without end, and by calculation each year adds two minutes to a recovery from a bucket that answers in 30 ms.

Those copies [have since gone](../keys-that-end-with-a-recovery.md#confirming-a-revocation), with their tests.
