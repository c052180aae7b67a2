# A first recovery's unused logs blocked the second

**Found by** an independent test of the operator's tools, by a model. Without the backup, `recover` said that `config/sequencer-0.data` showed the log to be committed further, though the tables had every transaction.

**Cause.** A log that a recovery writes begins after a snapshot. Its earlier entries looked pruned, and a pruned entry counts as a committed request. A pass through the tables reaches no entry at all.

**Fix.** A log on which no node has run is left out of that check if the store says what its recovery kept, since the history is held to that anyway. Without that record it still counts.

**Test.** `claims::logs_that_a_recovery_wrote_and_no_node_ran_on_do_not_block_the_next`.

**Cost.** None.
