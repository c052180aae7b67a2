# The main job at level 4

**The problem.** The fixes since 998d44d5 and feature level 4 had been tested by those who wrote them. The independent check knew only level 1 under load, could not hash keyed rows, and had been stopped after 18 minutes on 10,000,000 transactions.
Its author read no execution code.

## The model

It was written from [the level's page](../docs/reference/level-4.md) and [the rows'](../docs/reference/state-root.md#keyed-rows), and gave the vectors' files and both documented roots at the first try. It pays from a plain list of every holder, and adds up a claim coupon by coupon, where the engine does neither.
Two pages were too thin: a day's statement ends at its `close_day`, and no broker sees a `pay_holders` that failed.

## Why the check was slow

This was reasoned from its code, and not profiled. One thread ran every rule, only to leave 40 copies of the state. Each copy held all 3,000,000 accounts, and hashed them from nothing.

| option | outcome |
|---|---|
| Give the bonds no rules, or rules whose meaning the model knows | Not tried. It would no longer be the main job. |
| Judge by `keelhaul replay` | Not tried. It shares the engine's code. |
| Let the first model take the log's word for failures and charges, and have the parallel ones run the rules | Chosen. The first false entry still meets a model whose state is right. A forgery that misleads the first model is caught by the roots. |

Copies now share accounts until one changes, and only the first model hashes. The verdict on 10,042,272 transactions took 206 s, on about ten cores, and about 12 GB.

## The figures

    ONLY=mainjob tests/black-box/run target/release/keelhaul

One run, of a release build of **8b109a70**, with the check of f8ff5f8f. All 23 nodes and the check shared a machine of 32 cores with other work: its load was 37, with 0.2% stolen and 45% idle. So the waits are no benchmark.

| | |
|---|---|
| load | twice 60 s of about 84,000 a second, over 3,000,000 accounts, with TLS and slots of 12 s |
| level 4 | 2,008 bonds tracked, 400 coupons, 827,607 payouts, 109 claims, 8 closed days |
| faults | 26 kills of one node, the loss of every sequencer's and archive's disk, and at last a kill of all |
| the disaster | It lost 78,160 transactions, of the last 923 ms. The brokers had their keys again 169 s after it, and then sent their last 10 s again. |
| safety | Every result, leg and read was the model's, and so were all 104 roots. Nothing was applied twice. |
| waits with no fault | p50 14 ms, p99 101, p99.9 184, longest 247; 99.97% within 200 ms, and none refused |
| waits amid kills | p50 12 ms, p99 383, p99.9 561, longest 764; 92.10% of those answered within 200 ms |
| **refused** | **197,765 transactions, or 2%,** as `overloaded` by all three gateways |

The refusals all came within 21 s of the second load. They began 2 s after an archive was started again, and a poster, a ledger, a sequencer and a resolver were killed meanwhile. The first load's kills caused none. The cause was not looked for, and it is not known whether 998d44d5 does the same.
So the run's verdict is *broken*, by service alone. Only 711,041 transactions had their bodies published by the end, so `audit` checked those, and the model checked all by their headers. This run did not read the store's tables. The scenario now does.

## The other runs

These were development builds on four busy cores, unless it says otherwise.

| scenario | build | outcome |
|---|---|---|
| `smalljob` | the release | all kept, and all 37 forgeries caught |
| `chaos`, 8 rounds; `recoveries`, 1 | b99a8174 | 3,900,000 transactions at a load of up to 450. Every result and root agreed. 24,000 answers were late, and in each an archive took over two minutes to become healthy. `recoveries` found the leak. |
| `upgrade` | 998d44d5 to fc0f690b | 885,000 transactions. All kept, but that one answer took 5.1 s. |
| `crosscheck` | fc0f690b | 2,200,000 transactions at a load of up to 490. It showed the leak again. 51,000 answers were late, and an archive took over two minutes. |
| `recoveries`, 1 round | e50345f3 | 1,000,000 transactions at that load, with no leak. 38,000 answers were late, and an archive took over two minutes. |
| `surface`, `falseroot`, `halt` | e50345f3 | all kept, with the scene that is described below |
| the operator's `file_that_is_closed`, `every_folder_missing`, `resumed_without_one`, `keys_and_feeds_after_lost_tails` | e50345f3 | kept |
| its `interrupted_submit`, `file_mended_or_grown`, `level_2_through_faults`, `clerks_through_faults` | e50345f3 | At a load of over 300, large pages of the log took 5 to 11 s. Nothing else failed. |

## What it found

- **A leak.** A transfer of the venue's that failed as `day_closed` was shown to the broker who got one of its accounts only later. `recoveries` found it, and a11264b6 mends it. A script then found eleven more operations of a closed day rightly hidden.
- **`stream_diverged` stays 0** after an upheld false body and a restart, since readers stop at the verdict's last good height. That is by design, so `surface` and `halt` failed by an outdated scene. They now pause the referee, and every archive shows the metric before the verdict, both running and restarted.

The check had four faults of its own. It asked the Python client only for assets below 100. It judged `too_large` by the usual cast's assets, also in a market: the main job's 10 such answers passed once that was mended. It did not know that a statement of a day to come is `not_found`.
And its loss of power wrote rubbish after a log's last byte that was not zero, which destroyed a synced entry that ended in zeros. In one venue's files that was 2 or 23 bytes too early in 16 of the 24 that ended in zeros.

## A second run

A release build of a18b7dec, at a load of 225 with 0.4% stolen, beside other venues on the same disk. All 10,138,100 transactions were the model's, and the disaster lost the last 190 ms. With no fault p99 was 28 ms, and amid kills 594.
Nothing was `overloaded` this time. But 75,505 transactions were given up, the first of them as `unavailable` in a stall of about 1.5 s just after a ledger's restart. The cause was not looked for. So the verdict is again *broken*, by service alone.
