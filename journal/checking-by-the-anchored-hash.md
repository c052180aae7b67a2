# Checking a batch by its anchored hash

## The problem

The audit and the referee read only the base ledger, which carries 3,900 transactions a second. After 30 s at 80,000 a second, a verdict took ten minutes. In the run at full size the referee peaked at 63 MiB
beside resolvers of 10 GiB each: it had hardly begun the set-up. The target is 60 s from a batch's seal, at 100,000 a second.

A header is included 14 to 26 s after its seal, and holds the hash of its body. So the body can come from anywhere. [Executing it fast enough](rules-ahead-of-the-audit.md) is a second problem.

## Decisions

These were reasoned, and only the chosen option was built.

| what a source serves | why, or why not |
|---|---|
| the codec's frames | A quarter of the size, but a frame needs its whole segment before it, and decoding `national` takes 10 µs a transaction, which is more than executing it. |
| a new object in the store for each batch | It is a third copy of every transaction, at 26 bytes each. |
| **the canonical bytes, cut from what the archives and the tables hold** | It stores nothing new. Any BLAKE3 tool checks it, and only the bundles at a batch's two ends are decoded to serve it. |

| when a header is used | seal to checked | why, or why not |
|---|---|---|
| once it is final | 38 to 50 s, and the execution | Nothing need ever be undone. But any restart or rewrite passes 60 s. |
| **once it is included, with the verdict at finality** | 14 to 26 s, and the execution | The 24 s between also pay for confirming a fault. The price is a way back, should another header become final. |

The way back is the referee's checkpoint. A venue may demand rewrites, so it could send a referee back to batch 1 at will if a checkpoint rested on a header that was not final. A checkpoint is therefore written as a draft, and renamed only once its header is final.

| confirming a fault one transaction at a time | why, or why not |
|---|---|
| an undo log for the open batch | Opened accounts and listed assets have no inverse, and every honest batch would pay. |
| a second state that lags | Another 14 GiB. |
| **the same way back** | No new code, and it also catches a flipped bit in the referee's memory. It takes as long as a restart. |

The reader of the ledger and the executor are now two cursors. The reader still decodes every published body, but only hashes it. If that copy is false, a challenge that was rejected is overturned.

A format that the referee does not know gives an alarm and no verdict, so that an old referee cannot halt a newer venue. A dishonest venue can use that to turn a halt into an alarm. Only codec versions 3 to 15 count as later ones, so that rubbish is still rubbish.
Bytes that have the header's hash and do not decode are a fault, because a new operation needs a feature level, at which an old referee stops first.

An auditor's key needed a third value in a record that 0.4 has. Postcard writes a `bool` as it writes an enum's first two variants, so the flag became an enum, and no byte changed.

## Measured

    benchmarks/checking.py PROGRAM --accounts 3000000 --rate 30000 --seconds 60 --kill poster-0 referee-0 --auditor --up='--archives 1' \
        --bench='--reads 0 --statements 0 --feeds 0 --list-assets false --shared-connections'

This is one run, with true slots, and with the venue, the load and both checkers on nine cores of a busy machine. The waits are from execution, in seconds.

| median, and longest | anchored | the referee | `audit --follow`, through a gateway |
|---|---|---|---|
| the set-up, loaded in 20 s | 22.0, 29.6 | 25.4, 29.6 | 26.1, 34.3 |
| 30,000 a second, with a poster and the referee killed | 21.5, 27.1 | 24.6, 32.3 | 23.4, 29.9 |

## What went wrong

- In that run the killed referee came back from a checkpoint of almost nothing. The whole set-up had passed while the first draft awaited finality, and the next was begun only at the end of a batch, of which an idle venue has none. It is now begun whenever the referee stands between two batches.
- At first all hashing ran at a low priority. With a whole venue on two overloaded cores, the referee had checked 52,501 of 495,858 transactions when the last was anchored. We took the priority for the cause, and did not prove it. Hashing and checkpoints now yield only until the batch's header is final.
- Going back was meant to catch the referee's own faults, but a bit that flipped before a checkpoint would have been saved under a valid checksum, and then confirmed itself. A review found that. The file now carries its root, and loading hashes the whole state against it. A fault that the reader finds has no second pass, so it still waits for a challenge.
- A restarted referee must decode its segment again before it knows that nothing earlier is wrong. It checks bodies meanwhile, four for each entry, but its verdicts wait: at 10 µs for each of 11,000,000 transactions, up to two minutes. Saving the codec's model with the checkpoint would end that, and was not built.
