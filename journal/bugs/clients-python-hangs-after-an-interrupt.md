# Python's blocking client hung after an interrupt

**Found by** an independent test of the clients, by a model, after 39 to 1,538 interrupts.

**How it showed.** Every blocking client of the process hung, whatever its timeout.

**Cause.** The caller waited on a `concurrent.futures.Future`. An interrupt just as it took that one's lock left the lock held, and the thread that all clients share then waited for it.

**Fix.** The finished task comes back through a `SimpleQueue`, whose `put` never waits. The shared thread also runs before it is listed, since an interrupt in between left a loop that nobody turned.

**Test.** `test_the_shared_thread_goes_on_wherever_a_call_is_interrupted` raises an interrupt at each call and return in turn, and so needs no luck.

**Cost.** None.
