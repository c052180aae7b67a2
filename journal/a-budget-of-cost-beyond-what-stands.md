# A budget of cost beyond what stands

**The problem.** If a resolver dies as a rule turns slow, [nothing can be struck](stalls-that-no-strike-ends.md), and the venue stalls for minutes.

## No bound without a strike

What is in the log and is not struck must run. One request may make 2,048 calls, each may take 120 ms at the default `cost_max`, and a rule can turn slow on the state at its turn.
So a gateway could bound the stall to 5 s only by allowing 41 calls in flight for the whole venue, which would refuse honest baskets. Before `activate 2` there is no other way, since 0.4 knows no strike.

## What we built

[The experiment](../experiments/striking-alone/README.md) lets the survivor strike alone. A call's cost is a function of the log. Each life promises to show nothing after 2²⁸ units beyond the last entry that stands, which is at most 3.2 s of calls.
A survivor that has counted more knows that nobody has answered the request under way.

We had expected such a budget to cap throughput. It need not: a resolver executes on, holds back its results and reads, and asks for a `Stand`. The promise is in the life's nonce, so no format changes.

| check | result |
|---|---|
| the script with a dead resolver | It passed twice. |
| 60 simulated seeds with strikes, and the resolver's tests of failover | All passed. |
| an honest request of 600 calls that each cost 1,900,000, and two sequencers killed 40 ms later | It got `outcome_unknown`, and a query with `min_seq` got `unavailable`, in two runs of two. Without the change both succeeded twice. |

**We left it out.** Queries with `min_seq` are promised without a majority, but the only state is then one that may not be shown. By calculation, `market-heavy` at 80,000 a second passes the budget every 2 ms.
So it would nearly always be in that state, and its results would wait for a second commit. That takes only honest use and an ordinary fault, while the stall takes a hostile rule in the second of a death.

To finish it, a resolver must be able to undo all that it holds back, across entries and the venue's operations. A new kind of roster, which lets nothing stand, would also have to cover a restart of both.

## What we kept

[A resolver that rejoins](bugs/exec-rejoining-lets-slow-calls-stand.md) now gives the other time to strike.

## Strikes on busy cores

These are single runs on four cores, with one request of 2,000 slow calls.

| busy loops beside the venue | stall | processor time of each resolver | of each executor |
|--:|--:|--:|--:|
| 8 | 1.2 s | 0.3 s | 0.3-0.6 s |
| 24 | 5.6 s | 0.5 s | 0.8-1.3 s |

So the processor time before a strike grows little, and starvation stretches it. To go by the clock would strike honest requests on a starved machine. We did not reproduce the strike of mild calls.

Gateways refuse what has waited 1.3 s, so such a stall gets honest requests refused. With three `sleeper` attackers at 8,000 a second on four cores, 9,370 transactions were missed in one run and none in another.
In the first, a second passed between the last objection and the strike, which led us to [a needless step](bugs/exec-a-ruling-lets-another-slow-step-run.md). We did not run 40,000 a second.

## A listing's pause

We went through the options for [the call that is made again in place](bugs/exec-others-dry-runs-stop-a-brokers-reads.md), and built none. To give the call all its earlier answers from one moment would serve a rule that always asks the same.
A hostile one asks what the last answer suggests, so it takes a snapshot of the whole state, which the state cannot give.
