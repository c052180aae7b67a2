# Running rules: a metered copy in native code, with an interpreter behind it

**The problem.** Nearly all the time of `close` and `heavy` is spent in rules, so they must run at native speed. But their
limits are exact, and results depend on them. Wasmtime's fuel counts by its own table, its stack limit is in bytes, and a
new instance for each call takes longer than a small rule does.

All figures are from `experiments/rule-engines`, in the optimised development profile, on a busy shared machine. Calls are the
best of 40 short rounds; compile times are single runs, and varied twofold.

## Calls

`cargo run -p rule-engines calls`, in microseconds a call. The first three columns run the module as written.

| module | cost | no metering, no reset | Wasmtime's fuel | new instance | **Keelhaul** | interpreted |
|---|---|---|---|---|---|---|
| stress-charge, 250 | 202,272 | 32.8 | 35.9 | 34.3 | **34.1** | 744 |
| stress-charge, 2,500 | 1,865,024 | 296 | 319 | 298 | **306** | 6,729 |
| tight loop | 130,001 | 13.6 | 13.6 | 14.9 | **13.6** | 450 |
| branchy loop | 170,001 | 10.3 | 20.0 | 11.6 | **9.4** | 607 |
| loop of calls to a 3-instruction function | 130,001 | 10.3 | 22.0 | 12.2 | **17.2** | 597 |
| next to nothing | 8 | 0.24 | 0.24 | 1.59 | **0.28** | 4.3 |
| one store, 1 page | 11 | 0.24 | 0.24 | 15.0 | **2.0** | 6.5 |
| one store, 16 pages | 11 | 0.24 | 0.24 | 15.1 | **10.5** | 26.7 |

The interpreted column includes parsing the module, which a runner does only once.

**The choice.** The module is rewritten to count for itself (`crates/core/rule-engine/src/meter.rs`). Each straight stretch pays on entry,
from a counter in a local, which is tested only at loops, calls and bulk instructions. One instance is reused, and only what the
module's instructions could change is put back.

The aim was 1.5 times the unmetered time. Real rules take 1.04 times. A loop of tiny calls **misses it, at 1.7 times**:

| how a call is counted | loop of calls, three runs | "many callers" of 11 KB compiles in |
|---|---|---|
| the fuel goes down and comes back through one global | 24.3, 24.3, 24.3 | not measured |
| **a function reports what it spent, and reads the fuel only if it must test it** | 17.3, 17.0, 17.2 | 0.26 s |
| the first way, with `Config::compiler_inlining` | 8.7, 8.7, 8.7 | 2.9 s (measured with the second way) |

Inlining is one line, and beats even the unmetered code. But it multiplies the compiler's work behind the back of the weight (see
below), so it stays off. Passing the counters as parameters would change every function's type, and was not tried.

The change did not move `keelhaul one-core --workload close --accounts 300000 --txs 200000`: five release runs gave 49,000-58,000 a second
before and 50,000-56,000 after. Little could. By `perf`, 94% of that run is the rule's own code, and at `--param 0`, which leaves just
the call and three questions, it does 4,000,000 a second against 5,800,000 with no rule at all.

**A wrong guess:** that copying the memory back always beats a new instance. At 16 pages it took 37 us. It is now done up to 8.

## Hostile modules

`cargo run -p rule-engines hostile`. The limit of 64 KiB does not bound the compiler. All of these are valid rules:

| shape | bytes | compiled as written |
|---|---|---|
| 512 calls that each pass 1,000 values | 7,104 | 7-9 s |
| 2,048 nested loops | 30,784 | 16 s |
| 6,000 loops, across which 1,000 locals live | 57,692 | 4 s |

The contract does not let us refuse them, and a rule's verdict cannot depend on a time-out. So there is a second way to run a rule:
an interpreter whose preparation is a single pass. A *weight* estimates the compiler's work, and a heavy module is never compiled.
The slowest compilation that the weight now lets through, of eleven shapes, took 0.6 s, on a background thread that no call waits for.

We wrote the interpreter, rather than link one, because it then counts each instruction itself and shares nothing with the meter.
It does three more jobs. It runs a rule until it is compiled. It finishes a call whose native frames outgrow their 256 KiB. And it
tells an issuer why a call failed.

**A wrong guess:** the first weight was junctions times live values. The nested loops passed it, and took 24 s once metered.
The depth of loops now counts too. The weight is an estimate, and another shape may yet fool it. That would keep the background thread
busy and other rules interpreted meanwhile, but change no result.

**Still costly:** checking types takes as long as the values passed, so `validate` needs 0.2-0.4 s for the worst module found.

## The libraries' limits are not the contract's

This section is about revision 1 of [the specification](../docs/reference/transactions.md), which these pages call *the contract*. Revision 2 allows a type only 16 parameters and 16 results, so the library now reads the types itself, and
the worst module found is validated in about 10 ms. [The slowest rule](slowest-rule.md) carries on from here.

For a while we called some valid rules malformed, and only said so in the guide. We then read every limit in `wasmparser` 0.254.
A module of 64 KiB can reach these:

| the library refuses | the contract | now |
|---|---|---|
| a type with over 1,000 parameters or results | allows 1,024 in use, and any number in a type that is never run | we read the types ourselves |
| exports whose types add up to a million values | has no such limit | it sees only blank types there |
| an element written as `ref.func` or `ref.null` | allows it, as part of bulk memory | reference types are on outside the code, and we refuse what else they bring |

Its other limits start at 100,000 entries or bytes, or at 50,000 locals, or concern features that are off.

We thought of rewriting wide functions to pass their last values through globals. But that needs the types of the operands, so the
module would have to be validated first. A patched copy of the library would have to be kept up for ever. Neither was built.
The library checks code against a trait, so we gave it the real types there, and blank ones elsewhere.
Wasmtime still refuses a wide type, and such a rule stays with the interpreter, as any does that cannot be compiled.

Lifting the limit would have let three bytes of unreachable code check 30,000 values. So only a type's last 1,025 are kept,
which changes no verdict.

Reading Wasmtime turned up one more: when the system refuses memory, `memory.grow` gives -1, and one machine's verdict would differ
from the others'. Now any refusal hands the call to the interpreter. The tests reach that path by passing the maximum, not by running short.

`crates/core/rule-engine/tests/rules/extremes.rs` tests each of these, and fills modules with each kind of entry, nesting and branch, from 16
until they pass 64 KiB. That found no further departure. A panic in the compiler now ends only
[a child process](bugs/exec-rule-exhausts-compiler-memory.md).

**Still lenient:** `wasmparser` takes a few spellings from later versions of WebAssembly, such as a `declare` segment. We take them too.

## How we know that the two agree

Every test of a limit runs both ways, against costs counted by hand. `wasm-smith` modules must give the same verdict, cost and questions:
10,000 of them did (7,310 calls returned and 12,690 failed), and 1,000,000 damaged modules caused no panic, with
`KEELHAUL_FUZZ_ROUNDS=10000 cargo test -p keelhaul-rule-engine`. Three faults planted in an earlier form of the meter (no cut at `else`, none at `br_if`, fuel not
saved at a `br_table` that returns) were each caught within the usual 300.

With floating point switched off, `wasmparser` does not look for it in conversions such as `i32.trunc_f32_s`, which unreachable code can hold
without any float in sight. So a rule may use only the instructions that the interpreter knows.
