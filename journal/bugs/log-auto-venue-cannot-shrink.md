# Sequencers that are taken off the list come back on `auto` machines

**Found by** an independent test of the replicated log, by a model.

**How it showed.** Two sequencers were added to a venue with `auto` machines, and later taken off. `init` gave their names to new nodes, so the log kept five voters of which three ran.

**Cause.** Placement kept the earlier number of each role, so that the replicas of a lost site move to the others.

**Fix.** The plan records which hosts were `auto`, and beyond three only their replicas are placed again.

Our first fix guessed instead, and refilled only a site that had none. An independent test of it, by a model, replaced an `auto` machine beside a named sequencer, and five shrank to four.

**Test.** `added_replicas_that_are_taken_off_the_list_are_not_replaced_but_that_of_an_auto_machine_is`.

**Cost.** One more field in `plan.json`. Until `init` has written it, a new `auto` machine is taken to replace whichever has gone.
