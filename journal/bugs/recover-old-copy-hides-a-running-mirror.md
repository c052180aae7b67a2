# An old copy of a mirror's folder kept `recover` from asking that mirror

**Found by** an independent test of the operator's tools, by a model. With old copies under the venue's folder, `recover` reported a gap, though the running mirrors had every body.

**Cause.** It connected only to mirrors of which it had found no folder.

**Fix.** It asks every mirror, and reads every folder too. Each body is checked against its header, so more sources can do no harm.

**Test.** `mirrors::a_private_venue_serves_bodies_only_to_auditors_and_is_rebuilt_from_a_mirror_that_runs_elsewhere` now has such a copy.

**Cost.** One attempt to connect for each mirror whose folder is there.
