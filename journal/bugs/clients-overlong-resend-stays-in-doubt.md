# A resend that was too long for a gateway to read stayed in doubt for ever

**How it showed.** A resend of 450,000 transfers got `outcome unknown`, however often it was tried.

**Cause.** The clients allowed that another transport, with another limit, might have taken the same request.

**Fix.** None can have. A request holds at most 8,000 transactions and 6 MiB packed, and the longest of those fits in both gRPC's limit and JSON's. Nor can it have gone in pieces, as the first piece holds it all. So the clients refuse it for good, and need no lookup.

**Test.** [`scripted.rs`](../../crates/cli/tests/clients/scripted.rs), `a_request_that_no_gateway_would_read_is_never_in_doubt` for all four clients, and `every_request_that_may_be_applied_is_short_enough_to_be_read_in_any_form`.

**Cost.** None.
