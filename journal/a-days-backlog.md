# A day's backlog

**The problem.** The ledger carries about 335,000,000 transactions a day, but the default budget of 3 GiB held 216,000,000. So a steady 40,000 a second
was refused after 100 minutes, although the ledger would have carried it within the day. And nothing had ever been restarted under a backlog of that size.

**The budget** is now 10 GiB. 400,000,000 transactions take 6.0 GB of it. A broker may fill only half of what is still free, and the venue itself sends about a
sixth of the traffic, so 8 GiB would have left hardly any slack. We did not go higher, because one broker can fill a third of the budget with rubbish that everyone
else then waits behind, and because the sequencers and the archives need room on their disks for all of it.

**Restarts.** We went through what each role does at a start. Only the poster's work was out of proportion: it compresses its segment again, up to 4,500,000
transactions, and decoded each frame to check it. Shorter segments [cost bytes on the ledger](posting.md), which limit the whole venue. But frames that are final
will never be posted again, and the checksum in the ledger's last entry already shows whether they were made alike. So the poster now only encodes those, and
copies the model to make its checker when it gets near the end. The bytes are the same.

**Measured** by `benchmarks/backlog.py` of 998d44d5, with the default settings, 3,000,000 accounts and a backlog of 401,446,116 transactions.
It is [one run](../benchmarks/results/backlog/400-million.txt) on one machine of 32 cores, which another test shared. The files were in memory, so syncs and reads cost
less than on a disk.

| | |
|---|---|
| refused because of the backlog | none. It was built at 1,300,000 a second, and 5% was refused for other causes. |
| its size | 5.9 GB of the budget; 7.3 GB on a sequencer, 10.6 GB on an archive, 17 GB in the store, which had not caught up |
| the close at 40,000 and 80,000 a second, on top of it | median 6 ms, 99th percentile 20 ms, none refused |
| from a kill under load until healthy | gateway and sequencer 0.1 s, archive 1.4 s, executor 3.1 s, resolver 7.1 s, poster 25.5 s |
| a start of everything | serving after 22 s, all healthy after 27 s |
| the loss of every disk at 40,000 a second | at least 15,058 transactions lost; `recover` took 45 s, and the venue served 27 s later |

With a backlog of 8,000,000 the restarts took about as long, except the poster's 8 s. That one follows its place in its segment, and not the backlog.

## Draining all of it

[A second run](../benchmarks/results/backlog/400-million-drained.txt) took 411,157,069 transactions with the default settings, and drained them in 52 minutes with slots of 20 to 60 ms.
It had one sequencer, archive and ledger, since three of each would have needed about 100 GB, and the machine was shared with much other work.

| | |
|---|---|
| refused because of the backlog | none |
| the audit | All 377 batches hold, and the last root is the venue's. It ran beside the drain as 20 adjoining ranges, in 3,932 CPU seconds. |
| meanwhile | The ledger rewrote its newest entries 67 times, and the poster, the ledger, the sequencer and the archive were each restarted. |
| the sequencer's disk | 8.2 GB before, and 28 MB after |
| from a start until healthy, with a fresh checkpoint | sequencer 0.3 s, archive 0.7 s, resolver 6.4 s, executor 10 s, ledger 0.2 s |

With such short slots a poster cannot fill the ledger, even [with a second thread](posting.md#measured-again-and-a-second-thread), so the audit warned that the venue might be withholding transactions.

Three things fell short:

- **A restart is quick only if the executors have kept up.** A checkpoint needs its batch's root. We built the backlog at up to 900,000 a second with two executors that each hashed all accounts,
  and they fell 150,000,000 transactions behind. A start of everything then served after 109 s, and was healthy after 393 s. Nothing slows the venue down when roots lag, short of the backlog's budget. ([A brake now does](background-work.md#the-brake), and [this run was repeated](background-work.md#at-full-size).)
- **Memory passed 1 GiB.** The workload keeps giving accounts new assets, so a checkpoint grew from 146 MB to 413 MB. The resolver that caught up through those 150,000,000 peaked at 1,066 MiB, and the archive
  that folded them at 1,244 MiB. A resolver that started from the fresh checkpoint took 797 MiB, and an executor with all accounts 874 MiB.
- **The close on top of the backlog** had too few cores in this run, and a seventh of it was refused. So the only figure for that is the first run's, which lasted 20 s.
