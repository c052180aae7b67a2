# A sector that cannot be read ends a replica at every start

**Found by** an independent test of the log's fixes, by a model, as a lead.

**How it showed.** Reads of one page of a sequencer's log failed with `EIO`. The node ended when it came to that file, although its peers had the entries.

**Cause.** Only wrong bytes counted as damage. Every failure of a read was fatal.

**The fix that we tried,** in `05473266`. The file is read page by page, and written anew with rubbish for the pages that fail twice. Its peers then repair it. A write in place would not do, since the system must read a page to change a part of it.
If most of a file cannot be read, the node still ends and changes nothing: the whole disk may be away for a moment, on every replica at once. That includes a file of one page.

**Why it is undone.** An independent test, by a model, made one page fail for 2 s while no peer had its entries. The replica wrote rubbish over the only copy, and `resume` refused for good. Before, it had ended, and recovered at its next start.
A fix must keep the original until a peer has supplied the entries.

**The fix.** All the file's entries become holes in memory, and nothing is read page by page. Those that are cached need no peer. The file is tried again at each scrub, and is replaced only once every entry is at hand.

**What failed on the way.** At first any entry could be such a hole. One of 400 storms then lost a committed entry: one disk had gone back in time, another had just lost power, and a read of its last file failed once.
No peer had those entries and the high-water mark was behind, so they passed for a torn write, and were dropped although the file was readable again by then. Now only entries that are known to be committed become holes. Otherwise the node ends, as it did before.
800 storms pass since, among them that one. The tools that read a stopped log still fail at such a file, so that `recover` never takes a passing error for a loss.

**Tests.** [bad_sectors.rs](../../crates/platform/replicated-log/tests/log/bad_sectors.rs), and the storms in which reads fail.
