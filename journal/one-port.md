# One port for HTTP and gRPC

**The problem.** A newcomer wants `curl`, and the console needs a browser's HTTP. A broker with volume wants a stream of binary messages.
Both must give the same answers, and count against the same limits: a broker that is held back on one must not get round it by the other.

**The choice.** A gateway has one listener, and one router behind it.

- The [listener](../crates/platform/http-server/src/listener.rs) speaks HTTP/1.1 and HTTP/2, with or without TLS. gRPC is HTTP/2 with paths of its
  own. [Its framing is ours](retired/turns-at-the-front.md), and tonic serves only health and reflection.
- Calls of both kinds pass one [check](../crates/server/api-server/src/api.rs), which looks at the key, counts the call against its broker, and ends it within 5 s.
- The two transports only translate. What a call does is written once, in the [service](../crates/server/api-server/src/handlers/mod.rs).
- The messages are [described once](../crates/sdk/api-types/src/lib.rs), in protobuf. The JSON and the OpenAPI document are derived from that.

So a gateway has one URL in `cluster.json`, one port to open, and one bound on connections.

It was built so from the start. We did not build a second port or a translating proxy, and have not measured what the shared router costs a gRPC call.

## What it costs

- **The listener is ours,** with its bounds on connections, streams and windows. One default that we had kept was wrong: hyper took
  [a client's cancelled reads for an attack](the-runtime.md#a-bug-that-only-load-showed).
- **That check has to tell the two apart,** by the path, since a refusal is a JSON body for one and a trailer for the other. It must also know
  which calls write, as those end in `outcome_unknown` when time runs out.
- **JSON needs exceptions** to what protobuf would give. Sequence numbers and amounts are strings, and packed transactions are left out.
  [build.rs](../crates/sdk/api-types/build.rs) lists them.

`typed_grpc_means_the_same_as_json`, in `crates/cli/tests/api/contract.rs`, holds the two against each other on a running cluster.
