# A mirror that refilled while the index was rebuilt kept its bodies without annexes

**Found by** an independent test of backup and restore, by a model. The mirrors became healthy. A later recovery from them alone closed the brokers' streams for good.

**Cause.** The historian answered "no annex" for a batch that was only not indexed yet, and a mirror believes twelve such answers.

**Fix.** It gives no answer until the index has reached the batch. So a denial now always comes from an intact file of the tables.

**Two more of the kind,** from a review by a model. A mirror that fetched a body again wrote an empty annex over a good one, and now keeps the good one. And one damaged header made it drop all later ones and fetch every body again, which never ended if the archives had lost any. It now fetches that header alone, and takes it if it fits those on both sides.

**Tests.** `an_annex_that_the_index_has_yet_to_reach_is_not_denied`, `a_damaged_header_costs_a_mirror_no_body` and `a_mirror_that_fetches_a_body_again_keeps_an_annex_that_the_archives_have_lost`.

**Cost.** A mirror's refill waits for the index. A mirror does not ask again for annexes that it went without under 0.5: empty its folder, one mirror at a time.
