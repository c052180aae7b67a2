# A rehearsal refused a whole backup

**Found by** seed 81000959, in 0.5.0. Beside a live venue, `recover` said that the last eight transactions could not be had without a gap, though every source was whole.

**Wrong guesses.** That a record with batch ends inside it did not decode, and that overlapping pieces were read out of order. Printing each piece showed the record in the survey, and not in the second reading.
Later changes had moved the seed off the case, so it was traced on the release itself.

**Cause.** A piece is named after its end. Two archives that upload at once can reach the same end from different starts, and the later write wins.
The survey had listed the long piece. The replay then got the short one, and the piece before that was not on its list. The backup itself had no gap at any time.

**Fix.** Where a piece begins at a place that was not listed, the reader follows the chain back until it reaches one that was.

**Test.** `backup::salvage::a_piece_that_is_replaced_by_a_shorter_one_after_the_survey_leaves_no_gap`.

**Cost.** One read in vain, before the backup's first piece.
