# A file that had lost its turn paid its first and last lines again

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** An edit with the same ends was applied under a name. The unedited file then passed as new.

**Cause.** [Our fix for lost turns](clients-submit-refuses-a-file-that-lost-its-turn.md) disregards the marks of the file's ends, and a mark does not say who left it.

**Fix.** The comparison with the log also looks at each applied file's ends, and the run heeds that once it has its turn.

**Test.** `a_file_that_lost_its_turn_needs_a_name_once_another_with_its_ends_is_applied`.

**Cost.** None.
