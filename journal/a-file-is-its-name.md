# A file is its name

**The problem.** `submit` had to say whether a file was a new payment run, a second try of an old one, or an edit. It compared contents: first digests of whole files, then [their beginnings](asking-for-a-files-name.md),
then [first and last lines](when-submit-cannot-tell.md), and at last [every line of every earlier file](deciding-that-a-file-is-new.md). The venue kept lists and Bloom filters of runs for that, and annexes and postscripts carried them through recoveries.

We knew that this would not converge. Fifty pages of [bugs/](bugs) have `submit` in their name, four known issues were open, and the next check found one more double payment: a pipe that stood still among the applied lines went on after `--abandon`.
Two equal files can be one payroll sent twice or two payrolls, and no byte tells which.

## Options

| option | verdict |
|---|---|
| Patch that case too | It would have been one more record of a pipe's reach. Not built. |
| Default the name to the path | `payments.jsonl` returns every day, and a copy has another path. Not built. |
| Default it to a digest of the contents | That was the first version. It skips tomorrow's equal file, and pays a mended one again. |
| **Require the name** | Chosen. [We had turned it down](asking-for-a-files-name.md#options) as "the least code by far", only because `submit FILE` was promised. |

A file is now its owner and its name, and a line is its number. The change removed 2,768 lines outside the tests and added 961, of which some only moved. The same lines under two names are paid twice, by definition.
The design that lost is the product at `998d44d5`.

[A model](../experiments/file-names/model.py) lets three runs send any of five versions under one name, and pause anywhere. It holds in all 6,617 states. With two requests under way it mixes two versions,
and without `--close` a stalled run pays the lines that went under a second name.

## Closing a name

The first sketch only took the stream's next number with a transaction that always fails, so that a stalled run conflicts. That stops `submit`, but not a program that asks for `next` and goes on. So the registry has to know.

| where the closing is kept | why not |
|---|---|
| A new kind of request, and a new change in the annex | Like the end of a run before it, it has no transaction. It would wait for the next batch, and need postscripts again. |
| A set of closed streams that is never forgotten | A broker could grow it without end. The registry forgets idle streams for that reason. |
| **Nowhere: a stream is closed if its last transaction is its closing one** | Chosen. |

That is a function of the history, however it is cut into requests. The log's fold, a recovery from the tables or the base ledger, and the lookup of a forgotten stream all derive it, and no stored schema changed.
The registry keeps it in the top bit of the stream's next number. A request pays one comparison of its last nine bytes.

The closing transaction is a `trade` whose value overflows, since even the venue cannot make that succeed. A transfer from an account that the sender does not carry fails only for a broker, and one of the largest amount could succeed.

We first meant to reserve one constant transaction, and refuse it in files. Then an exported log with a closing could not have been submitted to another venue. Its quantity now holds a hash of the stream's owner and name, so anywhere else it is only a failure,
and no stored history has one by chance.

`--close` waits for the store's backup, as a revocation does. With the venue's key and no `--for` it could close the venue's own unused stream, report 0 lines, and so invite a second payment. It refuses if a broker with a key has lines under that name.

On real processes, we raced `--close` against two runs of one file of 60,000 lines, killed one node as it began, and sent the rest under a new name. All 20 rounds paid each line once. It took 0.2 to 0.5 s, or about 1.5 s when the node was an archive.
It has no priority over a run that is sending: in two of the ten rounds with live runs, the whole file was applied first.

## What could not be deleted

An annex had each change of a run, except an end that found nothing unfinished. A venue that stops for the upgrade folds its log's end again, and an annex that is half posted must come out byte for byte.
So recording every old change, or none, would have broken its settlement.

We expected to keep the whole list, since it made room by dropping finished runs first. But an unfinished run is dropped only when all 1,024 are unfinished, and an end that names a finished version changes nothing. So [the unfinished runs alone](../crates/core/sequencing/src/old_runs.rs) decide the bytes, and the filters are read and dropped.

[Two tests](../crates/core/sequencing/tests/annex/old_runs.rs) pin annexes that `998d44d5` made. We also had that program take 4,800 changes of runs in one batch, and stopped it when the ledger had 262,081 of about 516,000 bytes.
The new program posted the rest with one archive emptied, after a recovery from the backup, and after one from the tables. It then recovered from the ledger alone. Each time the audit passed, and the old runs went on under their names without paying again.
