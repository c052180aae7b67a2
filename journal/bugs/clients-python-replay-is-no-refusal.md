# Python's `Replayed` escaped `except Refused`, even where the call had added nothing

**Found by** an independent test of the clients, by a model.

**How it showed.** A program that followed 0.5.0's guide no longer caught a second sender of the same transactions.

**Cause.** `replayed` is also set on a request that is partly new, so the client could not tell. [Our first fix](clients-python-replayed-escapes-refused.md) guessed, and called a paid request refused.

**Fix.** The gateway says in a header that the call sequenced nothing. If every copy got that, and none went through a proxy, the error is both `Replayed` and `Refused`.

**Test.** `test_a_replay_is_a_refusal_only_if_the_call_surely_added_nothing`.

**Cost.** One header.

**What we weighed, and what is left.** The absence of `Server-Timing` says the same on older gateways, but those do not notice proxies. Where the call may have paid, a program must still catch `Replayed`, since 0.5.0's `Refused` was false there.
