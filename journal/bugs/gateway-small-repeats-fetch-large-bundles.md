# Small repeats made a gateway fetch the whole of a large bundle, each for itself

**How it showed.** In seed 4002068 a slow gateway answered nothing for 18 s. It had been sent about a thousand repeats of a small request, and the archives answered each with 121 KB.

**Cause.** To compare a repeat with its original, a gateway asks an archive for a few entries, and was given the whole bundles that hold them. A broker's lookups are bounded by the size of its requests, which says nothing of what else was in the bundle.

**Fix.** Such a lookup is now exact: the archive cuts its answer to the entries that were asked for, as the store's tables always did.
A repeat whose original was applied in several portions, or was cut into a longer piece, can still fetch up to 8,000 entries.

**Test.** `an_exact_lookup_gives_the_entries_…` in [the archive's tests](../../crates/roles/archive/tests/archive/main.rs). [The gateway's model](../../crates/roles/gateway/tests/gateway/model.rs) demands that every such lookup is exact.

**Cost.** The archive decodes the bundle, where the gateway did. The lookup has one more field.
