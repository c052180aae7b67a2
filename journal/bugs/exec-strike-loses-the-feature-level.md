# After a strike the venue was at level 2, yet refused every request of that level

**Found by** an independent test of execution, by a model.

**How it showed.** A late request was sent again with `set_feature_level` added, and the first copy was struck. The raise was acknowledged, and every request of level 2 got `unauthenticated`. A later restart forked the resolvers.

**Cause.** Renumbering turned the second copy from a repeat into a sequenced request, but left the level by which requests are authorized as it was.

**Fix, test and cost** are those of [the fork after a restart](exec-restart-after-a-strike-forks-the-resolvers.md). Renumbering begins from the level before the first waiting entry, and admits each entry whole again.
