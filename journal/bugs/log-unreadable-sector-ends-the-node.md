# A sector that cannot be read ends a replica at every start

**Found by** an independent test of the log's fixes, by a model, as a lead.

**How it showed.** Reads of one page of a sequencer's log failed with `EIO`. The node ended when it came to that file, although its peers had the entries.

**Cause.** Only wrong bytes counted as damage. Every failure of a read was fatal.

**Fix.** The file is read page by page, and written anew with rubbish for the pages that fail twice. Its peers then repair it. A write in place would not do, since the system must read a page to change a part of it.
If most of a file cannot be read, the node still ends and changes nothing: the whole disk may be away for a moment, on every replica at once. That includes a file of one page.

**Tests.** `a_sector_that_cannot_be_read_is_repaired_like_any_other_damage`, which failed before, and `a_file_is_left_alone_while_none_of_it_can_be_read`.

**Cost.** The replica pauses while it reads the file. A bad sector in the metadata still ends the node, whose folder must then be emptied.
