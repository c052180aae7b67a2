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

**Measured** by [`backlog.py`](../benchmarks/backlog.py), with the default settings, 3,000,000 accounts and a backlog of 401,446,116 transactions.
It is [one run](../benchmarks/results/backlog/400-million.txt) on one machine of 32 cores, which another test shared. The files were in memory, so syncs and reads cost
less than on a disk.

| | |
|---|---|
| refused because of the backlog | none. It was built at 1,300,000 a second, and 5% was refused for other causes. |
| its size | 5.9 GB of the budget; 7.3 GB on a sequencer, 10.6 GB on an archive, 17 GB in the store |
| the close at 40,000 and 80,000 a second, on top of it | median 6 ms, 99th percentile 20 ms, none refused |
| from a kill under load until healthy | gateway and sequencer 0.1 s, archive 1.4 s, executor 3.1 s, resolver 7.1 s, poster 25.5 s |
| a start of everything | serving after 22 s, all healthy after 27 s |
| the loss of every disk at 40,000 a second | at least 15,058 transactions lost; `recover` took 45 s, and the venue served 27 s later |

With a backlog of 8,000,000 the restarts took about as long, except the poster's 8 s. That one follows its place in its segment, and not the backlog.

**Not measured:** draining all of it, which takes more than a day, and over an hour even with slots a hundredth as long. We drained 2,700,000 and audited those. The small backlog
was drained and audited in full. With such short slots the posters cannot fill the ledger, so the audit warned that the venue might be withholding transactions.
