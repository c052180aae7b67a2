# A malformed request with one lost answer was in doubt for ever

**How it showed.** Every resend was `malformed`, at any age, and the clients took that for the refusal of one copy.

**Cause.** The code does not say whether another copy could be taken. One whose id is ahead of the venue's clock could.

**Fix.** The gateway marks a refusal as `final` if it depends only on the request's contents and its broker. The clients take that as the end of all doubt. A request that is too long for its transport they refuse by themselves, so no copy of it is ever in doubt.

**Test.** `a_refusal_of_the_contents_ends_all_doubt` and `a_request_that_no_gateway_would_read_is_never_in_doubt` in [the conformance suite](../../crates/cli/tests/clients/scripted.rs), for all four clients.

**Cost.** A field in errors, and a trailer. A message that is too long for its transport is not marked, since a shorter spelling of it may have been taken. The clients [never send one](clients-overlong-resend-stays-in-doubt.md).
