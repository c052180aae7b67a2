# One forecast for rules that conflict

## The problem

Two mechanisms walked ahead through the legs to learn what a rule would read. The [read predictor](rerunning-conflicts.md) did so for the executors, on an overlay of the state.
Lookahead did so for the resolver's own cores, on versions of each balance. The first also *repaired* its mistakes: it noted what it had sent, compared that after each new pass, and sent the
transactions again as a second kind of chunk, which every part of the dispatcher had to tell from the first. Repairs that failed were costly, so the policy needed trials and a backoff.

Neither can simply go. Lookahead alone would hold `storm-groups` to one machine's cores, and prediction alone would hold `storm` to one core.

## The choice

Both now use one [forecast](../crates/core/engine/src/forecast.rs), and repairs are gone. They date from version 0.1, when a wrong prediction meant a re-run on the resolver's one thread. Now many re-runs are done side by side.

- A forecast is made only when a chunk is sent, so the resolver that does not lead makes none.
- A prediction that fails costs nothing more, so there is no backoff.
- Predicting used to lapse every 5 s, and repairs mended the chunks that then went out without it. Now it lasts for as long as costly rules read exact balances.

These are single runs of 3 or 4 s, with 8 executors on 16 cores of a busy machine.

| | with repairs | without |
|---|---|---|
| `storm-groups` at 24,000 a second from idle: p99 of the worst second | 43 ms | 39 ms |
| the same: the rules' cost that fell on a resolver | 0.04% | 0.3% |
| `storm-groups`, capacity | 52,500 | 57,400 |
| `market` with a fifth of the bonds in conflict, at 40,000 from idle: p99 | 127 ms, with refusals | 42 ms |
| the same, capacity | 81,300 | 71,000 |

The last row is worse. The resolver ran under 0.1% of the rules in both, and the executors took 15% longer for a transaction, so we put it down to the machine.
On a quiet machine `storm` made 14,300 to 14,700 a second in three runs, against 14,100 to 15,200, with 1.04 executions a transaction against 1.07.

## What it costs

The chunks that are out when the first conflict is seen have no predictions, and their rules now run again on the resolver. In the simulator, where 800 transactions go out at once, that is 7% of the rules' cost
in a run of 10,000, where repairs kept it under 5%. After that it is under 2%. A rule that often denies makes more wrong predictions, and that is not measured.
