# A stolen archive can stop the base ledger

**Found by** a reading of [epochs and floors](../epochs-and-floors.md#what-remains), by a model. It is open.

**How it shows.** One answer with a false floor or succession keeps every replica from leading. A life that none can outdo shuts one out.

**Cause.** One archive's word binds the ledgers, since it may be the only one that has heard of a commit.

**What we weighed.** Nothing was built.

| option | verdict |
|---|---|
| Count a floor only if two archives give it | A venue may have two and lose one. Old disks would then pass, which is the worse bug. |
| The ledgers sign each floor, and believe only their own | It needs a key of theirs that outlasts rotations and new ledgers, and stored floors have no signature. An epoch or a life is claimed before any leader could sign it, so those would stay. |

The same thief has the signing key, and can already stop the venue until a recovery, with a succession.

**Test.** `known_issue_the_base_ledger_goes_on_beside_a_stolen_archive`, which is expected to fail.
