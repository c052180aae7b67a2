# The first version's independent check

This is the record of every run of [the black-box check](../tests/black-box/README.md) against version 0.1, the failed ones too.
[The promises](../tests/black-box/promises.md) says what holds now.

That version passed, and reviews by other models then found that a scripted operator could destroy a venue and that one key could stop it.
The check had played only a patient operator and polite brokers.

## The runs

The last change to the code is `c3ad3c7`.

### On separate machines

**At `c3ad3c7`, with 64 executors, all was kept: 10,954,737 transactions, under 30 faults, many of which overlapped.** It was run once,
on [85 separate machines](first-measurements.md#how-it-was-measured), with TLS and 12 s slots. [The faults and the verdict](../benchmarks/results/first-version/cluster/faults-independent-last.txt) are kept.

Power was lost on single nodes, on leaders, on a majority of the sequencers, on posters and a ledger as an entry was due, and on all nodes, twice in a row.
There were real partitions, some one-way and one with no majority on any side; a sequencer, an archive and a ledger with wiped disks; 31 executors killed,
and every copy of a shard; slow disks and links, pauses, moved clocks and a rewrite. That ledger could not drain, so all 124 headers were checked,
but only the bodies that were final, which held 1,132,082 transactions. The last faults ended 14 s later than planned, and the check made no allowance for that.

### On one machine

The machine had 32 cores, and ran several clusters at once. The faults overlap, and half of all restarts are killed again while they recover:
kills, pauses, partitions, one-way cuts, a rough network, empty, old, truncated and bit-flipped disks, a bare majority that forgets,
a lost majority, a lost role, everything killed at once, and rewrites of the ledger. Every 13 s a burst overloads the cluster.
In `operations` and `endurance`, changes, slow nodes, long absences and full disks come one at a time, under the same kind of load.
The ledgers had slots of 0.3 to 1.5 s.

**At `c3ad3c7`, all was kept.** It was run once, with `LONG=1`, and took 790 s.
Since `7b1a440` the check has only gained the claim about `ping_id`.

| scenario | transactions | faults | outcome |
|---|---|---|---|
| `usual` | 3,349,090 | 96 | all kept |
| `wide`: 64 executors, 5 sequencers, TLS | 3,846,286 | 99 | all kept |
| `backlog` | 187,439 | 56 | all kept |
| `clients` | 900,793 | 87 | all kept |
| `operations` | 834,986 | 15 | all kept |
| `endurance` | 2,463,159 | 25 | all kept |
| `surface`, `limits` | no load | | all kept |
| `absence` | 10,183,315 | 19 | all kept |
| `pruning` | 14,269,451 | 301 | all kept, including 205 repeats without a majority |

One limit was found by hand afterwards. An `export` that cannot begin leaves an earlier file as it was, but one that fails midway has already
overwritten it. It exits with 1. No page promises more.

### The failed run of `1da9ff1`

**It failed on one `export balances` of 29, in `clients`,** and was not repeated. On the small side of a partition, the command wrote the
true state after 524,888 transactions as the latest, though 533,506 had been acknowledged. Eight other scenarios were kept, and `absence` was not finished.

Fixed in `928c494`: `export` and `balance` now need a majority, unless given `--min-seq`. The check meets that situation only by chance, so it was also
made on purpose, at `b780976` and `c3ad3c7`, for all three exports and `balance`. Of 60 calls each time, none gave an older state than it should.
Those that were cut off failed, or waited until the partition had healed, unless their `--min-seq` allowed the old state.

### The failed run of `2a59312`

**It failed on one call in `pruning`,** and was not repeated. One repeat without a majority, of 217, got `outcome_unknown`.

That repeat was sent 6 ms after the killing of two sequencers of three began, and was answered 3.7 s later. [The API](../docs/brokers/api.md) promises it its results,
or `already_applied` once they are pruned. The original was over two minutes old, and these archives keep 20 s, so its results could have been pruned.
Fixed in `e485398`: a pruned repeat now gets `already_applied` when it cannot have been this attempt that was applied.
Nothing was lost or applied twice, and no result, balance or root was wrong.

### An earlier failed run, also of `2a59312`

**It failed on one expectation in `limits`:** no executor's trace was used. It left out the two long scenarios.

In `limits` every result was right, and `replay` and `audit` agreed. But the resolvers counted no trace as upheld, so that run does not
show that executors agree on the rules' limits. The resolvers also changed duty four times in 12 s, with no fault. The cause of that is not known.

The lack of traces was the check's fault. It called each rule twice, in the request that installed it, so the resolver nearly always ran the
rule itself. Now each of 170 rules is also made dear, and called alone once the executors have it, and a trace of that very rule must be upheld.
A model that did not write that replacement reviewed it before the later runs.

While it was being written, `endurance` failed twice, for reasons put down to the check itself. Once a call was made before a gateway
had started, which is since fixed. Once a stopped resolver ended when the shell that had launched the check did; the signal was not captured.

### Earlier commits

These ran on that one machine, and the newest is first. Commit `4a330fe` is not in this repository's history. *The four* are `usual`, `wide`, `backlog` and `surface`.

| commit | scenario | transactions | faults | outcome |
|---|---|---|---|---|
| `b780976` | all ten | 35,612,900 | 700 | all kept |
| `1da9ff1` | all but `absence` | 26,109,056 | 681 | failed: an old state exported (above) |
| `e485398` | all ten | 35,143,070 | 694 | all kept |
| `2a59312` | all ten | 39,398,194 | 702 | failed: a repeat without a majority (above) |
| `2a59312` | all eight | 11,628,678 | 380 | failed: no trace was used in `limits` (above) |
| `f7463fe` | all eight | 10,305,177 | 370 | all kept |
| `b1494da` | all eight | 10,204,478 | 386 | all kept |
| `f13da1c` | all eight | 11,702,852 | 360 | all kept |
| `bd01961` | `absence` | 8,470,854 | 17 | all kept |
| `bd01961` | all eight, with `limits`, `clients`, `operations` and `endurance` | 10,747,964 | 373 | all kept; the later check of slow links fails here |
| `4605e70` | the four | 8,546,200 | 242 | all kept |
| `7c85972` | the four | 7,880,037 | 250 | all kept |
| `636b30d` | the four | 7,503,205 | 251 | all kept |
| `9f03e19` | `pruning` | 13,977,638 | 296 | all kept |
| `9f03e19` | `backlog`, `surface` | 178,466 | 52 | all kept |
| `9f03e19` | `wide`: 64 executors, 5 sequencers, TLS | 3,687,293 | 91 | all kept |
| `9f03e19` | `usual` | 3,105,964 | 89 | all kept |
| `666141a` | the four | 6,867,074 | 234 | failed on a wrong expectation (below); the false end recurred in a shorter run |
| `d75e64c` | the four | 6,994,861 | 222 | failed: a false end of the log |
| `9297f0f` | the four | 7,343,926 | 233 | all kept |
| `6aa6717` | the four | 7,328,066 | 230 | failed: a repeat without a majority |
| `4a330fe` | `pruning` | 13,493,819 | 295 | failed: a repeat without a majority |
| `4a330fe` | 70 rounds, 8 executors, 200,000 accounts | 10,899,300 | 304 | failed: a repeat without a majority; an old end of the log seen |
| `4a330fe` | `usual`, `wide`, `backlog` | 6,654,821 | 233 | failed: a repeat without a majority |

Two earlier runs were on separate machines, with much the same kinds of fault.

| commit | executors | transactions | outcome |
|---|---|---|---|
| `7c85972` | 63, as a machine had vanished | 7,494,726 | [all kept](../benchmarks/results/first-version/cluster/faults-independent-again.txt) |
| `9f03e19` | 64 | 7,557,407 | [all kept](../benchmarks/results/first-version/cluster/faults-independent.txt) |

### What the earlier runs found

No result, balance or root was ever wrong.

- A repeat that was sent just as the majority was lost got `outcome_unknown`, not its results. Fixed in `092d12b`.
- A gateway on the small side of a partition gave an old end of the log as if it were the end. Fixed in `9de1b14`.
- A page of the log that had waited about 3 s came back empty, as if the log ended there. Fixed in `9f03e19`. A round that
  provoked it in each of the two earlier programs now ends every run.
- A repeat can be refused as `overloaded`. [The API's page](../docs/brokers/api.md) now says so, and the check allows it.
- A function with 1,001 to 1,024 parameters was refused, which the contract allows. Fixed in `dece08a`.
- The pages overstated five small things, and were corrected: a broker gets 124 sessions, not 128; a page of the log passed 16 MiB a little (it no longer does);
  a gRPC message that is too large gets no `keelhaul-code`; `packed` forgives needless bytes; and a restarted poster is healthy before it can post bodies.

Four of the check's own expectations were wrong at first, and were corrected: a listing names its issuer's account, an upheld
`challenge` exits with 0, archives that are told to prune early may say `already_applied`, and a backlog may refuse a repeat
while no resolver runs.

Its flood from one broker once failed to overload the cluster, which took 680,000 a second. It now grows until it does.
The two brokers' shares count from the first refusal. And the check once called a gateway 28 ms before that had started; it now waits for the ports.
A leader that is stopped for 45 ms in 50 was relieved within 3 s in five runs of eight, and in the others after about 11, 13 and 27 s. The check allows 30.

The check can fail: it catches each of 20 forgeries of a good record, such as a lost tail, a stale read or a wrong root.
Limits are tried from both sides.

