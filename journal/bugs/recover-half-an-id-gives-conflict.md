# Two recoveries left an id on the second half of its request

**Found by** an independent test of backup and restore, by a model. The venue sent a payment and a `set_date` under one id, and a batch ended between them.
A recovery began its backup there. A second took the payment from the mirrors, without the id. A true resend then got `id_conflict`, and a lookup gave only the `set_date`.

**Cause.** A recovery writes each batch's part of an entry as a record of its own, and nothing says that one goes on from another.

**Fix.** A request loses its id if it begins a batch with a `set_date`, the transaction before it has no reference, and that batch has lost ids of the same time. Its resend and lookup get `unavailable`, as for any id of a gap.
To begin backups only between requests would not have helped those that 0.5.0 has written.

**Not mended.** The other order, in which the first half keeps the id and only the base ledger has the rest. The first half is written before the gap is seen.
That has the same root as the half request that a recovery from the base ledger can keep, and is listed with it in the known issues.

**Test.** `answers::an_id_is_not_left_on_the_part_of_its_request_that_follows_a_gap`.

**Cost.** A whole request that begins with `set_date` right after a gap can lose its id too.
