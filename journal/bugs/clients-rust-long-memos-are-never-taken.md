# The Rust client never got requests with long memos through

**Found by** an independent test of the clients, by a model.

**How it showed.** Six valid requests of 2 MB each, sent together, ended as `outcome_unknown` with "no gateway answers", on a healthy venue. So did their resends.

**Cause.** A session's message was closed by the size of the transactions without their notes, and so passed the 8 MiB that a gateway reads. The gateway ended the session and said why, but the client dropped that, and sent the same message again.

**Fix.** Messages are sized by their encoding, so no later field can be forgotten. A timeout now names the cause for which its session ended.

**Test.** `no_message_is_longer_than_a_gateway_reads_whichever_fields_make_its_requests_long`.

**Cost.** Each submission's length is computed once more.
