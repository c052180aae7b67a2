# A sector that cannot be read ends a replica at every start (open)

**Found by** an independent test of the log's fixes, by a model, as a lead.

**How it showed.** Reads of one page of a sequencer's log failed with `EIO`. The node ended when it came to that file, although its peers had the entries.

**Cause.** Only wrong bytes counted as damage. Every failure of a read was fatal.

**The fix that we tried,** in `05473266`. The file is read page by page, and written anew with rubbish for the pages that fail twice. Its peers then repair it. A write in place would not do, since the system must read a page to change a part of it.
If most of a file cannot be read, the node still ends and changes nothing: the whole disk may be away for a moment, on every replica at once. That includes a file of one page.

**Why it is undone.** An independent test, by a model, made one page fail for 2 s while no peer had its entries. The replica wrote rubbish over the only copy, and `resume` refused for good. Before, it had ended, and recovered at its next start.
A fix must keep the original until a peer has supplied the entries.

**Test.** `known_issue_a_replica_outlives_an_unreadable_sector_whose_entries_its_peers_have`, in [bad_sectors.rs](../../crates/platform/replicated-log/tests/log/bad_sectors.rs), is expected to fail.
