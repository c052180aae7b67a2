# Skipping a rule's loops

## The problem

Every run of `national` at 300,000 a second was refused from transactions 9,750,000 and 15,750,000 on. There the close [picks a bond with a costly rule](surges-of-rules.md), and 27% of the traffic buys it for 0.83 s.
The first is `curve` at 395,000 units a call, and the second `margin` at 1,899,000. At all other times rules took over half of the executors' 18 µs a transaction.

All figures are from a virtual machine of 32 hyperthreads that was full of compilers and tests. The same code took from 1 to 1.5 times its best, as the other half of its core was idle or busy. So **only figures of one table may be compared.**
[The programs](../experiments/rule-code/README.md) are kept.

## The roofline

Microseconds for a call of 200,000 units, in the best of many rounds:

| | margin | screening | tax lots | curve |
|---|--:|--:|--:|--:|
| the C by clang 14, `-O3 -march=native` | 13.3 | 45.5 | 23.3 | 14.8 |
| by gcc, the same | 13.9 | 16.9 | 24.4 | 12.5 |
| Keelhaul at 3dbb7fe2 | 17.0 | 27.3 | 22.0 | 20.8 |

So metered, sandboxed code took 1.3 times as long as the better C on the whole. The worst surge is 81,000 calls a second, each run twice, and at the speed of C each takes 126 µs. That is **20 cores, beside a venue that needs 20 of the 32.** No code generator can carry it. The work has to go.

Of the executors' 10.7 µs a transaction inside `Runner::run`, 9.2 were the rules' own code. Clearing memory took 0.3, host calls 0.2, entering and leaving 0.2, making instances 0.1, and the watchdog and the clocks 0.2. Loads and stores have no bounds checks.

## What repeats

