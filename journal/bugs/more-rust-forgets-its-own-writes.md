# The Rust client forgot its own writes

**Found by** an independent test that followed other tests' leads, by a model.

**How it showed.** After a take-over, an old gateway woke, and a query gave the balance from before a payment.

**Cause.** Any other generation's name, even on a session that merely opened, reset the highest number that the client had seen.

**Fix.** That is reset only after `replace_key`, since a recovery that loses numbers voids the keys. Otherwise a session's generation counts only once it brings results.

**Test.** `another_generations_name_makes_a_client_forget_its_writes_only_with_a_new_key`.

**Cost.** None.
