# A lost record of a close stayed lost, and making one could end every archive

**Found by** independent tests of a back office's weeks and of the operator's tools, by models.

**How it showed.** With `closes/` deleted, each day's fails were `not_found` for good, and a damaged object left them `unavailable`. By reading, a close that took too much memory ended each archive three times, and was then given up.

**Cause.** A record was made once, on a thread of the archive, and nothing read it back.

**Fix.** The work runs in a process of its own, with bounded memory. The archives make any missing or damaged record again from a snapshot and the tables. The count of crashes, the giving up and their alert are gone. [Making a close again](../making-a-close-again.md) has the designs and a wrong guess.

**Tests.** [Those of the API](../../crates/cli/tests/api/closes/remaking.rs) damage and delete records, damage the snapshot, and kill the process twelve times.

**Cost.** Making an old record takes as much memory as a referee.
