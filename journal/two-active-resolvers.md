# Two active resolvers

**The problem.** In the first version one resolver executed, and a standby applied its blocks and [took over](which-resolver-works.md) on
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
