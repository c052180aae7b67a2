# A rotation during an outage of the store ended the record of every later close

**Found by** two independent tests, of a back office's weeks and of the operator's tools, each by a model.

**How it showed.** The store was away for five seconds, in which a day closed and `rotate` took its second step. `report` then failed for that day and every later one, with every node healthy. After a restart their fails were gone for good.

**Cause.** The record was proven once, and those bytes were retried for ever. The store's view rightly refuses a proof of the replaced key. The one task both made and stored records, so it never began another.

**Fix.** A record has no proof until the moment it is stored. Making and storing are two tasks, and `/health` names a close that is overdue. See [keeping a close](../keeping-a-close.md).
Every other writer was read for the same mistake. The tables, the index, its merges, the backup, its check and the snapshots each prove anew at every attempt.

**Test.** `a_record_is_stored_under_the_key_that_is_in_force_by_then`, in [the archive's tests](../../crates/roles/archive/tests/archive/closes.rs).

**Cost.** One more thread in each archive.
