# The independent check of 0.5's recovery

A model that wrote none of the product did this, from the documents and the public interface. [The promises](../tests/black-box/promises.md) says what holds now,
and [the record](../benchmarks/results/independent-check/c2baae50.txt) has each run, the failed ones too.

## The problem

Recovery, the log's roster and what brokers see had all been redesigned, and the outside checks knew none of it. Nobody had followed a market at its full rate through the loss of every disk.
So the operator got twelve scenarios, and the customer a `disaster`. We chose the customer for that since it keeps only digests, and replays segments side by side.

## What it found

- **A loss that `recover` denied.** The black box's second disaster lost two sequencers of three, and the report said "Nothing is lost". The folders that the first recovery had written were still in the operator's folder, and counted as survivors.
  That run lost nothing, and failed only because its brokers could not renew keys that were never voided. With a survivor that lagged, 526 acknowledged transactions vanished and no broker would have been told.
  It is [mended](a-true-prefix.md#old-copies-are-no-witnesses). No older scenario of the operator's showed it, because none held the report's `may_have_lost` to the truth.
- **A needless refusal.** One bad sector in an old file of the index stopped a recovery that had a whole backup. Mended.
- **A referee that stayed unhealthy after a halt.** Its fix was already on the way.
- **A small leak, which is open.** A broker was shown a failed group of the venue's, because an account in it was opened for that broker 18,000 transactions later.
  The black box has always tolerated such a sighting. It failed only since it now works out each broker's part of a group.
- **Two gateways that ended while they were paused,** once. We did not find who sent the signal. The same scenario passed on the next build, which explains nothing.

## The main job

`market` over 3,000,000 accounts for 29 s, with a twentieth more from the customer's own brokers. Then every disk is lost. After `recover`, 206 brokers renew their keys and send their last 10 s again, and the load runs for 30 s more.

| build | a second | slots | cores, with the load | transactions | acknowledgements lost | copies refused as `overloaded` | equal to serial execution, and nothing twice |
|---|---|---|---|---|---|---|---|
| `d5d0ec59` | 80,000 | 12 s | 18 | 5,057,254 | 0.51 s | 0 | yes |
| `c2baae50` | 80,000 | 12 s | 12 | 4,862,246 | 0.51 s | **17,166** | yes |
| `c2baae50` | 40,000 | 2 s | 12 | 2,545,746 | 0.11 s | 0 | yes |

The second run failed by its refusals, which came before the disaster as well as after it. We take them for a lack of cores, but did not run the two builds on the same ones, and the dispatcher had changed between them.
In both runs at the full rate the gateways answered again after 67 s. The audit had reached only about 700,000 transactions, since the ledger lags. The rest is held to `replay` and the anchored roots.

With slots of 12 s, by the time the brokers resend, the ids of their lost requests have expired, so those get new ones. Sending a lost request again under its own id is left to the operator's scenarios.

## Our own mistakes

- The judge of `disaster` took a request that was acknowledged and then lost for one that was refused, so the first run printed `BROKEN`. We mended the judge, added a bound of 4 s on the loss, and judged the same record again.
- The thief's scenario sent a stale append again and again, and the operator's judge did not expect `reserved` at level 2.
- `recovered_from_any_losses` must now allow a refusal for an unreadable object. Our first version took `recover`'s own word that there was a gap, which a review found weaker than before.

## The main job again, with more cores

On 12 cores beside other work, `c2baae50` had refused copies at 80,000 a second. On 18 cores of its own, with 60 s of load on each side of the disaster, it refused none.
The log had 10,101,400 transactions, and the judge found nothing broken in any of its 22 claims. A time limit of 7 minutes then ended the run before the judge had tried its falsified records and given its last verdict.
