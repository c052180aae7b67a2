# Brokers that connected at once with many calls each were cut off as strangers

**How it showed.** Twenty brokers each opened a connection of HTTP/2 to an idle gateway, and sent 2,000 calls at once, as they might when their other gateway has died. Nine connections were closed, and 18,000 calls got neither a result nor a refusal.

**Cause.** A connection is a stranger's until a call on it shows a key. Its first call queued behind all other new connections, and behind every call that was read from those. Each call is counted as 8 KiB, so 8,192 of them passed the strangers' 64 MiB.

**Fix.** A connection's first call goes before the other newcomers' steps. So it shows its key before more connections are read.

**What is open.** That holds only for a connection's very first call. If each had first checked the gateway's health, which needs no key, 14 or 15 of the 20 were still closed, in each of three runs.
`known_issue_nor_are_they_if_each_connection_has_first_made_a_call_that_needs_no_key` shows it.

**Test.** `brokers_that_connect_at_once_with_many_calls_each_are_not_closed_as_strangers` in [overload.rs](../../crates/platform/http-server/tests/overload.rs).

**Cost.** None.
