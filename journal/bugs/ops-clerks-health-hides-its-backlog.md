# A clerk's health did not show its backlog

**Found by** a review of the known issues, by a model.

**How it showed.** With 74,500 instructions due for 11 s, it was healthy.

**Cause.** Health measured only whether it was kept from working.

**Fix.** The clerk at work times the last instruction in its line until that is tried. It reports that as `behind_seconds`, and is unhealthy from 10 s.

**Test.** `a_clerk_that_works_but_falls_behind_says_so_until_it_has_caught_up`.

**Cost.** A rolling restart waits for such a backlog.

**What failed, and what is left.** Events and cycles are not timed. A clerk is no faster than it was.
