# The independent check of the release

A model that wrote none of the engine, and read none of its code, checked the earlier builds. Another made [the last run](#the-last-run), and read the engine only to explain failures. [The promises](../tests/black-box/promises.md) has the verdicts.
No run showed a lost acknowledgement outside a disaster, a second payment, a fork or a wrong result. But [one simulated recovery](#what-it-found) lost a transaction that it had to keep.

## What the check lacked

`national` and `depository` had been held only to `keelhaul replay`, which is the engine's own. No loss of power had met 64 executors, and the independent model of level 2 knew only reservations and whole instructions.

So the black box's [model](../tests/black-box/model) now has all of level 2, from its definition alone. It lists every holder at a `declare`, where the engine must take constant time, so the two are unlikely to share a mistake. It gave the vectors' files at its first run.

We could have taught the black box's record about clerks, or the operator's check about workloads. We chose the second, since only that one can take the power from a disk. Its two [new scenarios](../tests/careless-operator/register_scenarios.py) hand the log to the model.
Their first run had 333 modules, took up to a minute for each restart of 64 executors, and was cut off by our limit of ten minutes while it was being judged. We judged `depository`'s 574,954 transactions by hand, and every result, leg, balance and reserved amount agreed.
With 20 modules they take under six minutes, side by side on 12 cores.

## The runs

These were of earlier builds. They shared one machine of 32 cores with compilers and other tests, and its load average was 170 to 790. So a missed time says little, either way.

| build | | kept | failed |
|---|---|---|---|
| `2b2a973a` | operator | 119 of 124, and the known bug shows | `bridged_from_the_ledger`, `corrected_under_load`, `objects_unreadable`, `libraries` |
| | black box | `usual`, `archives`, `backlog`, `batches`, `catchup`, `chaos`, `clients`, `crosscheck`, `cuts`, `disasters`, `endurance`, `falseroot`, `folders`, `halt`, `impatient`, `lies`, `limits`, `markers`, `operations`, `recoveries`, `sessions`, `stranded`, `surface`, `surges`, `upgrade` | `bucket`, `sites`, `thefts` |
| | reproductions of old bugs | 82 of 87 | two of slow rules, one of far sites, one of overload; one had too few cores to start |
| `e507cb33` | operator | all 19 that ran, among them `corrected_under_load` and `depository_loses_power` | |
| | black box | `bucket`, `disasters`, `falseroot`, `halt`, `sites`, `surface`, `thefts` | `overload`, `national` |
| | reproductions, on 12 cores | one of slow rules, that of far sites, one of overload | two of overload |

`wide` has no verdict: we stopped it after 18 million transactions, as it could not end in the time that we had. `customer`, `rough`, `pools`, `ruin`, `pruning` and `absence` did not run.

## What broke in the product

- **Valid ids were called `expired` after a second recovery.** In `bridged_from_the_ledger`, 27 ids that were 58 s old got it. A lookup of an id in a gap had been posted as if it closed that id. `3224a9f3` is the fix. The scenario also passed once without it, so a pass does not show that it works.
- **A false body halted the venue only when it was challenged.** That was known, and is gone in `e507cb33`.
- **With one resolver dead, 4,000 slow calls got into the log through one gateway,** where 0.4 allowed 2,048. A later build has a bound again.
- **A slow rule held another broker's payment for 12.8 s** on three busy cores. A strike goes by processor time, so a starved resolver strikes late.
- **Overload is not answered in time on busy cores.** In `overload`, 24,802 of 87,975 calls took over 5 s. In the reproductions, 171 transactions over HTTP/1.1 got no answer, and 3,361 calls over HTTP/2 ended unknown. This is open.
- **Honest brokers got `overloaded` in `national`,** for 279 of 154,127 copies, with 64 executors on shared cores. Every other claim held, the model's roots among them. It was not run with room.

## Not explained

Each of these passed on the later build with more room. That suggests starvation, and does not prove it.

- In `bucket`, `final` missed its deadline three times after archives restarted, and 2,799 of 378,218 calls took over 5 s. In `sites`, one call did.
- In `thefts`, the Python client did not reach the true gateway's certificate in the 3 s that it is given.
- Sequencers 30 and 70 ms apart each held an election with no fault.

## Where the check was wrong

- **`upgrade` allowed a whole group to any read of an old entry,** so a gateway of 0.5 could have leaked them unnoticed. The record now says which build each gateway had, and which gateway served each page and each stretch of a feed.
- **`disasters` had been loosened further than strikes require.** It allowed the last 4 s to be uncertain after any disaster. Now all that was `backed_up` must be certain, and everything if no sequencer's folder is left.
- **`buyers_during_a_coupon` would have sent one buyer at a time** if told that only one fits, and so tested nothing. It now fails on that.
- **`objects_unreadable` demanded that `recover` go on over an unreadable piece,** where the manual says that it refuses. It had passed because an archive mended the piece within 3 s. It now allows just that refusal, and demands the rest once the piece is mended.
- **Java's test driver threw at a balance of zero,** which failed `libraries`.
- **One reproduction of overload ignored the announced limit of 1,024 streams,** and lost its connections. With four connections for each broker, and so as many open calls, it passes.

## The last run

All of it used the release build of `b0306b9b`, but for the planted bugs, which build that commit themselves. [The runs on separate machines](the-release-loses-power.md) did too.
We had 32 cores for half an hour. Each group of tests had its own network, and was pinned. The operator's scenarios ran four or eight at a time on six cores, which proved too many.

| check | cores | outcome |
|---|---|---|
| simulation | spare time | Two of 11,000 seeds **failed**. They were spread over the six ranges, from 81,000,000 after the start of each. A release build does not check for overflow. |
| planted bugs | spare time | All 104 were caught, and all 45 controls passed. |
| 87 reproductions of old bugs, nine of them adapted to 0.5 | 8 or 2 each | None showed, and two could not be set up. One of those passed on six cores, and the other once it waited for a file that it needs. |
| three of those, on overload and pauses, seven times in all | 8 | Two always passed. The third **failed** in its fifth run, and in its seventh, which was beside a build. |
| `national_loses_power`, `depository_loses_power` | 12 | kept |
| the operator's other 122 | shared | 108 were kept, the known bug showed, and 13 **failed**. |
| `tests/upgrade/run` from 0.4 | 8 | passed |
| black box: `usual`, `overload`, `customer`, `sites`, `thefts`, `surface`, `falseroot`, `limits` | 3 to 12 | kept |
| `upgrade` | 4 | **failed** on one entry of a feed |
| `disasters` | 6, shared | **failed**, as 8 of 49,176 calls took over 5 s. A second run on its own cores was kept. |
| `national` | 8, which it saturated | **failed**: 1,200 of 224,902 copies got `overloaded`, 25 calls took over 5 s, and two requests without calls got `too_large`. All else held. It was kept on separate machines. |
| `ruin` | about 18 | **failed**: 16,652 of 987,743 copies got `overloaded`, and 17 `too_large`. All else held, over 10,127,274 transactions. |

**Not run on this build:** the black box's `archives`, `backlog`, `batches`, `bucket`, `catchup`, `chaos`, `clients`, `crosscheck`, `cuts`, `endurance`, `folders`, `halt`, `impatient`, `lies`, `markers`, `operations`, `recoveries`, `sessions`, `stranded` and `surges`, but for those in CI's sample. Their verdicts are from the earlier builds.
`wide`, `rough`, `pools`, `pruning` and `absence` have none from either check. We had planned 20,000 seeds, but each takes about 2.6 s of a core.

### What it found

[The known issues](../docs/known-issues.md) have each of these.

- **A recovery loses an acknowledged transaction in seed 2081000904.** The leader is cut off, and every archive and one of three sequencers are lost. The other two logs should have everything, yet number 3,114 goes to another transaction.
  We then printed `recover`'s report. One survivor still had a flipped bit in entry 705, and the other was whole up to entry 894, of which it knew 892 to be committed. A damaged log does not count towards a majority, so `recover` stopped at what was known to be committed.
  The loss was not silent: the report says that the end is not known, and lists the request under `left_out`. The simulation had dealt faults to two of three sequencers' disks, which is more than it means to.
  Still, a damaged entry far from a log's end need not cast doubt on that end, and `Logs::witnesses` could count such a log. That changes what a recovery trusts, and we found it too late to check such a change. Both `recover` and the simulation are as they were.
- **`recover` refuses a whole backup in seed 81000959.** It says that the backup reaches transaction 3,808, but that only 3,800 can be had without a gap. The report names no folder and its tables lag, so this seems to be the rehearsal beside the live venue. We did not trace it either.
- **Honest brokers were refused after `ruin`'s recovery.** Every disk was lost at 84,000 a second. The venue served again after 175 s, having lost the last 249 ms. The refusals that the verdict prints came from 50 s into the second load.
  We had started another test on six of its cores 12 s before, and may so have caused them. There was no time for a second run.
- **The two releases give different feeds.** A group of the venue's failed at its first member, and named a broker's account in its second. Before `activate 2`, 0.5 hides that from the broker, and its `: next` passed the entry. The gateways were then put back to 0.4, which gave it when the feed resumed. It came once, and had no legs.
- **An overload is not always answered in time, even with no other work on its cores.** The venue had three. Over plain gRPC calls the p99 was 3.8, 3.1, 2.1, 1.3, 6.1 and 2.3 s, and no call ended unknown. Beside a build it was 11.8 s, and 39,416 transactions did.
- **On busy cores, strikes come late or hit mild calls.** In `slow_rule_beside_honest_brokers`, both resolvers were on the roster, yet neither objected in 12 s. It passed on idle cores, and failed again on busy ones.
  In `slow_rule`, requests of 20 mild calls took 3 to 4 s on the resolvers, and the last was struck. Its second run passed. We first blamed a lost seat on the roster, which the log refuted, and then the compiler's low priority, for which we have no evidence.
- **`prove` exits with 1 when no gateway answers,** as it does for a false proof. That failed `commands_amid_faults` in both its runs.
- **Answers miss their 5 s on busy cores.** Pages of 20,000 entries took 5.4 to 11.4 s, which includes the client's own time. That alone failed `more_streams_than_are_kept`, `store_moved`, `store_lost_after_pruning`, `stalling_leaders`, `storm_with_pruning` and `store_lost_after_the_archives_pruned`.
  `deafened_gateway` had calls of 5.6 s, and in `disks_fill_with_no_fault` `final` took over 90 s. All but `store_lost_after_the_archives_pruned` had a second run with room, and passed it.
  Two lists of scenarios overlapped, so about twenty ran twice. Of those, `interrupted_submit`, `moments_through_faults` and `mirrors_through_faults` passed first, and then had pages of up to 17.4 s.

### Two tests that were wrong

Another model checked each change. Each changed test was run once, and passed.

- **`strikes_through_faults` knew no `too_large`,** which the manual gives to a broker whose calls have been slow. It now allows that for a new request with calls, if `fits` points at one of them.
- **`snapshots_spoilt` demanded that an older snapshot be mended,** where the manual says that only the newest is. This run was slow enough to make a second one. The first may now stay damaged once `recover` starts from a later one.

## Why more promises are broken than before

We read every limit against every promise as it is worded. That marks 2, 19, 58 and 101, which the earlier table called kept, and 115, 116 and 119, though no run contradicts them. The last run broke 44, and made 63 worse.
The aim of at most five broken, and none about lost data or a wrong answer, is missed.
