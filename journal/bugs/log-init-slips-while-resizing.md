# `init` gave a leaver's port away, and took an unmounted store for a venue that had not begun

**Found by** an independent attempt to break the repairs of resizing, by a model.

**How they showed.** With two sequencers still leaving, an `init` that added an executor on their machine failed, as two nodes had one address.
And with the store not mounted, `init` took five sequencers for the founders of a venue that was bootstrapped elsewhere, which then did not come back from a restart.

**Causes.** Ports were assigned before the leavers were put back into the plan. And a store with no leases counted as proof that nothing had run, even if it had no owner's mark either.

**Fix.** Replicas that are off the list keep their ports. Only a store that is marked as the venue's proves anything, and otherwise the sequencers are asked.

**Tests.** `plan::tests::a_newcomer_does_not_get_the_port_of_a_replica_that_is_leaving` and `a_store_that_is_not_mounted_does_not_show_that_the_venue_never_began`.

**Cost.** None.
