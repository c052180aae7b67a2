# Making the tests strict again

After some 150 fixes we ran the checks from outside, and went through the tests that a review had found weaker than in 0.4. A model that had written none of those changes judged them.

The program was `e9dd55c9`, built for release. Only `crosscheck` and five of the operator's scenarios had the tests' build. **Five to twelve venues shared four cores, and later eight.** So these runs test safety under starvation, and do not test the claims on time.

## The operator's scenarios

All 124 ran. 113 kept every promise, one showed its known bug, and ten failed. None lost a transaction or gave a wrong answer, and none was outdated.

| failed | how |
|---|---|
| `ids`, `corrected_under_load`, `clocks_jump_amid_restarts`, `on_time_at_true_slots`, `storm_with_pruning`, `recovered_from_any_losses`, `mirrors_through_faults` | Only by answers that took over 5 s. Those that we read were pages of 20,000 entries, in up to 11.5 s, which is a known issue. We ran `ids` and `on_time_at_true_slots` again on quieter cores, and they passed. |
| `national_loses_power`, `depository_loses_power` | With 64 executors, they overran a wait of 90 s, and reached no verdict. |
| `slow_rule_beside_honest_brokers` | An honest payment got `unavailable`, in four runs of four, and on `2b2a973a` too. Each resolver objected only after a turn so long that it was no longer current. This is the known issue of late strikes on busy cores. On quieter ones it passed. |

## The black box

Eleven of its 33 scenarios reached a verdict, not counting the long ones. The other 22 were not run. No claim on results, durability or views broke, but only `surface` and `halt` passed. The other nine need a run on idle cores.

| failed | how |
|---|---|
| `chaos` with seed 310, `recoveries` twice, `folders` | only by answers that took over 5 s |
| `usual`, `crosscheck` | also by late feeds, or by requests that stayed in doubt for two minutes |
| `endurance`, `upgrade` from 0.4, `disasters` | Also by late settlement. In the first two, publishing stood still for over five minutes, and then went on. That fits restarted archives which encode their segment again, but we did not show it. |
| `limits` | The largest requests and queries ran out of time. One trial was outdated: a call whose body does not come is now refused after 2 s, so it waits that much longer. It then held. |

`upgrade` did not fail on the moment of the switch. In `endurance` 410 submissions ended with a closed connection. We did not tell those that a fault explains from any others.

## Failures that nobody had explained

- **The unread `FAILURE` of `usual`.** On full cores it prints two kinds. Feeds miss their five minutes, and the record shows them still advancing. And a request in doubt stays so for two minutes, while its copies time out or get `unavailable`. That message now counts the answers. We cannot know which it was.
- **The gateway's panic after a pause** now has `calls_that_run_out_of_time_in_the_queue_are_refused_one_after_another`. It panics if both the second reading of the clock and the window's plain subtraction are put back.
- **Nodes that ended while paused.** No node ended by itself in these runs. The cause is still unknown.
- **The restart test that failed once** left only its name. The race that was blamed has its test, and we found nothing to add.
- **`books_reconcile_with_s3_as_the_store`** failed at the first try on these cores, with "history is stored". The index grew by ten objects a second, to 1,303 after two minutes, which is [the pile-up seen before](bugs/store-tests-s3-server-too-slow.md).
  A late writer stops yielding to other threads, and the merger never does. We let it stop yielding too. Runs piled up all the same, and even merged ones had not been deleted, so we took that back. It is open, and the sweeper is the next place to look.

## Tests that were weaker

| change | now |
|---|---|
| `09c2fe07`: any routine transaction passed for a clerk's | It does so only as often as clerks were heard to send it. |
| `9c326bd4`: the last 4 s may be uncertain | The last second, and only if the report says that a strike may be lost. Both held in the four recoveries of `disasters`. |
| `fded9bf7`: `cross_check` off | It is on in every mixed seed, and an executor is also replaced with it on. The older families still have it in one seed of four, and the API's fixtures have one executor. |
| the default seeds' wait of 660 s | [180 s, but for a suspended rule](seeds-where-all-mechanisms-meet.md#wrong-turns) |
| `c33fce47`: a clerk is behind after 13 s, not 11 | The reason was sound, as its take-over takes 1.49 s there. The test now bounds that by 2 s, and demands health 9 s later and the alarm after 11. |
| `8c91fc29`: a late receipt met logs of two lengths, not twenty | It meets 21. |
| the sequencer's test expects `SwitchFormats` | Sound. Each leader begins its term with it, and the whole log is still compared. |
| `70df4d3c`, `f24b184c` | They were already restored. |
| `548cf668`, `36ee7652`, `785530d9`, `d2d106be` | Kept. The first three accept only documented answers. The last stops a local venue cleanly, and the black box still kills nodes unfrozen. |
| `77ac0e4a`: 66 tests of the port | **Not restored.** Most tested a scheduler that is gone. That an overload waits and is not refused is a known issue. |
| `3551d5b8`: two rulings in the strikes' model | **Not restored.** We stopped the run with three for lack of cores. |
