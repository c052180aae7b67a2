# Asking for a file's name

[A later design](a-file-is-its-name.md) replaced all of this.

**The problem.** `submit` knew a file by its contents, and guessed twice. A file that equalled yesterday's was taken for a second run, so the command said "Confirmed" and paid nothing.
A finished file with a line appended was taken for a new one, and paid again. Both guesses are sometimes right, and only the sender knows when.

The date was easy: the stream's last entry has one. We compare with the last line's date and not the first's, since a file may set the date itself.
Growth was harder. The venue kept no record of a finished file, as its stream shows that it was applied. A file of N lines has N beginnings, and each would have had another stream.

## Options

None of the first four was built, and their figures are calculated.

| option | why not |
|---|---|
| Ask about every beginning | 300,000 calls for 300,000 lines. |
| Name a stream after the file's first line | Daily files with one first line would all need names, and 0.4's streams would be unknown. |
| Keep the records of finished runs | At 150 bytes each, up to 460 MB in every checkpoint with 3,000 brokers. It reaches back 1,024 files, changes the registry and so must wait for the switch of formats, and misses all that 0.4 finished. |
| Demand a name for every file | The least code by far. But `submit FILE` is promised, and the tutorial begins with it. |
| **Ask only about the beginnings that are as long as some stream** | Chosen. |

A finished file's stream is exactly as long as the file, and the registry knows every stream's length. So one read gives the distinct lengths of a broker's streams, `submit` hashes its file at those, and a second read
says which of them are streams. There are few: to have k lengths takes k²/2 transactions. It needs no new state, so it finds files that 0.4 finished, and survives whatever the streams survive.

Our first plan was to list the streams by the prefix of their names. The registry keeps only hashes of names.

It costs each unnamed file two more reads, one more pass over its beginning, and the resolver a walk through at most 131,072 streams for each read. We did not time that.

## A third guess

While writing the tests we found that a file which had finished under `--stream monday` was paid again if the name was left off. It now asks too.

## What went

With runs exact after a recovery, `submit` no longer compares a file with a gap's lines, reasons about who may have used its name there, or leaves notes beside the file. The notes had needed
[two fixes of their own](bugs/clients-submit-note-follows-a-link.md). Where 0.4's formats have lost runs, every unnamed file is asked for a name.

## Skipping ahead

On `already_applied`, `submit` goes on only if the stream's name vouches for the applied lines. We tried to provoke that answer by deleting the store's tables under archives that had pruned.
A resend then got `outcome_unknown` until the timeout, so the test has a stand-in for the gateway say it.

## What it still cannot tell

- A finished file with a line changed or removed is a new file.
- In a venue that never sets the date, tomorrow's equal file is today's again. `submit` says that it applied nothing, but exits with 0.
- So it does if yesterday's file was finished only today, and today's equals it.
- [The guide](../docs/brokers/submitting-files.md) says how far back it sees, and [a later entry](when-submit-cannot-tell.md) what it does beyond that.
