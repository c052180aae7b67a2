# When `submit` cannot tell

[A later design](a-file-is-its-name.md) replaced all of this.

**The problem.** [`submit` asks for a name](asking-for-a-files-name.md) when it finds an earlier file that this one may be. Five listed ways still paid twice, and they had one cause:
where the venue had forgotten, lost or might not show the earlier file, it answered "none", and not "I cannot tell".

| the way | now |
|---|---|
| A finished file grows after its stream or its run is forgotten | A finished run leaves its first line in a Bloom filter. Once anything of that broker's is forgotten, a file that begins so needs a name. |
| The venue finished it, and the broker sends it grown | The broker is told that a file of the venue's began with this line of its own. |
| A node of 0.4 is up | It was a warning, and is a refusal. |
| A stopped file gets another first line and another path | It [needs a name](#no-comparison-was-enough) while any run that could hold its lines is unfinished. |
| A named file from a gap without annexes comes with the other key | If that key's runs are lost, its stream of that name counts as a run, unless it is surely unused. |

Writing the rule down showed two more. A pipe that finished under a name has no digest of its contents, so the same lines in a file were paid again, and a test of ours required that.
And a named run that had made room was paid again under the other key, with no gap at all.

## Options

None but the chosen ones was built.

| for | option | why not |
|---|---|---|
| forgotten runs | Ask every file for a name once anything is forgotten | No new state, but a broker that opens a stream for each payment would lose `submit FILE` within a second. It is what a venue from 0.4 gets, whose old files left no trace. |
| | Ask the history about each beginning | It finds a stream by name, and the lengths that say which beginnings to try are what was forgotten. |
| the venue's file | Tell the broker the lengths of the venue's streams | It shows how large a file of other brokers' lines is. |
| stopped files | Ask while any run is unfinished | Exact, and ten lines. But a run in progress is unfinished too, so no broker could send two files at once. |
| | Compare every applied line, as 0.4 did after a gap | Any two large files share some payment, so we took this for the row above at a higher price. |
| | Put a sketch of the file in its record | It would know the lines not yet applied. But it is a new format, makes each run several times as dear on the ledger, and misses 0.4's runs. |

We first had `submit` look the lines up itself. But a key cannot name the other key's stream, so each of the venue's stopped runs held up all of a broker's files. The test of runs through a recovery
caught that. The gateway now takes the sample, and gives a broker only the digests of its own lines.

The sample has the last applied lines because the likeliest edit of a stopped file is to cut off what its sender believes was paid, and the sender's count is always too low.

## A sample was not enough

We first compared only 48 applied lines, and called the rest impossible. It was not: a stopped file that kept only other lines was paid again, and the table has an exact fix.
We still do not take that one. 0.4's manual refuses only a file with an unfinished run's path or first transaction, so programs may send different files at once, or after one has stopped.

Instead `submit` reads every applied line of an unfinished run from the log, for as long as its stream stands still. If the file has one of them, and the stream has not moved in 3 s, it asks for a name.
The price is that reading, and a digest in memory for each line of the file. We have timed neither. A run that is only stalled counts as stopped, so an unrelated file that shares a payment with it needs a name too.

A test of recovery then refused a new file now and then. The end of the file before it had come after the last seal, and was lost. To call a run finished once all its lines are applied would pay twice,
as one that is killed with its last requests in flight looks the same. So such an end now goes into [a postscript](a-never-that-lasts.md), with the stream's length. The end of a named run can still be lost, which costs only a name.

The sample alone still decided for a run that was moving, and for one on a stream that this key could not name. That paid twice.

## No comparison was enough

We then deleted both the sample and the reading of applied lines. No comparison can be exact: a request in a paused gateway lands whenever that wakes, and nobody can list its lines.
The likeliest edit, cutting off what was confirmed, keeps just those. So a file without a name now never passes an unfinished run that could hold its brokers' lines.

We had rejected that rule because it refuses two files sent at once. The wrong guess was that it must refuse. The second file can wait: once the first has finished, it is judged as if it had been sent afterwards.
The 3 s of standstill now only decides how soon a name is asked for, and never whether a line is paid.

| option | why not |
|---|---|
| Suspend the stopped stream through the log, and then compare all its applied lines | It lets an unrelated file follow a stopped run. But it needs a new request, a new state in the registry and the annex, and a comparison inside the gateway for the other key's streams. A stopped run that is resumed later would still repeat the lines that the new file took from its unsent end. |
| Record which brokers a file of the venue's has | It would spare the others. It changes a record that 0.4 also writes, and a real file of the venue's has nearly all of them. |

The price is a break with 0.4: after a run has stopped, an unrelated file needs a name too. To make that rare, a run now begins only just before its first new line. Before, a mistyped `--results` or a refused edit
left a run unfinished though it had sent nothing. That also showed that a named pipe which went on from applied lines never began a run at all.
A run whose first request is in doubt still counts, as it looks exactly like one whose request is about to land.

## What cannot be done

**A finished file with a line changed or removed.** Take two brokers. Each sends the lines A, B. The first then corrects B, and sends A, C, meaning only C. The second has a standing order A, and sends its next file A, C, meaning both.
The venue sees the same bytes, paths, keys and times from both. So it can only pay both in full, or ask both. To ask whenever a file shares a line with any finished one needs every line ever sent,
and is in effect a name for every file, where the interface says that a file is known by its contents. A sender who gives names is safe.

**What 0.4 did not record.** Its list of runs does not say whether any had to make room. We take that for possible if the list is half full. It can be less only if over 512 unnamed runs of one broker
were unfinished at once, and then the registry equals one that forgot nothing. And 0.4's own `submit` asks none of these questions.
