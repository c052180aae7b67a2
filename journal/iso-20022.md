# ISO 20022 between two folders

*The command has been [taken out](taking-iso-20022-out.md).*

**The problem.** A back office speaks sese.023 and expects sese.024 back, as files. Its transport resends, its writer may be slow, its reader deletes what it has read, and the command may be killed anywhere. An instruction's `ref` is free again once it has settled, so the venue alone would take a late resend for a new trade.

## Applying a message once

| option | why not, or why |
|---|---|
| a request id made from the message | An id holds a time, and the venue takes it for a minute. |
| a stream for each `TxId` | It is exact and needs no state. But each message is a request, and past 65,536 streams a broker opens only a few hundred a second. |
| a lookup of each `TxId` as a `reference` | It costs a call for each message, and a race between the lookup and the request remains. |
| **one stream, whose next number is taken from the log as far as it has been answered** | The number works as a compare-and-swap. If a killed run or another machine has added anything, the request is a repeat or a conflict, and it is planned again. |

Only the last was built. The others were ruled out by their documented limits, and have no figures.

What an `instruct` has no field for (the side, `SctiesTxTp` and the text of `CmonId`) is its `memo`. So every answer but a local rejection is a function of the log. Two machines write the same bytes under the same names, and so does a run whose state was lost. The test with kills checks both.

## Writing an answer once

A name made from content is not enough when the reader deletes files: nothing tells "not yet written" from "already read". A rename does, since the draft is either still there or gone. So a step writes drafts, commits its number with its cursor (in redb), and then renames. The price is that the state must be on the outbox's file system.
It lies beside the outbox and not in it, so that a reader that deletes everything cannot lose an answer.

## Reading

A message is flattened into paths and values. Each is read, or is on a list of those that only describe the trade, and **whatever is left rejects the message.** A list of forbidden fields would have missed each new version's additions, and a repeated element. The same list gives a digest that is alike for UTF-16, prefixes and envelopes, by which a rejection is written once.

One guess remains: a file that ends early is rejected after a minute without a write. No beginning of a message is taken for one, which a test checks at every length in five encodings and wrappings.

## What was wrong at first

- **Two halves from one broker.** An `instruct` agrees for both sides if its broker carries both. The first half would settle, and the second would then open the trade again and settle it twice. Now only the `DELI` is taken. Pairing the halves through a hold would be kinder, but needs a second matcher outside the venue.
- **A `DELI` that names another broker's account as its own** would have bought. Each account is now looked up first.
- **A resend under the same name** can truncate a file between its check and its move. That gave a false rejection, so a file that was moved may now wait too.
- **Both accounts were looked up for every message,** resends too. Asking only what can matter took 10,000 resends from 23 s (one run) to 1.8–4.3 s, and 10,000 deliveries from 17 s (one run) to 6.9–15 s.

## Time

`tests/iso20022/time-messages target/debug/keelhaul 10 10000`. It is a development build, and the whole venue shares the command's 4 cores, on a machine with a load average of 45 to 60 on 32. So read the times as upper bounds: the same run varied by more than a factor of 2. Each trade has two accounts of its own, which is the worst case. Times include the start.

| | 10 messages (4 runs) | 10,000 (3 runs) | the command's processor time for 10,000 |
|---|--:|--:|--:|
| deliveries, each with its advice | 0.13–0.16 s | 6.9–15.3 s | 3.7–4.8 s |
| receipts, each with an advice and a confirmation | 0.09–0.15 s | 15.0–17.2 s | 6.7–8.1 s |
| the seller's two answers to each of those | 0.06–0.09 s | 2.6–7.4 s | 2.8–6.9 s |
| resends | 0.05–0.09 s | 1.8–4.3 s | 1.7–2.2 s |

The statements of 50,000 accounts took 7 s and 12 s.

The floor is the file system's: each answer is created, synced and renamed, at 100 to 300 µs of system time. The venue's part is five requests.
What stands in the way is one call for each account, about 0.5 ms here, by the difference between the first row and the last. A route that says which of many accounts a broker carries would remove it. Nothing was profiled.

## What is not shown

Prowide's library has no schemas, so no answer was validated against an XSD. The tests require that Prowide reads each answer and writes the same fields in the same order, and that no mandatory field is missing. That does not check lengths and patterns.
No test cuts the power, or takes the command through a recovery.
