# Fewer harnesses

## The problem

Six programs disturbed real clusters, and four checkers judged the same promises. A new operation had to be taught to each, and mostly was not: the check of level 2's roles never ran the customer.
CI ran 2 of the independent check's scenarios. Many of the 104 planted bugs had never been run by their script, which built the program anew for each.

## What there was

| harness | lines | what only it had | outcome |
|---|--:|---|---|
| the independent check | 10,000 of Go | a model of transactions, roots and the ledger | kept |
| `keelhaul chaos` | 1,900 of Rust | heavy faults that overlap, torn writes, `recover` killed until it ends | the scenarios `chaos` and `recoveries` |
| the honest customer | 1,700 of Go | a real market, ids, and the demand to be served | `customer`, `rough`, `pools`, `ruin` and `lies` |
| the careless operator | 5,700 of Python | over a hundred scripted mistakes | left whole |
| `keelhaul attack` | 1,000 of Rust | what honest brokers wait beside hostile ones | left whole |
| `benchmarks/faults.py` | 140 of Python | each request's wait under one fault | left whole |

The operator's scenarios are nearly all script, and only about 700 lines repeat the check. Translating them would have removed little and risked much, so its checker remains, as the third beside the simulation's and the check's.
The last two judge waits, which no test may do, and have no checker. They are benchmarks.

## One checker for the customer

The customer trusted `keelhaul replay`, because the model knew only two rules, by their meaning. We could have kept that as a second way to judge, or given up the market's compiled rules.
We had the model run any other rule with wazero instead, in 140 lines. It agreed with the venue on all 1,313,989 results and 232 roots of the first full run.

The price is scale. The old record held digests, and judged 111,000,000 transactions. This one holds their text, and the model makes one pass alone: 1,300,000 take about a minute.

## What changed on the way

- The 27 lies of the customer, and the 7 false chains of chaos's checker, became forgeries of the one record. `lies` tries 34, and all are caught.
- Both now meet all the other claims too, such as an answer to each submission within 5 s.
- Chaos sent everything through the Rust client, so its record lacked the single attempts. Now that client takes part only through `submit` and `export`, which use no ids.
- A fault spares a node that another is keeping dead or paused, where the two used to add up. The seed no longer draws the victims.
- Chaos could check a cluster that had traded before, and could send random conflicts. The check needs a new cluster, and `surges` and `equivalence.rs` have the conflicts.

## Wrong guesses

The folded customer was refused as `overloaded` in its first four runs at the full rate, and two of them also had answers after 5 s. The machine's load average was between 300 and 750, so we blamed that.
But the old customer passed at 310. Ours used 57 s of processor time where that used 40, moved its record's long lists while holding the lock, and asked for legs.
Without those it used 45 to 49 s, its reading of the log included. The fourth failure was of that version, at a load of 620, and the fifth run passed at 290. No result was wrong in any of them. We have no run on an idle machine.

Chaos's first run said that an id stayed in doubt. Our new client had forgotten that an earlier copy was unanswered, and gave up after two refusals.
In the first run of `recoveries`, no broker could renew its key. A `recover` that is killed between claiming a generation and recording it makes the keys await approval, as documented. Chaos had only ever used the venue's key.

## Planted bugs in one build

Twenty minutes on 10 cores leave 110 s of a core for each bug, which is less than it takes to build the crates above most patches. So the script turns each patch into a branch at the start of the function that it changes, and builds once.
103 of the 104 patches fitted that as they were, and `post-twice` had to keep its memory elsewhere. One still applied but had stopped compiling, which `--check` cannot see.

On 8 cores of a busy machine, the searches took about 7 minutes and 2,300 s of processor time. Running all 300 seeds without a bug took longer than everything else, so now only the seed that catches a bug is run again.

103 bugs were caught. `recover-struck-requests` was missed by the 25 seeds that it named, and by the operator's `strikes_through_faults`. It took 254 seeds with strikes to catch it.
It now names a newer test that rehearses 200 recoveries amid strikes, which that build lacked, so we have not seen that test catch it.

## Room in CI

The simulation's last tests keep a few cores busy for minutes. Thirteen of the operator's scenarios now run in that time, with the simulations at the lowest priority.
The last stage runs four of the check's scenarios side by side. None is the customer's: even `lies`, at 1,000 a second, allows no refusal, and so needs idle cores.
With all four lanes on 8 busy cores, `crosscheck` once had answers after more than 5 s, so the stage needs the whole machine.
