# Two files that waited for the same run both paid their common lines

**Found by** an independent test of the clients, by a model.

**How it showed.** 20,000 lines made 40,000 payments, and both runs exited with 0.

**Cause.** A file looked for like ones only before its wait, and then ignored every run that began later.

**Fix.** Under [the new rule](../deciding-that-a-file-is-new.md), a run asks after its own beginning is in the log.

**Test.** The seeded `no_line_is_paid_twice_unasked_and_a_run_that_succeeds_has_all_its_lines_applied` starts versions of a file together.

**Cost.** Two like files that begin at the same moment can both be refused.
