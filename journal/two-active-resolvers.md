# Two active resolvers

**The problem.** In the first version one resolver executed, and a standby applied its blocks and [took over](retired/which-resolver-works.md) on
suspicion. A takeover threw away the chunks in flight, so it had to be rare, and so it had to be slow. There were five causes of a takeover,
with a doubling timeout, a rest and an audition to damp them. A resolver that was cut from the sequencers still cost 223 to 328 ms, and from
700,000 a second the two traded places with no fault at all.

**The idea.** Results are a pure function of the log. So let both resolvers execute and answer, and let the gateway take the first answer.
Then nothing has to notice a failure. What stands in the way is the rules: if each resolver has them run, the executors do everything twice.

## How to run each rule once

| option | why not, or why |
|---|---|
| Each resolver sends its own chunks. | It halves the executors' throughput. |
| Both cut the same chunks, and the executor drops the second copy. | Chunks and their executors would have to be a function of the log alone. But their size follows the load, and machines differ in speed by a factor of two. |
| Each sends the chunks of every other entry. | Every entry waits for the one before, so the slower resolver sets the pace of both. |
| One sends, and tells the other what it sent. | A resolver that cannot reach the executors goes on saying that it has sent them everything. And it needs the link between the two. |
| **One sends, and the executor tells the other.** | A claim is then proof that the chunk arrived at an executor which this resolver can hear. |

Only the last was built; the others were set aside by these arguments. [lead.rs](../crates/roles/resolver/src/dispatch/lead.rs) has the whole rule:
the resolver whose chunks reach furthest sends the next at once, and the other waits 6 or 9 ms for a claim before it sends the chunk itself.
There are no terms. A resolver that comes back from a pause has only old chunks to offer, and so cannot take the lead.

It is still a timeout. But a false alarm now costs one chunk that runs twice, where it used to cost a takeover, and so it can be ten times shorter
and needs no damping.

A resolver that falls behind, because it was away or is the slower machine, [copies the other's blocks](../crates/roles/resolver/src/block_fetcher.rs)
and sends no chunks for them. That is what the standby did all the time, and it is all that is left of it.

## Against the standby

Both programs ran three times in turn on one idle machine with 32 cores, 12 executors and 200,000 accounts, with no delay on the network.
The fault strikes the resolver that sends the chunks, lasts 1.5 s, and its end counts too. [The figures](../benchmarks/results/resolvers/active-against-standby.txt)
come from [experiments/active-standby](../experiments/active-standby/README.md).

| `close` at 80,000 a second: the longest wait, in ms | standby | both active |
|---|---|---|
| no fault | 26 to 49 | 21 to 32 |
| paused | 94 to 114 | 36 to 47 |
| stopped for 18 ms in 20 | 129, 151, and once 10,639 refused | 17 to 18 |
| cut from the sequencers | 169 to 175 | 25 to 26 |
| cut from the gateways | 28 to 31 | 21 to 27 |
| cut from the executors | 137, and twice refusals (605 and 9,960) | 20 to 29 |
| cut from everyone | 84 to 104 | 25 to 28 |

**What it costs.** The whole run took 8% more processor time. Offered 900,000 a second, which is more than that machine can do, it confirmed
504,000 to 583,000 in time, against 583,000 to 602,000. There the second resolver takes cores from the executors, which it would not do on a
machine of its own. Up to 400,000 a second there were at most 1.01 executions a transaction, and the lead changed hands once or not at all in a run.

We chose both active.

**On real machines,** with a round trip of 2 ms and 3,000,000 accounts, [one run](../benchmarks/results/resolvers/waits-second-series.txt) had nine faults of resolvers, an executor and archives.
The longest wait from the first fault on, returns included, was 71 ms. In [an earlier run](../benchmarks/results/resolvers/waits-first-series.txt) a paused resolver cost 109 ms, and its neighbouring
seconds without a fault up to 78. A restarted resolver needs about 5 s to be healthy. That run killed the second resolver before then, and results stopped for 0.6 s.

## What went with the standby

The five causes of a takeover, the doubling of its timeout, the audition, the test of whether a resolver "was listening", the rest between takeovers, the
standby's offers to the archives, and its serving of reads for a resolver that was short of time. [Sending chunks out](dispatching-chunks.md) says what stayed, and why.

## What was wrong at first

- **Ties went to the lower number.** With the resolvers 10 ms apart, the far one saw the near one's claims arrive just after it had sent the same chunks itself, and
  the near one saw the far one's claims only when it had long executed them. So both led for ever, and every rule ran twice. A test of two sites found it. Ties now
  go to the resolver in the site of the sequencers' leader.
- **A resolver that came back would have moved executors between shards.** It counted a shard as orphaned for all the time that it had itself been away.
  It now counts only while it can hear an executor to spare.
