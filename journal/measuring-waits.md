# Measuring waits so that they cannot flatter

**The problem.** The main figure is the wait of the slowest 1%, and a load generator has several ways to hide it. No rival design was
built here; these are the choices and their reasons.

- **A load that waits for answers slows down with the cluster.** Ours fixes every due time beforehand. If the load itself falls behind,
  that counts as waiting too, and `send_delay_max_ms` shows whose fault it was.
- **A cluster that refuses quickly has a fine p99.** So a miss counts as a wait of 10 s. In one overloaded run of `plain`, 61% were refused:
  the p50 reads 10 s, where the confirmed alone had a p99 of 2.9 s. Infinity would be purer, but JSON has no such number.
- **A short trial passes while a queue grows.** `--max` only reports a rate that passed the full length.
- **Percentiles do not add.** Threads and machines keep histograms for each second, and those are merged.
- **A check of the log alone misses wrong answers.** The load keeps 24 bytes for each request: its first number, its length, and a hash of
  the transactions and results. The check rebuilds that hash from the log.

**Messages.** With 200 brokers, a request for each transaction would measure the network stack. Each thread runs its own client, and hands
it a whole tick of requests at once, which share a write to each gateway. The price is half a tick on the average wait. That was 1.5 ms, and [is now 0.5](the-everyday-wait.md#the-delays-that-were-removed) at the close.
More threads mean more streams and smaller requests, so there is only one for every 400,000 a second.

`keelhaul bench --workload plain --rate 1000000 --seconds 4` took 3.5 s of CPU in all, so under one core offers 1,000,000 a second. That was the
optimised development profile on a busy shared machine, without TLS, and 39% of the answers carried results.

**Several threads and one price.** A trade is priced from the mark, which the traffic itself moves. Threads with marks of their own would drift apart,
so all follow one seeded series of price changes, and each submits its share.
