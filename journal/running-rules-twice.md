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

## What the default costs

We offered `market` at 80,000 a second for 24 s to 0.4 (`48b8ed49`) and to 0.5 (`d633df9b`), with the check off and on. They took turns in three rounds, each with a new seed and another order.
Each had `up`'s four executors, on one machine of 32 cores. [The raw lines](../benchmarks/results/release-0.5/market.txt) of `benchmarks/in-turn.py` are kept.
Nothing was refused or unknown. Once for each column, the log's results and the root were checked against serial execution, and agreed. The host was busiest in the second round.

| | 0.4 | 0.5, check off | 0.5, check on |
|---|---|---|---|
| the median, in ms | 5.2, 6.1, 5.0 | 5.3, 6.9, 5.3 | 8.4, **68**, 10.6 |
| the p99 | 14.0, 17.0, 15.8 | 15.8, 19.6, 15.3 | 38, **207**, 90 |
| the longest wait | 29, 31, 38 | 32, 33, 26 | 57, **231**, 113 |
| processor time for a transaction, in µs: gateways | 21.8, 24.2, 22.0 | 22.2, 25.1, 22.7 | 22.2, 21.5, 23.5 |
| sequencers | 11.7, 12.1, 11.4 | 11.9, 12.3, 11.8 | 11.8, 12.1, 12.1 |
| resolvers | 12.2, 12.8, 12.0 | 12.3, 13.1, 12.5 | 11.9, 11.7, 12.7 |
| executors | 28.6, 30.2, 27.3 | 28.3, 31.1, 27.5 | 48.2, 52.7, 48.3 |
| archives | 14.8, 13.9, 14.2 | 19.8, 19.3, 17.9 | 18.8, 19.1, 17.5 |
| posters and ledgers | 4.0, 3.5, 2.7 | 0.6, 0.6, 0.6 | 0.6, 0.7, 0.6 |
| **all nodes** | 93.1, 96.7, 89.6 | 95.1, 101.5, 93.0 | 113.5, 117.8, 114.7 |

**The check costs the executors 20 to 22 µs a transaction,** and the whole venue 16 to 23%. The waits grow far more. An executor runs rules on one thread, and the four now take 3.8 to 4.2 cores
between them, against 2.2 to 2.5. So they are most likely full, and the worst run broke the promise of 200 ms. Eight should restore the slack, but we have not measured that.

**All else in 0.5 costs 2 to 5%,** round by round, and 0.1 to 0.8 ms of the median. Archives, which now compress and sign, take 3.7 to 5.4 µs more, and posters 2.3 to 3.5 less.
Feature level 2 was to slow level 1's operations by at most 3%. Resolvers and executors together changed by -0.5, 2.8 and 1.8%, and resolvers alone by 0.8, 2.3 and 4.2%.
The medians are within that bound, but three rounds do not prove it. None of these changes was timed alone.
