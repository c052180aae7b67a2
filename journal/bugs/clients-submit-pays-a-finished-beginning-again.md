# A finished file was paid again as the beginning of a corrected one

**Found by** an independent test of the clients, by a model.

**How it showed.** A finished, A and B went on under its name, and then A and C paid A again.

**Cause.** A file whose stream had grown was left out on purpose, as this one was then an edit, and edits counted as new.

**Fix.** Under [the new rule](../deciding-that-a-file-is-new.md), edits do not.

**Test.** `an_edit_of_a_finished_file_needs_a_name_even_after_that_was_continued`.

**Cost.** See [the design](../deciding-that-a-file-is-new.md#what-it-costs).