[We had dismissed remembering verdicts](cheaper-calls.md#checking-twice-still-costs-twice), as two calls seldom have the same accounts. That is true of calls, but not of their loops. A rule first asks about the accounts, and then computes from the asset, the size and the price.
A hot bond trades at a few dozen prices and in round lots. One executor's 33,750 calls in a surge have about 3,400 such pairs.

So [the memo](../crates/core/rule-engine/src/memo.rs) works on loops. It knows nothing of arguments or of these rules: an analysis finds which locals and globals a loop can read, and their values are the key.

| question | answer | the other way |
|---|---|---|
| Which loops? | Those that ask the host nothing, and that a call enters at most once. The memo's work for a call then has a bound, and the count of frames is no input. | A counter at run time would admit a function that is called twice, and loops inside a loop that asks. Not built. |
| How does memory get into the key? | Each store marks a card of 128 bytes in a second memory. The key and the outcome hold the dirty cards. | Comparing all of the memory [takes 2 µs](cheaper-calls.md#what-failed), and would be needed twice. |
| What of the cost? | The outcome holds it, and it is paid at once. If that overdraws the fuel, the next test of the fuel fails the call, as it would have in the loop. | |
| One memo for a thread, or a process? | A process. In a model of the surge, 10% of an executor's calls are new to it, and 24% if four threads each remember their own. | One for all executors would end `cross_check`. |
| When is it not worth asking? | A loop earns what it skips and a 64th of what it runs, and pays for each look-up. So one that never repeats loses about 2%, and one that begins to is noticed. | A fixed threshold of cost cannot tell a loop that repeats from one that does not. |
| How are entries kept? | In a ring, with one slot for each hash. | An LRU list took 0.64 µs a transaction in a venue. The ring took 0.63 in a run whose every role was a third slower, so **its gain is not shown.** It is kept as it allocates nothing and needs no library. |
| How large? | 32 MiB. | 256 MiB skipped 14% of the usual traffic after 18,000,000 transactions, against 10%, and took no less time. |

`cross_check` means what it did. Each executor's verdict rests only on what that process has computed. A flipped bit in its memo can spoil many of its verdicts, as one in its native code can, and the other executor confirms none of them.
When the referee doubts itself it compiles its rules again, and new code finds no old entries.

## What it gained

`skipped_loops` gives one runner half of all calls, as one of four executors has. These are the book of 30,000,000 accounts and seed 1, with the two runs side by side. Both mark cards, so the gain is the memo's alone. The time is for all four executors.

| 250,000 transactions from | units a call | of them skipped | µs a transaction, without | with | cores at 300,000 a second |
|--:|--:|--:|--:|--:|---|
| 9,750,000 | 313,000 | 76% | 32.2 | 9.5 | 9.7, then 2.8 |
| 12,750,000 | 151,000 | 60% | 17.0 | 8.0 | 5.1, then 2.4 |
| **15,750,000** | 1,288,000 | 84% | **121.8** | **20.2** | **36.5, then 6.0** |
| the 67 stretches with no hot rule | 160,000 | 8% | 8.3 | 7.6 | 2.5, then 2.3 |
| all 18,000,000 | | 30% | 10.5 | 7.9 | |

**The cards by themselves** take a call with no steps from 2.1 µs to 0.7 for a rule that writes to two pages. A rule that touches all of 16 pages went from 269 µs to 11, as it no longer needs a new memory.

`keelhaul one-core` on 30,000 accounts, in seconds of processor time, with 3dbb7fe2 and this taking turns on one core:

| | before | after |
|---|---|---|
| `market`, 100,000 transactions | 1.97, 1.88, 2.00, 2.01 | 1.74, 1.79, 1.82, 1.89 |
| `heavy`, 10,000 | 2.07, 1.90, 1.93, 2.22 | 1.25, 1.01, 1.08, 1.21 |
| `storm`, 10,000, whose loop never repeats | 2.19, 1.84, 1.95, 2.21 | 2.19, 1.86, 1.97, 2.25 |

Two runs of a whole venue with a surge, one of each version, showed nothing: other work had the machine, and both refused half or more.

## What it cost

- Marks slow margin and tax lots by 3 to 4%. A loop that only stores takes half as long again: 11.6 µs against 7.6 for 16,000 stores. So a rule that does little else gains only below about 3,000 stores a page. A loop of one-byte bulk copies takes 0.30 ns a unit, against 0.05.
- Compiling seems to take a tenth to a quarter longer: 7.7 and 8.4 ms for margin, against 6.3 and 6.6, with much noise. A small venue that was started on three overloaded cores, and offered `national` at once, missed more than 3dbb7fe2 in three pairs of three:
  65, 32 and 21% against 13, 0 and 2. Both had medians of seconds, and the executors' own time was no higher. We suspect the start's compiling, but **did not find the cause.** The runs that were checked equalled serial execution.
- Up to 36 MiB in each process that runs rules, and one more mapping for each sandbox.
- **A call's cost no longer says how long it takes,** and two calls of one asset can differ a hundredfold. The worst case is unchanged. The attacks' busy loop would have been skipped, so it now has a result, which rules that out.
- `close` and `heavy` repeat their prices, so they now load executors far less, and ever less as a run goes on.
- A call is quicker if someone has lately traded the same size at the same price. A rule has no clock, but a broker on an idle venue might measure that.

## What did not gain

The variants took turns in one process, 300 rounds each. These are the medians, in µs.

| | margin | screening | tax lots | curve |
|---|--:|--:|--:|--:|
| as built | 24.2 | 33.4 | 29.0 | 32.0 |
| running out of fuel is a trap that the compiler folds into its test | 24.2 | 33.5 | 28.8 | 33.8 |
| and frames are not counted | 23.6 | 33.3 | 27.9 | 31.6 |
| those two, and a loop's invariants are forced to be computed before it | 23.6 | 33.4 | 28.2 | 31.9 |
| those two, and four times as much is inlined | 23.7 | 33.2 | 28.0 | 31.7 |
| those two, and nothing is watched | 23.6 | 33.2 | 27.9 | **45.9** |
| those two, and everything is watched | 30.3 | 36.7 | 29.5 | 31.5 |

**A wrong guess:** that the code's visible waste would matter. It computes a clamp twice, and multiplies invariants inside the innermost loop. But these loops wait for divisions, loads and mispredicted branches, and the waste runs meanwhile.
Reading why the invariants were there did turn up [a way for native code to run away](bugs/exec-work-sinks-into-an-unwatched-loop.md). With Cranelift's optimiser off, screening took 1.4 times as long and curve twice.

**Why curve is slower unwatched,** which [was left open](cheaper-calls.md#what-failed): its loop then begins with `seta al`, while `rax` still holds the last round's quotient. So the table's search waits for a division that it does not need. The watchdog's check happens to overwrite `rax` first.
With a conditional move in that place, unwatched curve took 30.5 µs against 45.0, which is no better than watched, and screening took a tenth longer. We left it.

We did not share native code or entries between modules that differ only in a custom section. The workload's 2,000 modules do, but they stand for 2,000 different ones.

## How we know that a skip changes nothing

[Generated rules](../crates/core/rule-engine/tests/rules/memo.rs) with few states, many ways out of their loops and stores across cards are called 96 times each, with `cost_max` at and just under the cost. Of 384,000 calls, 140,161 skipped a loop, and all gave the interpreter's verdict, cost and questions.
We planted 14 faults in the analysis, the cards and the memo. The tests caught 11, and two tests that we then added catch the other three.

The test of modules from `wasm-smith` passed over any that failed to compile. That hid a fault of ours in 8 of 1,000, which would have left such rules interpreted. It now demands that all compile.

## What stands in the way

- **A hot rule whose loop reads an account,** as screening's does, is never skipped: 34 µs on a hot bond, as on any. With such a rule at 1,899,000 units the surge still needs over 20 cores, and other books will have one. So will a bond whose prices or sizes do not repeat.
- **A surge begins with misses.** In the model, half of an executor's first 2,000 calls are new to it, so the first 50 ms need several times the mean.
- **The usual traffic** is spread over thousands of bonds whose marks move, so only 8% of it is skipped. What is left is about 46,000 units a transaction, or 4 µs at the speed of C on a quiet core, against 6 to 8.
  Going below that needs many calls side by side in vector registers, which Cranelift cannot do beyond 128 bits.
