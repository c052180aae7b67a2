# Marks in the ISO 20022 stream

**The problem.** The first outside test of `iso20022` made it settle a trade twice in two ways, and tell an open instruction that it was cancelled. [One](bugs/iso-rejected-message-is-accepted-later.md) needed a rejection that only one copy knew of, and [the others](bugs/iso-resend-claims-the-wrong-entry.md) an entry whose `TxId` was lost. So the stream lacked two facts about messages, and the command guessed at them.

| option | why not, or why |
|---|---|
| take the command out | It was the fallback, had the attempt failed. |
| refuse any trade whose `CmonId` and accounts were ever accepted | It needs nothing new in the stream. But it forbids giving a cancelled trade again, and a rejected message that was abandoned, or replaced with another `CmonId`, could still be accepted later. |
| keep the facts in memos | A recovery from the base ledger loses those. |
| a mark before every message | It is the simplest to reason about. It doubles the transactions, with 16 bytes each that the ledger cannot compress, and fills a broker's log with failures. |
| **a mark only for a rejection that could turn out otherwise, and before an `instruct` that equals an earlier one** | Plain traffic has none. |

Only the last was built, and the others have no figures. A mark is a trade that overflows, as `submit --close` uses, with 124 bits of a digest in its quantity and price. It needs no new operation or level.

A rejection is written after its mark, so two copies cannot accept and reject the same message: the stream's number decides. A client may split a request between a mark and its `instruct`, and be killed. That mark then stands before a stranger. It does no harm, since the first entry with a transaction ignores marks, and any later one brings its own.

**What remains.** After a recovery from the base ledger alone, a new message with the very `CmonId`, accounts and terms of a first entry is taken for it, if it comes before the resend. The guide has resends go first.
