# Upgrading from 0.4

## The problem

Each part of 0.5 had been tried against 0.4 by itself, and no run had done all that an operator does. The one script, a benchmark, began with an empty venue and never rolled back or added clerks. It also failed at its last step.

`tests/upgrade/run` replaces it, and follows [the manual](../docs/operators/upgrading.md). The black box has an upgrade too, but its own clients and model judge that one.
Here the question is whether 0.4's programs, and the answers that 0.4 gave, survive. So all load comes from 0.4's `bench` and clients, and 26 answers about the past are asked for again after each step.

On the release's last draft, `2b2a973a`, it failed twice.

## Clerks cut off 0.4's commands

0.4's commands and Rust client read each node's `role` in `cluster.json` as an enum. Once `init` had added clerks, every one of them ended with "unknown variant `clerk`".

| option | verdict |
|---|---|
| List it as a break. | It hits programs that have nothing to do with level 2, at the last step of the upgrade. |
| Call a clerk by a role that 0.4 knows. | A script that restarts the posters would get clerks. |
| Always list new roles under another name. | `nodes` is documented as every node, and monitoring that reads it would miss two in every venue, for good. |
| **Do that only in a venue that 0.4 began.** | Chosen. Only there are 0.4's programs already at work. `plan.json` keeps its old format by the same rule. |

The price is two layouts. And a new venue's file is still closed to 0.4's commands, unless `nodes` is taken out.

## An old resolver panicked

A resolver of 0.4 checks the feature level once it has loaded a checkpoint. After the switch it never got that far, as it panicked at a page of the registry that it did not know.
That was safe, but it told the operator nothing. We had put it down as a fault of 0.4 that 0.5 could not mend.

But the archive can tell such a reader by its request. It now sends it one page, which holds only the level. The resolver loads that, and stops with "run a later release".
A gateway of 0.4 asks in the same words for `export balances`, and would print an empty book, so only resolvers get that page.

## Wrong guesses

- We expected 0.4's Rust client to fail at the first entry of level 2 in a feed, and wrote that in the manual and in the test. The test then waited in vain for the failure.
  A feed carries transactions as JSON, which that client passes through. Only its packed reads fail: `log`, with "the cluster is newer than this client", and `balances`, with a panic.
- We first killed the archive whenever a file with a new name appeared. A migration that is begun again uses the same names, so two of the three kills hit an ordinary checkpoint 80 s later. The test now goes by the time of writing, and prints what each kill left.

## Results

With both mended, two runs went through the upgrade at 14,000 a second, on 8 cores of a machine that was busy with builds. Each confirmed 1,890,000 transactions and refused none, with 108,000 to 682,000 in the backlog throughout.
The longest latency was 41 ms in one and 696 ms in the other, so these are no measure of speed. The first then stopped at our wrong guess about the feed. The second passed to the end, in 445 s.

We also built 0.2 (`403672b`), and audited its running venue with 0.5. Both found the same root after 48,846 transactions. With `--snapshot` on that venue's store, 0.5 exits with 2, as it does not read those snapshots.
