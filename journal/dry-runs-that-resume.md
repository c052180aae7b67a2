# Dry runs that resume

## The problem

A dry run's results must come from one state, and a resolver has only the present one. So each turn made the whole dry run again, which for 24,000 transfers during an event held the thread for 0.1 s or more.
[Payments waited for seconds](bugs/exec-dry-runs-delay-others-payments.md). The least that this could take is one pass, in slices of a millisecond or two.

## Options

| option | what came of it |
|---|---|
| Count repeated passes against the dry run. | Built earlier. It [refused honest ones](bugs/core-dry-run-within-its-limits-is-refused.md). |
| Only bound the share of the thread. | Not built alone. Fourteen passes for each of two brokers would miss the deadline, and each would still stop payments. |
| Go through it in slices on the moving state to learn its keys, copy those at one moment, and run on the copy. | Not built. Clearing asserts what any one state has, such as that a cycle outlasts its orders, and a release aborts on a panic. So no transaction may see a mix of states, and one that misses the copy halfway has no way out. |
| Have the state keep what each write replaces while a dry run is under way. | Not built. It alone would never start again, but it needs a hook in every path of writes, on all workers. |
| **Keep the overlay between turns with all that it has read, check that at each turn, and bound the share.** | Chosen. |

A balance is kept with how far it may move before a result would differ. Otherwise any trade would spoil any dry run of trades, through the fees.
A transaction that has to wait for a call is taken back, and only that one is made again. A slice is at least twice the work of the check, so checking adds a half at most.
If the reads have changed, the next pass has ten times the slice, and the one after that takes one turn.

## What each step gave

Three cores, of which compilers took about half, and single runs, so only large differences count. Each dry run is 24,000 transfers during an event. In the second column two brokers add 14 slow calls.

| step | eight brokers: late payments; longest; dry runs answered | two with slow calls: the same |
|---|---|---|
| before | 28 of 228; 0.41 s; 33 of 33 | 73 of 95; 0.63 s; 0 of 2 |
| passes resume, and all rest for twice each turn's excess over 2 ms | 0 of 230; 0.05 s; 0 of 16 | 0 of 96; 0.03 s; 0 of 2 |
| one at a time, and no rest after 30 ms or less while no transaction waits | 10 of 227; 0.32 s; 19 of 23 | 0 of 95; 0.05 s; 0 of 2 |
| a quarter of the rest even then, and a dear call that follows one is not tried in place | 0 of 228; 0.06 s; 23 of 25 | 0 of 94; 0.06 s; 2 of 2 |
| readers pay for processor time, and a copy that crossed the answer is dropped | 0 of 226; 0.06 s; 20 of 24 | 0 of 95; 0.06 s; 0 of 2 |

Late is over 200 ms. The wrong guess was that taking turns is fair: eight that alternate all miss the deadline together.
Whether the slow calls end within it went by the machine. Beside the last row, the old program answered only 1 of 6 even with the calls first, where it repeats nothing.
The last step was for a broker that sent one dry run every 4 s, and got `unavailable` for 3 of 6. After it, all 8 were answered.

## What it costs

Noting the reads is a quarter of a pass's processor time, so a pass of one turn leaves it out. A lone dry run of that size took 0.4 to 0.9 s, and 0.2 to 1.0 s before.
Eight brokers who send nothing else get about a third fewer answered. An overlay now lives between turns, for the read's 5 s at most.

## What still stands in the way

A large dry run whose records keep changing, as they do while clerks pay out its asset, still needs one long turn. Those now get a third of the thread.
With a price that changed every few milliseconds, eight brokers made 0 of 227 payments late in the last run and 10 of 219 in the one before, against 53 of 224 at first.
If slow calls follow, it starts again for each, and [misses its deadline](../tests/known-bugs/exec-dry-run-starts-again-when-its-reads-change.py). Only a state that keeps its past would end that.
