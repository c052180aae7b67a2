# An independent check of changed tests

Three changes altered or deleted many tests: [the removal of old releases](an-upgrade-is-one-stop.md), [epochs and floors](epochs-and-floors.md), and the one by which `submit` knows a file by its name. A checker who wrote none of them read the tests' diffs, and ran the reproductions of earlier bugs.

## What was lost, and is back

- **A poster was no longer killed alone** at every step, only together with all archives. It is now killed both ways.
- **Five modules of the archives' tests** no longer ran on a log that begins in 0.4's formats. An upgraded archive has just such a log.
- **No migrated venue had its signing key replaced.** The test had moved to one that 0.5 activated.

All of these passed at once, so no bug had hidden there.

## What stands

| change | verdict |
|---|---|
| 900 pruned, the larger checkpoint, annexes in the backlog | As strict. Two are preconditions, and the sum is still exact. |
| The log's rosters, the referee's unsigned chain, tests that migrate first | The same assertions, on what can still happen. |
| No old-format seeds, and no tests of vetting | They went with their mechanism. |
| `verdicts.rs` scripts no `final` on passing codes | A test beside it shows that no gateway marks those. But a new Python, Go or Java client believes a gateway of 0.5.0 that does, so the venue must be upgraded first, as the changelog says. |
| Epochs | No limit, timing or seed was loosened. Mixed seeds gain a fault, which shifts their later draws. A test of the resolver now drops the epochs' messages too, to reach the guard that it is about. `resuming.rs` and the simulation keep the scenes of the record's tests. |
| `submit` | The deleted tests compared files or kept runs. Their replacements keep the same losses and double recoveries, and add closing. |
| `v0_4.rs` pins answers, and no longer checkpoints | Sound, as nothing writes those. Its new hash could have come from the new code, so we ran it on the source of 998d44d5, and got the same. |

## Earlier bugs

The scripts ran on a development build, most on one core each, while the machine's load was 100 to 300.

Of the 16 for the bugs of 998d44d5, 13 pass, four of them once their set-up names its file. Two more pass when ported, to `--close` and to level 4. The last needs `resumptions.json`, and `resuming.rs` keeps its scene.

Of 106 older ones, 81 passed. The others:

| count | why |
|---|---|
| 7 | They need a file without a name or an owner, or vetted rules. |
| 5 | They need `open-day` below level 4. Three pass at level 4, one was not ported, and one is below. |
| 1 | It renews a key after a recovery without `keys approve`. |
| 4 | Their set-up failed, and they passed on four cores and a quieter machine. |
| 8 | Their set-up failed, five while waiting for pruning. One of those got past that on four cores, before we ran out of time. We blame the load, but they show nothing. |

**One script's verdict changed with the contract.** An order is struck on a coupon's eve, and filled only after the day has opened. The buyer now gets that coupon, where 998d44d5 put the payment in doubt. We reported a returned bug, as the reference said that an overdue bond's holders cannot change.
It was a choice: a struck order is filled first, and so earns the coupon. The reference and promise 234 now say so.

## Two arguments

**0.4's hidden failures: it holds.** But the search reads only the tables. We had 0.4 die with its failures not yet stored, and the migration still completed all seven, as it had no checkpoint to start from. By reading, it would skip failures that lie between the tables' end and a checkpoint, if the tables have none. A second recovery would then find them.

**[The late receipt](bugs/log-late-receipt-passes-once-the-log-is-pruned.md#after-further-restarts): it holds,** by reading. Lives are saved before any promise and travel in every message, so a saved join stays true, and we found no false stop.
Its list of misses is a little short. A sequencer that first joined after the fork had passed the receipt proves nothing either. So the gateway must hold a receipt from one that joined earlier.
