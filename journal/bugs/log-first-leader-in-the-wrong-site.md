# A venue could begin with its leader in the second site

**How it showed.** In the simulation's test of three sites, the first leader was in the second, though all were up. Other repairs had shifted the run's random delays. The lead would have been handed over after 5 s.

**Cause.** Replicas take turns to campaign by their sites, but each counts from when it joined. At a cold start they join when their witnesses have answered, and the turns are far shorter than that varies.

**Fix.** A replica outside the preferred site waits 200 ms longer for its first campaign. That no longer counts once it has heard a leader, or work is waiting for one.

**Test.** `the_other_sites_serve_through_the_loss_and_return_of_one_and_the_first_gets_the_lead_back` in [partial_failures.rs](../../crates/testing/sim-cluster/tests/partial_failures.rs), unchanged.

**Cost.** A cold start without the preferred site takes 200 ms longer.
