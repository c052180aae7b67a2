# The independent check of 0.5's redesign

A model that wrote none of the product did this. [The promises](../tests/black-box/promises.md) says what holds now.

## The problem

The state's layout, the commitment, checkpoints, the port, admission and the rules' cache had all been replaced, and none had met a fault from outside.
No scenario made a batched call, read a page of an account or gave `recover --folders`, so the black box got `batches` and `folders`.
It records each answer of a batch as a call of its own, so every older claim applies to it.

## The runs

All had their default seeds, on at most 12 cores. On the first two builds, up to five venues shared those with compilers.

| build | kept | failed |
|---|---|---|
| a working build, shortly before `d2d106be` | `batches`, `folders`, `disasters`, `archives`, `surface` | `limits`, `upgrade` |
| `d2d106be` | `batches`, `backlog` and its 48 forgeries, `clients`, `sessions`, `bucket`, `impatient`, `thefts`, `limits`, `stranded` | `usual`, `wide`, `endurance`, `overload`, `upgrade`, `sites` |
| `00f03ea6`, the last | `batches`, `clients`, `crosscheck`, `sites`, `archives`, `disasters`, `folders`, `upgrade`, `falseroot`, `overload` (by itself); the operator's `old_copies_beside_a_log_that_lags` and `second_disaster_on_other_machines` | none |

On the last two builds, `national` with 2,000,000 accounts at 20,000 a second equalled serial execution after six kills and a restart, over 3.4 million transactions.
It was not carried: its p99 was 0.2 to 11 s, mostly beside other venues, and `d2d106be` was often seconds late while it refused nothing.

## What it found

No wrong result or root, no second payment, and no loss but a disaster's last moments.

- **An overload of HTTP/1.1 leaves calls unanswered.** The venue had three cores, and `bench` offered `market-heavy` at 60,000 a second from five others. On the last build, 713 of 356,586 transactions got neither a result nor a refusal. gRPC answered all. This is open.
- **The 5 s are missed on full cores.** That alone failed `usual` (25 of 87,029 calls, up to 5.7 s), `wide` (4 of 136,392), `endurance` (91 of 337,401, up to 7.2 s) and `overload` (645 of 110,260, up to 7.7 s).
  A write is given up after 4.6 s, which leaves little margin. The times are the client's, which was starved too. Only `overload` was repeated with room.
- **Two connections were closed with no answer** by running gateways, in that run of `endurance`. We did not find why.
- **The switch came later than its page said:** after the log's entry, and not at the transaction. So a failed group in the very request that raised the level was shown to a later broker. The page now says so. `upgrade` still judges by the transaction, and can fail on this.

## Where the check was wrong

- `limits` held gateways to their old numbers of connections. It now demands that one with 20,000 files keeps 14,900 of a broker's, and closes some of 16,104. The limits for 57,400 files are not checked.
- `upgrade` demanded 0.5's views of a gateway of 0.4, which shows whole groups, and of failed transactions from before the switch. It now allows those two, and no longer excuses any later sighting.
  The record of `d2d106be` was judged again, and kept. The first run, on two cores, also had 4,406 late answers; the late submissions and queries all came from gateways of 0.4.
- In `sites`, three paused nodes ended. We first suspected them. But the shell that had put the check in the background exited during that pause, and a paused `sleep` dies of SIGHUP in the same way.
  That may also explain [the earlier two gateways](independent-check-of-0.5.md). Keep that shell alive.
