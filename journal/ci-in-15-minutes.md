# CI in 15 minutes

`.ci/run` took 36 minutes on 32 cores, and recorded no times. Its script showed why: eight crates' tests ran side by side, and every other test program, the samples and the open bugs' scripts took turns.

## What the work is

We timed every stage and test. Other builds shared the machine throughout, at a load of 50 to 430, so the processor times count here and the clock does not.

| stage | minutes of a core | note |
|---|--:|---|
| the build, without debug information | 73 | 85 with line tables. It took 348 s, through `cranelift-codegen`, `api-server`, `node` and the program. |
| the lints | 21 | |
| 2,153 tests | 180 | 166 after the changes below, and after other work had left 2,114 tests |
| the sample of the independent check | 13 | 143 s once it is built, nearly all of it waiting for faults to pass |
| the operator's sample | 9 | Its 13 scenarios last 775 s together, and the longest 132 s. |

That is under 300 minutes, or about 9 of 32 cores. So most of the 36 minutes was idle cores, and little of it was slow tests. A test on real processes used about 0.7 of a core, and had been given three.

## The decisions

**One queue.** `cargo-nextest` runs every test as a process, the longest first. A venue counts as a core and a half. The long simulations start first, at the lowest priority, and take what the venues leave.
Three things had relied on one process. Blocks of ports came from a counter, and are now claimed by binding a UDP port. The clients' drivers were built by each process, and now once under a lock. The Java driver shared its folder with the test of the guides, and now has a copy.

**Deadlines.** We first planned a switch that turns the 5 s off in the checks from outside, so that their samples could join the queue, and a short run with it on. We wrote the samples as tests for that, and deleted them.
Both samples together last under three minutes and use about eight cores, so they are the short stage as they stand. No checker changed, and no scenario lost its deadlines.

**The lease.** A recovery waits 15 s: a term of at least 10 s, and a request's deadline.

| option | saves | why not, or why |
|---|--:|---|
| a floor that scales with the slot | under 10 s | Not built. A venue with short slots would lose its lease on busy cores, and a recovery could miss a venue that runs. |
| a library that speeds up the clock of `recover` | 15 s | Not built. Timeouts in the kernel would go by the true clock. |
| a variable that only development builds read | 15 s | Chosen. No release changes, and the tests of a recovery beside a living venue wait in full. |

The wait cost no processor time, so in a queue it mattered less than we had thought. It matters to whoever runs one test.

**The longest tests.** Two sweeps of refused folders took 180 s and 118 s on one thread, and the first ran on alone after all else had ended. They now give each folder a thread.
We did not split the simulation's seeds into tests. They use all cores already, and their check of coverage needs every seed's result.
The reconciliation on S3 took 415 s and 707 s of processor time, against 90 s and 55 s on a folder. Its server had been built without optimisation, and now has `opt-level` 1, which costs a new machine 4 minutes of a core. The test then took 62 s and 53 s.

## The result

| step | seconds by the clock | minutes of a core |
|---|--:|--:|
| the build from a fresh clone, beside the lints | 344 | 85 |
| 2,095 tests, beside the rest of the lints | 590 | 164 |
| the two samples | 124 | 21 |

That is 17.6 minutes, against 36. The first line is from a run that a lint then stopped, and the others from the next run in that clone. Other builds and venues shared the machine in both.
**No run has had idle cores, so 15 minutes is not yet shown.** With the lints the work is about 9 minutes of 32 cores, and the last step adds 2 in which most are idle.
A new machine also builds `cargo-nextest` (6 minutes of a core), `s3s-fs` (4), `cargo-deny` and `cargo-machete`, and installs Debian's packages, beside the build.

## What went wrong

- With `nice`, the lints took 1,074 s beside the build and the tests, and ended last. They now have the usual priority.
- `cargo test --tests --test NAME` leaves out a target that has `test = false`, and says nothing.
- Two tests failed only at a load of over 400, as both raced a timer of 2 s. One sent 33 MiB while the gateway read it away, and now checks that the gateway reads for that long.
  The other cut a leader off through files that were each synced, and now writes them without a sync. It still has only those 2 s.

## On idle cores

A fresh clone of d5981e07 took about 10 minutes: 171 s to build, 342 s for 2,134 tests, and 120 s for the samples. The tools were installed already. Three tests, a scenario and the check of types failed in that run.

## At the release of 0.6

| run | beside it | outcome |
|---|---|---|
| 6dbdb746 | compilers and fault tests, at a load of 350 to 750 | Stopped after 20 minutes, with 411 tests run. Two failed by races in their own set-up, which are mended. |
| 2b06ae5a | the planted bugs, at a load of up to about 200 | 822 s. One test of 2,317 failed, as it counted the nodes of an example that had gained a referee. |

All 170 planted bugs were then run for the first time since the runners. 167 were caught, and every search passed with no bug.
Two in the fold of signed entries were missed: one test used unsigned entries, and the other's entries were skipped for their generation anyway. Each now has a test that catches it.
`keep-a-far-read` aborts its test's process, which the script does not count as caught.

500 new seeds passed on 2b06ae5a, 100 each from 7,710,000, 1,507,710,000, 2,757,710,000, 3,257,710,000 and 4,257,710,000.
