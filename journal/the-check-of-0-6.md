# The check of 0.6

**The problem.** 100 of 212 promises had no verdict, and no scenario ran all that a venue runs at once. The last days had changed how a resolver shares out its work, how feeds and nodes catch up, and how a gateway encodes.
A model that wrote none of the product made this check. It read the resolver's load gauge and one change to the feeds, to aim its load.

## What it found

**Nothing was lost, applied twice or answered wrongly,** in over 69,000,000 transactions on the last build, but for the last moments that a staged disaster may take. That build is a release build of **dc4f5b04**. When this was written, later commits had changed only `iso20022`, comments and tests.
Every failure was one of time: a late answer, a refusal in a stall, or a node that was slow to become healthy.

**The machine was saturated throughout.** Five venues shared 20 cores with other tests and with compilers. In four of five samples the cores were at most 6% idle, and as often 200 to 700 threads were runnable. Until shortly after the runs of seed 700 began, the whole test suite ran beside them. So these runs say little about the promises of time, either way.

| the failure | why it is put down to starvation |
|---|---|
| late answers in `chaos` | No submission was late in its first 579 s. They began within seconds of three other venues getting the cores at a higher priority. |
| late answers in earlier runs of `leases` | Here the scenario kept every claim, though it too was starved. That does not show what made those late. |
| archives and a referee that stay unhealthy | Their `/health` named work that runs at a low priority, and that [the known issues](../docs/known-issues.md) describe. The one log that was read showed steady progress. |
| an executor of `wide` that stayed behind | Dozens of the 64 fell behind and caught up again meanwhile, and roots kept coming. Its own log shows neither progress nor a stall, so this one is not proven. |
| `surface`, `thefts` | Each was kept on other cores: `surface` on this build, and `thefts` only on an earlier one. |

No limit, load or seed of an existing scenario was changed. `surface` should tell a failed read from a head, and does not yet.

## All at once

The new scenario `together` has chaos's faults, hosts under `machine`, mirrors, level 4 with its clerks, references and memos, feeds over gRPC, and a rule that turns slow every 4 s. Its mirrors only keep copies, since the check cannot read a certificate.

Its resolvers were meant to split their book whenever their threads were full. That was a wrong guess: the gauge goes by processor time, which a starved thread never gets. Its first run on the new gauge failed for that. So one resolver is now set to split at any backlog, and the other is left to its gauge.
**That gauge never split a book in any run here,** not even with every rule run in place (seeds 720 and 721, called by hand with three rounds). So the switch by a full thread has no independent check. The switch itself, by a backlog, happened hundreds of times amid faults.

## The verdicts

Half of the promises that were called *broken* were contradicted only by a stated limit of the design. No promise was reworded to save it. Those are now *limited*, with the limit linked, and still counted by their harm.
Promises 229 and 245 became *broken*, and 82 *limited*, by known issues and a limit that had not been held against them. Promises 56, 59 and 69 are *broken* by this check's starved runs. Promise 119 repeated 261, and is gone. Fifteen are new.

The product's own tests were matched to promises by their names, and were not run for this check.
A scenario counts for a promise if it ended on the last build, and no claim of that promise failed.

## The runs on the last build

    SEED=700 ONLY=together tests/black-box/run target/release/keelhaul

The runs of seed 710 had all 32 cores, at a higher priority.

