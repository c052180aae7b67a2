# One form for a snapshot, and a referee that never stops

## The problem

The referee began each challenge from a snapshot, which comes from the accused, and believed it if it had the root that is on the ledger. But an account's table of balances marks a vacant place
with the amount 2^64-1. A snapshot with that amount in it left the table holding a balance that the root counted and a lookup missed. It had the true root and executed differently. So a true chain was halted for ever, and a false one passed.

Our test had flipped single bits, and compared the states by what they showed of themselves, which is just what the root does. It could not have found this.

Each challenge also sent the referee back to a snapshot of its own, so 40 challenges of old batches kept a true one waiting for 153 s.

## Snapshots

| option | why, or why not |
|---|---|
| Refuse that amount. | It closes one case. Any other way in which the order of writes leaves a trace in memory would be the next. |
| Hash the root straight from the snapshot's bytes. | A second implementation of the root, which must agree with the first for ever. |
| Build the state, list it, and build it again from the list. | Sound, but it needs twice the memory, and accepts forged bytes. |
| **Require the bytes to be exactly what the state that they build gives back.** | One more pass and no more memory. The state is then a function of what it shows, and the root covers all of that. |

Two fields are shown but not hashed in full, the use of an authority with no limit and a symbol's length beyond 255, and those are still checked by name.
[A property test](../crates/platform/snapshot/tests/snapshots.rs) repeats, drops, swaps and alters writes, and requires that only the true snapshot is believed, and that it has the true future.

True snapshots had two forms, we found: an archive left out the date and the fee account if no transaction had touched them. It now always lists them.

## The referee

| option | why, or why not |
|---|---|
| Keep it lazy, with sound snapshots, and take the newest challenge first. | A flood can use any order that we choose. And a snapshot of a billion accounts would still exhaust its memory. |
| Verify all the time, and start from the newest snapshot after a restart. | Challenges of earlier batches would need a second auditor, and all of the search would stay. |
| **Verify all the time, from a checkpoint on its own disk.** | A halt rests only on its own execution. The search for snapshots, the turns among challenges and its access to the store are deleted. |

We had ruled this out [as too costly](audit-and-referee.md). But the referee sees only what the ledger carries, 3,900 transactions a second, and executes some 34,000. So it needs about an eighth of a core, in a burst after each slot, and one more copy of the state.

On real processes, with 192 batches final, a challenge had its verdict in 0.26 s, and in 0.27 s just after 40 challenges of old batches. That was one run on a busy machine, and nearly all of it is the command's polling.

The price is a lost disk. The referee then starts from batch 1, and at those rates needs about a day for each week of a full ledger. Trading does not wait for it, and anyone can still prove a fault with `audit --snapshot`.

The checkpoint is the file that `audit --state` writes. It names the last entry that was read, and is believed only once the ledger has shown that entry.
