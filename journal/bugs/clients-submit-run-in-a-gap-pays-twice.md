# After a gap, `submit` paid a mended file again

**How it showed.** In two ways, after `recover` had taken a stretch from the tables or the base ledger. A run had stopped there, its file got a line at its top, and the old lines were paid again. Or a file had been mended and finished there, and was paid in full when it was sent once more, after a later file with the same first line had ended.

**Cause.** Neither source has the records of runs. Only its path tied the first file to its run, and only its contents the second.

**Fix.** Our first was a note beside the file, which helps only on that disk. Now the evidence is the lines themselves, which no gap loses:

- The recovery notes between which numbers each broker has transactions without an id. `submit` reads those before it begins a new file, and refuses one that has any of them. A name lets that file through, and one `--abandon` ends the comparing. To ask before every new file would be simpler, but the first honest one would use the question up.
- The recovery hashes each file's stream that the tables have from its opening. If those are not the contents that it is named after, it leaves [the mark of a mended file](clients-submit-forgotten-run-pays-twice.md), which no `--abandon` removes.
- A run that was under way before the stretch cannot be hashed, so a later file that begins alike no longer ends it.
- There was a third way: a file that had a name of the user's there was paid again under that name with the other key. That has [a page of its own](clients-submit-name-in-a-gap-pays-twice.md).
  And a broker with 1,000 unfinished runs that began alike cost `recover` 2 ms for each stream that it opened in the gap. It no longer compares each of those with each tally, and a test counts the comparisons.

After the `--abandon`, the user's word holds: a version that has no mark counts as new. That is one with another first line, one that was followed by a later version within the gap, and one whose own run is given up too.

**Test.** All of [`files.rs`](../../crates/cli/tests/operations/recovery/files.rs), and the tests with `gap` in their names in `file_runs.rs`.

**Cost.** After a gap an honest file with a recurring payment is refused until it is named or the lost runs are given up, and so is every file if the stretch has over a million transactions. Until then each new file costs a reading of the stretch. A file that is just the applied part of a run that stopped in the gap needs a name. A new kind of page in the registry's checkpoints, and a filter of at most 1 MiB for each broker's names. `recover` holds 2 KB for each of a broker's last 1,024 files. The note costs a small hidden folder beside each file while its run is unfinished, and one sync.

[The annex](../the-annex.md) has since replaced this mechanism and its tests.
Since 0.5, `submit` keeps no notes and reads no gap. It [asks for a name](../asking-for-a-files-name.md).
