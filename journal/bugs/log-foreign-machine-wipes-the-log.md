# One machine's foreign folders wipe the true log

**Found by** an independent test of the log's fixes, by a model.

**How it showed.** A sequencer and an archive got their folders from a rehearsal that had pruned its log, and the venue started with its store mounted late. Both true sequencers gave up their logs.

**Cause.** A log gave way to a pruned one if *any* witness had come that far, and the foreign archive had. One witness is enough to stop a start, but not to destroy anything.

**Fix.** Pruning takes the store and most archives, so the store or most archives must vouch for it. Resolvers and executors no longer do, as they may have loaded the foreign archive's state.
Counting any archive that has read the store would have left a race, since a foreign one can answer before it stops.

**Test.** `a_log_gives_way_to_a_pruned_one_on_the_word_of_the_store_or_of_most_archives_but_not_of_one`.

**Cost.** If the store was put back and a sequencer lags behind the pruned point, a cold start needs most archives, and not half.
