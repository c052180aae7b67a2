# The Rust client stopped sending for good

**Found by** an independent test of the clients, by a model, with relays that let two refusals arrive together.

**How it showed.** Every later request with an id timed out as `unavailable`, unsent. Timeouts also blamed outages that were long over.

**Cause.** A request's state was its membership of three queues. A diversion put it in one, and an older copy's refusal in another. Its result took it out of only one, and the count of requests in flight wrapped around.

**Fix.** Each request has one `State`, in [a table](../../crates/sdk/client/src/unordered/table.rs) that alone changes it and keeps its one index. A refusal explains only the timeouts of the requests that had come by then, on streams too.

**Tests.** `whatever_answers_and_diversions_meet_in_a_turn_every_request_ends_and_later_ones_are_sent`, with 2,000 seeds, and `a_timeout_is_not_blamed_on_a_refusal_from_before_its_request`. The older seeded test never diverted.

**Cost.** None beyond the noise. The ordered index costs more than the list that it replaces, so the requests are boxed, and the map moves less. These are nanoseconds to push, send and answer one request with `OnRefusal::Report`, each the best of 30 rounds, in three alternating runs on a busy machine:

| in flight | three queues | one state |
|--:|---|---|
| 1 | 259, 245, 212 | 242, 270, 310 |
| 64 | 382, 311, 395 | 313, 294, 322 |
| 3,000 | 443, 450, 461 | 324, 444, 449 |
