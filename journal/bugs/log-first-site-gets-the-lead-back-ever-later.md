# The first site got the lead back ever later

**Found by** an independent test of the log, by a model.

**How it showed.** It took 5, 10 and 20 s after three restarts.

**Cause.** The delay doubled at each handover, and nothing reset it.

**Fix.** A replica that is elected 10 s or more after its last handover begins again from 5 s.

**Test.** `the_first_site_waits_longer_for_the_lead_only_while_it_cannot_keep_it`, in [returns.rs](../../crates/platform/replicated-log/tests/log/returns.rs). It failed before the fix.

**Cost.** A first site that fails every 10 s or more gets the lead each time.
