# A store that 2b2a973a wrote could not be read

**Found by** an independent test of the operator's tools, by a model. After a plain upgrade, `recover` refused with "Hit the end of buffer", nothing more was stored, and statements got 503.

**Cause.** A manifest of the index ends with an array of optional tables. The table of coupons made that array one longer, and it has no length on disk.
The kept venue of 0.5.0 was made after that change, and 0.4's manifests have no array at all, so no test saw the form in between.

**Fix.** A manifest may end after any table. That alone would have paid coupons twice: a missing table meant "no coupons here", so `open-day` would have seen none of the earlier ones.
Now every new run has the table, if only an empty one. A run that has other optional tables and lacks this one is searched, as 0.4's runs are for marks, and a merge adds the table.

We considered searching 0.4's runs too, which needs no rule for telling them apart. But they can hold no coupon, and one lost old file would then have stopped `open-day` for good.

**Tests.** `tests/golden/venue-2b2a973a.tar.gz` is a venue that 2b2a973a wrote, from the same transactions as the kept venue of 0.5.0.
`kept_venues::every_kept_venue_resumes_from_its_disks_and_is_recovered_from_its_store` opens it, and `the_coupons_in_a_store_without_their_table_are_found` compares the two venues' coupons.

**Cost.** Each archive reads three columns of those runs' files once, at the first question about coupons. If such a file is lost, that question fails, since the answer cannot be known.
