# Why a rule said no, and trying a transaction

## The problem

A broker got `rule_denied` or `rule_failed` and nothing else, and could find out only by sending more transactions.

## One reason on every resolver

A reason is not on the base ledger, but it is in a block, and every resolver must make the same block. One may run a rule as native code while the other interprets it. Native code pays for a basic block on entry and
reports running out of fuel, running out of frames and `unreachable` all as one trap, which did not matter while every failure was the same.

| option | why, or why not |
|---|---|
| Have the interpreter run every failed call again. | Exact, but an endless loop would take an interpreter's time as well, and that is the commonest way for a rule to hold up the venue. |
| Tell all causes apart in native code. | Two tables of traps that must agree for ever, in every corner. |
| **Native code names only the end of its fuel, and the interpreter runs any other failure again.** | The fuel has a trap of its own, a conversion of a float, which no rule can make. |

The two can still differ when a trap lies in the very block in which the fuel ends. So the interpreter, too, blames the cost if the straight code after a trap would have used up the rest.
A test moves `cost_max` across such traps one unit at a time, and the differential tests now compare causes.

## Where a dry run runs

Only a resolver has the exact state. An executor's is a little old and spread over shards, so the answer would not be that of any one moment. So a dry run is a read, on an overlay of the exact state.

Execution stands still meanwhile. A dry run is therefore cut off once it has taken both 20 ms and twice the highest `cost_max`. A failed call counts as all of `cost_max`, so at first two early traps used up a dry run. It now counts by its time. Its measured time counts against its broker's sixteenth of the resolver. A large basket with costly rules cannot be tried whole.
A rule that is as slow as its cost allows can still hold a resolver for some hundreds of milliseconds in this way, a sixteenth of the time. That figure is reckoned, not measured.
