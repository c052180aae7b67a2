# `recover` says that nothing was lost beside a log whose end is damaged

**Found by** an independent test of recovery, by a model. Seed 2081000904 of the simulation found the opposite mistake.

**How it showed.** The archives and one sequencer were lost, and the last write of the longest log was rubbish or cut short. `recover` listed it as whole, dropped an acknowledged payment, and reported no loss.
In the seed, a log had a flipped bit in an old entry. `recover` did not count it towards a majority, and so left out acknowledged requests that the logs held.

**Cause.** One flag, "no damaged entry was found", stood for "this log shows where it ended". Neither implies the other.

**Fix.** The flag is gone. A log counts unless it ends before its [high-water mark](../knowing-where-a-log-ended.md), has stray bytes after its last entry, or has a last file without entries. A hole keeps its index and term, so it casts no doubt on the end.

Our first version still gave up at a lost header, so one old bad sector hid the rest of its file, and left out the same requests. `recover` now reads the entries beyond it.
A payload can imitate an entry, but not the hash of the entries before it, which `recover` checks. We thought of mending the header from another log instead, but that log may have pruned the entry.

**Tests.** `a_stopped_log_does_not_show_an_end_that_it_has_lost` and `a_damaged_entry_casts_no_doubt_on_the_end_of_its_log_but_a_lost_end_does`. The seed no longer reaches its case, so
`the_last_requests_are_kept_from_a_log_with_an_old_entry_that_is_damaged_or_has_lost_its_header` plays that on real processes.

**Cost.** A torn write that leaves stray bytes also keeps a log from counting, so `recover` may report a loss where there was none.

**Wrong guess.** The seed has the same conditions as the script, and was thought to have the same cause. It trusted too little, where the script trusted too much.
