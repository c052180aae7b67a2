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
