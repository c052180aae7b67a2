# `submit` pays lines again once an older resolver returns

**Found by** an independent test of the fixes to the commands, by a model.

**How it showed.** It paid 100 lines twice, and exited with 0. The command was paused to widen the window.

**Cause.** It judges the resolvers' release once, by those that are up. One of 0.5.0 that then takes over lists no earlier files.

**Fix.** A resolver ends each list of streams with an entry that no answer of 0.5.0's can have. If any list lacks that, the command reads the whole log, as it does when the status shows an older node.

**Test.** `a_file_is_compared_though_a_resolver_that_lists_no_streams_has_taken_over`.

**Cost.** One more entry in each list. No format changes, and 0.5.0's command never asks for such a list.

**What we weighed.** To read the status again after the list would only narrow the window.
