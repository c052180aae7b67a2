# A flood of listings of the keys held up payments and revocations

**How it showed.** With 56,000 revoked keys, a read-only key of the venue's listed the keys on 500 connections, and brokers' payments took up to 3.7 s. With as many in force, that key still worked at another gateway after its revocation was answered.

**Cause.** The venue's reads may take half of a resolver's time, and a read of the keys paid for each key that it found. Since [gateways are sent only those in force](ops-keys-run-out.md), it passed over the others for nothing.
And a listing needed no permit, while gateways hear of a revocation by the same read. A reader that was short of time was served at the first gateway for as long as that had anything waiting.

**Fix.** The read pays for every key ever added. The venue's read-only keys have eight listings under way at a gateway, and so have its others. A reader that is short of time is served at each gateway in turn.

**Test.** `reads_of_the_keys_pay_for_those_that_they_pass_over_too` and the one after it in [read_service.rs](../../crates/roles/resolver/src/read_service.rs), and `a_read_only_key_of_the_venues_has_only_a_few_listings_of_the_keys_under_way` in [urgent.rs](../../crates/server/api-server/src/api/urgent.rs).

**Cost.** A listing that has waited 1.5 s for its permit gets `overloaded`. Each change of keys still costs time in proportion to their number. With 60,000 in force, and a whole venue on four cores, ten changes a second kept payments within 130 ms,
but 64 callers who added keys without a pause made some take up to 0.6 s, as they did in 0.3. None was refused. That is still open: `known_issue_adding_a_key_costs_little_however_many_are_in_force`, in the same file as the first test, counts its cause.
