# One queue at the front

*The queue stands. [A later entry](a-port-without-timers.md) changed how its threads are woken, and has newer figures.*

**The problem.** With one transaction to a call, an overload formed where admission could not see it: in the sockets, and in tokio's queue. A gateway then had waits of seconds and refused nothing.
A pause of 300 ms made ordinary pools grow past the limit on connections, which closed busy ones and broke their requests. And the front had gathered five overlapping ways to ration its threads:
turns for each broker, shared turns for heavy brokers, a pace for each broker, another for its downloads, and one for each stranger's connection.

## The design

The port now runs its own tasks, and tokio only watches the sockets and timers. That one change gives three things.

- **A request's age is known.** A task is stamped when its socket wakes it. Admission counts that wait towards the same deadline of 140 ms, and a call that has already missed it is refused before its body is parsed.
- **Fairness needs no rates.** [Start-time fair queueing](../crates/platform/http-server/src/fair_queue.rs) runs whichever share has had the least time. It replaces the turns and the paces, whose rules said when to lend unused time.
- **Threads are woken only when needed.** One runs until steps have waited 150 µs.

Work under way goes before new requests. Otherwise a call would stand in the same long queue once to be read and again to be answered.
While the oldest request is late, the newest is served, with at most four late ones shed in between. First in, first out serves nobody in time once calls come faster than they can be refused.

**One token bucket stays.** A queue shares out threads but not the network, and on separate machines 500 MB a second of malformed bodies had stalled the others for seconds. So each share has 64 MB a second,
and steps of over a millisecond count against that too. They are timed by the thread's own clock, so that a paused process does not blame whoever was running.

**Connections have two limits.** Beyond the budget only idle ones are closed, and busy ones only at three times the budget. We also considered answering with `Connection: close`. But a pool is as large as
its calls in flight, so that would only have added a handshake to every call in an overload.

## What a call costs

We expected the layers to be the cost, and were wrong. In a profile of one thread that served 10,000 HTTP calls a second, half of the time was the kernel's: sockets and waking. The allocator had a tenth,
hyper and axum a twentieth each, and the JSON a hundredth. The same calls took 87 µs each on eight threads and 56 µs on one, on a busy machine. So the lever is how many threads are woken, and it trades against the wait.

[The measurements](../benchmarks/results/front/cost.txt) show a modest gain. A read went from 89 to 50 µs. At 15,000 a second a call is about an eighth cheaper. At 40,000 only HTTP is, and the median wait is
0.2 to 1.2 ms longer. Waking the second thread after 1 ms saved little more and cost another 0.5 to 0.9 ms. A plain call still takes 70 to 120 µs. Much less would need a server written for these two calls alone.

Two smaller causes turned up on the way.

- When a task is woken from outside, tokio wakes one thread to run it and another in case there is more. The gateway's own thread now rings a pipe instead, so that the thread at the sockets does the work.
  This was not measured apart from the rest.
- Linux doubles a process's table of files as it fills, and in a process with threads each doubling waits for a grace period of the kernel's. A node now grows its table at the start. We believe that this
  is why the p99 over HTTP fell from over 50 ms to 8 and 16 in the second series, whose runs each begin by opening their connections.

**A wrong turn.** At first the number of requests shed in a row rose with their lateness, by one for each deadline missed. In the queue's own test at twice the capacity, refusals then took 296 ms. A fixed four is simpler and takes under 200.

## Under overload

[One run each](../benchmarks/results/front/targets.txt), on a quiet machine: plain calls over HTTP and gRPC were all served at 0.8 of their capacity, from idle, with a p99 of 64 and 43 ms. A gateway's pause of 300 ms
lost no request, where the old front behind the same admission had lost 1,638. At twice the capacity, with two retries, the worst second served 1.12 of the capacity in time over HTTP and 0.92 over gRPC, and refusals took 135 ms.
Three of the HTTP transactions ended unknown, and we did not find out why.

An earlier run on a contended host was much worse over gRPC. A connection then had 1,024 streams, so any delay moved the queue into the client, and it now has 4,096. We cannot say how much of the difference that made.

## What is left

A refusal still costs a read and a write, which is more than half of what serving costs. So when the front itself is the limit, and not execution, no policy can both refuse the excess promptly and keep serving 0.9 of the capacity.
**At ten times the capacity the target is missed over plain calls.** With two retries a gateway is then sent some 230,000 calls a second, about three times what it can answer, and the load itself runs short of threads.
In the worst second nothing was in time. Calls over gRPC queued in their clients, and HTTP pools passed the hard limit and lost requests.
Only more gateways, or clients that back off, cure that.
