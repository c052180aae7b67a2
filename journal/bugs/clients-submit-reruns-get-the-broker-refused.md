# Reruns of a growing file got its broker's payments refused

**Found by** an independent test of the clients, by a model.

**How it showed.** After some 30 reruns of 500,000 lines, single payments got `overloaded` on an idle venue.

**Cause.** Each rerun sent every applied line again. Those take room in the log, and so count against the share of new state.

**Fix.** A rerun reads the applied lines from the log. It sends again only the two ends of each stretch, whose results prove that all between are the stream's.

**Test.** `a_rerun_sends_few_of_the_applied_lines_again_and_still_finds_any_change`.

**Cost.** Three round trips for each stretch, where there was one.

**What failed, and what is left.** Stretches of under 64 lines, and those that cannot be read, are still sent. We did not make repeats free at the gateway, as a broker could then fill the disks with them.
