# Proofs were refused after an executor died

**Found by** an independent test on real processes, by a model. Some seconds after the death, proofs got `unavailable`: "the batch has no header yet".

**Cause.** A proof took the roots from one lookup and the header from a second, which any archive might answer. Since each archive hashes a lone executor's shard by itself, they finish that batch at different moments.
A slower one holds such a question back only once it has heard that another is further, and until then says that there is no header.

**Fix.** The roots come with their header, from the one archive that has both. A lookup and the refusal went. Asking again, or pinning the second lookup to the same archive, would have kept both, and that archive may die in between.

**Test.** The refusal no longer exists. `the_last_roots_come_back_after_a_restart` checks the header, and the simulation verifies every proof against it.
