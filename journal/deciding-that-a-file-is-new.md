# Deciding that a file is new

[A later design](a-file-is-its-name.md) replaced all of this.

**The problem.** For the third release running, `submit` paid lines twice because it took a version of a file for a new one. [The last attempt](when-submit-cannot-tell.md) still asked for a name only where it could
show a relation, such as that one file begins with all of another, and it asked before the run had left any trace in the log.

## The choice

1. **Likeness is enough.** A file without a name is refused if its first or last line was the first or last of any run's file. Any one edit of a file of two lines or more leaves one of those.
   That deleted the registry's judgement of which runs "can be compared", the exception for streams that have grown, and the use of a file's path.
2. **The log's order decides.** A run records its beginning, and only then asks the question that counts. Of any two like runs the later sees the earlier, whatever either waited for. The question that comes before only spares the log a run that is sure to be refused.
3. **One request is under way at a time.** The venue checks a request's numbers, and not what came before them. So a request behind a conflicting one can be taken.

No format changed. The venue already kept every first line. The last takes the place of the path's digest, which we took for unused, since every unfinished run holds up all files without a name.
A test of recovery showed one use: it stopped an edited file that came under a stopped run's name with the other key. The name alone now does that.
A node of 0.5.0 marks no last lines, so until all are upgraded the answer may be the old one.

## Options

None of these was built.

| option | why not |
|---|---|
| The registry refuses a `Begin` | Exactly one of two racing files would go on, where now both can be refused. But it needs a new request, since the registry cannot see whether the user gave the name, and so a new feature level. A venue would be unprotected until it activated that. |
| Ignore like runs that are later in the registry's list | A rerun moves its record to the end. Its rival would then ignore a run that is already sending. |
| Keep a MinHash sketch of each file | It would catch most edits of both ends. But two daily files that share standing payments would be refused by chance, and nobody could say beforehand which. |
| Keep pipelining unless another version is unfinished | The run that began first sees no other, and is the one whose requests stray. |
| Give each request the hash of all before it | It keeps the pipelining, but changes the log, the registry and the annex. |

We meant to delete the search of a file's beginnings too. It stays, as nothing else finds a file that 0.4 finished, or can offer the name under which a grown file goes on.

## What it costs

A broker whose files all begin or end with the same line must name them. A new file takes up to four more reads. Each run leaves two marks in its broker's Bloom filter, which so fills twice as fast.

A million lines of `workload plain` took 2.7, 2.5 and 2.7 s, against 2.0, 2.6 and 1.7 s before. That was on loopback, with development builds and the whole venue on four cores of a busy machine. A distant sender gets at most 8,000 lines a round trip.

## Edits of both ends

A file with a header and a trailer, or with lines cut from both ends, still passed. The log has every applied line, so `submit` now reads 16 from each of its key's last eight files, and asks for a name if a third of either file is in the other.
It compares again after its beginning is in the log, which also finds a rival that `--abandon` had hidden among the forgotten runs.

We meant to list those files from the registry, but it keeps only hashes of streams' names. It gives each recent stream's last transaction instead, and the log has the name. So nothing stored changes, and files that 0.4 sent are found too.

| option, not built | why not |
|---|---|
| Mark a sketch of each file in the Bloom filter | It would never forget a file. But it needs a new request, and fills the filter nine times as fast. |
| Refuse on any common line | Daily files share standing payments. A test of recovery showed that even the rule of a third must leave out files of one line. |
| Refuse while the log cannot be read | The loss of the archives would then stop every file without a name. |

## Comparing every line

Sampling only moved the border: independent tests by models passed it with a ninth file, the other key, a short piece and a file begun at the same moment. Each time, a comparison that was not made counted as "new". The rule is now that it never does.

- **Every line of every earlier file is read.** The venue lists the last transaction of each stream, and the log has the rest. Where streams are not listed or shown, as by 0.5.0, after a gap, or to a broker of the venue's files, the log itself is read. If that fails or outlasts `--timeout`, the file needs a name.
- **Unnamed files take turns.** After its beginning is in the log, a run steps back if it sees any other, and tries again after a random pause. So all that it must be compared with is applied by then.

That deleted the samples, their weights and second samples, the limits of 8 files and 32 streams, the warning with which a run went on uncompared, and the command's search by streams' lengths.

We wanted any common line to need a name, which alone would leave no edit unnoticed. But the two halves of 200,000 lines of `plain`, `market` and `depository`, on 2,000 accounts, share 1,102, 1,021 and 809 lines that were `ok`.
No two of those were neighbours in both halves. So no rule can both refuse every repeated line and take every ordinary file, and two payments in a row is the least that shows a copy. The third stays for files that were sorted anew.

It costs a read of all earlier files for each new unnamed one, and a lookup for each stream. Without an archive, such a file waits and then needs a name.

## What is left

- Lone lines under a third pass as standing payments. A broker is not shown the venue's unnamed or mixed files, as it would have to read its whole log for every file.
- Two runs of one file share a record. If one steps back just as the other sends its first request, a third file can begin beside them.
- A second, equal file on the same business date and within 12 hours is taken for a rerun. The two are the same bytes, and a rerun must succeed.
- A version that adds fewer lines than one request can hold may leave a run open that it has in fact completed.
- A shorter version still ends a stopped run if both are pipes, or if its last line equals that run's last.
- 0.4's `submit` asks none of this, and the venue cannot tell its `Begin` from one whose user gave the name.
