# Marks in the ISO 20022 stream

*The command has been [taken out](taking-iso-20022-out.md).*

**The problem.** The first outside test of `iso20022` made it settle a trade twice in two ways, and tell an open instruction that it was cancelled. [One](bugs/iso-rejected-message-is-accepted-later.md) needed a rejection that only one copy knew of, and [the others](bugs/iso-resend-claims-the-wrong-entry.md) an entry whose `TxId` was lost. So the stream lacked two facts about messages, and the command guessed at them.

| option | why not, or why |
|---|---|
| take the command out | It was the fallback, had the attempt failed. |
| refuse any trade whose `CmonId` and accounts were ever accepted | It needs nothing new in the stream. But it forbids giving a cancelled trade again, and a rejected message that was abandoned, or replaced with another `CmonId`, could still be accepted later. |
| keep the facts in memos | A recovery from the base ledger loses those. |
| a mark only for a rejection that could turn out otherwise, and before an `instruct` that equals an earlier one | **Built first,** since plain traffic then has none. It fixed all three. A second independent test broke it within minutes, in three ways: a first entry still had no name, so a new message could claim a finished one's; the rule against needless halves went by today's accounts, and rejected a true resend; and an accepted message was known only by today's translation of it. |
| **a mark before every `instruct`, and for each such rejection** | Nothing is guessed, and it has less code than the one above. It doubles an instruction's transactions, with 16 bytes that the ledger cannot compress, and puts failures in a broker's log. |

Only the last two were built, and nothing was timed. Our wrong guess was that exactness could be bought only where it seemed to be needed. A mark is a trade that overflows, as `submit --close` uses, so it needs no new operation or level. Its quantity holds 62 bits of the `TxId`'s digest, and its price 62 of the whole message's. Both together tell a resend. The first, with the transaction, finds the entry of a message that was written anew.

A rejection is written after its mark, so two copies cannot accept and reject the same message: the stream's number decides. A client may split a request between a mark and its `instruct`, and be killed. That mark then names nothing, as the next `instruct` brings its own.
