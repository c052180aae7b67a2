# References and memos

**The problem.** Tried as a back office would, the books were right to the cent, but a payment could not carry its sender's reference. Every transaction now takes a `reference` and a `memo`, together its *note*.
A note must be as durable as its transaction, and must never reach the state root, the base ledger or an executor. A reference of 20 characters on everything may cost a tenth more processor time.

Only the chosen options were built. The figures for the others are arithmetic.

## Where a note travels

| option | costs |
|---|---|
| a field of `Transaction` | The resolver decodes and allocates it, and sends it to the executors. Each place that hashes or posts transactions must strip it, and one that forgets leaks. |
| **bytes beside a request's packed transactions** | Whatever cuts or joins requests must cut the notes too: the clients' pieces, a repeat that is partly new, and a recovery that takes an entry apart at a `set_date`. |

With the second, forgetting drops a note, and a field that every `Request::Submit` must state lets the compiler find those places. Postcard is positional, so on disk a request with notes is a new variant, and one without has its old bytes.

No resolver checks the bytes, so a stolen gateway can log anything there. Reading is therefore total: the notes end where they stop making sense. To join requests' notes by plain concatenation would have let such bytes shift
one broker's notes onto another's transactions, so an archive decodes and counts them.

## A repeat after a recovery

A stream survives a recovery from the base ledger, and its notes do not. To forgive any repeat whose original has no note would let a changed file pass for the old one at all other times.
So such a recovery marks each note as *lost*, which matches anything. The mark is in the backup, and in the table as `recovered_from`, or a second recovery would forget it.

## Statements

| a line's note comes from | costs |
|---|---|
| its row of `transactions/` | A row group for each line of a quiet account. At about 3 ms each, a page of 10,000 lines would take 30 s. |
| a column of the index's lines | Four copies for a trade, and the stored runs lack the column. |
| **a table of its own, by account** | Two copies for a trade, and one more row group for each run in which the page has lines. |

The index holds only integers, so a note is cut into rows of 24 bytes. That needed no change to sorting, merging or mending.

## The lookup

One row for each transaction, under the hash of its reference, would be the smallest index. But a broker that asks for `SALARY` would page through every other broker's use of it, and each `next` would tell it where those are.
So there is a row for each broker that may see the note, and one for the venue: two or three for a transaction. A lookup reads one row group in each run, and searches the notes of the tail as bytes. The gateway checks the text and the right to see it again.

## What it costs

`benchmarks/targets.py national PROGRAM --accounts 3000000`, with and without `--bench=--references`, in turn, on a release build without LTO. The machine had 32 cores, and other builds and tests ran on it throughout.
Each cell has the three rounds.

| offered | references | all nodes, µs a transaction | the history's writer, µs | refused, % | stolen, s |
|---|---|---|---|---|---|
| 50,000/s | no | 206, 216, 199 | 6.7, 5.3, 6.6 | 2.9, 0, 0 | 11.5, 15.7, 8.6 |
| | yes | 199, 198, 223 | 7.5, 7.6, 8.7 | 0, 0, 0 | 10.2, 19.7, 8.5 |
| 100,000/s | no | 165, 138, 125 | 7.5, 6.4, 5.8 | 23.7, 0, 0 | 29.2, 2.3, 2.5 |
| | yes | 139, 127, 135 | 9.3, 8.0, 9.4 | 3.3, 5.0, 6.9 | 12.9, 2.4, 5.8 |

The total is within the noise. The writer, which encodes the two columns and the two tables, takes about 2 µs more in every pair, and that would be a twentieth of 40 µs.
**This does not show that the target is met.** At 300,000 a second the machine refused half even without references. At 100,000 every run with references refused some, and two of three without did not. The cause was not found.
The runs were too short for the higher levels of merging, and no lookup was timed on a long history.

A statement decodes each bundle of the tail in which its account has a line, if that bundle has notes. For the busiest accounts that is the whole tail, which `LegsByAccount` spares the lines themselves.

## A wrong guess

The Java client was taken to need only a loop over the new call. It refuses to read by any method whose name does not begin with `Get` or `List`, which the test of all four clients showed.
