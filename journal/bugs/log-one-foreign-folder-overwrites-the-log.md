# One sequencer's folder from another history overwrites the true log

**Found by** an independent test of the replicated log, by a model.

**How it showed.** One sequencer of a running venue was given its folder from a copy that had traded and pruned. It joined, was elected, and the other two gave up their logs for its own.

**Cause.** Logs were compared only where both still had entries. One that had pruned beyond the others' ends simply seemed the most up to date.

**Fix.** Within one history, no majority at work can lack an entry that a starting replica knows to be committed, or the term of its last entry. A replica that finds such a majority calls itself a stranger until it restarts, and says so in every answer.

**What would not have worked.** The first idea was that the leader should tell by its marker. But a census lets a replica join before any marker. And a disk with more starts knows newer lives of its peers,
so its first reply would have unseated them. It now holds that reply back while those peers may be such a majority.

**Test.** `a_disk_of_another_history_that_has_pruned_all_that_could_be_compared_does_not_join_a_majority`.

**Cost.** None that we know of. No message has changed.

**A second find.** We had left cold starts to the witnesses. An independent test of this fix, by a model, restarted one true sequencer along with the foreign one, and both true logs were wiped: a witness is not compared with what is pruned either.
But a log is pruned only as far as the archives and the store have come. So in a cold start no replica now skips to a point beyond every witness, and one that is pruned so far does not join beside a log that ends sooner.
The test is `no_log_gives_way_in_a_cold_start_to_one_that_is_pruned_beyond_all_witnesses`.
