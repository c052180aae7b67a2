# An auditor was told to renew its key, and then refused

**Found by** an independent test of settlement, by a model.

**How it showed.** After a recovery, an auditor's key got `recovered`, and its renewal got "the venue's keys are never renewed".

**Cause.** An auditor's key has the venue's number as its broker. The renewal, the list of renewable keys and the resolvers each looked only at that number.

**Fix.** All three ask `KeyGrant::is_renewable`.

**Test.** `an_auditors_key_is_renewed_but_a_read_only_key_of_the_venues_is_not`.

**Cost.** An older resolver refuses such a renewal, so every resolver must be upgraded before an auditor renews.
