# Checking the runners

A model that wrote none of it checked the resolver after it gained [runners](../docs/internals/execution.md#runners-shards-and-leases), lanes, and reads on workers.
It read the code at 1a5231a3 for results that could depend on timing. It found no fork, loss or wrong answer.

| run | result |
|---|---|
| the engine's three swarms, 600 seeds from 810,000, calm and disturbed | passed |
| `keelhaul simulate`, 280 new seeds in seven ranges, with 3,519 requests struck | passed |
| seed 71004, whose recovery was refused at 08380ed9 | passes, though later changes may have moved its faults |
| the 35 planted bugs that were added or ported since aacc7161 | all caught |
| a new test of strikes, reads and copied blocks on a split book, 2,500 seeds of its earlier forms | passed |

## What it found

- **The planted bugs did not build.** Two patches still applied, which is all that `--check` asks, but did not compile.
- **The resolver's tests of slow calls had one core,** so no strike of theirs met a runner. `strikes/tests/on_runners.rs` now holds blocks and reads to serial execution.
- **Simulated workers are seldom far behind.** A read that was served from any recent state passed all of the resolver's tests, and failed one seed in hundreds of the new one.
  With bursts of idle jobs before the book's, it fails within five.
- **`State::set_balances` had no test on a tree of several levels,** and plans had none aimed at symbols, new rules, limits of dates or levels. They have now, and were right.
- **The test of shared drains had stopped looking at the state** (edc96557), as its dry run succeeds on any. The new test checks a dry run's amount.
  The wait for prompt workers in the test of long dry runs only restores what it assumed. `pipeline::tests::read` compares as before, but allows a minute in place of a number of turns.

Two trial bugs were missed and not kept: a plan's brokers read without a guard, and a drain that takes any recent state. Each seems to change little or nothing,
as an operation reads the accounts that it names, and a drain's reader waits for the writes at the front of the queue. Neither was proved harmless.

## What it did not reach

Strikes on real threads, books of full size, and any run of processes. The executors' folding was only read and simulated.
