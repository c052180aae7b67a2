# Admission by measurement

**The problem.** [Version 0.2](retired/brokers-shares.md) reserved each request's worst case before sequencing it. That is about 48 times what a real rule takes, and it assumes one core where there are 64.
So its trials, its pace and its windows each refused honest brokers on an idle cluster. Our benchmark could not show it, having equal brokers and one rule of pure arithmetic. With uneven brokers and
compiled rules, a third of 80,000 transactions a second was refused.

**The design** is in [Brokers' shares](../docs/shares.md). A request is priced at what its broker's calls have really taken. The window is the measured rate times 100 ms, by Little's law,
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

MEASUREMENTS
