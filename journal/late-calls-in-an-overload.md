# Late calls in an overload

**The problem.** A whole venue on three cores was offered `market-heavy` at 60,000 a second over HTTP/1.1, about twenty times its capacity. Hundreds of transactions ended with neither a result nor a refusal.
[We had blamed](turns-at-being-read.md#wrong-guesses) connections that the kernel dropped.

We had the load print every broken call. Of 2,982 unknown transactions in four runs, only two calls had broken. The rest were the gateway's own `outcome_unknown`.

The largest brokers' calls waited 3 to 4 s for their turn at being read, and that counts towards their 5 s. One was still sent on if it had a second left, but results took up to 1.3 s.
When a call's time ends in flight, the gateway gives up its channel, and **every** call in flight is then in doubt.

| build | runs with an unknown | p99 of the answers |
|---|---|---|
| before | 2 of 4 | 2.9 to 5.1 s |
| reads that 4,096 others have passed get a third of the turns, oldest first | 6 of 8 | 3.2 to 4.3 s |
| and a call that waited over a second is refused, unless it has eight times the oldest bundle's age left | 2 of 9 | 2.2 to 4.2 s |

The venue had its cores ahead of other work, on a busy machine. The last build also had other changes to admission. In three more runs of the second, on cores that it had to share, the p99 was 7.5 to 16 s.

The first change bounds the longest wait, and by itself cured nothing. It costs the other brokers at most a third of the port, and only while somebody is that far behind.
The second refuses before anything is sent. **Two runs in nine still failed, and we have not traced them.** The oldest bundle's age is a poor forecast just after a batch of results has come.

Two ways are untried. A mean of recent flights would forecast better. And a call whose time ends could be given up alone, while its channel goes on, which would leave one call in doubt and not hundreds.

## A crash that the fix brought

The first version read the clock again when it refused such a call, while its caller went on with the older reading. Admission then subtracted a later time from an earlier, and the gateway panicked.
Only faults on real processes showed that. All of a turn's decisions now share one reading.

## Two tests that pass by their seed

Each reading advances a simulated clock, so that version also shifted every simulation's timing. Two tests of admission then failed: a flood beside honest brokers, and an overload far from the log. We first blamed the sizes of messages.
They pass again, unchanged. But each failed with three of the seeds 1 to 8, so both weaknesses are real, and are known issues.

The shift had also hidden a failure. With the limit on calls in flight we had deleted the limit of 512 calls in a bundle, and honest brokers then waited longer as a flood began. That limit is back, and the test passes.

[A later entry](the-ports-last-faults.md) goes on with the late calls, and [another](admission-on-any-seed.md) mends both weaknesses.
