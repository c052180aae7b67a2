# Taking a wrong batch back

## The problem

An upheld challenge ended the venue. In 0.4 twelve bytes of rubbish on the ledger were enough, though no result was wrong. So the referee dared not challenge by itself, and a thief with `plan.json` could block `recover` for good.

A way back must not become a way out. The ledger is worth something only because the venue cannot change what it has anchored.

## How the chain goes back

| option | verdict |
|---|---|
| A new kind of entry, whose watermarks go back | This was the plan. But every reader assumes that no watermark falls: the outline's binary searches, seeking to a snapshot, ranges, proofs, the check for withheld bodies. And an audit would have to undo a half-executed false body. |
| Keep the wrong batches, and post differences after them | The log would no longer equal serial execution, and a false body cannot be decoded past. |
| **A note that voids the end of the chain** | Taken. Readers read the notes first, so they see one ordinary chain. It took one arm in the fold, and none of those readers changed. Certificates went back with no code at all. |

It has three costs. Every reader must now read the whole notice board. Bodies of right batches that shared the void entries are posted again, which under a backlog is the time from the wrong header to the halt. And judging a correction reads the chain again.

## How an audit finds a fault that it never meets

We first meant the audit to execute the void entries. That fails for the commonest case: the halt stops all posting, so under a backlog the wrong batch's body is never there.

It need not be. If each new header must have the old one's range and hash of transactions, then the audit executes those very transactions under the new header. If that holds and the old one differs, the old one was wrong.
Any other fault shows by decoding alone. So a correction is harmless by construction, and "a fault that the audit finds itself" costs no execution.

## A thief's batch

A thief signs transactions that the venue never had, so no correction can repeat their hash. We tried two rules that would let an audit accept other transactions:

| rule | why not |
|---|---|
| after any proven fault | The venue can post a false body under any header that is not published yet. So anchoring would bind it to nothing. |
| only after a false root | The venue could then buy, with one wrong root, the right to drop that batch and all that follow. |

Whoever holds the key is the venue, as far as the ledger can tell. So `--disown` lets the venue trade again, and each auditor must accept that by name. We chose a loud exit code over a quiet hole.

## Conditions that it rests on

Each has a planted bug in `tests/planted-bugs`, which a test catches. Most were found by asking what else outlives the halt.

| condition | or else |
|---|---|
| A signature covers the number of corrections. | An entry that was pending lands after the note, and readers who begin at the chain's end take its word for the generation. |
| Each generation has its own halt key. | The old order is public, and any poster could halt the new venue with it. The board would also drop a second verdict as a repeat. |
| A lifted halt is lifted in every later recovery. | It is in an annex, and comes back with any gap over it. |
| A run that finds an unfinished correction doubts the same batches. | After the note the ledger looks clean, so the second run would believe the archives' false headers. |
| No checkpoint from a batch in doubt is started from. | A wrong state has the root in its wrong header, so it passes the usual check. |
| Changed results void the keys, and move `kept_through` back. | A feed would go on past results that it had seen otherwise. |
| The tables are set aside from that batch on. | They keep the wrong results. Our first test missed this bug, as archives answer from their own files. It now reads the tables. |

## The signing key

A new key is a note too, and needs no signature of the old one, or a thief who rotated first would own the chain. The ledger's own check of who is an archive decides, as it does for the first key.
The old key counts for 8 more slots. Without that, entries that were pending would be skipped, and every audit would warn of a theft for ever.

## On real processes

Tests correct a signed false root and a false body, and disown a thief's batch. In [one trial](../experiments/lying-executors/README.md), every executor lied under 10,000 a second of `market`.
Of 143,121 results, 232 changed, which were exactly those listed. The executors had lied about 93 at most, and the rest followed from those.
The venue served 20 s after it was stopped, of which 15 were the wait for the lease. That was a development build on a busy machine, with slots of 500 ms.
A venue that 0.4 ran, and that twelve bytes had halted, was corrected too.

## What is left

- The referee does not judge corrections. It has no blocking access to the ledger, and another halt would mend nothing.
- If the two resolvers came to different results, the list shows those in the archives. A broker may have been told the other's.
- A correction stops the venue for as long as a recovery takes.

This let us delete no code.
