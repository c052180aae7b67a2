# A venue that was bootstrapped from a copy of its plan cannot be resized

**Found by** an independent test of the replicated log, by a model.

**How it showed.** `init` wrote files that named five founders for a venue that had begun with three. The newcomers were refused, and no voter restarted.

**Cause.** A file beside the plan says that the venue awaits `bootstrap`, and only a `bootstrap` in that folder removed it.

**Fix.** Before it changes the replicas of such a plan, `init` looks for evidence. A store without leases shows that nothing has run. Otherwise it asks the sequencers, and fails if too few answer to tell.

We thought of treating every written plan as begun. But then a machine that was listed by mistake would have to be started before the venue could begin.

**Test.** `a_venue_that_was_bootstrapped_from_a_copy_of_its_plan_can_grow`.

**Cost.** To change the number after a first start, but before `bootstrap`, most sequencers must be running.
