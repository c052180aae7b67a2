# Two recoveries made the same generation while the ledgers kept their old files

**How it showed.** A venue was recovered to generation 1 and started, but its ledgers ran on as they were. It hung, or was down. `recover --take-over`, with a plan and a copy of the store from before, made a second generation 1. The first would ignore its order to stop, and take its store for its own.

**Cause.** The base ledger is all that two such recoveries share, and it learned of a generation only from its own files.

**Fix.** `recover` claims its number at each ledger, with the operator's token, or in its folder if the ledger has stopped. A ledger keeps the number on disk, tells it as it does those that it has served, and gives none out twice.
So the second recovery [refuses, or skips the number](store-stale-copy-takes-over-a-hung-venue.md). Of two that run at once, one fails at its claim.

The claim comes after the store has the number. Otherwise an interrupted recovery would make its own store look like a stale copy. It comes before any node's file has the number, so no venue runs on one that was refused.
It must not keep an honest recovery from its end. So it fails only if no ledger answers, or if as many object as do not, and the next run takes a later number.
At first a machine that could read the ledger only through a proxy stopped the old venue, took the store, and then failed at its claim, on every run. Now it finds that out before it changes anything.

**What is open.** No note reaches the ledgers if `recover` had only copies of their folders, or if they do not know the plan's token, as after a `rotate` or their replacement. Nor does a second recovery find it in a copy from before.
`known_issue_recoveries_from_two_copies_of_the_ledgers_folders_make_two_generations` shows that. To refuse then would leave a venue with no way back while its ledgers are down, or its newest plan is lost.
A ledger that is out of reach or cannot write has no note either, and a second recovery may hear only from such ones: `known_issue_recoveries_that_reach_different_ledgers_make_two_generations` and `known_issue_recoveries_beside_ledgers_that_cannot_write_make_two_generations`. To demand a majority's note would close that, but would leave no way back while their disks are full or most are out of reach.
If the first venue is down too, the second recovery reads the very bytes that the first did, so it cannot know that it is the second. A random name beside each number would let twins know each other when they meet.
But that name would have to be in the store's marks, its keys and its tables, in the folders' stamps and in the orders, and twins that never meet would still both trade.

**Test.** `a_stale_copy_makes_no_twin_of_a_generation_whose_files_the_ledgers_have_never_had`, `a_recovery_makes_no_files_for_a_number_that_most_ledgers_have_given_to_another`, `a_take_over_that_could_not_claim_its_number_changes_nothing`
and `a_stale_copy_does_not_take_over_a_venue_that_hangs_and_whose_ledgers_kept_their_old_files` in [the tests of generations](../../crates/cli/tests/operations/recovery/generations.rs).

**Cost.** The ledger's port has `PUT /generation`. A ledger that hangs holds `recover` up for 3 s more, and if all fall silent just then, it must be run again. `--confirm` no longer works through a proxy alone, and a rehearsal does not warn of that.
A recovery that was never started counts too: after one from another copy of the store, a take-over refuses until the nodes that hang have been stopped, or the claim is deleted.
That will stay. A drill leaves the same claim as a recovery whose venue now hangs, and to go on would give up what that one has acknowledged.
Whoever has `plan.json` can claim a number that no recovery reaches. That file can also stop the venue with a take-over, so its holder is [trusted](../../docs/operators/security.md#what-is-trusted).
