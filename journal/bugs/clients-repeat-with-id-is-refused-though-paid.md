# `transfer --id` called a paid request `unavailable`

**Found by** an independent test of the clients, by a model.

**How it showed.** A paid transfer was repeated while no gateway answered, and got the code of a refusal.

**Cause.** The command first reads the status, and passed that failure on as the payment's.

**Fix.** With `--id`, such a failure leaves the outcome unknown.

**Test.** `a_transfer_that_is_interrupted_or_repeated_in_an_outage_is_in_doubt_and_gives_its_id`.

**Cost.** None.
