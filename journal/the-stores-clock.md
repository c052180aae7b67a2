# Telling a stop from a jump by the store's clock

## The problem

Sequencers that have all restarted see only that their clocks are later than the time that they saved. In 0.4 two resolvers that had run on could tell them better. Otherwise they waited 30 s, and believed any jump of under a week.
A power cut restarts the resolvers too, and is just when clocks go wrong. And every true stop of over 2 minutes cost those 30 s.

## Options

They were weighed by reasoning.

| option | against |
|---|---|
| Read the age of the last lease object. | The archives start first and overwrite it, as does each sequencer that is still waiting. |
| Keep a second object, written only while the time is known. | It is one more write for a versioned bucket to keep, and a sequencer need not reach the store. |
| Demand that the store's clock show what the sequencers' do. | A file server that is always 3 minutes off would need an operator at every start. |
| Go on by the store's clock when the two differ. | One wrong clock would then set the time. |
| **Save the store's offset from the venue's time on each sequencer's disk, and demand the same offset after the stop.** | Each renewal of the lease takes one more read. |

The last measures the same age as the first. It also accepts an offset that has become zero, if it was under 15 minutes. Otherwise a venue that stopped while following a correction would wait, though two independent clocks agree.

A stop that seems under 2 minutes is still believed while the store is away, as in 0.4, so that a restart in that outage needs nobody. That admits a jump of 2 minutes, where a running venue already follows one of 15.

It costs one thing. Where two resolvers ran on, 0.4 traded through a jump in which all the sequencers restarted. Now the venue waits until the clocks are corrected or confirmed.

## Clocks that are wrong one after the other

A peer's answer counts for 2 s, so a clock that had been wrong and one that then went wrong made a majority. To drop the answers whenever a node's own clock steps misses two peers that do so in turn, and lets a leader whose clock flaps stop the log.
So a sequencer drops them when the *majority* seems to step, and asks again. A true jump then costs one round trip.

The first version compared the skew with that of the last step. Slewing changes the skew by 5 s in 50, which passed for a new step and began the 30 s of settling again: a correction of 20 s had moved the time by 7 s where 10 were due. It now follows the skew from turn to turn.

## What stays

A jump that the store's clock shares is believed, as a folder on the same machine makes likely. After one, the registry's 16 stretches of closed times for each broker can join across the present, so that right ids get `expired`.
Any bounded list must join some two, and nothing in the log says which times were false. It pays nothing twice, and belongs to the same limit.
