# Where the time goes

## The question

On one machine of 32 cores, `national`'s burst takes 27 of them, so [every thread waits for a core](the-first-shards-timed.md), and the latency there measures that shortage.
One machine cannot say what the burst's latency is made of when each role has cores of its own, or what fills first at 900,000 a second, which would take 80 cores.

So we ask the reference cluster, at the full size of 200,000,000 accounts:

1. Where does a request's time go at 300,000 a second, and what do the machines do meanwhile?
2. What is the highest rate that the whole venue carries, and what fills first?
3. What does the loss and the return of a node or a site cost there?

The second question is defined on this cluster, and a resolver or a referee needs one of its largest machines for this book.
