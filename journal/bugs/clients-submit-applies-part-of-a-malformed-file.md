# `submit` paid most of a file, and then called a line malformed

**Found by** an independent test of the clients, by a model.

**How it showed.** At feature level 1, 845 transfers were paid before a `reserve` was refused.

**Cause.** The first reading checked each line's form, and not its level.

**Fix.** The line that presumes the highest level, and the one that sets the highest, are tried in a dry run first. So the venue's own check decides, and `submit` has no copy of it.

**Test.** `nothing_is_sent_of_a_file_with_a_line_that_the_feature_level_rules_out`.

**Cost.** Up to two dry runs, for such files only.
