# `export` could never succeed over 10 Mbit/s

**Found by** an independent test of the clients, by a model.

**How it showed.** It said that no gateway answers.

**Cause.** Each page had 32,768 entries, which took longer than a call may.

**Fix.** Pages begin at 512 entries, and are sized to take a second.

**Test.** `pages_grow_only_as_far_as_the_line_bears` holds the rule. Only the independent test's script used a slow line.

**Cost.** Three more calls for a long export.

**What failed, and what is left.** Only the log, the results and the legs are paged so. Balances, and the clients' lists of positions, still have pages of a fixed size.
