# The lead went back and forth between two sites

**Found by** a run on separate machines in three sites, with no fault.

**How it showed.** The ledgers' leader resigned with `HeirIsQuicker` in the preferred site, and its heir with `PreferredSiteIsReady` five seconds later. That happened three times in 150 s.

**Cause.** One rule went by the scores alone, and the other by the sites alone. We did not find out why that leader's score was worse. The simulation has three possible reasons.

| the preferred replica | elections before | now |
|---|---|---|
| is 6 ms from two that are neighbours | 6 in 150 s | none |
| stalls for 30 ms in every 45 | 14 in 400 s | 1 |
| stalls only while it leads | not counted | 1 in 150 s |

**Fix.** Both rules now ask one question, whether a leader is clearly worse than its heir.

- To take the lead out of a better site, the heir must also make up for the round trip between them, which every request would then make.
- A follower's five seconds begin again whenever it would be outranked as the leader.
- A resignation says whether it is for slowness. That may come with leading, so no score can clear that replica. It waits five minutes for the lead, or until it restarts.

**Tests.** `the_first_site_keeps_the_lead_if_a_trip_to_a_quicker_one_would_cost_more_than_it_saves` and the next, in [returns.rs](../../crates/platform/replicated-log/tests/log/returns.rs). It has not run on separate machines again.

**Cost.** A field in one message. After a passing slowness, the lead stays in the second site for five minutes where it was five seconds.
