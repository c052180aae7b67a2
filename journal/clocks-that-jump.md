# Clocks that jump

This is the design of 0.3. [A reckoning](bugs/log-jump-freezes-time.md) has replaced it.

## The problem

The log's `time` never decreases. So when most sequencers' clocks jumped 30 days ahead for 3 s, `time` stood still for 30 days, and every key with a shorter life expired. It was in the log, so no recovery undid it.
Ids of requests make it worse: each is judged against that time, so every new one would be too old.

Version 0.2 held a stamp to what a majority's clocks had shown. But clocks fail together, since they share a time server.

## Options

| option | why, or why not |
|---|---|
| Let the log's time advance only at the pace of a monotonic clock, or a little faster. | After a real outage of a day it would never catch up, or only after days of refusing ids. |
| Bound each step of the log's time. | An idle venue's next bundle needs a step of any size. |
| Let `time` go back after a jump. | The contract forbids it, and expired keys would work again. |
| Ask the gateways' clocks too. | They share the same time server, and a gateway is the node most likely to be stolen. |
| **Each sequencer compares its time of day with its monotonic clock, and believes a jump ahead once it has lasted 30 s.** | It needs no state on disk and no new message. Followers do so too, so an election changes nothing. |

A node that starts has nothing to compare with, and believes its clock. That is what makes the time right at once after an outage. If it starts during a jump, the majority's rule covers it.

We first treated a jump back in the same way. But a stamp that is too early only holds `time` still while it lasts, so the earlier of the two readings is simply taken. A clock that returns is then believed at once.

Writing the test for one slow clock showed another fault: a leader whose clock was behind stopped `time`, which would now make every id seem to come from the future. It now takes a time that a majority has reached.

## When a jump is believed all the same

One seed in 12,000 restarted two of three sequencers during a jump. They believed their clocks, `time` moved by a month, and every id was `expired` from then on. We had listed that as a limit, but it stops a venue for a few seconds' fault.

| option | why, or why not |
|---|---|
| A sequencer that starts doubts any time far beyond the log's for 30 s. | Every start after a real outage or a quiet night would take 30 s longer, or stamp a false time. |
| Keep what the clock showed on disk. | It cannot tell a jump from an outage either. |
| **One that started during a jump is held to the time of any that saw it.** | One witness is enough, and a cold start hears from every sequencer. It does nothing if all restart. |
| **Ids and keys expire by the latest stamp, and not by `time`.** | It needs no witness, and covers a jump of any length. `time` itself still stands still. |

We built both. For the second, the registry has a *clock* beside its time, which follows stamps that go back by more than 10 s. An id must still never be applied after it was forgotten or called `expired`,
so the registry keeps, for each broker, the latest time at which such an id was made. Ids up to that time stay too old. After the clocks return that costs a broker at most the ids of some 14 s, and one broker's ids cannot close another's.

The price is that an expired key works again while most sequencers' clocks are set far back. The gateways check it by their own clocks too.

A review then saw that this opened a way to pay twice. A recovery that bridges a gap from the base ledger knows no ids for it, and went by the log's time to say which ids might be in it.
If that time stood in the future, an id that was applied in the gap looked older than the gap, and would have been called `expired`. Each sign of such a standstill that we thought of had a case that it missed.
So such a recovery now doubts every earlier id that the store lacks. The price is that a broker gets `unavailable` for an old id that truly was never applied.

## A witness whose own clock is right

Seed 10742 at `822b0ff5`, one of 16,000, called an id `expired` that was 57 s old and never applied. Two of three clocks had jumped, and both of those sequencers had restarted. The third had a right clock, and so had seen no jump. It gave way to the majority.

**A wrong turn.** The simulation says that it restarts only one sequencer during a jump, so we first took this for its fault, and mended that. A review rejected the change: the third sequencer had heard both peers give the right time seconds before, so it could have known.

The simulation is as it was. We then tried twice to let a sequencer count as a witness when a peer's time leaps ahead.

At `de010014`, a leap was measured against what that peer last said, so messages that were long delayed could look like one. [An independent review](../benchmarks/results/independent-check/de010014.txt)
found that a false witness is harmless only if its clock is right. Of three sequencers, it and one that has just started are a majority. With a witness that was an hour slow, bundles were stamped an hour back for 27 s.
A witness also kept only its oldest leap, and forgot it after 30 s, so a false leap could hide a true one that came 22 s later.

At `ed97bddd`, a leap was measured against the witness's own clock. [A second review](../benchmarks/results/independent-check/ed97bddd.txt) found both of those cases gone, and two new ones.
A clock that was 15 s slow became a false witness after a pause of 20 s, and a clock that was 2 s slow saw no true leap. One true leap could still hide another.

Two other tests also failed with that change, so `4b4f79d4` took the witness out of the product. It is kept as [an experiment](../experiments/clock-witness/README.md).

## What is left

The fault of seed 10742 is not repaired. A short jump is believed if most sequencers make it and restart during it, and no other's own clock has jumped.

A slow clock that is corrected counts as a jump, and its sequencer is a witness for the old time. If another restarts within 30 s, bundles are stamped with the slow time for the rest of those 30 s.

A sequencer that started during one jump does not see a second to the same time within 30 s as a jump, and nothing holds it back then. The majority's rule covers one such sequencer.

A jump is believed if it lasts 30 s, or if all the sequencers start during it. Nothing can tell those from a correction and an outage. Fresh ids are `expired` while it lasts, and `time` then stands still.
A broker whose own clock took part in such a jump for over a minute has closed its ids until that time, and must use streams.
In the other direction, `time` is late for 30 s after a true correction, or after the machines were suspended, and ids are refused meanwhile if that is by over 10 s.

## Tests

Half of the simulation's seeds now set all sequencers' clocks a month ahead for up to 5 s at a time, beside their other faults. With 0.2's rule, 113 of 200 seeds failed.
The seed that failed passes, but it proves nothing, as a seed takes another course when the messages change. Scripted tests restart all sequencers but one during a jump, and take the registry through a jump and back.

On real processes we moved the sequencers' clocks with a preloaded library, and killed and restarted the leader during the jump. `time` stayed right, and fresh ids and a key of one hour went on working. A jump that we left in place had been taken 33 s later.
[A scenario](../tests/careless-operator/README.md) also loses every disk in the midst of a jump, and `time` is right after `recover`.
