# A second `init` shuts out sequencers that still vote

**Found by** an independent test of the upgrade, by a model.

**How it showed.** Two of five sequencers were taken off the list before `activate 2`, so they could not leave. The next `init` dropped them from every file, and one restart then stopped trading. Two runs in a row did the same to any venue.

**Cause.** `init` kept a leaver for exactly one run, and never asked the log.

**Fix.** It asks the replicas that stay, as `up` did, and both now share that check. A leaver is dropped only if a majority is at work, and no replica that answers has it in its roster.

A neighbouring lead is fixed too. After a shrink had left a gap in the names, a replacement took the lowest free name, so the machine that it replaced stayed in the files as a leaver.

**Tests.** `init_forgets_a_sequencer_only_once_the_log_has` and `a_replacement_takes_over_its_predecessors_name_though_a_lower_one_is_free`.

**Cost.** The last `init` of a shrink must reach the replicas. While any is leaving, a run can take 3 s longer for each log.
