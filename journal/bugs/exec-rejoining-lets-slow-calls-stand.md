# A resolver that rejoined in a stall made all its calls stand

**Found by** a review of strikes, by a model. When we woke or restarted a resolver just as 2,000 slow calls came, another broker could not pay for 8 s, in four runs of four.

**Cause.** It asked for its seat at once, and a new roster lets all earlier entries stand. The other resolver, which was alone, would have struck them a moment later.

**Fix.** It first waits until what was committed is finished, for up to a second after the latest ruling. It does not wait if the other has stopped, has been silent for half a second or was heard loading, or if its own earlier life still has a seat.

**Wrong guess.** At first it waited only for a peer that it had heard and knew to be on the roster, and only for the entries that it knew of at that moment. Six of 14 runs still stalled.
A life that begins at a checkpoint may know no roster, a peer in a slow step says nothing, and one that wakes has an old idea of the log's end.

**Test.** `a_resolver_rejoins_only_once_the_other_has_had_time_to_strike_what_waits`, in [the strikes' tests](../../crates/roles/resolver/src/strikes/tests.rs). On processes the payment then came within a second, in ten runs of ten.

**Cost.** If the other fails just then, or both restart, service can come back up to a second later.

**What remains.** Calls still stand if they are committed while the new roster is on its way, or if the strike takes over a second. So do [those at a resolver's death](../a-budget-of-cost-beyond-what-stands.md).
