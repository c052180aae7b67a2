# Stalls that no strike ends

**The problem.** [Strikes](striking-slow-requests.md) replaced 0.4's limit of 2,048 calls in flight for a broker at a gateway. A review found two cases that had neither: a venue from 0.4 before `activate 2`,
and a resolver that dies before it has objected. Only the gateway's window then bounded the calls in the log, and it prices them at what they used to take.

## Why the survivor cannot strike alone

An ordinary answer waits for nobody, so the dead resolver may have answered any committed request. Only a promise that it made beforehand, or the word of all who could have heard it, rules that out. None of these was built.

| option | verdict |
|---|---|
| Argue that it cannot have run minutes of calls in a second | Safety would rest on timing. A unit of cost takes from 0.11 to 12 ns, and the survivor's machine may be the slow one. |
| A standing promise to answer no more than a budget of cost beyond the last `Stand` | It could be safe, but a budget that bounds a stall to 5 s is 70 ms of one core's honest calls. That caps the venue at about 20 cores of rules with commits of 3 ms, and 2 at 30 ms. A budget below one request's cost also lets a request run quickly until it stands, and slowly after. One above it bounds the stall to 5 minutes, and must count the cost of copied blocks, which hold none. |
| Have every gateway and archive shut the dead life out, and say what it had seen | A dead machine usually takes one of them along, and each would have to keep its promise on disk. |
| Let a resolver rejoin without making the log stand | It closes a gap of under a second at each restart, beside the equal one at the death. It needs a new ruling, and a roster in the checkpoints. |

So **the stall is not bounded to seconds**, and the conditions for a safe strike are unchanged. The second option is the one to try next, since its bound is for the whole venue.

## What we did

**The limit is back.** Before the switch it is 0.4's, with the gateways' announcements of a coming `set_rule`. After it, a broker that uses half of its bound earns more, up to 16,384.
That is a quarter of 300,000 a second for 200 ms. An attacker can earn it too, since no gateway can tell one from a large honest broker. Its stall is then up to eight times 0.4's, but needs a resolver to fail in the right second.

These are from the gateway's simulated tests:

| tried | result |
|---|---|
| a fixed 2,048 | It fails 266,000 calls a second at 10 ms from the log, and 125,000 at 40 ms. |
| one more for each call answered | From idle to 266,000 a second at 40 ms, 6,426 were late, and the longest wait was 212 ms. |
| two more for each | None was late. |
| letting others overtake a broker at its bound | A slow spell that 0.4 bore now got requests refused. So it keeps its turn once it has waited 140 ms while the log has a queue. |

We also removed four ways in which a stall was missed or prolonged.

- Resolvers that were cut apart never struck, however long the cut lasted. Sequencers now pass objections on. The model already lets an objection reach anybody.
- The survivor stood still for half of the time while a silent peer kept its seat. It now objects at doubling intervals, which is 18 s in the first five minutes.
- Calls of over 50 ms were never run side by side, even where nothing could be struck.
- A resolver took its own pause or long step for the other's silence, and could change the roster just as a stall began.

These changes shifted the simulation, and two of its 25 seeds with strikes then failed: a request was struck at every resend, though its calls were no longer slow. A strike threw away what it had seen of their cost,
so they stayed a surprise for ever. They now count towards the broker's usual cost, as calls in small requests always did.

## On processes

Beside `market` at 10,000 a second, one broker sent twelve requests of 2,000 slow calls at once. Only one reached the log, both when a resolver was paused and then killed, and in a venue from 0.4.
The stalls took 30 and 27 s, and the results and balances equalled serial execution. These were single runs on a crowded machine. A smaller flood had got 4,000 calls in before the change.

## A failover that passed by its seed

The test that loses a site one link at a time allows 50 ms, and one more random draw had failed it. We ran all the resolver's failover tests with both formats on eight more seeds.
Only that test failed, on three of them, with waits of 54 to 59 ms. The formats were not the cause.

The lost resolver's last heartbeats said that it was ahead, so the survivor held back an overdue chunk and waited for blocks that never came. Each heartbeat renewed the wait.
Now only blocks do, once the chunk is 30 ms old. That alone made a resolver which hears half of the executors send needless chunks, as it had not yet asked for blocks. So one that is stuck now asks after 15 ms.
The test then passed on 30 seeds with both formats, which is 2,400 losses of a site.
