# A late request goes twice

*The first sections describe a design that copied at once, on a budget. [The client now asks first](#asking-first).*

**The problem.** One gateway that stalls now and then sets the wait of the slowest 1%. Version 0.2's client [judged the gateways by their pings](retired/a-gateway-that-lags.md), a hundred a second to each.
It had rules for silence, for a witness of that silence, for probation, for lag and for a swamped gateway, with fifteen constants. With a connection for each of 200 brokers the pings were a load of their own,
and stalls of a few tens of milliseconds were too short for any of the rules.

**The choice.** A resolver now [answers a repeat from memory](five-million-ids.md#answering-a-repeat), so the client need not know what is wrong. When a queue's oldest request has waited twice the median,
all that the queue has in flight goes through the next gateway too, and the first answer counts. The queue stays there for 5 s.

- **Copies must be paid for,** at twenty results each. Until they are, a late queue moves only if its gateway is slower than another to answer a ping. After a refusal for overload it is late only after a second.
- **Each queue decides alone,** and has a home to return to. If a client's queues moved together, they would all end at one gateway.
- **A few pings stay,** five a second. A gateway in a distant site is always slow, so none of its answers is unusually late.

The old client is that of the commit before "Send a late request through a second gateway".

## The numbers

`market` at 15,000 a second for 4 s, with each broker's own connection, through two gateways, alternately. The old client used streams, and the new one ids.
**The machine had a load of 107 to 177 on 32 cores,** so the waits are several times what they should be, and only the differences mean anything. The runs are of the first version of the new client, before the last three corrections below.

| three runs each | old client | new client |
|---|---|---|
| no fault: p99 in ms | 97, 90, 133 | 238, 68, 96 |
| a gateway stalls a tenth of the time: p99 | 168, 137, 165 | 65, 90, 73 |
| a gateway pauses for 1.5 s: the longest wait | 338, 197, 297 | refusals, 330, 291 |
| the gateways' processor time with no fault, in s | 5.0, 4.8, 4.2 | 3.1, 3.4, 3.3 |

The new client made one copy for every 40 transactions or so. It halves the p99 beside a stalling gateway, and is no better after a pause. Two of its nine runs had refusals, of 1% and 2%, and none of the old client's had.
We could not tell whether its copies or the crowded machine caused those. It has not been measured on a quiet machine.

## Wrong guesses

- **The median may start small, and creep.** It began at 4 ms and moved by 3% for each result, so a sender of slow requests would have sent its first sixty several times each. Its first results now set it.
- **No request should wait more than a second for its copy.** With admission switched off nothing was refused, waits passed a second, and the client sent all that it had in flight again every second, and at every late ping.
  The venue answered 3.2 million copies and 1.8 million originals. Patience now has no cap, and a ping moves a busy queue only while the venue is calm.
- **Streams can do the same,** since each gateway gets a stream's requests in order. That is safe, but it collapsed: of 80,000 a second on 1,600 streams, 12,000 were confirmed, while ids beside them got 79,800.
  We take it that a move puts a whole stream in doubt, so that a refusal holds up all behind it. A late stream now moves only if its gateway is slower than another to answer a ping.
- **A queue in debt need only wait four times as long.** A stall of both resolvers for 0.5 s then cost several rounds of copies. In one run of two, at a load of 197, the venue never caught up with 80,000 a second, and 40% of the outcomes were unknown.
  The old client did no better just after it, with 43% refused. Now only the first round needs no evidence.

## As it stands

`plain` at 80,000 a second for 5 s, over shared connections, two runs each, at a load of 54 to 89:

| | with ids | on 1,600 streams |
|---|---|---|
| a gateway pauses for 1.5 s: p99, and the longest wait | 8 and 9 ms; 52 and 38 ms | 12 and 10 ms; 54 and 42 ms |
| both resolvers stall for 0.5 s | nothing refused, and normal in the next second | once nothing refused, and normal after 2 s; once 20% refused, and not normal by the end |

So many busy streams still recover badly from a stall at times. The old client did too, in two runs of three, and we have not found the cause.

## Asking first

On a quiet machine that design was worse than 0.2's: a paused gateway cost 71 to 92 ms, and a stalling one raised the p99 by half. Reading the code gave three reasons.

- Most late requests wait for the whole venue. Their copies used up the budget, so a queue was in debt when its gateway really stalled.
- Those needless moves also put queues on the stalling gateway, for 5 s each.
- A repeat gets no sequence numbers, so it made the resolvers' guesses for uncommitted entries wrong. They then stopped sending chunks early for half a second, which with 200 brokers was nearly always. They now allow for repeats.

A late queue now pings another gateway, which says how long its own oldest request has waited. The queue moves only if that is far less, or if its own gateway is silent. A stall of the venue thus costs pings and no copies,
and streams need no rule of their own. The budget and the doubling are gone, and idle pings fell from five a second to one.
We also thought of copying only the oldest request, as a probe. That takes a whole wait to give its verdict where a ping takes a round trip, so we did not build it.

On the reference cluster, in [one run each](../benchmarks/results/real-machines/7-reference.txt), a paused gateway cost 44 ms and a killed one 52, where 0.2's pause cost 89. A stalling one left the p99 at 28 ms.
The rule on silence came after a lost site had cost 532 ms with sites 20 ms apart, when every gateway was slow at once. That case has not been run again.

**Lingering.** Three machines of four cores spent 1.6 cores in the gateways and as many in the network's tunnel, mostly on packets. So a client whose median wait is over 12 ms now gathers its requests for a third of the excess.
In [one pair of runs](../benchmarks/results/real-machines/6-small-cluster.txt) the median fell from 72 to 47 ms, though the p99 rose from 184 to 260 in the run that had four elections. Without the I/O threads they were 34 and 120.

## Asking all at once

Neither the rule on silence nor lingering had a test. [The driver now runs on a test's clock](../crates/sdk/client/src/driver/tests.rs), and with runs on three sites that showed three faults.

- **Gateways were asked in turn,** so a lost site cost a round for each dead one. All are now asked at once, and less often. A gateway is silent after one median, where it took two.
- **An idle gateway has no long wait to show.** So in any stall of the venue the distant gateways looked quick, and queues moved there for 5 s. Only a silent or cut-off gateway is now left for a distant one.
- **Lingering took distance for load.** With sites 20 ms apart, a median of 37 ms made it add up to 8. It now begins at twice the shortest wait that the queue has seen.

We kept lingering after one more pair of runs for each workload, at 80,000 a second with all nodes on five cores. It cut the packets by a quarter. `close` had 9,296 refusals with it and 24,394 without.
`market` had none against 3,223, though its median was 81 ms against 60.

On one machine, a gateway's pause of a second cost the Rust client at most 27 ms under `market` at 80,000 a second, in one run. The Python client, with one request under way, waited at most 30 ms in ten pauses.
A read goes to a second gateway after 40 ms, where it took 80. That took the reads' p99 in such a run from 85 ms to 44.

## Coming back from a distant gateway

With sites 20 ms apart, the p99 was 67 ms for the first five seconds of a run, and under 40 afterwards. We had put that down to a leader in the wrong site. But [the logs](../benchmarks/results/real-machines/18-a-site-is-lost.txt) showed it in the right one all along.
Five seconds is how long a queue stays where it has moved to, and a new client moves before it knows which gateways are distant. A queue now leaves a distant gateway as soon as a near one has answered a ping.

## Where a lost site's time goes

The same run lost the brokers' own site twice, and the longest waits were 326 and 346 ms, against a target of 200. The times below are from the machines' own clocks, which agree only roughly.

| step | ms |
|---|---|
| The first survivor finds the leader silent. Meanwhile the clients move to the far gateways. | 90 |
| It is not elected, and another stands. We take it that its log was shorter, as a site's links do not fail at one instant. | 45 |
| the pre-vote and the vote | 40 |
| The far gateway knows none of these brokers' prices, so it lets their backlog in over two or three round trips. | about 100 |
| the last commit, its execution, and the way back | 60 to 70 |

The gateway's model agrees on the fourth step: there the longest wait is 50 to 90 ms shorter with admission off. So even with neither that step nor the second, the wait would only just meet the target.
We tried [standing sooner after a refused pre-vote](stalls-of-our-own.md#what-the-timeline-showed), which was slower. To trust unknown brokers after a stall would give an attacker the same trust, so we left it.
