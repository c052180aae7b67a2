# Cheaper calls, with the same costs

Rules are a quarter of a venue's processor time on `market`, and `cross_check` doubles that. Compiled straight from C, its four rules take 13 to 42 µs a call, with a mean of 22. So little is left to gain but what metering adds.

## What each change gains

Microseconds for a call of 200,000 instructions, by [`market_rules`](../crates/core/rule-engine/examples/market_rules.rs). Each is the best of 15 rounds. The variants took turns three times on a very busy machine.

| | margin | screening | tax lots | curve |
|---|---|---|---|---|
| before | 22.7, 23.3, 23.4 | 26.9, 26.9, 28.8 | 36.0, 35.6, 36.5 | 23.5, 23.7, 23.5 |
| small functions inlined | 18.8, 18.5, 18.8 | 28.2, 23.6, 23.9 | 23.3, 23.8, 23.5 | 21.1, 20.5, 20.8 |
| **and unwatched where all is paid** | 17.0, 17.6, 17.5 | 23.1, 23.6, 24.0 | 21.6, 24.5, 22.1 | 20.3, 20.2, 20.6 |
| nothing watched, which is unsafe | 17.6, 17.3, 16.9 | 31.7, 31.2, 23.3 | 22.6, 21.7, 21.5 | **40.3, 40.4, 39.0** |

Screening is the same code in the last three rows, so its column shows the noise.

**Inlining** is done by the meter, and not by the compiler, so that it has a bound: 2 KiB for a module. A copy spends its caller's fuel in a register. It covers calls through a small table that cannot change.

**Watching.** [The watchdog](slowest-rule.md) needed checks in every module with over 96 instructions in its loops. But length is harmless if it is paid for. A pass over the metered code now finds the cheapest way round each loop and through each function,
and compares it with all the work inside, the moves at each join included. Three of the four rules pass. That is also what makes it safe to inline into screening, which went unwatched only for being small.

## What failed

- **Unwatched code is not always faster.** Curve takes twice as long without the checks. We did not find out why. It fails the comparison, so it keeps them, but another rule may be less lucky.
- **Clearing only the pages that were written** ([the patch](../experiments/scanning-for-zeros/README.md)). We reckoned 0.3 µs to read 128 KB that the kernel maps to one page of zeros. A call with no steps took 2.0 to 2.5 µs, against 1.5 to 1.7 with a plain fill.

## The slowest rule, again

We repeated the search once, on a busy machine, with 20 random rounds and three new shapes. The bound is 12 ns for a unit of cost.

| compiled | ns a unit |
|---|--:|
| hoisting beside free instructions that pay for it | 1.8 |
| the same with divisions by a constant | 6.9 |
| hoisting from inlined calls | 5.7 |
| chasing pointers, still the slowest | 12.2 |

4,000 generated modules gave the same verdict, cost and questions as the interpreter.

## Checking twice still costs twice

We found no cheaper check that is as safe, and built none of these:

| idea | why not |
|---|---|
| Check a sample | The first wrong result is acknowledged. |
| Run the second without metering | It would confirm a charge where the true verdict is that the cost ran out. And metering now adds almost nothing. |
| Have the second send only a hash | It saves bytes, which are not the cost, and one honest difference would void a whole chunk. |
| Remember verdicts | Two calls seldom have the same accounts, quantity and price. |
| A proof of execution | Making one takes thousands of times as long as the call. |
