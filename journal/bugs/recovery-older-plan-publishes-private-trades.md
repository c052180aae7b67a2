# A recovery from an older plan published a private venue's trades

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The plan was backed up at the founding, and the venue later went to `--mirrors 3 --publish never`. `recover` with that backup exited with 0, and 8,000 new transfers put 31,000 bytes on the public ledger, against 700 to 1,700 before. If the venue had died while trading, `recover` called the signing key stolen, and advised disowning true batches.

**Cause.** Only the plan kept the mode. And `recover` looked only at certificates after the last vouched entry, and took any for a thief's.

**Fix.** `init` and `up` record the mode in the store, as `plan/publish`. A plan that would publish more is refused by `recover`, and by `init` and `up` unless they are given `--publish`. A damaged record counts as `never`. Apart from that, a certificate that the archives have vouched for shows a plan without mirrors to be old, which covers a store that has no record yet.

**Not chosen.** The ledger alone cannot tell `overflow` from `never`, and `--new-ledger` has none. Adopting the store's mode unasked would need the mirrors' places and keys, which an old plan lacks.

**Tests.** `a_plan_from_before_publish_never_publishes_nothing_unless_it_is_told_to` and `certificates_that_the_archives_accepted_show_a_plan_without_mirrors_to_be_old_and_no_key_to_be_stolen`.

**Cost.** One object, and a few listings in each `init` and `up`. A store from an earlier release gets its record at the next of those. An older plan still brings back its own `--set` options and machines without a word.
