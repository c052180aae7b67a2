# An entry in several deltas

An entry within which a `set_date` ends a batch reaches an executor as several deltas. Each has its own batch, but the whole entry's index and last transaction. So `head` counts the entry after its first delta, and folding that one drops the versions of all.

That once [misled a clerk](bugs/books-released-holder-is-never-redeemed.md). We read every other use, found no wrong answer, and changed nothing. This is an argument from the code, with no new test.

| reader | why it is right |
|---|---|
| speculation | It alone reads the versions, and may see half an entry, as it may see any stale state. A resolver takes a trace only if its rule, arguments and reads match its own state. Otherwise it runs the rule. |
| reads, dry runs | They never reach an executor. The only state that a gateway may ask one for is a proof. |
| proofs, roots | They come from the base while it stands at a batch's end, and name that batch. They use the delta's batch, which is exact. |
| exports | An archive sends all of an entry's deltas in one answer, and the gateway joins them into one page. Checkpoints are made at seals, which are entries of their own. |
| the executor's next question | It takes an answer whole or not at all, so it never asks from the middle of an entry. |
| the sequencers' question to witnesses | They learn that the entry was committed, which is true after any of its deltas. |
| dispatch, health | `head` orders work and tells who lags. It is early by a few turns at most, as the other deltas are already queued. |

A proof for such a batch does show a balance from the middle of the request. That is the true state at the batch's end, which its header commits to.
