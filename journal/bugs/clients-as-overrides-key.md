# `--as` set `--key` aside

**Found by** an independent test of the clients, by a model.

**How it showed.** With both, a command acted with the key from the cluster's file.

**Cause.** `--as` was meant to go before `KEELHAUL_KEY`, which fills the same option.

**Fix.** A key that is not the environment's is used, and must be that broker's.

**Test.** `a_key_is_not_set_aside_for_that_of_another_broker`.

**Cost.** None.
