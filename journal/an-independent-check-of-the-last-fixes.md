# An independent check of the last fixes

A model that wrote none of them checked the fixes to late receipts, twins, the ledgers' floor, the annexes' key, overstated watermarks and requests with many dates.
It read each changed test, weighed each remainder that was called a limit, and ran real processes under load where two fixes meet.

## What it found

These four were found by reading. Each has a test that failed before its fix.

| fault | fix | test |
|---|---|---|
| **One archive with an empty disk made a false entry final for all.** It had no record, and began at the last final entry before it had heard a peer. Its report was whole, and so outranked the others'. The simulated archives share one record, which hid that. | It goes on from the record in the store, and waits until it has read that. | `archives_with_empty_disks_do_not_believe_a_false_body_that_is_final` |
| **`final` stood still for good** if the last mirror was taken away before a certificate was final. Without mirrors no certificate was believed. | The plan remembers that the venue had mirrors. | `a_certificate_becomes_final_after_the_last_mirror_is_taken_away`, `mirrors_removed_in_a_stop` |
| After a change to `--publish never`, the last bodies were never compared, so `final` waited for the next transaction. | The stream is made for as long as a body is not final. | `the_last_bodies_become_final_after_a_change_to_never` |
| Two leaders could leave 1,198 `set_date`s between two seals, and an entry holds 1,024 headers. Each counted from 0, and may append 199 and then 400. No such cut was run. | A new leader seals first. | `a_new_leader_seals_before_it_appends_the_bundles_that_waited` |

The simulation then showed a fifth. `recover` passed over an archive's record of the floor if that could not be read, so `whichever_read_of_a_disk_fails_a_recovery_stops` failed. It now refuses, as for any other read.

**Not chosen.** An empty archive could wait to hear its peers, but that needs a timeout, and fails when all are empty. To believe every certificate would end the stall too, but would let a thief of the signing key make a venue without mirrors prune what nobody holds.

## What held

Each scenario ran with one seed, on a development build and four shared cores, and ends in [the usual judgement](../tests/careless-operator/README.md#what-is-checked-in-the-end) of what the brokers were told. The fork ends in a stop instead.

| scenario | what happens |
|---|---|
| `rotated_amid_faults` | Twice: an archive misses the first step and restarts with its stale file, another goes back to its old one, the leader dies in the second step, and a mirror refills. The mirrors end with the same bytes. |
| `stages_through_restarts_of_archives` | One to three archives restart beside a gateway, with none to all of them emptied, and a backlog each time. |
| `recovered_with_a_backlog`, `upgraded_while_publishing` | The last entries are not final, and the backlog is some forty entries. The upgrade is from 998d44d5. |
| `mirrors_removed_live` | It passed before the fix too, probably as the certificates were final before the archives took their files. |
| `late_gateway_after_resume`, `late_gateway_after_a_fork` | A gateway sleeps while the log is pruned and nine disks are replaced, each as soon as the last is healthy. Its receipt passes in the first, and stops the venue in the second. |
| `late_gateway_after_recover` | It wakes beside the next generation, and neither stops that nor answers from the old one. |

`late_gateway_after_a_fork` passed only in its third full run, as nodes vanished in the first two. In the first, three ended with no line in any log, just when another job on the machine was stopped by process ids that had since been reused.
In the second, the gateway ended while it was paused, which no process can do to itself. We suspect a signal from outside there too, but did not record how it exited. The third run had a process session of its own, and no node ended unasked.

After the first three fixes, `stages_through_restarts_of_archives`, `late_gateway_after_recover` and `recovered_on_ledgers_that_outran_the_floor` passed too. A correction with a backlog was not run, nor a twin on real processes.

## The changed tests

None has a looser limit, timing, workload or seed.

- The two in `one_history.rs`, and `all_disks_put_back`, expected a plain `recover` on ledgers that had lost final entries. They now require the refusal, and keep every later check. The test of a second `bootstrap` lost a retry.
- `recovered_on_a_left_out_ledger` looked for some words. It now also requires a failure, and an unchanged store.
- `recovered_on_ledgers_that_outran_the_floor` now proves that the old chain is shorter, requires the refusal, and recovers on the true disks with the same checks.
- The receipts' tests lost the forgeries of a signer and a life, as those fields went. A forged hash takes their place, and would stop the log if it were believed.
- A request of 1,100 dates was required to settle, and is now required to be refused. That is a change of the contract. The new test has 2,400 dates, and checks every entry's end, but has no change of leader.

## The limits

| remainder | verdict |
|---|---|
| Every sequencer loses its `lineage`, or a leader's memory is put back | It holds. Both also need all disks and the store put back. In the first no evidence is left, and in the second the node cannot tell that it was restored. |
| The floor's record trails, counts notes, and is compared only with heads | It holds only because the ledger is trusted to keep what is final. The last two could be narrowed, by a hash of the notes and by looking the entry up. |
| 0.4's hidden failures, and old entries that end within a request | They hold. The data was never recorded, and the first can be had only by executing all history. |
| `published` is overstated where no record is left | It holds for an upgrade and a recovery, where the cure is to decode the whole chain. It did not hold for empty disks, which is fixed above. |
| The newest plan and the store's marks are both lost | It holds. A version that sealed nothing has left nothing to try a key on. |
