# Behind HAProxy, Go called a paid request refused

**Found by** an independent test of the clients, by a model.

**How it showed.** HAProxy lost its connection to the gateway after passing a payment on. The client reported the refusal of a second copy.

**Cause.** HAProxy then says `REFUSED_STREAM`, and grpc-go sends the call again by itself. No option turns that off.

**Fix.** The client counts how often each call has left. A refusal clears the doubt only if that was once.

**Test.** `TestACallThatGRPCRepeatsByItselfIsInDoubt`.

**Cost.** None.

**What failed, and what is left.** Our first test had the proxy go away after its reset, and passed without the fix.
