# A venue that came back from a gap with very slow clocks could apply an id twice

**How it showed.** A venue was recovered from the base ledger, and started with clocks that were hours behind. When they came to the time of one of the gap's ids, a lookup denied it, and a resend was applied again.
With right clocks, an id that was made in the first 10 s, or in 15 minutes for a payment like one of the gap's, stayed `unavailable`.

**Cause.** Nothing that survived said how late the gap's ids were, so that was guessed from the new log's first time.
A first fix added guesses: it doubted what the time leapt over soon afterwards, and ids that came too early. Clocks that stayed slow beat it.
A second put a bound on the ledger, two minutes beyond the newest id. But it doubted a request for other transactions only by the log's times, so slow clocks let a gap's id be used again.
And one id from a false future put the bound there, so that after any later gap no payment like one of the gap's was taken for a month.

**Fix.** The evidence now survives wherever the transactions do. A poster publishes none until a memo on the ledger says when their oldest and their newest id were made.
A memo is final at once, and is in the replicas' log before the entry. An id of the times that a gap's memos give is in doubt, whatever its transactions and whatever the clocks say.
An id that expired in the gap is in no memo, but its successor is. So a payment like one of the gap's is not taken under an id that is older than the gap's last, nor any under one that had been too old by then for up to 15 minutes.
That missed the ids that expired after the gap's last id, while only streams traded, and all that expired in a stretch from the tables. So the same holds for the old log's last time, which the tables give, and a memo to within 10 s.

Two other designs lost. To refuse the gap's payments under every id for ever would refuse a broker's daily payment too. With a time in each entry, every auditor's reader would have to change.

Slower clocks could still let in an id that expired in a gap, which [another memo](log-expired-in-a-gap-then-applied.md) now prevents.

**Test.** In [the registry's tests](../../crates/core/sequencing/tests/ids.rs): `a_first_resend_is_not_taken_just_as_clocks_that_stayed_slow_reach_its_id`, and those around it.
In [the simulation](../../crates/testing/sim-cluster/src/run/gaps.rs): `a_first_repeat_from_a_gap_is_in_doubt_when_slow_clocks_come_to_its_id_and_a_later_id_is_taken`, and all [its tests of clocks](../../crates/testing/sim-cluster/src/run/gaps/clocks.rs).

**Cost.** A memo for each batch that has ids, so up to about 43,000 a day from each poster, and 8,640 for the time. The ledgers keep them on disk for ever, `recover` reads them all, and for each a poster needs one more round trip to the ledger.
When wrong clocks pass a gap's times, or the 15 minutes before its end, every broker's new ids are refused. The formats of the registry and of the memos have changed. The ledger's entries have not.
