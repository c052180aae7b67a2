# A resolver that restarted after a strike gave an acknowledged number to another payment

**Found by** an independent test of execution, by a model. A review of the code had named it as a lead.

**How it showed.** A request on one of the venue's streams was struck, and its sender used the same numbers for `set_feature_level`. A broker then used level 2. One resolver restarted and read all that from the log.
Valid requests got `unauthenticated`, the resolvers numbered differently, and gateways stopped with "the log gave out sequence number 813 twice".

**Cause.** A resolver admits entries in rounds, and obeys rulings between rounds. The running one had met the strike before the raise. The restarted one admitted all in one round, so the raise was a repeat, and
the broker's requests were overwritten with `Unauthorized`. Obeying the strike then numbered the entries again, but what was overwritten was gone. So a block depended on the size of the rounds.

**Fix.** [`Admission::admit`](../../crates/core/sequencing/src/admission.rs) authorizes, numbers and follows the level, and destroys nothing: the key proofs and the refused requests stay beside the entry until it is a block.
Intake, copied blocks, renumbering and `recover` all call it. The pieces from which each had built its own version are no longer public.

**What would not have done.** Ending a round at a `Strike` mends only this order of events: in [the other](exec-strike-loses-the-feature-level.md) the raise comes before the strike. Recomputing the level mends only that one.
Keeping the level in the registry would have changed the checkpoints' format for something that the state already holds, so each waiting entry remembers the level before it.
One trap on the way: authorizing again must leave `Struck` alone, but a gateway could put that marker in a bundle itself. It becomes `Unauthorized` once, as the entry leaves the log.

**Test.** [`what_is_admitted_depends_on_the_log_alone`](../../crates/roles/resolver/src/pipeline/tests.rs) draws 500 logs with strikes, keys, colliding streams and raises. Resolvers read each in rounds of
several sizes, and partly from blocks. All must make the blocks of a reader that knows the strikes beforehand, as `recover` does.

**Cost.** A waiting request keeps its proof, some 50 bytes. A resolver that copies blocks decodes their transactions twice. No format changed.
