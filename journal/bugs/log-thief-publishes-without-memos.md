# A thief who publishes without memos can have a gap's payment made twice

**How it showed.** In the simulation, a poster whose memos nobody could read published a true payment while the other was paused. After a recovery from the base ledger, it was sent again under its id, and was sequenced a second time. A stream that was opened so was taken for new.

**Cause.** Posters took all that is published to have its memos, and `recover` takes transactions that no memo covers to have had no ids.

**Fix.** There are two guards now, and a resend must pass both.

A poster reads all that is published anyway, to compress it again. It now posts the memos of whatever another has published, unless that was [final when it started](log-false-entry-silences-a-poster.md). `recover` doubts what any memo names, so a false one beside the true one changes nothing.
That leaves the transactions for which no true poster has done so by the disaster:

- those of the last moment, or since all true posters lost touch with the archives or the ledger
- those that were final before each true poster started, unless an earlier one had told of them. To repeat a segment's memos at each start could take millions.
- those of a segment that was final before any true poster read it, since they skip that.

With a false memo for those, the ledger is, byte for byte, that of an honest venue whose transactions had other ids. So whatever `recover` refuses there, it must refuse after every honest gap, and it now does.
An id can only have been applied near its own time. So each gap has a *span*, from 65 s before the log's last time before it, to 10 s after the first time after it, or else to the time at which `recover` runs. No memo has a say in that.
An id of a span is in doubt if its request begins with one of the gap's transactions, and in a lookup, which names none.

Clocks [once bounded a gap alone](log-recover-slow-clock-pays-twice.md), and memos replaced them because a slow one paid twice and a fast one stopped all ids. Here a slow one loses only this guard. A fast one does little harm, since every stamp of the new log cuts the spans short at its own time.
The base ledger's time would not do, as it counts slots and stops with the ledger. Nor would the leases, as the store may be an older copy.

What is left needs the thief and wrong clocks together: a slow one where `recover` runs, sequencers that are later set back to before the id's time, or wrong times around the gap. [A broker's clock that leads](log-hidden-id-ahead-of-the-recovery.md) is not enough. The ledger and the clock are then those of an honest venue that is sent its daily payment under a new id, and must take it.
A hidden id can also be used again for *other* transactions, and a hidden stream opened again with others. Neither repeats a payment.
Only a proof that no poster can make would close those. The archives hold the store's key, and could vouch with it for each memo, also for transactions that have no ids. That changes the archives' answers, the memos and the registry, and has not been tried.

**Test.** In the simulation: `a_payment_that_a_thief_published_without_its_true_memo_is_not_taken_again_after_a_gap` and the two after it, which recover by a useless clock. For the spans, `a_payment_that_only_a_thief_had_read_is_not_taken_again_after_a_gap` and the four after it. The three `known_issue_…` after those show what is left.

**Cost.** A poster that has fallen behind the other posts memos again: at least one for each 2 s that it missed in the current segment, and one for each 16,384 transactions, so some 5 to 10 for each 2 s at the full rate. Publishing does not wait for those. They can widen the doubt at a gap's edge by the ids of 2 s, or of 16,384 transactions while the log's time stands still.
After any gap from the base ledger, an id of its span that was never applied gets `unavailable` for ever in a lookup, or with a payment like one of the gap's. That includes the ids of the outage, and all earlier ones if no time from before the gap survives. Ids that are made after `recover` are not affected, except by a fast clock there, and then only up to the new log's first request. The registry's format has changed.

[The annex](../the-annex.md) has since replaced this mechanism and its tests.
