# Simulating the whole cluster

**Problem.** Each role had fault tests against stand-ins for the others. What goes wrong *between* roles, when faults
overlap, was untested, and on real processes a failure cannot be replayed.

**Choice.** Every role is a state machine with no sockets, clock or threads, so the real code runs in one thread on a
seeded network and disk. [The manual](../crates/testing/sim-cluster/README.md) describes it. This entry has the decisions.

## A checker that hardly searches

A general checker of linearizability searches for an order. Here every answer names its place in the order, so one
serial execution of the log checks every result and read. What is left is to find who sent the transactions that nobody
was told of. Tagging each transaction would make that easy, but would change the workloads. So they are matched by
content against the requests in doubt, longest first. That guess was wrong in two seeds, so the checker now
[takes it back](#the-checkers-wrong-guess) when it leads nowhere.

## Stopping inside a turn

A node's turn is one step of the simulation, so a kill can never fall between a message and the fsync after it. Power is
therefore lost through a fuse on the disk, which blows after a drawn number of operations. Even so, an early
acknowledgement is harmless while the leader has its own copy. So half the time the leader's disk dies with the power.

## The wrong guess: that more faults find more bugs

The first version dealt a storm, mended everything, and checked. It passed 1,500 seeds. Reading the resolver suggested
a stall that it could not see: everything came back at the end, and a node that comes back rescues the one that is stuck.

| version | seeds | failed |
|---|---|---|
| a storm, then all mended | 1,500 | 0 |
| longer faults, and some nodes kept away after the storm | 1,500 | 0 |
| and two faults in three on one role, drawn for each seed | 2,500 | 4, all [the stranded resolver](bugs-found.md#between-the-roles) |

The first version could not have found it. The second could, and the counts are too small to say how much the third
helped. The other bug that reading found, the late answer, no seed reached: it has a scripted test.

## Two faults of the simulation itself

- 26 of the first 1,200 seeds failed `Deadline`, because the export at the end swallowed the answers to reads still in
  flight. It now waits for them.
- One seed in 5,000 failed because the final audit asked one replica of the ledger once, and that one dropped the request
  on finding a flipped bit, as it may. The audit now asks each in turn, as the real client does, in the same 5 s.

## The long run

`keelhaul simulate --seeds 10000`, in the development build so that overflow is checked, at commit 977220e:
**10,000 passed and none failed**, in 338 s on a busy shared machine of 32 cores. The table is of that run.
The next 10,000 (`--from 10000`) passed too, at commit 25b3a20.

| in all | |
|---|---|
| simulated time | 58 hours |
| faults, of 25 kinds | 170,213 |
| transactions, and reads checked | 62,281,991 and 5,365,755 |
| batches audited, and rewrites | 1,086,625 and 20,951 |
| checkpoints, at least | 124,122 |
| log entries repaired, and damaged archive files found, at least | 1,298 and 1,949 |
| traces that failed validation, at least | 2,676,283 |
| `overloaded`, `settlement_backlog`, `unavailable`, `outcome_unknown` | 31,316, 366,107, 958,479 and 15,887 |

"At least", because a node's counters die with it, and only the highest of each seed is counted.

All nine planted bugs are caught within the first 19 seeds (`SEEDS=200 tests/planted-bugs/run`).

## Did late jobs weaken it?

After the archive's workers were made to do some jobs late, two planted bugs were caught by 7 and 10 seeds of 200, where they had been by 15 and 16.
That was chance. These are the seeds of 2,000 that catch each (`SEEDS=2000 tests/planted-bugs/run answer-before-fsync refuse-what-was-sent`):

| | `answer-before-fsync` | `refuse-what-was-sent` |
|---|---|---|
| `f70f7a3`, which first gave those counts | 80 | 118 |
| `31aa273`, with no job held | 95 | 104 |
| `31aa273` | 89 | 106 |

In the last row, one 200 seeds after another gave from 5 to 14, and from 7 to 15. So a count out of 200 says little about a change.

## A hundred thousand seeds

Version 0.2 had passed 3,000 seeds, and we expected a long run to be a formality. Of 100,800 seeds at `de846ad`, in which work takes time, [24 failed](../benchmarks/results/reference/simulation.txt).
That is one in 4,200, so the 200 seeds of the tests would hardly ever have met one. Twenty were settlement or an archive's repair standing still for good after several disks were lost,
and three were requests left unanswered past their deadline. [Their causes](bugs-found.md#found-by-a-long-run-of-the-simulation) were fixed, and all 23 pass now.

Seed 1041757 was the checker's mistake. The traffic repeats itself, and the checker credited a place in the log to the longest request in doubt that fitted it.
It gave places 8990 to 8997 to a request of eight that was sent at 32.96 s, and then found that they came too early. They belong to requests of one, five and two, sent from 10.53 s to 10.57 s.
It now prefers a request that was sent in time. That only changes which explanation it tries, and the explanation must still pass every check, as the whole of that seed's does.

Of 15,000 more seeds at `077f6a9`, two failed. One was the missed deadline again, whose fix came later. In the other, 2022062, the only archive that kept anything was damaged, and settlement stalled.
That was [one case of a wide class](retired/falling-back.md). Its message was about a snapshot, because the audit that follows a stall ran while the store was still failing. The store is now healed first.

## The checker's wrong guess

With those bugs mended we ran 111,200 seeds at `2977a12`, and one failed. In seed 3321922 the checker said that transaction 3308 was in the log more often than it had been sent.

It was not. The traffic had come round to where it had been 15 s before, and both times requests had gone unanswered. A request of thirty, sent at 3.108 s and never sequenced, fitted places
3278 to 3307, and the checker gave them to it because it was the longest. That left 3308 and 3309 to nobody. The places belong to requests of one, one and thirty, sent at 18.476, 18.506 and 18.510 s,
which stand in the log in the order of their sending, as their neighbours do. A second reader confirmed that from the seed's record, with a script that shares nothing with the checker.

After seed 1041757 we had only improved the guess, and no rule for guessing is always right. The checker now notes each place that requests of different lengths fit, and when an explanation fails it takes the latest
such place another way. It tries 64 explanations at most. Each must account for every place and keep to real time, so giving up can fail a good log but cannot pass a bad one.
The first version of this left the check of real time outside the search, and an older test of the checker caught that. On 20,000 small random histories without streams, 10,951 of them bad,
the checker then gave the same verdicts as an exhaustive search. The seed's record passes.

After that, seeds 5,000,000 to 5,026,999 all passed, with 213,339,666 transactions and 444,768 faults. They ran on [three commits](../benchmarks/results/reference/simulation.txt), as the last fixes came in.
None of them could have found the overlapping bundles that stopped an archive in the independent check. That happened while it refilled a private store from a peer's, and the simulated archives always share one store.

## An expired id that fitted

Of 20,000 seeds at `a13581b1`, one failed. In seed 7019557 the checker said that an id which had been called `expired` was applied at 11334.

It was not: a trace of the ids that the log takes does not have it. That place holds a `set_frozen` which the traffic sends again and again. Two requests of just that transaction were in doubt:
one under the expired id, sent at 18.3 s, and one without an id, sent at 25.3 s. The checker gave the place to the earlier.

A request whose id was called `expired` is now the last to be tried. If it alone fits, the checker still calls that answer untrue. [A test](../crates/testing/history-checker/tests/checks/ids.rs) has both cases, and the seed passes.

## Long runs and planted bugs, up to 0.4

The longest run was of 111,200 seeds, at `2977a12`. One failed, and that was [a false alarm of the checker](#the-checkers-wrong-guess), which is mended.
Then 27,000 more passed, up to `0275839`. Of 16,000 at `822b0ff5`, one found [a fault in the handling of clocks](clocks-that-jump.md#a-witness-whose-own-clock-is-right), which [a new design](bugs/log-jump-freezes-time.md) has since mended. That was seed 10742.
Of 20,000 fresh seeds on the final 0.4.0 (`a13581b1`), with overflow checks, one failed. That was [another wrong guess of the checker](#an-expired-id-that-fitted), which is mended.
[An earlier run](#a-hundred-thousand-seeds) of 100,800 had found bugs in 23 seeds. None of those lost a transaction or gave a wrong result, and all are mended.

Version 0.4 had 41 planted bugs, and caught them all: those with a test of their own at `3e94e740`, and these at `395f8431`.

| bug | seeds of 200 that catch it | most often by |
|---|---|---|
| `answer-before-fsync` | 9 | `Durable` |
| `count-a-resend-twice` | 18 | `ExactlyOnce` |
| `count-an-older-life` | 17 | `Durable` |
| `expire-an-applied-id` | 166 | `Refusal` |
| `never-fsync` | 59 | `Recovery` |
| `post-twice` | 20 | `Chain` |
| `refuse-what-was-sent` | 17 | `Refusal` |
| `replay-other-transactions` | 181 | `AllOrNone` |
| `serve-a-stale-read` | 48 | `Fresh` |
| `skip-a-validation` | 109 | `Recovery` |
| `start-cold-behind-the-store` | 14 | `Durable` |
| `vote-with-an-empty-disk` | 53 | `Recovery` |
| `vote-with-an-old-disk` | 87 | `Recovery` |
