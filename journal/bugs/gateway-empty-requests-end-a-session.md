# Many empty requests on a stream ended their session

**Found by** CI, before any release had it.

**How it showed.** `a_session_that_is_not_read_is_held_back_and_later_gets_every_answer` and `a_session_is_at_no_time_read_far_ahead_of_its_gateway` failed.

**Cause.** The fix for an applied id with no transactions took every empty request off a session's plain path, though only one with an id needs a lookup.

**Fix.** Only those with an id leave that path. The two tests are unchanged.
