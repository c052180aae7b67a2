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

**A history from 0.4.** 0.4 cannot read the new detail, so such a venue records it only after the log's entry with `activate 2`. We first left the earlier entries leaking, as a known issue. That was wrong, since the leak lasts as long as the history does.

| option | why not, or why |
|---|---|
| Find each opening's number in `transactions/` | Exact, but a feed would wait for a scan of the store, and no archive of 0.4 could make it. |
| Show no failed transaction of the venue's from before the switch | A broker would lose the common cases, such as `insufficient_funds`, that 0.4 showed it rightly. |
| **Without a record, count an account as open only if the failure shows it** | Chosen. The checks run in a fixed order, so any status from after the check of the accounts proves them, as does a member before the one that failed. |

A gateway need not know where the switch lies: execution now records the detail whenever the failure leaves a doubt, even if all the accounts were open. So a missing record is never taken for good news.
The price is that an older `unknown_account` is hidden from the broker of its other, open account too. The black box now tolerates a later broker's sighting only while a gateway of 0.4 runs.

**The same day: `backed_up` and `stored` of 0** at a gateway that had heard no archive. Leaving the two out, as with `anchored`, would make `status()` of 0.4's Python client raise a `KeyError`.
So the status says `store_unknown`, and our clients give no number then. The command and the console no longer guess it from a 0, which also made them call a young venue's true 0 unknown.
