# A call beyond a broker's 32,768 seemed not to be refused

**How it showed.** A check opened 32,769 calls whose bodies never came, and saw no refusal in 3 s.

**Cause.** The limit holds, but the documents did not say when its refusal comes. A gateway first reads a refused call's body away, for up to 2 s, as a client that is still sending would miss the answer. When we opened those calls in 1.4 s, exactly one was refused, at 3.4 s.

**Fix.** [The limits](../../docs/brokers/api.md) say so, and that bodies count too.

**Test.** `a_broker_may_have_as_many_calls_open_as_its_memory_holds_and_no_more` in [frames.rs](../../crates/cli/tests/api/frames.rs).

**Cost.** None.
