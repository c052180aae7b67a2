# Lookups denied what a recovery had taken from the base ledger

**How it showed.** An id that had paid got 200 with no entries, and a used number of a stream got 404. A lookup or a resend of another made the archives call an intact file damaged, and refill from the store, again and again.

**Cause.** All three took it for granted that a reference which the registry or the index knows is also on an entry. After a gap it is not.

**Fix.** An archive calls a file damaged only if it fails its checksums. A reference that was or may have been applied, and that no entry has, gets `unavailable`. A resend of such numbers gets `already_applied`.

**Test.** `a_reference_from_a_gap_is_not_denied_and_to_ask_for_it_harms_no_archive` in [the tests of a recovered venue's answers](../../crates/cli/tests/operations/recovery/answers.rs).

**Cost.** None.
