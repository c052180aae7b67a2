# Asking again on a slow link

## The problem

On [the reference cluster](where-the-time-goes.md#faults), a resolver that returned gave four seconds with waits of up to 2.2 s, and was not ready 38 s later. A site that returned gave waits of up to 6.1 s for 12 s.
We had only each second's figures from there, and no logs. So **what follows are faults that give such waits, and no proof that they gave those.**

Neither return hurt much on one machine with wide links. These are single runs of aaf7d2d3, on a busy machine:

| | worst second's p99, ms | longest wait |
|---|--:|--:|
| a resolver is killed and returns, `national` at a seventh and 200,000 a second | 170 | 216 |
| the first site returns after 10 s, at 50,000 a second, with 3,000 brokers | 127 | 194 |

What the cluster had and this machine lacked was a slow network and slow archives. So we gave the simulation a link that takes its time.

## What we found

**Every node that catches up asked again after a fixed time:** a resolver after 100 ms, an archive after 150 at most, and an executor after 400. A reply has up to 3 MB.
Once one took longer than that, another was put on the same link, which made the next later still. The link never recovered. Three more faults made it worse:

- Each reply that brought anything new drew the next request, so one repeat became a second stream that never ended.
- A resolver that got no block for 300 ms did the work itself. It had the leader read old entries from its disk, and sent the executors old chunks.
- It did the same after a partition, if its link to a sequencer came back before those to the other resolver and the archives. Links are dialed every 200 ms.

**The Rust client** took the copies that it had sent to a lost gateway for requests that nobody served. From 1 s to 5.5 s after the loss it therefore dialed without [its random pause](gentle-returns.md), and so did thousands of others.

## What changed

| change | where |
|---|---|
| A timeout doubles while what is known to exist does not come, up to 4 s, and shrinks to three times what a reply took. A resolver or an archive that lacks over 1,024 entries begins at 2 s. | [`Patience`](../crates/core/timing/src/patience.rs) |
| Only the answer to the latest request draws another. | both fetchers of blocks |
| A resolver that is far behind both the other and an archive waits 4 s for blocks before it does the work itself. After a partition it first listens for 300 ms. | [the resolver's](../crates/roles/resolver/src/block_fetcher.rs) |
| It asks for the next blocks while it takes in the last. | the same |
| Only a request that is still awaited makes a client unserved. | [the driver](../crates/sdk/client/src/driver.rs) |

[In the simulation](../crates/roles/resolver/tests/engine/returns.rs), a node is cut off for 3 s, and then gets its blocks over a link that has four or five times the rate at which they are made. These figures are exact.

| | before | after |
|---|---|---|
| an archive | not level after 10 s, with 144 MB sent again for 3.6 MB, and 89 s queued | level in 0.83 s, with nothing sent again |
| an executor | not level after 10 s, with 1.9 MB sent again for 0.34 | level in 2.8 s, with 0.09 MB sent again |
| a resolver | level in 0.33 s by taking 2,048 old entries from the leader, with 6.8 MB sent again for 1.0, and 5 s queued | level in 0.64 s, with no old entry and nothing sent again |
| a resolver that hears the log 200 ms before its peers | 4,096 old entries and 8 old chunks | none |

The steps by themselves, for the archive on a link of half that width, which takes 1.3 s over the first reply:

| | level after | sent again |
|---|--:|--:|
| doubling, from 1 s | over 10 s | every block once |
| and only the latest request's answer draws another | 6.4 s | 2.0 of 2.8 MB |
| and from 2 s | 2.1 s | nothing |

**The price** is that a node which is far behind, and whose source dies, stands still for 2 s and not for 0.1. If the working resolver dies in that very time, the venue waits for it.

### On real processes

    experiments/returns/in_sites.py PROGRAM --accounts 1000000 --brokers 1000 --rate 50000 --after 16 --mbit 250 \
        --bench='--statements 0 --feeds 0 --list-assets false' 'cut east 10'

Each site could send 250 Mbit/s, of which the calm seconds already took 190 to 245. That is too narrow for a site ever to catch up, so this shows only what its trying costs the others. It is one run of each, and the machine was busier in the old one.

| | the worst second after the return: median, p99 and longest, ms | |
|---|---|---|
| aaf7d2d3 | 1,073; 1,491; 1,540 | The resolver loaded a whole checkpoint again, and the lead went to the far site. |
| ca50496c | 56; 217; 241 | Neither happened. |

In both, over 1% of the reads were missed. We did not find out which, or why.

A resolver that returned copied 1,060,000 transactions a second beside a load of 250,000, where the old one had copied 720,000 beside 200,000. The new run was on a quiet machine and had other changes too, so we cannot say what asking early gains.
In both, about 100,000 transactions mostly waited to be applied, so on one machine the limit is the resolver's own thread.

## The other roles

[A script](../experiments/returns/burst.py) ran `national` at a seventh and 250,000 a second, on one machine of 32 cores, at about ca50496c. A node was away for 1 to 4 s. These are single runs of 8 to 20 s, and no answer was checked against serial execution. Nothing was refused.

| fault, and return | the machine | median, ms | p99 | longest |
|---|---|--:|--:|--:|
| a gateway is killed | quiet | 23 | 84 | 232 |
| paused | quiet | 11 | 43 | 85 |
| cut off | quiet | 20 | 54 | 94 |
| the same | busy | 100 | 557 | 852 |
| a resolver is killed | quiet | 24 | 53 | 124 |
| cut off | busy, and no log could sync for 0.7 s | 72 | 844 | 901 |
| an archive is killed | quiet | 16 | 29 | 42 |
| paused | busy | 64 | 230 | 397 |
| an executor is killed | mostly busy | 35 | 80 | 137 |
| paused | busy | 50 | 163 | 375 |

On the busy machine the seconds before a fault had a p99 of 60 to 420 ms, so those rows say little. Of the rest a killed gateway is the worst, with a p99 of 157 ms in one second after its return. We did not trace that, and did not run the sequencers' faults.

## Wrong guesses

- **A cold resolver that takes back the sending of chunks.** It knows no rule's cost, so we expected tiny chunks. It had learnt them by the first sample, and sent as many as the other had.
- **A storm of handshakes at the site's return.** There were 310 to 440 a second, and they did no harm that we could see.
- **An executor's return.** 180,000 transactions were refused just after it had loaded. But no log had committed anything for 2 s, and all shared one disk with the archives and with other programs.

The new timing also led seed 137 into an older bug: one copy of the epochs on a bad sector of the store kept every archive that had restarted from answering, so no log could resume. Such a copy now counts as damaged.

## What still stands in the way

- **Catching up has no budget on a link.** It takes all that TCP gives it, and commits share the queue. At 250 Mbit/s their median was 55 to 70 ms, where it had been 41 during the cut.
- **A site's loss** had a longest wait of 260 to 500 ms here. The 3.2 s of the cluster did not show. A client's dial times out after 3 s, so one that had no connection to the other site would explain it.
- **Pages of a checkpoint** are still asked for again after a fixed 500 ms, eight at a time. We did not try those on a narrow link.
- **An archive that returns** begins to refill from the store at once if a snapshot was stored meanwhile, though blocks would do. We only read that in the code.
- **The log shares its disk.** Three of our runs had a stall of 0.3 to 2 s in which no sequencer could sync, and each cost more than any fault that we caused.
