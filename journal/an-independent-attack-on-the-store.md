# An independent attack on the new ledger and the store's key

A model that had written none of it tried to break [`recover --new-ledger`](a-new-ledger.md), [the store's ids](a-store-has-an-id.md) and [the versions of its key](versions-of-the-stores-key.md), just after [epochs and floors](epochs-and-floors.md) were added.
It used real processes and [the careless operator's](../tests/careless-operator/README.md) brokers, whose record was judged at the end. The venues were small, with some thousands of transactions, and ran a development build on four busy cores.

## What broke

Both faults come from one assumption: that a ledger which is called lost stays lost.

**The lost ledger stopped the recovered venue.** Only the ledgers' files had the new ledger's name. So when the old replicas came back with their old files, every other node believed them. Each sequencer then said that the venue had been recovered, and stopped for good.

The first form of that scene passed twice, and we took the fault for a wrong guess. In the run whose logs we kept, an archive's floor had stopped the old replicas, as their entry 14 was of another term. Two unrelated logs can agree on a term and an index, so that was no protection to rely on. With the archives down, the scene failed.

Now every file has the name, and it counts on every link with a ledger. That deleted the handshake's special case. A node of the old generation can no longer learn from the new ledger that it was replaced, but it gets no lease from there either.

**`recover` took the lost ledger for a witness.** After a second disaster, the old ledger answered beside an old copy of the store. 2,708 transactions had been final on the new ledger. `recover` kept 2,095, said that this "agrees with the base ledger", and went on with the old ledger.
It now refuses a ledger that is older than the plan's. A later one passes, since an old plan must still recover the venue. A plan from before `--new-ledger` has no name to compare, so with such a plan the old ledger still passes.

## What held

| scene | what was seen |
|---|---|
| `recover --new-ledger` killed at a call of `fsync`: every third of the first 60, and then every eleventh up to the 214th | Each of the 34 repeats kept the same transactions and root. After about half of them the venue was started: all became final, and the audit refused the unaccepted ledger. |
| The same under load, with mirrors and no published body | An audit that followed the old ledger ended, and a saved one found the history unchanged. |
| Every disk lost again just after it, and then the ledger again | Nothing was lost. |
| Venues and audit states that 48b8ed49 and 998d44d5 made, then level 4, and a second new ledger | The history was unchanged each time. |
| A venue that had been corrected | It traded, and a saved audit found the history unchanged. |
| A halted venue | It stayed halted, and `--correct` lifted that. The guide had asked for a new challenge first, which is not needed. The report does not mention the halt. |
| Three rotations under load, with each step killed once and no wait for the nodes. One archive kept its first file through two. Then a move, and the loss of every disk. | No object was set aside, and nothing was lost. Of nine kills, eight came before the plan was saved. |
| Two such rotations on S3, a move to another prefix, and `--new-ledger` | The same. |
| `/metrics` and `/health` of every node, with no key, a broker's and the venue's | Only the venue's key, at a gateway, showed a broker. |
| A feed through six cuts of its gateway, alone or with the leader | No `caught up` was false, but there were only four. |

Not tried: the race of an archive with the thinning of snapshots, a false signed entry beside a rewrite of the ledger, and a halted venue whose own backup has the wrong root. `--new-ledger` cannot be given with `--correct`, so that last one may have no way back.

## The tests that had changed

| test | what it had lost | now |
|---|---|---|
| The loss of every folder | Its successor did not compare the root with serial execution, or check the stream. | It does. |
| Approval of keys | The case of an old store beside a ledger that has the revocation. | It has its own test. |
| An S3 prefix that would be encoded | That `init` applies the check at all, writes nothing, and exempts a store that exists. | It runs `init` against a server. |
| A recovery that is stopped halfway | It always gave `--folders current`, so no run without that flag was interrupted. | It gives the flag only if the rehearsal asks. |

That last test had failed once, and the flag was added on a guess. The guess holds. The test freezes the nodes one by one under load, so a log can end with a request that no majority has. In one of three runs, the first rehearsal said `may_keep_overruled`, and `--confirm` refuses that without the flag. The message of the first failure was not kept.

Some tests had never been seen to fail. Each of these faults was put in behind a switch, and its test failed: an empty ledger is taken unasked, an old ledger's folder is taken (that test hangs until the node is ended), an audit passes an unaccepted ledger, it ignores its saved state, keys renew unapproved, an uncommitted end is kept without `--folders`, and an existing store's prefix is refused.
