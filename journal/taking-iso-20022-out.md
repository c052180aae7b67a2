# Taking `iso20022` out

**The problem.** The command had never been released, nor tried by anybody but its authors, and [a test of it](bugs/iso-second-copy-ends-as-it-takes-over.md) had failed in CI. It promised that each message is applied once, and that each answer is true and written once. Three independent tests, by models, then attacked three builds in turn.

| build | finds | the worst |
|---|--:|---|
| as it was written | 10 | a trade settled twice, in two ways |
| with [marks](marks-in-the-iso-stream.md) for duplicates and rejections | 10 | a trade settled twice; a new message never applied, and confirmed; a store's outage stopped all answers |
| with a mark for every instruction | 9, and 3 of the last still open | false confirmations, and a rejection after an acceptance |

Plain traffic was right in all three: over 60,000 files through kills, resends and nodes' faults. But the finds did not thin out, and each round of fixes brought new ones.

| option | why not, or why |
|---|---|
| release it with its known issues | They are false answers about settlement, and a back office acts on those. The marks would also become a format that every later release must read. |
| a third round of fixes | Each of the twelve looks small, as the earlier ones did. Nothing suggested that a fourth test would find fewer. |
| **take it out** | No release had it, so no user loses anything. |

It is whole at d7bdaa12, which `experiments/build-commit` builds. The pages `bugs/iso-*` describe fixes that were made there, and their tests are there too.

## What was open

"After a recovery" means one from the base ledger alone, with a new state.

1. Advising the other side's earlier hold reads the instruction's history. So one match during an outage of the store stops all answers, and 1,500 matches took 18 s in place of 1.8. Keep that hold from the log instead.
2. A rejected sese.020 is applied on a resend if its `BizMsgIdr` equals its `TxId`. After a rename in `--accounts`, the resend of one that was done is rejected.
3. A faulty message and its correction in one batch are answered "accepted", and then "rejected".
4. After a recovery and two absences of its account, a cancelled instruction gets another trade's sese.025, as only the last departure is kept.
5. After a recovery, a rejected `RECE` claims the entry of a `DELI` with the same `TxId`. A `TxId` that is used again is accepted, and its settlement confirmed as the first one's.
6. After a recovery, a resend gets no answers if `--accounts` has changed, and only "matched" if its account has left since it settled.
7. Nothing reads the state or the stream of the first build: its instructions have no marks, and would be applied again after a recovery.

## What we would do differently

Nearly every find was an answer that depends on the present (names, decimals, who carries an account, what a broker may still read) while it claims to describe the past. A command outside the venue cannot see enough to be exact. Either the venue keeps a message's identity in the transaction and shows a broker all that became of its own instruction, or the promise is smaller: no answers are written again after a recovery or a move. Build the independent checker first, with renames, moves and recoveries in it.
