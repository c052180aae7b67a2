# An independent attack on `resume` and the upgrade

A tester who had written neither [epochs and floors](epochs-and-floors.md) nor [the upgrade in one stop](an-upgrade-is-one-stop.md) ran both on real processes, in a development build on four busy cores.
[The careless operator's](../tests/careless-operator/README.md) brokers traded meanwhile, and their record was held to serial execution, the exports and `audit`. [A member of the public](../tests/careless-operator/finality.py) kept asking every ledger what was final.

## What it found

No run lost an acknowledged transaction, forked the sequencers' log or gave a broker a wrong answer.

**`recover` took back final entries.** Ledgers that all answer wait only 2 s for the archives, and none runs in a recovery. So we started a ledger that `resume` had left out beside an old disk and an empty one.
`recover` called that ledger whole, though its headers reached transaction 2,484 of 9,331 that were final, and gave the new generation a lower floor. The true floor was in the store all along.

| option | verdict |
|---|---|
| `recover` compares the ledger's head with the store's floor | Chosen. It warns in a rehearsal, and refuses `--confirm`. To accept the loss, the operator moves `epochs/` away, as with any other source. |
| The ledgers wait for the archives without end | Every recovery would then need `--accept-lost-ledger-entries`, which checks nothing. |
| The floor also names the last final entry's hash | Not built, for lack of time. It changes the archives' file. |

**That check had a hole, which was [closed later](a-floor-with-a-hash.md).** A head shows only a term and an index. Old copies of the same epoch elect a leader of a higher term, and each empty slot adds an entry, so in time they pass. The third option would close it.

**The manual had a dead end.** If one ledger is lost and the others restart, they wait for the archives, which a recovery has stopped. A plain `resume` then fails at the sequencers, and `recover` pointed to `--new-ledger`. The way on was `--accept-lost-ledger-entries`, which only another page named. The manual and the refusal now do.

## What held

| [`resume`](../tests/careless-operator/epoch_scenarios.py) | |
|---|---|
| A hung replica that was left out wakes beside an old or an empty disk. Every reader has restarted, and the archives are down or emptied. | both logs |
| Two runs at once, one of them killed, while archives are killed and emptied | eight rounds, twice |
| Three become five, and all stop at once | both logs |
| Three of five start beside one of two archives, and two replicas die during the run | four rounds, twice |
| A `resume`, a recovery without the archives, another `resume`, and then the left-out ledger returns | |

| [the upgrade](../tests/careless-operator/upgrade_scenarios.py), from each of 48b8ed49, 2b2a973a and 998d44d5 |
|---|
| Killed under load, and opened from the disks |
| The same after the older `resume`, with the posters and then the archives down |
| With a gateway, a poster and a resolver still on the older release. From 0.5, an archive and a ledger too. |
| From the store and the ledgers alone |
| Killed under `market` or `depository`, and opened from the disks, or from the store onto a new ledger |

Each upgrade went on to `activate 4`. The older exports of the log, the results and the legs were the start of the new ones.

## Wrong guesses

- Our first check of finality failed everywhere. It looked for an entry's own hash, which only its child shows.
- A recovered venue had more transactions than `recover` had kept. Our step assumed a venue that stays still, and this one had clerks.

## Not tried

S3, TLS, a far site, a half-posted batch, a halted venue's upgrade, a forgotten older sequencer, shrinking a log during a `resume`, and two recoveries from two copies of the ledgers while one venue already runs.

## The refusal was undone

56caf7d6 had `recover` refuse ledgers below the store's floor. Two tests of `one_history.rs` and the scenario `all_disks_put_back` then failed, since they put every disk back and expect a plain `recover` to go on.
The refusal may well be right and those tests wrong, but nobody else had checked a replacement, so the refusal was taken out again. Until it returns, `recovered_on_a_left_out_ledger` fails too.
It should return with an option in place of moving `epochs/` away, and with a hash in the floor. [It since has](a-floor-with-a-hash.md).
