# A mirror could not give the public a large body

**Found by** an independent test of settlement, by a model.

**How it showed.** For a body of over 64 MiB, the public got 200 and then no byte.

**Cause.** The answer was one piece, beyond the port's budget for strangers.

**Fix.** The file is checked whole, and then read again a MiB at a time as the client takes it. Cutting the body in memory into pieces would have hidden it from the budget, so each slow stranger could have held a gigabyte. The last piece is withheld if the file changed meanwhile.

**Test.** `the_public_gets_a_body_that_is_larger_than_its_budget_at_the_port`, in [mirrors.rs](../../crates/cli/tests/settlement/mirrors.rs). It failed before the fix.

**Cost.** Each body that is served is read, decompressed and hashed twice.
