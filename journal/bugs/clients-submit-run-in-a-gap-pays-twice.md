# After a gap, `submit` paid again a stopped file that got a new first line

**How it showed.** A run stopped, and `recover` took its transactions from the tables or the base ledger. The file got a line at its top, and its old lines were paid again.

**Cause.** Only its path ties such a file to the run, and neither source has paths.

**Fix.** In part. An unfinished run leaves [a note](../../crates/cli/src/commands/submit/notes.rs) of its stream beside the file, where no loss of the venue's reaches it. The next file at that path is refused unless the venue shows that the run has ended or has had nothing applied. Since the venue has the last word, a run may still be finished from another machine.

Without the note, as on another machine, the file is still paid again. The venue then has a run with no path and a file with other contents and another first line, and tomorrow's honest file looks just the same. We weighed three ways, and built none:

- To ask before any new file after a gap stops every broker's honest files, just when the venue is back.
- To ask if any line is among the gap's does that to each file with a recurring payment. The gap's lines are in a Bloom filter, so it does it to most long files too.
- The posters' memos could carry paths, but say nothing of what had reached the tables and not yet the ledger. They would need the runs in the history, and publishing would wait for them.

A file that was mended and finished within a gap loses its record too. It is refused while its stream counts as unfinished, but not once a later file that began alike has ended. `recover` could hash each stream's lines to find its contents, if the stream was opened in the tables. That has not been tried.

**Test.** [`files.rs`](../../crates/cli/tests/operations/recovery/files.rs), `after_a_recovery_from_the_tables_a_file_with_a_new_first_line_is_not_paid_again` and the same for the ledger. What is left has two known issues' tests in [`file_runs.rs`](../../crates/core/sequencing/src/file_runs.rs).

**Cost.** A small hidden folder beside each file while its run is unfinished, and one sync. If the run was finished from elsewhere, the next file at its path costs two more reads, and is refused once if it comes with another key or after a gap.
