# A second payout stalled a split book

**Found by** an independent test of the core's execution, by a model.

**How it showed.** After the clerks had paid 40,000 scattered holders, an agent sent 7,999 `pay_holders` in one request. No payment was confirmed for 5 to 8 s. A whole book took 0.06 s.

**Cause.** Each `pay_holders` removes 32 ranges of ended events. The runners and the leases each searched for the next by passing over all that they had removed.
They listed an account's authorities in the same way, which the venue could meet by moving one account many times.

**Fix.** Both use [one search that seeks once](../searching-past-removed-keys.md). With the book forced to split on three cores, the wait fell from 7.9 s to 0.5 s.

**Tests.** [growth.rs](../../crates/roles/resolver/src/overlay/growth.rs), which failed before the fix. [key_overlay.rs](../../crates/core/state/tests/state/key_overlay.rs) holds the search to a plain set.

**Cost.** On a split book, removing a paid range or an authority takes a far read.

**What is left.** A broker's 100,000 descending transfers during an event, on the same forced split, held others for 5.8 s. They now do for 1.7 s, ascending ones for 1.8 s, and 0.8 s on a whole book.
Ascending ones took 1.2 s before. These are single runs, of a release build before and a development build after, so they do not say how much of that is the far read.
