# Unread lookups passed the limit of memory

**Found by** an independent test of the gateway's bounds on memory, by a model. It was a regression from [showing lookups lazily](gateway-lookup-by-id-stops-gateway.md), and was never released.

**How it showed.** One request funded a million accounts, which belonged to two brokers in turn. 100 unread lookups of its id took 1,244 MiB, and none was refused.

**Cause.** A lookup holds its stretches until its client has read them. A stretch's weight left out its list of who carries each account, at 12 bytes for each run of accounts.

**Fix.** The weight counts that list, and the lists of which entries each broker sees, which were left out too. The feeds' cache goes by the same weight.

**Test.** `an_unread_lookup_is_charged_for_the_brokers_of_its_accounts`.

**Cost.** The feeds' cache keeps fewer entries, by the memory that these lists take. They also count toward a lookup's 192 MiB.
