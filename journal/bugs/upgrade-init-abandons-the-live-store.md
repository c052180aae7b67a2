# A slash at the end of `--store` made `init` end the backup and all settlement

**Found by** an independent test of the operator's commands, by a model. `init` exited with 0 and said nothing. Payments were still acknowledged, while `backed_up` and `anchored` stood still.

**Cause.** `init` compared URLs as text, took any difference for a move, and marked the store in use as left.

**Fix.** It no longer guesses. Only `--move-store` leaves a store, and that is refused while an archive renews its lease there. A URL that parses to the same location keeps its old spelling. Another path to the same folder, or the same bucket with a region, is taken without any mark. Anything else is refused.

**Not chosen.** A better comparison alone cannot see that two mounts or two endpoints are one store. Nor can the check of leases count sequencers, which go on running during a move.

**Tests.** `only_a_move_that_is_asked_for_shuts_the_nodes_out_of_their_store` and `a_store_cannot_be_left_while_an_archive_renews_its_lease_there`.

**Cost.** A script that moves a store needs the flag, and takes 10 s longer.
