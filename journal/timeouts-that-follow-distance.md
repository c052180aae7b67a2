# Timeouts that follow distance

**Problem.** The election timeout was 60 ms, wherever the replicas ran. With sequencers 70 ms apart, a candidate gave up before its votes could arrive. Every failover took two terms,
and succeeded only because each election doubles the timeout. An operator had to know to set `election_ms`.

**Options.** Each replica already measures the mean time in which a quorum answers its pings. We made the timeout at least so many of those. These are the longest stalls of commits after the leader is killed,
in simulated time, over six seeds with three and five replicas (`crates/platform/replicated-log/tests/log/distance.rs`):

| round trip | fixed 60 ms | four round trips | **two round trips** |
|---|---|---|---|
| 70 ms | 404–470 ms, 2 terms | 540–542 ms, 1 term | 396–418 ms, 1 term |
| 150 ms | 718–1,650 ms, 2–5 terms | 1,142–1,316 ms, 1 term | 836–882 ms, 1 term |
| 300 ms | 1,742–2,508 ms, 4–5 terms | 2,186–2,362 ms, 1 term | 1,624–1,756 ms, 1 term |

**Wrong guess.** We began with four, since a change of leader takes four. At 70 ms that was slower than doing nothing. The timeout is also the time in which a death is noticed, and only one round of votes has to fit into it.

**Choice.** Two. Nothing changes below 30 ms. A failover takes under six round trips, so at 70 ms it cannot fit into 200 ms.

On real processes with 70 ms injected, and the gateway half a trip from every sequencer, three failovers took one term each and held a request for 498–506 ms. On 0.4 they had taken two terms and 544–576 ms.
Those runs were not alternated. Injected delays have little jitter, and we have not tried real long links.
