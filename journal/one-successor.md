# One successor

## The problem

In 0.4 a recovery shut the old venue out in three ways, each added when the one before had failed: a mark in the store, an order sent to every node's port (with a letter left in the kernel's queue for one that hung),
and a claim of the generation's number, kept as a file at each ledger. Three tests still made twins, since the claims were not replicated. A venue that reached neither the store nor `recover` acknowledged for ever.
A drill's claim, or a claim of the highest number, blocked a true recovery until somebody deleted files.

All three push news to the old venue, so silence means "go on". The fix turns that round: the old venue must keep asking.

## Options

They were weighed by reasoning, and only the last was built.

| who confirms a generation | against |
|---|---|
| the store | Two recoveries from two copies both run. |
| the base ledger | Its outage stops trading, and it is not the venue's to mend. |
| both | Either outage stops trading. |
| whichever answers first | A venue that wakes beside its own copy of the store hears that first, and acknowledges until the ledger answers. The planted bug `lease-from-a-copy-of-the-store` shows it. |
| **the ledger, and the store once the ledger has been asked in vain for 5 s** | A cold start in an outage of the ledger takes 5 s more. |

One case stays in any design that survives the ledger's outage: a venue that has a copy of the store and reaches no ledger sees exactly what it would in that outage.

**Where to check.** To check before the leader appends is not enough. An entry can be appended in time and committed much later, when paused followers wake, and any follower then pushes it to the resolvers.
To freeze the whole sequencer would also freeze `bootstrap`, `resume` and the explanations that gateways give. So the check is on each message to a gateway or a resolver, in a wrapper.
To the protocol that is only loss, and neither the sequencer nor the log knows of the lease.

**The term.** A succession is final after four slots, so a term of five costs a recovery little more. It is at least 10 s, twice the time allowed to the ledger. By calculation `--confirm` takes about 15 s with short slots, and about 80 s with 12 s slots.
Tests that passed `--take-over` only to skip the wait can no longer do so.

**Numbers.** We first meant to put the generation's number on the ledger. Then a thief can inflate it, and every reader needs a rule for that. A number is now only a folder's name in one store, and the random name is the identity.

**A venue on one machine** stops its ledgers with itself. To demand running ledgers would have broken `recover` before `up`. So it runs the replicas in its own process, on their folders, with slots of 100 ms.
For any other plan it refuses, since those folders may be copies.

## Wrong guesses

These were found by reading, before they had run.

- *The name belongs in every handshake.* Once the ledgers have the successor's files, they would refuse the old sequencers, who would take that for an outage and go by their copy of the store. Links with a ledger now ignore the generation.
- *A sequencer can ask the ledger as a poster does.* A ledger of 0.4 logs that as a sign of a stolen file, in every rolling upgrade. A new message is skipped in silence.
- *The wait can count from the first append.* A rewrite may drop that, the old venue renews, and anyone can append the same signed bytes again. It counts from the first sight of the succession after the last rewrite.
- *A full store can still confirm, as it still says whose it is.* A recovery cannot see such a confirmation, so it could never count its wait from before it took the store.

A planted bug found one more, in a test. A sequencer that forgot its successor at a restart went unnoticed, since the test left the archives running, and they told it again.

## What it deleted

The letterbox, the orders and their proofs, the trick that held back TCP's handshake, the claims, and the hook in the HTTP server. The lease and the succession are longer than those were.
