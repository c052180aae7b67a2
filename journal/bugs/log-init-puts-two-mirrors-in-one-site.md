# `init` accepted mirrors that one site could stop

**Found by** an independent test of the log, by a model.

**How it showed.** With `--publish never --mirrors 4` in three sites, nothing became final once the first site was lost.

**Cause.** The check of the sites left out mirrors and clerks.

**Fix.** It demands that the other sites' mirrors can sign a certificate, unless all is published, and that a venue with clerks keeps one.

**Test.** `a_plan_whose_certificates_or_clerks_would_end_with_one_site_is_refused`, in [tests.rs](../../crates/server/node/src/plan/tests.rs). It failed before the fix.

**Cost.** Such a list is refused for a new venue. An existing one gets a warning.
