# Where no source can show it, `recover` asks

[What no source can show](what-no-source-can-show.md) found two cases in which `recover` chose a default that could be wrong without a sign. Both were reproduced by tests, and both defaults are gone.

## Keys

**The problem.** With a backup that looked whole, `recover` let brokers renew their keys unasked. A store that has lost its newest objects looks whole too, so a key that had been revoked could be renewed. `--hold-keys` helped only an operator who suspected that.

| option | cost |
|---|---|
| Keep judging from the backup's condition, the formats and the ledger's postscripts. | The wrong answer stays. |
| Confirm a revocation only once both the store and the ledger have it. Not tried. | No revocation is confirmed while either is away, and both can be old copies. |
| Always wait for `keys approve`, unless nothing was lost. **Chosen.** | One more command before brokers trade, after a disaster in which they must reconcile anyway. |

That deleted the flag, the middle verdict and its inputs. Plans and stores that name the verdict `tail` still open, and their keys renew as they did.

**A wrong guess.** The old test of this case copied only the store back. The ledger's postscript then restores the revocation, so the key was never at risk. The new one puts the ledgers' folders back too.

## The end of the log

**The problem.** Without `--folders`, the best log was followed to its end. If the other folders were old copies, a later leader may have overruled that end and called its ids `expired`, and the broker has paid again under another id. Brokers were told to reconcile, but the payment was made twice.

| option | cost |
|---|---|
| Leave the end out by default. | It loses acknowledged requests in the usual case, where the folders are current. |
| Always require `--folders`. | It asks where the answer changes nothing that is kept, as with too few folders or an idle venue. |
| Require it if a request or a strike would be kept that no log knows to be committed. **Chosen.** | A script that recovers a venue which died under load needs the flag. |

Seals and empty bundles at the end need no answer, since no broker could tell whether they were kept.
