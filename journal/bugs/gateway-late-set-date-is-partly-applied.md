# A request with a late `set_date` was partly applied, or left its stream in doubt

**Found by** an independent test of the clients, by a model. The third case was known from [the design](../a-day-without-history.md#where-a-set_date-is-refused).

**How it showed.** At level 4, a large request whose `set_date` was not first got `too_large`. The client split it, and the payments before the date were made. On a stream the refusal was never `final`, so one lost answer jammed the stream for good.
Below level 4, such a request was called `malformed` if an earlier one of its bundle would have raised the level, but was refused.

**Cause.** Only the log judged the date's place, and it sees only what a gateway admits: a piece, or what is left of a request whose first numbers were used.

**Fix.**

- The API judges the whole request first. Unless it knows level 4 to be in force, it reads the level behind a barrier. It then hands the gateway a `Call::Refuse`, so that a repeat still gets its results.
- On a stream that refusal is `final`. A late copy of `[A, set_date]` could be trimmed to `[set_date]` once `[A]` had been sent alone, so a refused request with a late date is never trimmed. It gets `too_large` with the count of its used numbers, on which a sender that still listens goes on.
- The gateway knows all the requests of its own bundle. If the log refuses a date behind a rise that was not sequenced, it sends the request again.

**What we weighed.** We did not make the refusal of an id `final`. A first piece that was admitted just before the activation may still be on its way, and an id [expires anyway](gateway-refused-id-never-expires.md). A stream has the same race, but no other way out. It takes a split request in flight during the activation, and a sender that starts again with the whole.

**Tests.** `no_piece_of_a_request_with_a_late_set_date_is_taken_and_no_late_copy_once_its_refusal_is_final`, `a_late_set_date_is_not_refused_for_a_rise_of_the_level_that_was_refused_itself`, and [the table for all four clients](../../crates/cli/tests/clients/dead_ends.rs).

**Cost.** Below level 4 a request with a late `set_date` takes one more round of the log, and its repeat needs a majority.
