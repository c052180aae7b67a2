# Striking slow requests

**The problem.** One request of 200 calls to a rule that had turned slow held another broker's payment for 36 s. Nothing before the log can tell: a rule can turn slow on the state at its turn,
and a unit of cost takes from 0.11 to 12 ns. [An earlier attempt](admission-by-measurement.md#a-hostile-rule) forked when a resolver restarted. [The design](../crates/roles/resolver/README.md#striking-slow-requests) is in the docs.

## The options

Only the last was built. The others were reasoned.

| option | verdict |
|---|---|
| Keep the numbers, and put a failing transaction in each slow one's place | No undoing and no renumbering. But an id would stand for transactions that its broker never sent. |
| Cut the request where execution stands | No undoing, but a request is promised to be sequenced whole. |
| An entry over a budget of cost waits for a logged verdict | No roster, and one resolver could strike alone. But a budget that bounds a hostile rule is 5 ms of honest ones, so most entries of `market-heavy` would wait for a second commit. |
| Log each objection, and keep the roster in the registry | Every reader must judge a strike, so checkpoints and annexes need the roster. Voiding whole entries also makes gateways propose the innocent again. |
| **Objections between resolvers, and a conditional append** | The leader keeps one index. A strike lists its requests, so readers only obey, and whom to blame is free to change. |

Its price is that a resolver which dies during a stall may have answered anything, so that stall is not cut. With the limit on calls in flight gone, such a stall is longer than it was.

## The checks

[The model](../tests/strike-model/model.py) holds in 822,160 states with two requests, two lives and two rulings, in 183,492 with three requests and one ruling, and in 1,800,788 with three lives and one request.
It forks without each of nine conditions. It has no reads of the registry and no change of leader, and we ran no larger size.

In the simulation, 60 seeds struck 1,583 requests, with 636 faults during objections. Of 13 planted bugs, at most 25 seeds caught ten. They missed a block that overtakes its strike, and did not find a lapsed objection or a stale ruling in the time that we gave them.
All but the one in `recover` now name a test that is played by hand, though we have not yet run the patches against those.

On processes, `market-heavy` ran on two cores beside six busy loops, with executors and resolvers paused in turn (`benchmarks/starved.sh`). Most of it was refused for overload, and nobody objected to anything.

## What we got wrong

- **A second of patience.** Five `sleeper` attackers on a busy machine were never struck. Eight workers each ran a hostile call, a step took about a second, and each resolver gave up before the other had heard it. Neither tried again.
  The model checks only safety, and simulated calls take no time, so only processes showed it. Objections now last 3 s and are repeated, and slow calls are not run side by side. The longest wait was then 692 ms, and nothing was missed, in one run of a debug build.
- **A group is one step.** Sixteen hostile calls take 3 s. A transaction is now deferred between its calls, and goes on from their traces.
- **Deleting vetting outright** left a venue from 0.4 with no defence before `activate 2`. It now ends at the switch.
- **A plain limit on time** would strike a large honest broker whenever the executors fail, since the resolver then runs seconds of its ordinary calls. What makes a stall is calls that are dearer than the gateway expected, so that is what is counted.

## Five brokers with ordinary rules

**The target of a p99 of 100 ms is not shown.** These are the others' waits under `benchmarks/attacks.sh ATTACK --attackers 5`, old and new in turn, but only once each. The venue, the load and the attackers shared nine cores of a busy machine.
The new build was less optimised, and lacked the longer patience.

| attack | p99 before, ms | p99 after, ms | longest after, ms | missed before, after |
|---|--:|--:|--:|--:|
| `chain` | 938 | 393 | 664 | 0, 0 |
| `costly-groups` | 1,843 | 289 | 434 | 114, 0 |
| `two-faced` | over 5,000 | 309 | 473 | 619, 0 |
| `turncoat` | 350 | 198 | 287 | 0, 0 |
| `decoy` | 573 | **897** | 1,180 | 0, 0 |

`turncoat` and `decoy` were not struck, so those two rows are noise, or the effect of the deleted limit. We did not measure by itself what foreseeing a debt gains.
`last-leg` and `not-permitted` cost little more than a new broker is allowed, and their first requests look like honest baskets. To go further, we would cap a new broker's first request, count calls that executors run in vain, and have executors drop a struck request's chunks.

## The ordinary path

It gains a copy of the registry for each 32 MiB of blocks, the old value of each write that is no leg, two readings of the clock for each call that runs on the resolver, and four small entries a second.
A read may wait for the end of a request. We did not time that.

What this costs is **not settled**. In `thread_costs`, on `national` with 300,000 accounts and no rules, a transaction took 963, 932 and 1,097 ns of processor time before, and 1,079, 934 and 1,533 after.
In eight more pairs, run two at a time on a busier machine, the new build took from 0.88 to 1.23 times as long, with a median of 0.99. It needs a quiet machine, and a run with rules.
