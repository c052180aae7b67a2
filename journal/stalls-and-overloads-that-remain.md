# Stalls and overloads that remain

All figures are from single runs, on five cores of a busy machine.

## A stall that no strike ends

A slow rule is [now suspended without a strike](bugs/exec-slow-calls-in-small-requests-are-never-struck.md), so further brokers cannot repeat a stall. But the calls that are in the log when a resolver dies still all run,
as [a script](../tests/known-bugs/exec-stall-outlasts-a-dead-resolver.py) shows. We went through [the earlier options](stalls-that-no-strike-ends.md#why-the-survivor-cannot-strike-alone) again, and built none.
A gateway cannot tell those calls from honest ones, so a bound needs a new promise between the resolvers, and with it a new model of its safety.

We suspected that one `settle` of the venue's could be struck for ever, as it cannot be split. By reading, not with an honest rule: its calls together may cost what one group's may, which takes about 40 ms.

## Overloads

| case | result |
|---|---|
| 20,000 calls a second at a venue that serves 1,200, over HTTP/1.1 and HTTP/2 | All were answered within 0.6 s, and all were served again a second after the overload. |
| a pause of 0.4 s of a gateway on one core, at 10,000 calls a second | All were served. |
| a pause of 0.3 s, with clients that hang up after 250 ms, at 15,000 a second | All were served again from the next second on. |
| the same at 28,000 a second | Under half were served until the load fell. |
| 60,000 transactions a second of `market-heavy` at a venue on three cores, in sessions | None was unknown, and the p99 of answers was under 0.8 s. |
| the same in plain gRPC calls | 9,000 to 111,000 were unknown in three runs, and the p99 was 11 to 13 s. |
| the same over HTTP/1.1 | 204 were unknown and 31,000 unsent, and the p99 was 11 s. |

In the two runs over gRPC whose metrics we read, the gateways had counted no `outcome_unknown`. So those were probably the client's own timeouts, of calls that no gateway had the time to read. We tried no fix.

At 28,000 a second, about 13,000 were served before [half-closed calls were answered](bugs/outside-half-closed-call-is-paid-unanswered.md), and 11,000 after. That may be the cost of the refusal that an abandoned connection now gets.

### Where the plain calls waited

We then watched the sockets. In the script's run over gRPC, `bench` was stuck at about one core. Up to 670 KB of answers lay unread in its sockets, the gateways' were nearly empty, and another client of the largest broker was always answered within 0.7 s.
So the script's 61,000 unknown outcomes were the load's own backlog.

With four cores and `--workers 4` for `bench`, and the same three cores for the venue, none was unknown. The p99 of the answers was 1.0 and 2.4 s in two runs over gRPC, and 2.9 s in one over HTTP/1.1. Only 5 to 7% of the transactions were served.

## A slow opening

The sweep of 198 seeds in [overload.rs](../crates/roles/gateway/tests/gateway/overload.rs) passes, both with the log 120 ms away and with a flood from the start.

A market that opens at 80,000 a second, while the cluster does 40,000 for 400 ms, has 15,000 transactions refused. One that was open before has none.
Until the slow spell ends, a gateway sees just what it sees when a market opens at twice the capacity, and that must be refused within 200 ms. To tell them apart it would have to be told the capacity, or remember it from other days.

We tried having the gateway go on believing in the nominal capacity, however late its results are. The opening then had no refusal. But a true overload had nothing in time for two or three seconds, and its refusals took 1.2 s, so we undid it.

## Clients that hang up under TLS

With [the port's load](../experiments/port-scheduler/README.md) at 15,000 a second and no pause, a gateway on one core fell to about 2,000 served a second. In a second run the load went down to 2,000, and the clients' backlog still had not cleared after 4 s. We tried no fix.
