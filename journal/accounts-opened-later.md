# A failed transaction was shown to the broker of an account that was opened later

**How we knew.** The black box's scenario `bucket` showed a broker one member of a failed group of the venue's. The account in it was opened for that broker 18,000 transactions later.
The checker had always tolerated a whole entry that was shown for this reason, so transfers, freezes and ranges leaked likewise, in lookups, the log and the feed.

**Cause.** A gateway asks a resolver who carries an account now, and takes back the moves since. Nothing said when the account was opened. So the answer even depended on when the gateway asked.

| option | why not, or why |
|---|---|
| Hide every entry whose status could mean an unopened account | The broker of its other, open account must see it. And a group that fails at its first member says nothing of the later ones. |
| Keep the moment of opening in the state | Eight more bytes an account, and no checkpoint of 0.4 has it. |
| Ask the history's index | Its manifests list openings without their numbers, so it would scan a run of up to a billion rows. Feeds would then need the store, and no archive of 0.4 could answer. |
| **Have execution record it in the entry** | Chosen. It is exact, needs no other node, and costs nothing unless one of the venue's fails. |

`Detail::Unopened` has one bit for each account named. A list would let one request of failed ranges make a block of tens of megabytes. The table `transactions/` lists the accounts, and a recovery finds them again by executing.

**What stays.** 0.4 cannot read the new detail. So a venue from 0.4 records it only from `activate 2` on, and shows its earlier entries as 0.4 did. The black box tolerates such a sighting only in `upgrade`.

**The same day: `backed_up` and `stored` of 0** at a gateway that had heard no archive. Leaving the two out, as with `anchored`, would make `status()` of 0.4's Python client raise a `KeyError`.
So the status says `store_unknown`, and our clients give no number then. The command and the console no longer guess it from a 0, which also made them call a young venue's true 0 unknown.
