# Under an overload of plain calls, many were answered late or counted as unknown

**How it showed.** A venue on three cores was offered 60,000 plain calls a second. The p99 of the answers was over 6 s, and over HTTP/1.1 up to 206,000 of 360,000 outcomes were unknown.

**Cause.** We sampled the sockets, and timed the port's queues. Calls waited in four places.

- Those that were unknown were never sent. `bench` had used its 20,000 open files, and counted a failure to connect as a broken call.
- New connections had a sixteenth of a busy port's time. The kernel's queue of 4,096 stayed full, and moved by 200 to 500 a second. Their calls had been sent, and waited for 7 to 8 s.
- The largest broker had no more time than any other, so its 2,000 open calls waited for up to 5.6 s.
- On a busy machine the load's own three threads fell up to 4 s behind, while two of its five cores were idle.

**Fix.** `bench` counts a call that got no connection as `unsent`, and may use all its cores for plain calls. New connections get half of the time once they are 550 ms behind, if they show keys, so the kernel's queue is through in under 3 s. Brokers whose calls have waited 2.2 s get a third of the time together, and refuse 32 for each that they serve.

**What remains.** The case over HTTP/1.1 is not cured. Of its 360,000 calls, 30,000 to 160,000 are `unsent`: the load had no file left for them, or could not connect in 5 s. Their callers know that nothing was taken, but no gateway told them so, and the p99 of under 4 s leaves them out.
Over half of what a plain call costs is the kernel's, so a refusal cannot be much cheaper than an answer, even if it skips the parser and the key. A client can always send more than a gateway can refuse, and the excess must then wait somewhere. Over HTTP/1.1 it now waits to connect, unsent. Over HTTP/2 it waits in up to 4,096 open calls for each connection, and then in the client. A `GOAWAY` would not help: the library has read those calls by then, and clients send the rest again on a new connection.
We also tried giving late newcomers half of the time at once, and shedding short backlogs. Either halved what was served, and the first made an overload out of a load that the port could carry.
On a busy machine the case over gRPC still has a p99 of 5 to 8 s in about half of its runs. Those are the calls of the nine or so largest brokers. We counted each broker's steps in the gateway: their connections stand at 4,096 open calls, so further ones wait in the client. Three limits keep them there.

- A broker borrows only once its oldest call has waited 2.2 s. A connection that holds 4,096 calls for that long gets through 1,900 a second, and the largest brings 7,800.
- Those who borrow get a third of the time, and make two thirds of the calls. The rest goes to small brokers, whose calls cost several times as much, as each is read and written by itself.
- One broker's credit refuses about 3,500 calls a second. A large broker cannot be told from a hostile one.

We tried lifting all three: a broker with 1,024 late calls borrowed at once, and while over six were late they got two thirds of the time, and a sixteenth of every thread each. In a model of the connections the longest wait fell from 5.4 to 2.3 s.
On processes the p99 was mostly lower, but still over 5 s whenever the machine was slow. A fifth less was served, and in 5 of 39 runs up to 80 outcomes were unknown, where 1 of 23 without it had 2. So we left it.
We also tried lifting only the first. In the model that cures a milder overload that lasts, where the longest wait fell from 10 to 0.7 s. But it halved what was served of an honest burst of 4,000 calls at a busy port. On processes it took the p99 from 8.7 to 7.2 s, and a seventh less was served.
Borrowing only once those 1,024 calls have waited 550 ms spared most of the burst. But in two pairs of runs the p99 was then no lower, and in one run 16,000 outcomes were unknown, for a reason that we did not trace. So we left that too.
To read and refuse a call takes 11 to 20 µs, by the machine's speed just then, and in this case the gateways have about 23 for each. No order of turns can make much of that. It would take a refusal beneath the HTTP/2 library, which we have not built.

**Test.** `in_an_overload_every_call_that_could_be_sent_is_answered_in_time_and_most_of_the_capacity_is_served` in a model of the pools, `a_large_brokers_backlog_is_answered_in_time_beside_many_small_ones` among the queue's tests, and `a_call_that_gets_no_connection_is_unsent_but_one_that_breaks_is_unknown` in [plain_calls.rs](../../crates/testing/bench/src/plain_calls.rs). The two `known_issue_` tests in [overload.rs](../../crates/platform/http-server/tests/port/crowds.rs) show what remains, as does the one in the model of the connections.

**Cost.** In the model, an overloaded port serves about an eighth less. What a hostile broker can borrow [had to be limited](gateway-hostile-backlog-takes-a-third.md). The report of `bench` has a new figure.
