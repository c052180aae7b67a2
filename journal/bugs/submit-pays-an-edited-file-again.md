# A finished file with a line changed or removed was paid again in full

**Found by** the design of `submit`, which listed it as a limit.

**How it showed.** Every line that the edit had kept was applied a second time.

**Cause.** Only a file that began with all of an earlier one was taken for a version of it.

**Fix.** Under [the new rule](../deciding-that-a-file-is-new.md), a common first or last line is enough to ask for a name.

**Test.** `an_edit_of_a_finished_file_needs_a_name_even_after_that_was_continued`.

**Cost.** See [the design](../deciding-that-a-file-is-new.md#what-it-costs).

**What failed, and what is left.** We had argued that nothing short of remembering every line could help. That holds only for a file that is changed at both ends, which is still paid again. Seven of our tests relied on a like file's being taken for new, and now use files that are.
