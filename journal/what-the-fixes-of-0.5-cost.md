# What the fixes of 0.5 cost

We timed the main job at `2b2a973a` and at `7b2f34bf`, in turn, three times each, on a machine of 32 cores that ran nothing else. The later commit also has the rest of 0.5.0.

    benchmarks/in-turn.py --driver $K --check-last $K

That offers `market` at 80,000 a second over 3,000,000 accounts for 24 s. No run had a refusal or an unknown outcome, and each equalled serial execution.

| | `2b2a973a` | `7b2f34bf` |
|---|---|---|
| median, ms | 4.3, 4.5, 4.4 | 4.7, 4.5, 4.4 |
| p99, ms | 9.9, 9.7, 9.2 | 10.9, 10.1, 9.5 |
| longest, ms | 29, 21, 19 | 25, 20, 26 |
| the whole run's processor time, s | 419, 439, 430 | 452, 440, 438 |

The median p99 is 4% higher, and the processor time 2.5%. The ranges overlap, and the host was busier during the worst run, so three runs cannot tell that from noise. We did not time any fix by itself.

A later comparison, made in the same way, also had no refusal and equalled serial execution:

| | `beb4e56d` | `679d4131` |
|---|---|---|
| median, ms | 4.4, 4.4, 4.5 | 4.6, 4.6, 4.4 |
| p99, ms | 9.7, 9.7, 9.7 | 10.2, 10.9, 9.9 |
| longest, ms | 28, 22, 19 | 23, 35, 20 |
| the whole run's processor time, s | 423, 432, 438 | 447, 458, 426 |

There the median p99 is 6% higher, and the processor time 4%. The host was busier during the two slower runs. Between those commits the trie lost `popcnt`, and the gateways began to check answers and keep receipts. The later one also counted HTTP/2's frames, which has been undone.

A third covers the port's own use of `h2`, the logs' check of their files at each sync, and a note in shared memory that has been undone. Its host was busy at times:

| | `e9dd55c9` | `498c379c` |
|---|---|---|
| median, ms | 6.5, 5.0, 4.5 | 4.8, 5.4, 4.8 |
| p99, ms | 520, 15.9, 10.1 | 16.5, 42.2, 12.7 |
| longest, ms | 10,027, 37, 20 | 48, 104, 36 |
| refused | 17,227, 0, 0 | 0, 0, 0 |
| the whole run's processor time, s | 456, 452, 436 | 470, 452, 463 |
| the cores' wait for their host, s | 120, 21, 3 | 12, 62, 10 |

Each run equalled serial execution. The latencies follow the wait for the host, so they show no cost either way. The median processor time is 2% higher, and the sequencers' rose from 12.5 to 14.2 µs a transaction.

The last covers all the fixes together. No run had a refusal or an unknown outcome, and each equalled serial execution:

| | `2b2a973a` | `0ce9cb5c` |
|---|---|---|
| median, ms | 4.4, 5.1, 4.9 | 4.5, 4.5, 4.5 |
| p99, ms | 10.2, 27.9, 14.5 | 9.4, 10.1, 9.9 |
| longest, ms | 24, 67, 38 | 35, 19, 25 |
| the whole run's processor time, s | 434, 434, 445 | 441, 433, 445 |
| the cores' wait for their host, s | 1, 39, 19 | 1, 3, 2 |

The two slow runs waited for their host, so they show no gain. The median processor time is 2% higher. For each transaction, the sequencers' rose from 12.0 to 13.5 µs, and the gateways' from 33.5 to 34.8.

The larger costs are in availability, and [each bug's page](bugs/README.md#the-bugs-of-05) has its own.
