# A malformed request with one lost answer was in doubt for ever

**How it showed.** Every resend was `malformed`, at any age, and the clients took that for the refusal of one copy.

**Cause.** The code does not say whether another copy could be taken. One whose id is ahead of the venue's clock could.

**Fix.** The gateway marks a refusal as `final` if it depends only on the request's contents and its broker. The clients take that as the end of all doubt.

**Test.** `a_refusal_of_the_contents_ends_all_doubt` in [the conformance suite](../../crates/cli/tests/clients/scripted.rs), for all four clients.

**Cost.** A field in errors, and a trailer. A message that is too long for its transport is not marked, since another transport may have taken it.
