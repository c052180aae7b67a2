# A correction changed a charge, and told nobody

**Found by** an independent test of corrections, by a model. A bit flipped in a rule's `param` in one resolver, and a broker was told a charge of 801,112,055.
`recover --correct` made it 734,003,191, listed no changed result, and left the broker's key and saved position good.

**Cause.** The replay compared only each outcome's status and amount. A charge, a group's members and the legs of level 2 are in the transaction's detail.

**Fix.** In a batch that is in doubt, the details from which legs are made are compared too. Other details are not, since 0.4 did not record them all, and they move nothing.
A header's hash of results covers no legs either. So if a batch has a false root and only the base ledger has kept it, brokers are told to reconcile from its start.

**Test.** `corrections::a_transaction_of_which_only_a_leg_changes_is_listed_and_the_brokers_are_told`, with and without the disks. The case of the base ledger has no test of its own.

**Cost.** Such a correction now voids the keys.
