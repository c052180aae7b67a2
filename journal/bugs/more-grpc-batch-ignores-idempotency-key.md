# gRPC's `SubmitEach` ignored an idempotency key, and paid a repeat again

**Found by** an independent test that followed other tests' leads, by a model.

**How it showed.** Two copies of one call under one key paid twice.

**Cause.** Only the HTTP twin refused the header.

**Fix.** One check serves that, `SubmitEach` and `Session`. `Submit` and `AddKey` honour the key.

**Test.** `a_call_of_several_requests_refuses_an_idempotency_key`.

**Cost.** Such a call is now `malformed`.
