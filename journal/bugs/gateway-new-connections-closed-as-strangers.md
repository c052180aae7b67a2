# Brokers that connected at once with many calls each were cut off as strangers

**How it showed.** Twenty brokers each opened a connection of HTTP/2 to an idle gateway, and sent 2,000 calls at once, as they might when their other gateway has died. Nine connections were closed, and 18,000 calls got neither a result nor a refusal.

**Cause.** A connection is a stranger's until a call on it shows a key. Its first call queued behind all other new connections, and behind every call that was read from those. Each call is counted as 8 KiB, so 8,192 of them passed the strangers' 64 MiB.

**Fix.** A connection's first call goes before the other newcomers' steps. So it shows its key before more connections are read.
At first that held only for a connection's very first call. If each had first checked the gateway's health, which needs no key, 15 of the 20 were still closed.
Now, until a connection has shown a key, the first call of each of its steps follows that step at once.

**What is open.** A call without a key that is read just ahead of the others still takes that turn. `known_issue_nor_if_such_a_call_is_read_just_ahead_of_the_others` shows it.

**Test.** `brokers_that_connect_at_once_with_many_calls_each_are_not_closed_as_strangers` and `nor_are_they_if_each_connection_has_first_made_a_call_that_needs_no_key` in [overload.rs](../../crates/platform/http-server/tests/port/crowds.rs).

**Cost.** Those first calls are never shed for their age, even if they have no key.
