# After a take-over, the old venue acknowledges resends of payments that were not kept

**Found by** an independent test of recovery, by a model.

**How it showed.** A broker missed an answer from a site that was cut off. After `recover --take-over` had ended elsewhere, it sent the request again, and the old gateway answered with its results.

**Cause.** Only sequencers were fenced. A gateway answers a repeat from a resolver and an archive, after any refusal.

**Fix.** A gateway looks for a repeat, and gives its results, only if a sequencer has answered one of its last 4.4 s of pings under the lease. A recovery waits 5 s beyond the lease.
A sequencer without the lease now says so even while it also lacks a leader.

We thought of telling gateways when the lease ends. That needs a new message, and would have stopped repeats during a rolling upgrade.

Our first version stopped repeats while the sequencers' disks were exhausted, as such a sequencer answered no ping. Now it answers, and names no leader.
It also stopped them while every sequencer was down, which the operator's check forbids. A gateway that hears no sequencer now asks the archives, which renew the lease too.
An independent test of this fix, by a model, then found no repeats beside empty disks, whose outage hides the lease. The archives are asked then too (`a_repeat_gets_its_results_while_most_sequencers_disks_are_empty`).
It also found that archives vouched by a copy of the store, though they saw the successor on the ledger. Now they do not (`an_old_venue_without_sequencers_answers_no_repeat_once_its_archives_see_a_successor`).

**Tests.** `a_repeat_gets_its_results_without_a_majority_but_not_without_the_lease` and `a_repeat_needs_the_lease_but_no_sequencer_that_runs_or_has_room`.

**Cost.** A repeat needs one sequencer in reach, or else the store. There is one new message, which we expected older archives to skip. [Those of 0.5.0 do not](upgrade-older-archives-drop-a-new-gateway.md).

**What remains.** An old venue still answers lookups of its past, such as that of a request by its id.
