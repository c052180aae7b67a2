# Six things that a recovery's sources cannot show

A model that did not write them read each argument against the code. In each case two pasts leave the same bytes, and need different results.

| case | the two pasts | the default | the report |
|---|---|---|---|
| Old copies are called current | The venue died at the copy, or traded on and was put back whole. | Without `--folders current`, every key is voided. | It denies a loss only on the operator's word. |
| An overruled end beside an old copy | The lost disk held the entry, so it was acknowledged, or did not, so it expired. | It is kept, keys are voided, and brokers reconcile from before it. To drop it would lose confirmed data after one lost disk. | `certain_through` ends before it. |
| A lost strike | The lost end of the log struck the request, or let it stand. | The same. A refusal waits for the backup, so a wrong result needs the store's end lost too. | `may_keep_struck` |
| A lost revocation or `expired` | It was confirmed while the ledger was away, and every disk and the store's end were lost, or it was never asked for. | Brokers renew without approval. | It now says that this rests on the store, and names `--hold-keys`. |
| `--ids-made-by` is too early | A batch of 0.4 has no time, so its ids were made before that time, or after. | Without the flag, no id is taken. | It asks for the time. |
| An id of a gap | The ledger has no ids, so a payment there had this one, or an equal payment had another. | `unavailable`, which is never wrong. | It names the stretch. |

Two things changed. The report said that brokers can renew, and not what that assumes. And any `--ids-made-by` was believed, though one before the history's last known time is certainly wrong, as after a slip of the time zone. That is now refused.
The tests are `claims::copies_of_one_moment_do_not_pass_for_the_present_though_no_source_shows_more` and `a_time_for_the_lost_ids_that_the_history_shows_to_be_too_early_is_refused`.

The fourth default is not the safest possible. To hold the keys unless the store is proven current would hold them in every disaster, since nothing proves that. It stays, because a revocation is confirmed on the store's word, and the loss needs a store that has dropped what it confirmed.

Not examined again: a named file that is sent under the other key after a gap in 0.4's batches, and the streams that such a gap closes.

## A second reading

Another model held each row to the code. Nothing was run for it.

| case | verdict |
|---|---|
| Old copies | It holds. In `replay.rs`, both ways to `is_end_known` need `--folders current`, and `OldKeys::judge` keeps the keys only with that. A false word cannot be told from a true one. |
| An overruled end | It holds. Without a known end, `OldKeys::succeed` gives brokers `certain_through` as what was kept. |
| A lost strike | It holds, by the same lines. `may_keep_struck` also passes to a later recovery. |
| A lost revocation | The two pasts are alike, but **the default is a choice, and a safer one is possible.** `judge` asks for approval after a gap, a damaged backup, or a revocation that only the ledger has. What is left takes every disk lost, a store that drops confirmed objects without a trace, and a ledger that lacks the note. Neither 82 nor 98 covers that. We left the default, as the other would make every broker wait for approval after every disaster. |
| `--ids-made-by` | It holds. `Gaps::finish` refuses a time that the history refutes, and takes none unasked. |
| An id of a gap | It holds for the chains that exist. A later format could publish ids, at the cost of the ledger's room, so this is a limit of the design. |
