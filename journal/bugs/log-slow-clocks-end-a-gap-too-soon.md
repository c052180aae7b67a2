# A venue that came back from a gap with very slow clocks could apply an id twice

**How it showed.** A venue was recovered from the base ledger, and started with clocks that were hours behind. When they came to the time of one of the gap's ids, a lookup denied it, and a resend was applied again.
With right clocks, an id that was made in the first 10 s, or in 15 minutes for a payment like one of the gap's, stayed `unavailable`.

**Cause.** Nothing that survived said how late the gap's ids were, so that was guessed from the new log's first time.
A first fix added guesses: it doubted what the time leapt over soon afterwards, and ids that came too early. Clocks that stayed slow beat it.

**Fix.** The evidence now survives wherever the transactions do. A poster publishes none until a [memo](../../docs/settlement.md#memos) on the base ledger gives a *horizon*: a time beyond their newest id.
A memo is final at once, and is in the replicas' log before the entry. A request like one of the gap's, and a lookup, are doubted up to the horizon and not after it. The leaps, the early ids and the 15 minutes are gone.
A recovery that found a checkpoint from after the gap used to forget the gap's transactions, and so went by the log's times alone. It now keeps them.

Two other designs lost. To refuse the gap's payments under every id for ever would refuse a broker's daily payment too. A time in each entry would be exact, but every auditor's reader would have to change.

What is left is that the horizon is up to ten slots late. An id that is made before it, for a payment like one of the gap's, meets just what a resend would, so both must get `unavailable`. A lead of one slot would take ten times the notes, and
a recovery of a large venue takes two minutes anyway.

**Test.** In [the registry's tests](../../crates/core/sequencing/tests/ids.rs): `a_first_resend_is_not_taken_just_as_clocks_that_stayed_slow_reach_its_id`, and the four after it.
In [the simulation](../../crates/testing/sim-cluster/src/run/gaps.rs): `a_first_repeat_from_a_gap_is_in_doubt_when_slow_clocks_come_to_its_id_and_a_later_id_is_taken`.

**Cost.** Up to about 720 memos a day from each poster, which take under 1 MB of each ledger's disk. Once in ten slots a poster needs one more round trip to the ledger.
After a gap, a lookup of any earlier id that was not applied gets `unavailable`. The formats of the registry and of the memos have changed. The ledger's entries have not.
