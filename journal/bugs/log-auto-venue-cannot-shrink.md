# Sequencers that are taken off the list come back on `auto` machines

**Found by** an independent test of the replicated log, by a model.

**How it showed.** Two sequencers were added to a venue with `auto` machines, and later taken off. `init` gave their names to new nodes, so the log kept five voters of which three ran.

**Cause.** Placement kept the earlier number of each role, so that the replicas of a lost site move to the others.

**Fix.** It keeps up to three that way. Beyond that it only fills a site that has none. A plain limit of three would have been wrong: a venue of five that replaced an `auto` machine would have shrunk to four.

**Test.** `added_replicas_that_are_taken_off_the_list_are_not_replaced_but_that_of_an_auto_machine_is`.

**Cost.** A venue with more than three that gives up a whole site now has fewer, until more are listed.
