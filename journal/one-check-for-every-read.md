# One check for every read

**The problem.** A gateway on the small side of a partition has a true but old state. Each handler decided for itself whether to ask a majority before it said "not found", "forbidden" or "not yet", and in three releases running some forgot. In 0.5 they were holders, proofs, queries with `min_seq`, statements and every list by date.

**The options.**

| option | why not, or what it costs |
|---|---|
| Ask a majority before every read. | A query with `min_seq` promises to work without one. |
| Ask a majority after a denial, and let the denial through if one answers. | The gateway may be in touch while the resolver that answered lags. The denial would still be false. |
| Give denials a constructor that needs proof of a barrier. | `Code::NotFound` is public, so a handler could still forget. |
| Run the handler again after a barrier. | A denial costs a round of the log and a second read. Handlers must change nothing. |

**The choice** is the last, in `vouching.rs`. The tables of HTTP and gRPC apply it to each read, so a new handler gets it without asking. In the second run a task-local floor raises every `min_seq` to the barrier. Handlers simply say what they see. Two refusals are exempt, as no later state can change them: one by the key alone, and one of a statement across another broker's time. An independent test, by a model, found that the second had come to need a majority.

The same place checks the key again as the answer leaves. If the gateway has heard of a later version of the keys than it knows, it waits a second for it, and then says `unavailable`. Other gateways' word on that counts only while this one is out of touch, or a stolen gateway's file could stop everybody's reads.

**What it does not do.** A right that a handler *grants* from the state still needs its own barrier, and there is one: an agent's right to the register. Calls without a key are not checked, since strangers could then fill the log with barriers.

`every_read.rs` walks both descriptions of the API, and fails if either gains a read that it has no values for.
