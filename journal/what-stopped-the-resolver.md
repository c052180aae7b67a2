# What stopped the resolver, and what it spent

Every transaction waits for a resolver's one thread, so its stops are the slowest 1%. Unless a figure says otherwise, it is from a single run of 3 to 12 s on 16 reserved cores of a shared virtual machine,
with 3,000,000 accounts, built without LTO. None was checked against `replay`. The same program varied by a fifth from one quarter of an hour to the next, so only runs that were taken in turn are compared.

## Stops of 8 ms, three times a second

At 80,000 a second of `market` we logged each turn of over 3 ms, with its page faults. Nearly all took 7 to 8 ms and had exactly one fault. That was a new huge page, for the queues and caches that fill during the first minute.

| | for | against |
|---|---|---|
| No huge pages | It is the simplest, and took 110 to 140 MiB less at the top rate. | The thread took 7 to 11% longer for a transaction at that rate, in two pairs of runs. |
| A thread that touches memory ahead of need | It had the fewest long turns of the three. | It took 40 MiB and 0.6 µs a transaction, and relied on how the allocator sorts its pages. |
| **Huge pages [only while memory grows quickly](../crates/server/node/src/process/kernel.rs)** | The state comes quickly and gets them, and the caches do not. | Between half and four fifths of the state got them. A sudden burst can still switch them on. |

With the last, 12 s had one such turn, where the last 5 s of the earlier run had about thirty. No test fails without this, as only a real kernel shows it.

On separate machines both resolvers also stopped for 10 to 18 ms at 1.9, 3.0, 6.1 and 11.9 s. Those are doubling times, so we put them down to the queues of recent results, which copied their contents into fresh memory as they grew.
They now hold pointers, and repeats are answered from the blocks that the resolver keeps anyway. That covers about three seconds of the close, where a copy of its own covered five.

## Waking two threads for each message

An I/O thread raises the highest rate, but at the close it cost more than the messages did. Now the role's thread works its own sockets, and [lends them](../crates/platform/runtime/src/transport.rs) only once it has been awake for a millisecond.

| at 80,000 a second of `market` | always an I/O thread | never | only while busy |
|---|---|---|---|
| µs a transaction, both resolvers, in one series | 13.1, 11.8 | 9.1, 9.6 | |
| in another | 13.9 | | 9.9 |

Later the sequencers began to send batches twice as often, and the machine was busier. The resolvers then took 12.5 to 13.6 µs on `market`, and 13.0 on `close`, where version 0.2 took 17.8.
A third of that is the kernel's. The rest is spread over many functions, none above a twentieth, which take several times as long as at the top rate, most likely since each turn finds the caches cold.

## The rules

We ran `one-core` on `market` in five variants, all at once on one core so that each met the same noise, and counted their processor time.

| | seconds |
|---|---|
| as it was | 1.97 |
| without the watchdog's checks | 2.10 |
| without putting memory back between calls | 1.84 |
| **without checks of bounds,** as each memory lies in 4 GiB of addresses | 1.53 |
| without either kind of check | 1.70 |

So the wrong guess was the watchdog. The checks of bounds are gone, and the zeros at the end of a memory are now cleared rather than copied. In the cluster the executors went from 29.6 to 25.3 µs a transaction, in one pair of runs
that also had the changes above. Rules are still two thirds of their time.

## Memory

A resolver that restarted asked for up to 2,048 blocks ahead, which at high rates are millions of transactions. It now asks for 100,000 transactions' worth. After 36,000,000 of `plain` it peaked at 563 MiB, where it had taken 946.
The other resolver had 524. We did not repeat the run of 400,000,000, in which a running resolver had 1,108 MiB. Most of that is the balances that so many transactions leave, so that case is likely still over 1 GiB.

## Losing a site

When the site that sent the chunks was cut off, the other resolver stood still for 88 to 125 ms on separate machines. The links of a site do not fail at one instant, and the simulator showed two ways in which that hurt.
Each now has [a test](../crates/roles/resolver/tests/engine/failover.rs).

- **It waited for blocks** that a lost archive had announced, and sent no chunks meanwhile. One of 40 seeds waited 140 ms. Now a resolver that is nearly level counts on blocks only while it hears the other resolver or gets some, and no seed waits over 50.
  On separate machines that took the wait only from 125 to 88 ms, in one run each.
- **It waited for each gap in turn.** Having missed some executors' claims, it left each missing chunk to the other resolver for 9 to 39 ms, one after another. With that fault kept up for 200 ms, a bundle waited 1.7 s, and now 46 ms.

## The highest rates on one machine

Each version got its load from its own `bench`, on shared connections, in steps of a quarter for 2 or 3 s each. These are the highest steps that were carried, in thousands a second, from one series for each version. So a difference of one step means little.
There were eight executors. Version 0.2 and the middle column's 0.3 were measured within the same five minutes as 0.1, and the last column 20 minutes later.

| | 0.1 | 0.2 | 0.3 before these changes | after |
|---|---|---|---|---|
| `plain` | 1,500 | 2,344 | 2,344 | 1,875 |
| `plain`, on a new venue with four executors, all three in turn | 1,875 | 1,875 | | 2,344 |
| `close` | 375 | 300 | 375 | 469 |
| `heavy` | 44 | 44 | 55 | 55 |
| `storm` | under 10 | 15.6 | 15.6 | 15.6 |
| `chain` | 4,883 | 3,125 | 3,125 | 4,883 |
| `market`, with the new load | not run | refused half of 100 | not run | 375 |

`chain` had been held down by [the brake](background-work.md), which now leaves more room. With 64 [stand-in executors](../experiments/stand-in-executors/README.md), `heavy` kept 60 of them busy with 24,000 or 40,000 in flight, and 55 with 16,000.
At 80,000 a second the p99 of its first second was 57 and 47 ms in two runs, and of the others 29 to 35. Version 0.1 was not run with stand-ins.

## Why version 0.1 seemed to collapse

It did not. The new `bench` cannot read that version's status, and tries for 5 s before each run. So it missed the agreed time to start, and then sent all that was overdue at once. `send_delay_max_ms` showed it.
