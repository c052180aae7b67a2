# Tests that disturb each other

**The problem.** CI refused two of four submissions, each for one test, and a different one failed nearly every time. An independent review, by a model, read the tests for classes of cause. Only the first row below was reproduced. The others are mechanisms that were read, and which failure each one caused is not known.

| cause | change | instead of |
|---|---|---|
| A true bug: [a copy of `iso20022` ended](bugs/iso-second-copy-ends-as-it-takes-over.md), 3 times in 9 on busy cores | fixed | |
| Every venue kept its background work to the last quarter of the cores, at a low priority, and CI runs some twenty at once. | The venue's id chooses the quarter. | No confinement in tests, which would leave it untested. |
| Tests ran Maven, Go, npm and pip against the network, three Mavens at once on one repository. | `tools/fetch-packages` fills the caches first, and every test on real processes has a network of its own, so none can download. | Each tool's offline flag alone, which a new test can forget. |
| The browser ignored a failed navigation, threw Chromium's log away, and did not check its clicks. It shared the host's network, whose changes abort a load. | It fails at once with the cause, has its own network, and counts as three cores. | |
| Three tests judge a real deadline in the shared queue, and one ran a real clock at niceness 19. | The three run alone at the end, with the same limits. The fourth has the usual priority. | |
| Twelve property tests drew new cases in each run. | `.cargo/config.toml` gives them all a seed. | A seed in each, which a thirteenth would lack. |
| Set-up failed if another program held apt's lock. | It waits. | |

Two things went wrong on the way. The generated Go client needs a package only if the description has a `oneOf`, so an empty description fetched too little. And Java's gRPC prints a warning on a machine without a network card, which broke the guide's expected output, so each test's network has one that leads nowhere. With only an IPv6 address on that, `localhost` was no longer found for IPv4, and two other tests failed.

## Two failures on simulated time

`a_gateway_that_awaits_the_backup…` and `a_bad_sector_beyond_the_tables_end…` each failed once, in a run whose log is gone.

We built the commits of that hour.

- **The second fails at 7100e135, and passes at 382d5ffe,** eight minutes later. So it was that build, and not the load. What failed is the test's own precondition, that losing those files leaves the end unknown and a gap for the ledger to fill, before any bad sector is planted. We did not trace which commit between them restored it.
- **The first passes at both, and 100 times of 100 at 39dfb97d.** We found no build on which it fails, and no sign that the simulation does not repeat. Its cause stays unknown.

## Whole runs of CI

| commit | machine | result |
|---|---|---|
| ed2b5400 | a load of 250 to 370 from other work | Three tests failed, all while the card lacked an IPv4 address. Two said that `localhost` was not found. The third, of the clients under TLS, said only `unavailable`, and we take it for the same. The black box's `crosscheck` had answers after over 5 s, and nothing wrong. |
| b747a802 | its own | passed, in 937 s |

So no whole run has passed on busy cores, and the tests on real processes have not been run ten times over. `an_overruled_tail…` also failed once in its set-up at a load of 400, outside the queue: it still races a timer of 2 s, and now only runs alone.

## Not done

Hash maps in simulated roles still have random seeds. The scenario `majority_back_without_the_third` does not assert its precondition.
