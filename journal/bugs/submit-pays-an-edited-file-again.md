# A finished file with a line changed or removed was paid again in full

**Found by** the design of `submit`, which listed it as a limit.

**How it showed.** Every line that the edit had kept was applied a second time.

**Cause.** Only a file that began with all of an earlier one was taken for a version of it.

**Fix.** Under [the new rule](../deciding-that-a-file-is-new.md), a common first or last line is enough to ask for a name. So is a third of the lines of [a recent file](../deciding-that-a-file-is-new.md#edits-of-both-ends).

**Test.** `an_edit_of_a_finished_file_needs_a_name_even_after_that_was_continued`, and the seeded `a_finished_file_is_not_paid_again_with_both_ends_edited_however_it_was_sent`.

**Cost.** See [the design](../deciding-that-a-file-is-new.md#what-it-costs).

**What failed, and what is left.** We had argued that nothing short of remembering every line could help. The log does remember them. A file older than the last eight that is changed at both ends is still paid again. Eight of our tests relied on a like file's being taken for new, and now use files that are.

**The third fix.** Independent tests, by models, passed the samples with older files, the other key's and simultaneous ones. [Every line is now compared](../deciding-that-a-file-is-new.md#comparing-every-line).
The tests are `two_lines_in_a_row_of_any_earlier_file_need_a_name_whichever_key_sent_it` and `of_files_that_begin_together_the_new_ones_are_applied_and_only_one_of_those_with_one_middle`.
