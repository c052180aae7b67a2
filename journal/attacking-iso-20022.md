# Attacking `iso20022`

*The command has been [taken out](taking-iso-20022-out.md).*

*Which entry a resend claims has since been decided by [marks](marks-in-the-iso-stream.md).*

**The promise.** Each message is applied once, and each answer is written once and is true. [The first tests](iso-20022.md) killed the command and a gateway. These do what they left out, and are in `crates/cli/tests/api/iso20022/`.

| tried | found |
|---|---|
| a recovery from the base ledger alone, a new state, and a resend of everything | **All six messages were applied again.** Fixed, below. |
| the same from the tables | nothing. The answers are the first ones, byte for byte. |
| a recovery that lost the tail | The command stopped, rightly, but did not say what to do. Now it does. |
| an account that leaves, settles a part elsewhere, and returns | **The last confirmation said that 2,000 remained, and nothing did.** Fixed, below. |
| each sequencer and resolver killed in turn, and a close while the store is away, under two copies with different messages | nothing. Both copies write the same files. |
| one net `settle` of parts, free deliveries and claims, with an item that the buyer cannot see | nothing |
| sese.023.001.09, 10 and 12, and sese.020.001.06 and 08 | nothing. By Prowide's classes, every path that is read is the same in all, so the tests change only the namespace. |
| a trade that the API had instructed | It is rejected while that is open. Once that has settled, a first sese.023 is a new trade, as a second `submit` would be. The guide now says so. |

## A resend whose reference is lost

The base ledger keeps the stream's numbers and transactions, but not their notes, and the `TxId` is a note. Three ways to treat a message whose transaction equals such a nameless entry:

| option | why not, or why |
|---|---|
| reject it | That is false, and a back office answers a rejection with a new trade. |
| drop it as a resend | Its sender may never have got an answer. An instruction that is still open would never get its confirmation, and a true second trade would vanish. |
| **let it claim the entry** | The message supplies the note, the instruction's history supplies its later entries, and the code that follows the log writes the answers that it wrote the first time. Each entry is claimed once, so a further `TxId` is a new trade. |

Where an accepted and a rejected entry have the same transaction, the accepted one is claimed first. The two `TxId`s may then be swapped, but the number of trades is right. In the log's order, a broker that resent only the accepted one would have been told that it was rejected.

What remains: a new trade with the very `CmonId`, accounts and terms of a nameless one is taken for it, if it comes before the resend. Advices of fails at past closes are not written again. A resent sese.020 is answered with the instruction's present state.

## What settled while the account was away

A broker sees nothing of that time, even in the instruction's history, so the command's sum of the parts was too low. But an item without a `quantity` takes all that is left, and the clerks send the last part so. The last confirmation is therefore right again.
Any other part now leaves out `PrevslySttldQty` and `RmngToBeSttldQty`. It leaves out `PAIN` too, which would be false of a last part with an explicit quantity: the log does not show what an item leaves. An instruction that ended meanwhile gets no answer at all.
