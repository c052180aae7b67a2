# Which resolver works

*This design, of version 0.1, had one active resolver (on duty) and a standby (the spare). It was replaced by [two active resolvers](../two-active-resolvers.md). The check for a slow leader, under [The other roles](#the-other-roles), has given way to [a ranking of the replicas](../../crates/platform/replicated-log/src/ranking.rs).*

Two resolvers reach the same results, so which one is on duty is only a question of time. A takeover throws away the chunks in flight.
So the spare should take over when it would do better, and at no other time.

| the one on duty is | when | the rule came from |
|---|---|---|
| silent | no beat for 60 ms | the first design |
| stuck | it has work, and for 120 ms gets none done, or only repeats what the spare has | the first design, and [half an entry](../bugs-found.md#in-the-resolvers-duty) |
| cut off | it hears under half of the executors that the spare hears | it went by those *usable*, until [a lagging archive made them trade places](../where-the-time-went.md#6-four-copies-of-every-block) |
| late | for 400 ms, news of each entry comes from it much later than from the spare | below |
| short of a core | it is absent for 60% of two windows of 150 ms, and the spare is present twice as much | below |

Patience doubles with each takeover that soon follows another. A resolver does not count the time that it was itself away, and none gives
way to one that is far behind: both come from [giving way to a laggard](../bugs-found.md#in-the-resolvers-duty).

## Slow, but steady

With only the first three rules, a resolver that was slow but never silent kept the duty. All figures here are from single runs on
18 cores that other work kept very busy. The fault begins 2.5 s into a run of 8 s.

    benchmarks/faults.py --workload plain --rate 100000 target/release/keelhaul slow resolver creep:150 starve:20 starve:50 starve:8 pause

| fault | before | after |
|---|---|---|
| its messages are held longer and longer, up to 150 ms | never relieved; 159,172 refused | relieved after 0.8 s; none refused; longest wait 161 ms |
| stopped for 18 ms in 20 | never relieved; the median wait went from 6 ms to 28-41 | after 0.36 s; back to 6 ms |
| stopped for 45 ms in 50 | four changes of duty; longest wait 332 ms | after 0.46 s; longest 111 ms. It once took the duty back, for 50 ms |
| stopped for 7.2 ms in 8 | not run | **never relieved**; the median wait went from 6 ms to 18 |
| paused | not run | after 60 ms; longest 71 ms |

A delay that begins at once is a silence, and was always caught. So was the creeping one on `close`, by the rule for being stuck, but only after refusals.

## What counts as evidence

We built one design. The others were set aside by argument, not by measurement.

- **Late results.** Under overload they are late whoever makes them, so the two would trade places just when it hurts most.
- **A race,** with both on duty until one is ahead. It would show any kind of slowness, but takes half of the executors' time when they have none to spare.
- **The round trip between the two.** It is the same from both ends, and so cannot say which is slow.
- **The log as a common clock** (chosen). The time from taking in an entry to hearing that the other has it too is the other's delay in and out.
  One's own delay cancels, and a queue of work does not enter into it. So the spare now beats too, and each is told its own figure.
- **Time without a core** (chosen), as a node can see it on its clock: turns that come or end too late. An idle spare is seldom absent, even on
  a starved machine. So it first stays awake for a window, and is judged on that.

A fault that goes with the duty, such as a full link, would fool both. So a resolver rests for 2 s after such a takeover, and up to 32 s if they recur.

Three things were wrong at first:

- A starved *spare* once found the healthy resolver late, and took over. We suppose that the beats stood behind blocks that it had no time to read.
  A measurement now counts only if the measurer was present.
- A slow spare took over at a hiccup of the good one, which then needed 1.1 s to prove it slow again. Evidence is now gathered while it stands by.
- Absence was counted from the missed alarm. A starved resolver that kept up seemed present enough, and was relieved only after 2 to 2.6 s.
  The whole of that sleep now counts.

## Under overload

In 15 trials of overload (`plain` at 1,500,000 and 2,000,000 a second, `close` at 300,000 and `heavy` at 20,000, on four executors), neither new rule
ever fired. On `close` and `heavy`, a `hiccup:100` cost one takeover and no more. On `plain`, with the machine itself overloaded, there were two
to four takeovers in 8 s for silence or being stuck. Often a spare that was behind took over, and was relieved 0.15 s later. That is not mended.

## The other roles

    benchmarks/faults.py --rate 20000 target/release/keelhaul slow sequencer creep:150 starve:20      # and gateway, and archive

| role | before | after |
|---|---|---|
| the sequencers' leader, delayed | It stayed. 37,876 were refused, and the median wait became 307 ms. | Its followers timed echoes from it and from each other, and it resigned after 0.6 s. 643 were refused. |
| a gateway, delayed | Clients stayed, and p99 became 160 ms. | It [compares its round trip to the leader](../../crates/roles/gateway/src/sequencers.rs) with the others', and sends clients away. p99 was back at 21 ms within 1.5 s. |
| an archive, delayed by 300 ms or starved | Results did not wait for it. | No change. |

A leader or a gateway that is stopped for 18 ms in 20 is kept as long as it keeps up. The leader adds 30 ms to the median wait, and the gateway added 50 ms to p99, until [the client learnt to leave it](a-gateway-that-lags.md).
A core that is merely slower than the spare's, and always there, is not noticed at all.

## A needless takeover that is left

The independent check's `limits` scenario runs interpreted rules that cost the full 10,000,000. The resolvers traded places four times in 12 s of it, with
no fault: twice as *silent*, and twice as *short of a core*. The likely cause is that one such call outlasts the patience, and is slower than the rate that absence allows a rule.
No result was wrong, and the patience and the rest both double, so we left it.

## At a million a second

On the reference cluster, from about 700,000 a second on, the resolvers trade places in most runs of 4 to 15 s, up to five times, with no fault. It also happened in a few trials of `heavy` that saturated their executors. Typically the spare calls the other *silent*,
and 0.15 to 0.5 s later is itself relieved as *stuck*. In the trials of `close` and `flat` from 700,000 to 880,000, p99 was 145 to 330 ms with such a swap, or some were refused, and 62 to 87 ms without. On `close` at 80,000 it was not seen.
We tried two cures, each alternately with the unchanged program. Both are in [experiments/](../../experiments/needless-takeovers/README.md).

**BBR, which was a wrong guess.** The machines use it, and it throttles a link for 200 ms in every 10 s. That fitted so well that we wrote the fix first.

| `plain` at 1,000,000 for 12 s | takeovers | p99 |
|---|---|---|
| BBR | 2, 0, 1 | 121, 84, 75 ms |
| Reno | 3, 2, 1 | 96, 67, 79 ms |

**Beats that wait behind blocks.** The kernel put that link's capacity at 550 to 800 Mbit/s, and the blocks need most of it. A reply of 3 MiB then holds up a beat for 40 ms or so, of the 60 allowed.
So we let the patience grow with the transactions awaited, by 120 ms at most.

| `close` for 6 s | takeovers in six runs | within 200 ms, offered 1,100,000 | offered 2,600,000 |
|---|---|---|---|
| fixed patience, **kept** | 12 | 949,547; 758,058; 1,100,000 | 1,338,870; 1,415,828; 896,635 |
| growing | 1 | 1,008,583; 991,482; 1,085,335 | 1,057,664; 1,090,809; 1,000,590 |

The takeovers all but ended, which bears out the cause. The rate became steadier: on average 10% higher at 1,100,000, and 14% lower under overload. In five of its six runs the duty stayed with the slower of the two machines, which may hide a gain.
And a real failure at such a rate would be noticed up to 120 ms later. With no clear gain, we kept the quicker failover.

What should help both ways is a connection of their own for the beats, and a spare that takes over because its core is faster. Neither is built.
