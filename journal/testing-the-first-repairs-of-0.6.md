# Testing the first repairs of 0.6

Three independent tests, by models, attacked 39dfb97d, and then a new one attacked each repair. None found an acknowledged transaction lost or doubled by the venue. Every test of a repair found something, and a second round of fixes did not end that.

| part | first test | after the second round | open |
|---|---|---|---|
| a record of requests against the promises: 8,200,000 transactions, 347 faults, with resizing, S3 and full disks | 3 finds, none a wrong result | | all three |
| the operator's tools, with real partitions | 6 finds | 4 more, one a regression | a take-over from the far site; two ways to publish private trades; a dead end under `up` |
| CSV | 4 finds in the new reader, three with regressions | 4 | two short payments, each needing two faults in a row; calendars |
| dry runs | 3 regressions: refusals within the limits | 3 | delays by large dry runs |
| closes and recovery together | 6 finds | not tested again | an old plan that `aaf7d2d3` has touched; fewer ledgers |
| slow disks | 2 finds and a lead | not fixed | [all](bugs/log-deaf-leader-blocks-elections.md) |
| `iso20022` | 10 finds | 10, then 9 | [taken out](taking-iso-20022-out.md) |

[The known issues](../docs/known-issues.md) describe the open ones, and link their scripts. None of those has had an attempt of its own.

## The 63 earlier scripts

They were written against aaf7d2d3, and run again on a development build of b747a802.

| verdict | scripts | |
|---|--:|---|
| fixed | 33 | |
| fixed, but the script no longer sets up | 1 | The second payout's book now splits only when the resolver's thread is full. With `resolver.sharded_bytes_min=0` it shows at 39dfb97d, and passes here. A second model checked that. |
| need only their upgrade steps | 2 | the Rust library and `submit` of 0.5 |
| open, and not tried | 27 | Two of the Rust client's are races, and show in only some runs. |

## Two seesaws

- **Dry runs.** Counting the passes that are thrown away refused honest dry runs. Not counting them lets two hostile ones repeat 24,000 transfers for each slow call. No limit on passes satisfies both. A pass should go on where the last one stopped, or wait until its broker's debt of time is paid. The replaced tests no longer bound repeated passes.
- **A stray semicolon.** `12;50.00` in a row that was one cell short has the same shape as `500;2027.01` in a spreadsheet's full row. The first reader refused both, and a test called that a fault. The second reads both, and the next test called that one. We kept the second, since spreadsheets save such rows every day, and the other needs a short row and a slip. That test also found the edited cases of the reader weaker: five inputs that are now refused were quoted or removed, and not asserted as refused.

## Tests that were changed, and who checked them

Other models read the edits to the CSV, dry-run and ISO tests, and to `a_lost_file_is_not_filled_with_the_entries_that_it_overruled`. Two findings stand beside those above: the script of a leader with a hung disk became a test that checks the resignation, but neither the excuse nor a follower's restart; and the planted bug `miss-a-new-paid-range` sometimes aborts its test, which counts as undecided. Nobody else read the edits to the tests of rotation and of `report`'s deletion.
