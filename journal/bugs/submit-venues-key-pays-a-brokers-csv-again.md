# The venue's key paid a broker's CSV file a second time

**Found by** an independent test of the clients, by a model. A check of level 4 had found the case of `--close`.

**How it showed.** One file under one name was paid with the venue's key, and again with the broker's. Both runs said "Confirmed". And `submit --close` with the venue's key could report 0 lines while a broker's run had yet to apply its first.

**Cause.** The guard asked whether the first line was a broker's, but a row without `by` had become the venue's by then. `--close` guessed the owner by looking at all 65,535 brokers' streams.

**Fix.** With the venue's key and no `--for` there is no owner to default to, and such a row is an error. A row with one of the venue's own operations does say whose it is, so files that set a venue up work as before. `--close` always needs the owner, and its search is deleted.

**Test.** `the_venues_key_sends_no_row_that_does_not_say_whose_it_is_until_it_names_an_owner`, and `the_venue_closes_no_stream_until_it_says_whose`, which replaces the test of the search.

**Cost.** An upgrade step: the venue's scripts may need `--for 0`.
