# Running each rule twice

**The problem.** A resolver checks that a trace's inputs still hold, but takes its verdict on trust. One flipped bit on one of 64 executors, or an escape from the
sandbox, thus gives a wrong result. It is acknowledged, and the audit that later finds it halts the venue.
[A test](../crates/roles/resolver/tests/engine/cross_check.rs) with one executor that denies every call shows it.

**What was built.** With the setting `cross_check`, each chunk goes to two executors. A trace counts only if two different executors made it, and the resolver runs
every other call itself. Two honest executors may differ, if one saw an older price, so only a different verdict on the same inputs is logged as a contradiction.
The resolver does not guess which of the two is wrong. In the test, with a faulty executor and a network that loses and repeats, every result is then the serial one.

We set aside checking only a sample of the calls. That finds an executor which is wrong all the time, but the harm is done by the first wrong result.

## What it costs

[Single runs](../benchmarks/results/resolvers/waits-first-series.txt) on 11 machines with 32 executors:

| | one executor | two |
|---|---|---|
| executions a transaction, on `close` at 80,000 a second | 1.00 | 1.47 |
| its p50 and p99, in ms | 11.6 and 31; 13.8 and 36 | 14.1 and 38 |
| `heavy` at 40,000 a second: p50 and p99 | 18.4 and 43 | 20.0 and 61 |

While executors are idle the wait hardly changes, since the difference is no larger than that between two runs. But every rule runs twice, so the same
executors should carry about half as much. Offered 90,000 a second of `heavy`, the 32 executors [confirmed all of it](../benchmarks/results/resolvers/waits-second-series.txt) with a median
wait of 25 ms. With the check on they confirmed 80,000, at 109 ms. We did not find their limit without it.

## The default

It is on. Through 0.4 it was off, since the venue is sized by its executors, and since the check closes only one hole of several: a bit can flip on a resolver too, and a
rule that escapes on every executor fools both. But there are 64 executors and two resolvers, and a wrong result cannot be taken back. A venue that needs the rate can buy executors.

We expected the change to be one line. With it, 8 of the resolver's 59 tests failed, and three of those showed faults that nobody had met while the setting was rare.
All waits here are on the simulated clock, where the tests allow 50 ms.

| test | with only the default changed | cause |
|---|---|---|
| a balance that hovers at its threshold | 1,076 re-runs, where under 1,049 are allowed | Each executor's copy of a chunk was filled in separately, and the first could use up a *doubt* that the second then lacked. Traces of different questions confirm nothing. |
| a site is lost, link by link | a wait of 56 ms in 2 seeds of 40 | A resolver that had heard from only one of a chunk's executors waited for that chunk's deadline, and then for all of its patience. |
| a resolver hears only half the executors | a wait of 57 ms | the same |

A chunk is now filled in once, which also halves the resolver's look-ups of balances. One that lacks a second executor waits no longer than a gap between two chunks. We made both changes at once, so each
cause above is read from the code, and was not shown alone. The three tests then passed unchanged. Three others counted executions, and now expect two for each call.
The last two measure the pool without the check, and still do. With it, their load is 1.8 times the capacity, and the p99 was 1.1 s. At half that load it is under the same 60 ms.

With one executor nothing can be confirmed, so it gets no chunks and the resolvers run every rule. Believing a lone executor would let the loss of the others switch the check off.

Checking only while executors are idle would cost nothing. We did not build it, because a check that anyone can switch off by sending more is not a promise.

## A test that had passed by luck

The test of a resolver that hears only half the executors failed again, at 77 ms, after a change to the clocks had shifted its schedule. We ran its scenario with 100 seeds, and 47 waited 50 ms or more.
A *gap* is a stretch for which no claim has come. It is left to the other resolver for 30 ms, so little time remains, and two executors for each chunk halve the room. Traces showed three causes:

- **A.** A resolver put off hedging its *own* late chunk while the other's claims kept coming, though the other had those traces already. Now only a busy pool puts that off.
- **B.** It filled gaps with the smallest chunks, four in a round trip, and fell ever further behind. Those of a gap that is due now grow with the load, as a leader's do.
- **C.** What did not fit went to the other site's executors, whose silence had made the gap. Those now get a gap only if they were heard in the last 30 ms.

| mended | seeds of 100 at 50 ms or more | the longest wait, in ms |
|---|---|---|
| none | 47 | 99 |
| A | 43 | 99 |
| B | 10 | 78 |
| C | 31 | 91 |
| A and B | 3 | 51 |
| B and C | 1 | 74 |
| all | 0 | 47 |

From the failing seed's trace we had taken A for the whole cause. All of this is on the simulated clock, and none of it was measured on machines.
