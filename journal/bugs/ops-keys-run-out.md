# Daily keys use up the venue's keys in eleven months

**How it showed.** After 65,536 keys had been added and had all expired, a new one was `forbidden`. So the venue could neither replace its own key nor revoke it.

**Cause.** Gateways were sent every key that was ever added in one message, so the limit counted those that had expired or were revoked. Nearby, a repeat of the request that added a key set its expiry anew, even after it had passed.

**Fix.** The limit is on the keys in force, and gateways are sent only those, the 1,024 that expired last, and the revocations of first keys. A venue with one lasting key always has room for a second. A key keeps the terms that it was first added with, and a recovery takes them from `keys/`.

The registry still forgets no key. A repeat gets its expiry from the gateway that takes it, so nothing but the key's id shows that it is one. And a recovery counts the revocations by their ids.

**Test.** `only_the_keys_in_force_take_room` and the three after it in [the tests of a long life](../../crates/core/sequencing/tests/years.rs).

**Cost.** Each key ever added stays in the memory of resolvers and archives, about 7 MB a year at 200 keys a day, and as an object in `keys/`, which archives list at each change and `recover` reads whole. A key that expired long ago is not listed, and is refused as unknown. No format has changed.
A resolver looks at every key ever added for each change or listing, on its own thread, and [pays for that](ops-key-listings-hold-up-payments.md) from the venue's time for reads.
