# A gateway sequenced a `sweep` that nobody had sent

**Found by** an independent test of the fixes to the clients and commands, by a model.

**How it showed.** After the clocks stepped back by 20 s, requests beyond the feature level left up to 50 sweeps in the log. Dry runs did too.

**Cause.** [An earlier fix](clients-requests-beyond-the-level-stay-in-doubt.md) sent a stand-in under an id that the gateway judged too old. It judged by a stale report of the clocks' skew.

**Fix.** The stand-in is deleted. A gateway proposes only what was sent to it.

**Test.** `an_old_id_beyond_the_feature_level_never_reaches_the_log_and_no_activation_lets_it_in`, which replaces the stand-in's test.

**Cost.** Such an id gets no `expired` until the level is in force, which is a known issue again.
