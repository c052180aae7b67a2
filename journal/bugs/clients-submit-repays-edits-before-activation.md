# Before `activate 2`, every edit of a finished file was paid again

**Found by** an independent test of the clients, by a model.

**How it showed.** In a venue from 0.4, an unnamed file with any one line changed was applied in full.

**Cause.** 0.4's formats have no place for a finished run's ends.

**Fix.** The file is [compared with the lines of recent ones](../deciding-that-a-file-is-new.md#edits-of-both-ends), which needs no record.

**Test.** `a_finished_file_is_not_paid_again_with_both_ends_edited_however_it_was_sent` holds the comparison without the ends' help, though in a new venue.

**Cost.** None.

**What failed, and what is left.** A file older than its key's last eight still goes unnoticed. So does any edit while the resolvers run 0.5.0.
