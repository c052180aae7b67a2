# An interrupted `transfer` hid its id

**Found by** an independent test of the clients, by a model.

**How it showed.** It was paid, its answer was lost, and Ctrl-C ended it in silence. The only possible repeat paid twice.

**Cause.** The library made the id, and gave it only with a failure.

**Fix.** The command makes the id, and prints it on SIGINT or SIGTERM.

**Test.** `a_transfer_that_is_interrupted_or_repeated_in_an_outage_is_in_doubt_and_gives_its_id`.

**Cost.** None.

**What failed, and what is left.** Nothing is printed on SIGKILL or SIGHUP. A script that must survive those gives `--id` from the start.
