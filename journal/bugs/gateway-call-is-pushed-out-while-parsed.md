# A crowded port took a connection for idle while its first call was being parsed

**Found by** CI: `crowds::every_call_is_answered_however_far_pools_grow_past_the_budgets` waited a minute for an answer in one run of two.
With 24 copies on four cores it hung in 37 runs of 600.

**Cause.** The thread that accepts connections pushes out the idlest stranger. A connection was in use if it had unread bytes or an open request.
Between the read and the opening of the request it had neither, and a thread that lost its core there left the gap open for milliseconds.
The call then got the farewell, a 429, though idle connections could have gone instead. The test's other calls waited for it for ever.
No call was lost or answered wrongly.

**Fix.** A connection is also in use while its task is running. The same 24 copies then passed 1,800 runs of 1,800. The test is unchanged.

**Tests.** That one, and `connections::tests::nor_is_it_while_that_call_is_being_parsed`.

**Cost.** Two stores to a flag for each step of a connection's task.
