# The venue's fails lacked its own reference

**Found by** two independent tests, of a back office's weeks and of the clients' record, each by a model.

**How it showed.** If a broker gave the first half of an instruction and the venue the second, the venue's fail had no `reference`.

**Cause.** To spare lookups, the venue's reference was sought only where it had made the instruction.

**Fix.** It is also sought for every matched one, since the row does not say who matched it.

**Test.** `the_venue_sees_its_own_reference_whichever_half_it_gave`, in [the tests of reports](../../crates/cli/tests/api/closes/reports.rs).

**Cost.** The venue's list now pays for a lookup of each matched instruction, as a broker's always has. That was not measured. A broker's report with 190,000 fails [took 3 to 7 s](../reasons-at-the-close.md#what-it-costs).
