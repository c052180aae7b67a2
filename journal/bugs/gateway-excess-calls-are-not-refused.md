# Calls beyond what a gateway can read are not refused

**Found by** runs of overload, by a model. It is still open, as is a gateway's staying overloaded after a pause. [Earlier attempts](promises-overload-gives-no-answer.md) changed the order of turns.

**How it shows.** A gateway with a quarter of a core got 40,000 calls a second over HTTP/2, for 6 s. It served all and refused none, but the last waited 12 s, mostly in the client.

**Cause.** The port serves whatever it reads, and a refusal is not much cheaper than a result.

**Tried.** These are single runs on a busy machine.

| change | result |
|---|---|
| Count the time in the socket for HTTP/2 too, and refuse a broker's call before parsing it once it has waited 100 ms. | Every answer came within 0.4 s, but 99% were refusals, where a third of that load can be served. The refusals alone kept the queue at over 100 ms. |
| The same over HTTP/1.1, with accepts paced as under TLS, for clients that hang up after 250 ms | It refused a tenth of 6,500 calls a second, which are served whole without it. After a pause of 0.5 s it served 7%, where without it all were served again within 2 s. |

Without either, the same gateway served half of 9,000 a second 4 s after such a pause. We kept neither change. To refuse only some calls would leave the rest waiting, and any threshold of age also refuses honest calls after a pause.

**Tests.** The scripts for [the excess](../../tests/known-bugs/gateway-excess-calls-are-not-refused.py) and [the pause](../../tests/known-bugs/gateway-stays-overloaded-after-a-pause.py) are expected to fail.
