# A poster that started at a false entry never made up for a thief's memos

**How it showed.** In the simulation, a thief with a poster's file appended an entry that called a huge number of transactions published. A true poster started, and a rewrite took the entry away. The thief then [published a payment without its memo](log-thief-publishes-without-memos.md), the true poster said nothing, and after a gap a resend was applied again.

**Cause.** A poster tells only of what is published after its start, and believed the first mark that it saw for the life of its process.

**Fix.** It goes by what is final, and by the least such mark that it has seen.

**Test.** In the simulation: `a_poster_that_started_at_a_false_entry_still_tells_of_what_a_thief_publishes`.

**Cost.** A poster that starts posts the memos of the ledger's last few entries again. Nothing waits for those.

[The annex](../the-annex.md) has since replaced this mechanism and its tests.