| scenario | `SEED` | transactions | faults | outcome |
|---|--:|--:|--:|---|
| `falseroot` | 700 |  |  | kept |
| `surface` | 700 |  |  | **failed.** One read of the base ledger got no head, amid elections, and the check took that for a head of slot 0. |
| `halt` | 700 |  |  | kept |
| `stranded` | 700 | 290,952 | 4 | kept |
| `sessions` | 700 | 296,342 | 8 | kept |
| `thefts` | 700 | 812,241 | 5 | **failed.** Settlement once took over 30 s, and a stall of a second in a rotation gave `unavailable`. |
| `markers` | 700 | 1,063,245 | 4 | kept |
| `lies` | 700 | 38,148 | 2 | kept. Every forgery was caught. |
| `limits` | 700 |  |  | kept |
| `backlog` | 700 | 413,697 | 64 | kept. Every forgery was caught. |
| `leases` | 700 | 962,905 | 108 | kept |
| `upgrade` | 700 | 1,372,321 | 16 | kept. It went from 998d44d5. |
| `catchup` | 700 | 1,411,747 | 2 | kept |
| `surges` | 700 | 2,665,733 | 26 | kept |
| `disasters` | 700 | 729,285 | 24 | kept |
| `crosscheck` | 700 | 549,142 | 50 | kept |
| `together` | 710 | 949,611 | 18 | kept. It had two of its seven rounds. |
| `customer` | 710 | 1,267,485 | 15 | kept |
| `rough` | 710 | 1,266,094 | 15 | kept |
| `pools` | 710 | 636,103 | 12 | kept |
| `national` | 710 |  |  | no verdict: stopped at a time limit, while the model ran |
| `together` | 700 | 6,212,032 | 229 | kept. 710 requests were aborted, and one book was made whole 188 times. |
| `surface` | 710 |  |  | kept |
| `usual` | 700 | 10,824,949 | 39 | **failed.** 6 of 236,544 answers took over 5 s. The restarted referee was still catching up after two minutes, which ended the faults early. |
| `together` | 720 |  |  | no verdict: stopped by mistake, after its load |
| `chaos` | 700 | 2,942,469 | 112 | **failed.** 13,527 of 927,232 answers took over 5 s. The first late submission came after 579 s, just as seed 710's runs took the cores. |
| `wide` | 700 | 3,679,750 | 9 | **failed.** 630 of 75,100 answers took over 5 s. An executor was behind for two minutes, which ended the faults early. |
| `recoveries` | 700 | 805,714 | 155 | **failed.** 597 of 237,756 answers took over 5 s. |
| `folders` | 700 | 153,045 | 5 | kept |
| `archives` | 700 | 6,616,959 | 19 | **failed.** 1,544 of 626,029 answers took over 5 s. Settlement took too long after four of the faults, and an archive was still compressing after two minutes. |
| `clients` | 700 | 5,206,963 | 88 | kept |
| `together` | 721 | 4,565,720 | 164 | **failed.** An archive was still catching up with the base ledger after two minutes. |
| `impatient` | 700 | 1,270,038 | 108 | kept |
| `sites` | 700 | 5,030,830 | 20 | kept |
| `batches` | 700 | 1,070,385 | 85 | kept |
| `operations` | 700 | 2,187,834 | 19 | kept |
| `smalljob` | 700 | 98,406 | 16 | kept. Every forgery was caught. |
| `cuts` | 700 | 1,535,242 | 31 | kept |
| `bucket` | 700 | 2,560,018 | 31 | kept |

`endurance`, `overload` and the long scenarios (`pruning`, `absence`, `ruin` and `mainjob`) were not run on this build, for want of time.

## The runs before it

| scenario | build | `SEED` | transactions | faults | outcome |
|---|---|--:|--:|--:|---|
| `together` | aaf7d2d3 | 600 | 526,936 | 21 | kept. It had two rounds. |
| `batches` | 348a465c | 603 | 1,208,312 | 35 | **failed.** 15,852 of 243,418 answers took over 5 s. An archive was still compressing two minutes after a fault. |
| `limits` | 348a465c | 604 |  |  | no verdict: stopped after 200 s |
| `sessions` | 348a465c | 604 | 208,068 | 8 | kept |
| `markers` | 348a465c | 604 | 236,390 | 4 | kept |
| `stranded` | 348a465c | 604 | 169,314 | 5 | kept |
| `together` | 348a465c | 601 | 3,262,722 | 80 | **failed.** 35,613 of 471,685 answers took over 5 s. An archive was still compressing two minutes after a fault. No resolver split its book. |
| `thefts` | 348a465c | 604 | 283,996 | 5 | kept |
| `surges` | 348a465c | 604 |  |  | no verdict: stopped after 200 s |
| `operations` | 348a465c | 604 |  |  | no verdict: stopped after 200 s |
| `sites` | 348a465c | 604 |  |  | no verdict: stopped after 200 s |
| `backlog` | 348a465c | 604 | 504,343 | 66 | kept |
| `clients` | 348a465c | 604 |  |  | no verdict: stopped after 200 s |
| `surface` | 348a465c | 602 |  |  | kept |
| `limits` | 348a465c | 602 |  |  | kept |
| `halt` | 348a465c | 602 |  |  | kept |
| `surges` | 348a465c | 602 | 4,268,931 | 27 | **failed.** 794 of 182,900 answers took over 5 s. |
| `together` | 239abb58 | 605 | 2,273,654 | 67 | **failed.** 29,500 of 296,800 answers took over 5 s. An archive was not healthy for two minutes, in which it kept catching up and falling behind. Its cores were 0% idle, and 528 threads were runnable. |
| `lies` | 239abb58 | 605 |  |  | no verdict: stopped as it began |

Two more starts of `together` failed by the check's own mistakes, before any load.
