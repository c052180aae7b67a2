# Admission by measurement

**The problem.** [Version 0.2](retired/brokers-shares.md) reserved each request's worst case before sequencing it. That is about 48 times what a real rule takes, and it assumes one core where there are 64.
So its trials, its pace and its windows each refused honest brokers on an idle cluster. Our benchmark could not show it, having equal brokers and one rule of pure arithmetic. With uneven brokers and
compiled rules, a third of 80,000 transactions a second was refused.

**The design** below was the first. [Its window and its deadline were then replaced](refusing-on-evidence.md), and the measurements here are from before that. A request is priced at what its broker's calls have really taken. The window is the measured rate times 100 ms, by Little's law,
so prices need only be right relative to each other. Before it stands one fair queue with one deadline. A broker that is refused is restrained for half a second, and that is the only penalty.

## What we tried on the way

Figures "in the model" are from the gateway's tests, which put real gateways in front of a cluster of fixed capacity in simulated time.

| we began with | what went wrong | now |
|---|---|---|
| a stall is 50 ms without a result at this gateway | Under overload the gateways' bundles bunch, so each saw stalls, and put off its refusals. In the model, the first second at ten times the capacity had 0.43 of it in time. | A stall takes 100 ms, and a bundle is closed at 8 ms of work. |
| every stall extends the deadline and the window | On the reference cluster at 5,000,000 a second, longer queues made longer silences. The allowance grew to 1.1 s, and almost nothing was in time. | None is made for half a second after a deadline was missed. |
| a fair queue during a failover | What piles up is reordered, and the longest wait was 390 ms after a stall of 300. | The window grows while the log is silent, so the pile stays in order. |
| a request goes while the window is not full | One large request then closes the window for a round trip. Under five attackers on three machines, 15% of the honest transactions were refused. | One request may stand outside the window. None was refused. |
| a restrained broker goes only while the window is under half full | If results take over 50 ms anyway, an honest broker that was refused once is refused for ever. | Restrained brokers may *hold* half, and use none of the last fifth. |
| a new broker's calls are cheap until measured | Each of five attackers got a request of 200 ms through each gateway, one after another. | They are guessed to be costly, and a broker with too much waiting is refused at once. |
| the window doubles in each round trip | A large broker that began during a flood passed its deadline first. | It may grow fourfold. |
| a rule is compiled once it is busy | The first calls are interpreted on every executor, at the worst moment. | It is compiled when it is installed. |

The last fifth is a compromise. At an eighth, a broker with two fifths of the capacity was refused when a flooder met its burst. At a fifth, a restrained broker recovers only slowly while results take over about 70 ms.

We decided against prices for each asset, since a broker who makes calls conflict raises their time by more than any choice of asset can. We also dropped the gateways' reports to each other.
They made the shares exact, but one stolen gateway could forge them. A broker now has a share at each gateway.

## Measurements

Each figure is from one run of 2 to 4 s, and none was checked against `replay`. [The raw results](../benchmarks/results/admission) are kept.

**On one quiet machine,** `market-heavy` at 0.8 of its capacity had no refusal and a p99 of 38 ms, where version 0.2 missed 22,450 transactions. Five of six seeds of `random` passed,
and the sixth missed 817 in its first second, for a reason that we have not traced. At 2 and at 10 times the capacity, with retries, every second confirmed the whole capacity in time, and refusals took under 130 ms.
Version 0.2 confirmed 0.34 and 0.57 of it.

**On the reference cluster,** whose machines were noisy, a fresh venue took `market` at 80,000 a second with no refusal, and with a p99 of 57 and 143 ms in two runs. Version 0.2 confirmed a fifth of it in time.

`market-heavy` has a capacity of about 150,000 a second there, which swings by a quarter from one second to the next. With admission off, 130,000 had a p99 of 196 ms. With it on, 5.5% were refused, and 17% on other machines.
**So there admission still refuses some of what the cluster can carry.** Results take about 65 ms at that load, which leaves the window little to spare. We tried 50 ms more window while no deadline has been missed.
In the model that got honest brokers refused when a flood began, and our run of it on the cluster failed, so it is not in the product. [The next entry](refusing-on-evidence.md) has what worked.

Overload misses its target there. At twice the capacity, about 0.8 of the capacity was in time, and the slowest refusals took 1.7 s. At about three times, with retries, under a fifth was in time, and service had not recovered
after three seconds. A gateway's queue holds nothing for that long, so we suspect the connections or the machines that made the load, but have not shown it.

## Attackers

On one machine, five flooders left the others a p99 of 86 ms. Five who sent groups of costly calls left them 279 ms, which misses the target of 100. Nobody else was refused, where version 0.2 lost about half of the honest transactions.

A patient attacker does worse. It earns a low price, and then fills its room with calls that are far slower. Five who made an ordinary rule's calls depend on each other (`chain`) got a third of the honest transactions refused
on the reference cluster, in an early version of this design. No door can tell such a request from an honest basket. The gateway's tests keep one such miss, as an ignored test.

## A hostile rule

We ran five `sleeper` attackers against both answers, on the reference cluster with 40,000 honest transactions a second.

| | honest transactions refused | their longest wait |
|---|---|---|
| the rule is not in `vetted_rules` | none | 467 ms |
| [requests are turned down after the log](../experiments/turning-down/README.md) | 9,688 of about 200,000 | not recorded |

Turning down also forks the log if a resolver restarts, and we have no protocol that mends that, so we chose vetting. Its weakness is the default. An unvetted rule cannot serve a large broker, and a venue
must be able to install an ordinary rule and use it, so every rule counts as vetted until the venue lists some. A hostile one can then stall the venue for minutes, where version 0.2 held it to about a second.

We looked for a third way, and found none. An honest basket makes hundreds of calls and must be taken whole, and as many hostile calls take half a minute. Numbering a request piece by piece does not help,
since a rule can turn slow in the last piece.
