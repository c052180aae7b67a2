# The slowest rule for its cost, and a watchdog over native code

**The problem.** A gateway reserves time for a transaction before it is sequenced, from its asset's `cost_max`. That is sound only if
no valid rule takes much longer than its cost says. Revision 2 of the contract prices a module's size, pages, table and locals.
We searched for what it still misses.

**The search.** `cargo run --release -p keelhaul-rule-engine --example slowest_rule` times about forty hand-written shapes, and climbs
at random towards the mix of instructions that the interpreter is slowest at. Each rule is timed on its first call, which is also
what a node does after a restart, and once it is compiled. The figures are the medians of three runs on an idle AMD EPYC machine, in
nanoseconds for each unit of cost. A plain compiled loop takes 0.11.

| rule | first call, before | first call, after | compiled, before | compiled, after |
|---|---|---|---|---|
| a plain loop | 3.7 | 2.5 | 0.11 | 0.13 |
| `rules/stress-charge.wat` | 4.4 | 2.8 | 0.16 | see below |
| **code that the compiler hoists** | 4.1 | 2.7 | **473** | 2.8 |
| **chasing pointers through 1 MiB** | 16.1 | **10.9** | 11.5 | **12.1** |
| empty calls | 12.7 | 5.1 | 1.9 | 2.5 |
| returns of 16 values through 60 frames | 8.5 | 5.9 | 5.4 | 6.7 |
| `memory.grow` by nothing | 3.3 | 2.7 | 7.3 | 3.2 |
| the slowest that random search found | 13.4 | 8.8 | too heavy to compile | |
| 9,000 passive elements, with a new instance for each call | 15 | 12 | **56** | under 0.1 |
| a wide `br_table` in unreachable code, 64 KiB | **143** | 0.7 | too heavy | under 0.1 |
| 20,000 types | 116 | 27 | too heavy | |
| 15,000 functions | 68 | **28** | too heavy | |

"After" is the first form of the watchdog, which watched all code and allowed 6 ns a unit. A rule that it caught shows the interpreter's
time in the last column.

## What was wrong

**The compiler does work that nobody pays for.** Put 10,000 instructions in a branch that is never taken, inside a loop that runs once,
inside a loop that runs for ever. Cranelift hoists them out of the inner loop, and so runs them on every turn of the outer one, which
costs 13. That was 4,300 times slower than a plain loop, so a call of the highest cost would take 4.7 s. On another machine it was 8,500 times.

**A first call validated the module again,** and validation takes as long as the values that each instruction passes: up to 9 ms for 64 KiB.
Preparation now tracks the height of the stack itself, skips unreachable code, and allocates nothing for each function.

**The interpreter left its loop for every call,** and chose an instruction through a function pointer. It now keeps its frames in one loop.

## Bounding native code

| option | the hoisting rule | `stress-charge.wat` at param 250 |
|---|---|---|
| nothing | 473 ns a unit | 32 us |
| interpret everything | 2.7 | 570 us |
| Wasmtime's epochs in all code, and a time budget | 2.8 | 40 us |
| **epochs only in modules with large loops or frames** | 2.8 | as with nothing (34 us for both, on a busy Intel machine) |

We did not try turning the optimiser off. It would stop hoisting, but not the moves that the register allocator adds at branches, and
no list of such cases can be shown to be complete. So the design avoids needing one: **the interpreter gives the bound, and native
code is used only while it keeps to it.** A thread ticks every 2 ms. A rule is charged for the ticks that its calls notice, and earns
`worst_case_time` of what they cost. A call that overruns is stopped and made again in the interpreter, and the rule stays there.
Counting ticks rather than reading a clock means that a call which loses its core for 50 ms is charged only 2.

**A wrong guess:** that the epoch's check would be free in a loop that waits for divisions. It cost a quarter. The check has a call on
its cold path, and we infer that the loop's values are then kept on the stack. So a module is compiled without it if no function has
more than 96 instructions within loops and values in its frame together, which is too little to hide much work in. Such a module is still charged for the ticks that
its calls meet, which catches the one that needs a slow new instance for every call.

**Another:** that the interpreter would be the slowest way to spend a unit. The slowest is a load that misses the cache, and that is as slow
in native code. The contract prices it at 1, so nothing in the engine can do better.

## The result

`worst_case_time` is 50 us and 12 ns a unit: **110 times a plain loop,** where the worst was 4,300. On a machine whose caches were being
fought over by other programs, the pointer chase took up to 21 ns. Three things come on top, each once for a rule on a thread:

- Its first call prepares the module, in at most 2 ms. A thread keeps 64 MiB of prepared rules, which is about 40 of the largest.
  If the venue installs more such than that, and they are called in turn, they take up to 28 ns for each unit that their size costs.
- A call that the watchdog stops has used up to 8 ms more than its time, and then takes the interpreter's time too.
- Compiling takes up to 0.12 s for these shapes. It runs on a thread that no call waits for, and only once the rule has been interpreted for
  500 units for each unit of the compiler's estimated work, which is about as long.

## A bound for each rule

A bound of 12 ns is too far from an honest rule's 0.16 to [size a window by](retired/brokers-shares.md#execution). So in version 0.2, `TimeBound` looks at a rule's own code. It gives each
instruction the time that it takes at worst, such as 8 ns for a division and 12 for a load. Hoisting is covered by charging every round of a loop with *all* its instructions.
The search's last column holds each shape's native code to that bound.
In [one run](../benchmarks/results/shares/rule-bounds.txt) on a busy machine, every shape that is compiled kept to it: the closest took 85% of its bound, a chain of divisions 42%, and the stress charge 17%.
The five that are over it are never compiled, and are timed on their first call, which prepares the module.
