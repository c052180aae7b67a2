# Small repeats made a gateway fetch the whole of a large bundle, each for itself

**How it showed.** In seed 4002068 a slow gateway answered nothing for 18 s. It had been sent about a thousand repeats of a small request, and the archives answered each with 121 KB.

**Cause.** To compare a repeat with its original, a gateway asks an archive for a few entries, and was given the whole bundles that hold them. A broker's lookups are bounded by the size of its requests, which says nothing of what else was in the bundle.

**Fix.** Such a lookup is now exact: the archive cuts its answer to the entries that were asked for, as the store's tables always did.
A repeat whose original was applied in several portions, or was cut into a longer piece, could still fetch 8,000 entries. It now [counts for as much](../../crates/roles/gateway/src/duplicates.rs) against its broker's lookups.
If there is no room, one on a stream reads only as many entries as it has numbers left, and a piece is refused as `overloaded`.

**Test.** `an_exact_lookup_gives_the_entries_…` in [the archive's tests](../../crates/roles/archive/tests/archive/main.rs). [The gateway's model](../../crates/roles/gateway/tests/gateway/model.rs) demands that every such lookup is exact.
`few_repeats_at_a_time_read_ahead_…` is in [streams.rs](../../crates/roles/gateway/tests/gateway/streams.rs), and `few_small_pieces_at_a_time_…` in [ids.rs](../../crates/roles/gateway/tests/gateway/ids.rs).

**Cost.** The archive decodes the bundle, where the gateway did, so [brokers take turns](ops-repeats-crowd-out-others.md) at that. The lookup has one more field.
At one gateway a broker can have about 128 such wide reads under way, and while it has, its further repeats are `overloaded`.
