# Others' slow dry runs stopped a broker's reads, and a listing paused a resolver

**Found by** an independent test of the core, by a model. Beside ten brokers' slow dry runs, a plain query took 4 s or got `unavailable`.

**Cause.** The resolver's thread waited 0.5 ms in each turn for every call on the sideline, even one that only queued. It charged that to the broker and to its gateway, whose other reads were then dropped.

**Fix.** A dry run takes no turn until its call has a question or has ended. It also waits once its gateway has used half of its burst, so that calls in place cannot use up the rest.

A listing of instructions ran each rule in place, which [paused the resolver](exec-dry-run-stops-a-resolver.md) for a whole call. It now takes passes too, with a sideline of its own.
On the dry runs' thread, their queue would have delayed honest listings.

**Test.** The last three in [the reads' tests](../../crates/roles/resolver/src/read_service/tests.rs). In the script the longest query fell from 4.0 s to under 0.05 s.

**Cost.** Listings may use one more core. A call's question may wait 0.5 ms for its answer.

**What remains.** Dry runs of [slow rules](exec-others-listings-hold-up-a-brokers-instructions.md) still queue behind each other. And if what a listed instruction's rule read has changed by the end of the call, it is made again in place.
To show the stale verdict would give a status that may never have been true, and to try again might never end.
