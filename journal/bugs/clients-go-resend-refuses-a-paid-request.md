# A resend without its id was called refused, though the request was paid

**Found by** an independent test of the clients, by a model.

**How it showed.** Go's `Submit` made the id on its own copy of the request. After a lost answer, `Resend` of the caller's copy gave `ErrRefused`. Python did the same for an empty id.

**Cause.** The refusal was true of the call, which was another request, and was read as true of the first.

**Fix.** A resend that lacks a usable id, or has no transactions, leaves the outcome unknown and says what it needs. The second case gave success in all four clients, and a used-up generator brings it about in Python.

**Test.** `each_client_says_refused_only_if_no_copy_can_be_applied`, in `crates/cli/tests/clients/verdicts.rs`, holds all four clients to one table.

**Cost.** None.
