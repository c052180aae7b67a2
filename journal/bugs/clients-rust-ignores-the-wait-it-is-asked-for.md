# The Rust client ignored the wait that it was asked for

**Found by** an independent test of the clients, by a model.

**How it showed.** Asked to wait 44 minutes, it was refused 11 times in 5 s.

**Cause.** Submissions cut the wait to 500 ms, and reads ignored it.

**Fix.** Both wait as asked. A long wait holds up only its own request, or its stream, as the cause may be one suspended rule.

**Test.** `a_request_waits_as_long_as_it_is_asked_to_and_holds_up_no_other`.

**Cost.** A client no longer notices a throttle that ends early.
