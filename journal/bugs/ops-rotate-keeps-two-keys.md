# `rotate` left two keys as they were

The store's key has since [got versions](../versions-of-the-stores-key.md).

**Found by** [a reading of the limits against the promises](../limits-beside-the-promises.md), by a model.

**How it showed.** After all three steps, the store's key was the same. So was the signing key of a venue that 0.4 began, even long after `activate 2`.

## The signing key: fixed

**Cause.** 0.4 cannot read a file that has a signing seed. The plan knew only which release began the venue, so it held every seed back until a recovery.

**Fix.** The first step asks the sequencers whether the formats have switched, as `init` does before it adds clerks. If so, the new secrets say so, and their seed goes out in the usual steps. Later rotations inherit the answer. Otherwise `rotate` says that it keeps the key.

**Not chosen.** One flag for the whole plan would at once bring the unused seed of an earlier rotation into use, before any archive had been told to expect it.

**Test.** `a_venue_from_0_4_replaces_its_signing_key_once_it_is_activated_and_can_then_be_recovered`, in [rotation.rs](../../crates/cli/tests/operations/rotation.rs).

**Cost.** Such a plan has the format 6, which 0.5.0 refuses. Its `init` would give the archives their retired key, and so stop settlement. The nodes' files gain no field that 0.5.0 lacks. As in any later venue, a `plan.json` from before the rotation must be rotated before it can recover.

## The store's key: open

**Tried: another key in the files.** This was run on a real venue. An archive takes the key only when it restarts, and is then unhealthy: "the store belongs to another venue". `recover` refuses with the same words, since the marks in `owner/` are proven with the old key.

**What stopped it.** The key does four jobs, and each needs its own change of format.

| it proves or seals | why a new key is not enough |
|---|---|
| the marks in `owner/` | Nodes take files one by one, so both keys' marks must count for a time. A forged mark of a later generation shuts the venue out. |
| the tables, the index and the backup | Tables are kept for ever. A reader that accepts the old key for them accepts a thief's new objects too, since nothing trusted says when an object was written. To prove them all again rewrites the whole backup in place. |
| the annexes and postscripts | They are on the base ledger, and cannot be sealed again. Every archive must also make the same bytes, so the key must change at one entry of the log, and not when a file arrives. |
| the order that stops an old generation | Nodes that missed the rotation must still obey it. |

**What a fix needs.** An entry of the log that begins a key's epoch, under a new feature level. A list of the hashes of all older objects, proven with the new key. Old keys would then serve only to open old annexes.

**Test.** `known_issue_a_rotation_replaces_the_stores_key` was expected to fail.
