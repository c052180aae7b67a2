# A far site's lone ledger renewed the old lease after a take-over

**Found by** an independent test of [the far take-over's fix](recovery-near-sites-acknowledge-after-a-far-take-over.md), by a model.

**How it showed.** The far site had only a ledger, the near sites lacked the store, and one old sequencer was left on the list, against the manual. Once the network healed, both venues acknowledged the same numbers, in five runs of five.

**Cause.** A site with no sequencer or archive was heard through its ledger, whatever chain that showed. Other sites' ledgers had to show a chain without a successor.

**Fix.** All must now, so the two kinds of site are one.

**Test.** The finder's script passes. In the repository, `it_does_not_vouch_for_a_copy_of_the_ledger_that_has_a_successor` covers the one path that is left, but no test fails without this change.

**Seen beside it, and not followed.** While that old sequencer is in reach, `resume --confirm` exits with 0, and the new venue still waits for it.
