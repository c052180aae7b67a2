# What health means

**The problem.** The operator's guide said: replace one archive, wait until it is healthy, and go on to the next. A trial did exactly
that, and wiped all three. An archive called itself healthy unless it had heard of a peer that was ahead, and one that has just
started on an empty disk has heard of nobody. Then both resolvers, seeing that the archives lacked their blocks, dropped the only
remaining copy of the state in order to execute a log that had been pruned.

Our own simulation never saw it. Its fault injector knew that "an archive that hears no peer thinks itself ready", said so in a comment,
and waited for a stricter test of its own. The knowledge was in the test and not in the product.

**The class.** Every role had the same flaw in a milder form: health was the absence of bad news, and once reached it was kept for ever.
A resolver or an executor that was cut off from everything stayed healthy. So did a poster that could not yet post a body.

**The options,** for an archive.

| healthy when it | why not |
|---|---|
| has heard from every peer, and is behind none | With one archive gone for good, the other two could never be restarted in turn. Three empty ones would agree. |
| has heard from a majority | With one empty, one stale and one paused, the empty one would copy the stale one and be healthy. |
| **has synced what the sequencers' leader had committed at some moment of this life** | Chosen. It compares with the truth and not with another copy, and needs no peer at all. |

So health is now good news that goes stale. [`CatchUp`](../crates/core/timing/src/catch_up.rs) remembers one head that the node has heard of,
and when. The node is healthy for 4 s from the moment that it *heard* of a head that it has since reached. Sequencers, resolvers, executors,
archives and posters all use it, each with its own head; [the guide](../docs/operators/monitoring.md) lists them. The simulation and the chaos
runs now trust a disk again at the first healthy report, as an operator would.

**What it costs.** Without a leader of the sequencers nothing can tell whether it is current, so every archive, resolver and executor reports
503 until there is one. That is noisy, but it is the true answer to "may I touch the next one?". A flipped bit that nothing has read yet is
still invisible, so the simulation keeps such a disk suspect for the rest of a run.

**Resolvers keep what only they have.** A resolver loads a new state beside its old one, and drops the old one only when the new one is whole,
and is either later or is continued by the log. The second resolver waits twice as long before it goes back for the archives' sake.

**Executors that the archives do not feed** used to count as copies of their shard, since they still answered the resolver, and settlement stood
still while every node was healthy. They now say that they are stalled, and the shard changes hands. Our first thought was to treat every stalled
executor as gone. But when the *archives* are away all executors stall, and they return a moment apart, so shards would have been shuffled after
every outage. A shard now moves only if some other executor is still being fed.

**How we know.** Four tests in [health.rs](../crates/roles/resolver/tests/engine/health.rs) failed before the change.
[Another](../crates/cli/tests/operations/procedures.rs) follows each procedure of the guide on real processes, on a pruned log, and goes on at the
first 200. It found nothing further.
