# An instruction's life

**The problem.** A settled instruction looked like one that was never sent, since the state forgets it. A statement's line had no date, operation or instruction, and one of a `settle` had no reference.
Nothing replicated could be added, so all of it comes from the archives' index. Only the chosen options were built, and none of this has been timed.

## What a line is about

| its operation and security come from | costs |
|---|---|
| its row of `transactions/` | a row group for each line of a quiet account, as [for notes](references-and-memos.md) |
| a table with a row for each line | twice the rows for every payment |
| a table with rows only for the rarer operations | A missing row would mean `transfer`, which is false in a merged run that has older parts. |
| **the spare bits of the column `kind`** | No new row. A line that was stored without them has no `op`, and never a wrong one. |

The date follows from the manifests.

## Steps

The table `instructions` has each `ok` step under both of its accounts. Under the instruction alone, a buyer's page would read a row group for each of its sellers.
This way an account's steps lie together, and a page reads each of its row groups once. Failed steps are left out, since any broker can make those for any name.

`state` is not worked out from the steps, which would repeat the rules for parts. The gateway asks a resolver whether the instruction is open, and reads the steps up to that same transaction. If it is gone, the last step says how.

A first version cut the output of the files' `encode` into words. That begins with a format's byte, so every stored step was misread, and a stored instruction was `not_found`. The test that reads before and after storing found it.

## Runs without the table

At first a run of 0.5 counted as having no steps, so after an upgrade a settled instruction was `not_found`.
Such a run could be made again as a damaged one is, by deleting its manifest. But the catalog then ends before it, so storing would stand still until all history had been indexed again. That was not built.
The answer has `known_from` instead. A merge gives each such run one row that says where it ended, and later merges carry that row like any other.

## Newest first

The index is read forwards, with sums brought forward. In place of a second reader, the archive bisects for a start from which one page reaches the end. It stops at `limit` lines or at 1,000.

## The summary

It adds up one page of the list of instructions, since `waiting_for` is found by trying each. So a caller with more than 10,000 must add pages up.
