# A batch ends before each `set_date`

## The problem

A proof is of a balance at the end of a batch, and a batch ended only at a seal, every 2 s. So the proof for a month's end could include the next day's trades. A `set_date` may come in the middle of a request,
but everything after the log assumed that an entry lies in one batch: a block's writes are coalesced, an archive has one record for it, and an executor hashes between entries.

## Options

These were compared by reading the code, and only the last was built.

| option | verdict |
|---|---|
| The leader logs a seal before such a request | Sequencers never look inside a bundle, and it does nothing for a date within a request. |
| The gateway cuts the request | Its parts could then be sequenced apart, or only some of them. |
| Only a `set_date` that moves the date ends a batch | Only execution knows that, but the registry numbers the batches, and runs ahead of it. |
| The resolver packs each part on its own, with a new kind of write between them | It works, but needs a new format, and changes the packing and the hand-over between resolvers. |
| **Use the write of the date as the mark** | Balances were never coalesced across it. Only a `set_date` that fails had none, and it now writes the date that stands. |

So the registry [ends a batch before every `set_date` of the venue's](../crates/core/sequencing/src/batch_ends.rs), unless that batch is empty. If an entry ends *n* batches, its last *n* writes of the date show where.
The archive keeps the entry as one record, and [takes it apart](../crates/roles/archive/src/storage/batch_ends.rs) for headers, for the executors' deltas and for a recovery. Executors, posters and the audit did not change.

## Costs

- The registry searches each request for two bytes. That was not measured.
- A `set_date` that fails, or repeats the date, costs a header and an annex, about 150 bytes of the ledger.
- A recovery that has only the base ledger may now end within a request, if its later batches were not yet anchored. Only a request of the venue's with a `set_date` after its first line can be cut so.

We expected one request with 604 dates to stall the executors, which keep 512 roots. [That test](../crates/cli/tests/closing_proofs.rs) took 6.6 s in all, in its one run.
