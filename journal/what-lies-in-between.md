# What lies between a broker and a gateway

Users of other systems report the same few faults: an error hides its cause, a proxy breaks something, a file from Windows is refused. We had one reproduction of each for 0.4.
To find the rest, we listed the ways in which a broker reaches a gateway, and ran each client and the commands through each, with Debian 12's nginx 1.22 and HAProxy.
[The suite](../crates/cli/tests/clients/proxies.rs) keeps most of that table.

## What the table showed, and we had not guessed

| case | what happened | now |
|---|---|---|
| nginx with a certificate on P-384 | The commands got `HandshakeFailure`, while the Rust client in a test worked. The program had dropped that curve for the whole process, to make gateways' handshakes cheap. Under TLS 1.2 that also rules out such a certificate. | The program offers it last when it dials. Servers are unchanged. |
| HAProxy with its default backend, or nginx's `proxy_pass` | gRPC arrives as HTTP/1.1. The payment is applied and the reply sent, but the trailers are not. Java took the reply, Go said "outcome unknown" however often it asked, and the commands failed. | The gateway announces its trailers over HTTP/1.1, which is enough for HAProxy. nginx drops them anyway, so Go takes a whole reply as Java does. |
| `http://` to a port with TLS | "unexpected EOF" in Go, and a hex dump in Java. | Each adds what to look for. |
| `submit` through nginx's `grpc_pass` | nginx ends a session after each MiB, and under TLS each end costs about 4 s. 400,000 lines took 13.6 and 17.4 s, against 2.6 and 3.2 s with the limit lifted (a development build, on two busy cores). All were confirmed. | The guide says to lift it. We did not find where the 4 s go. A client that renewed its session before each MiB would pay for that on every path. |

The HTTP port now takes TLS 1.2 as well, with rustls's suites only, which all have forward secrecy. nginx before 1.23.4 offers its backends nothing newer by default. Links between nodes still need 1.3.

## Choices

**A proxy's own answer leaves a payment in doubt,** even a 413 or a redirect. Those nearly always mean that nothing was passed on. But a chain of proxies may retry and then report its last answer, and a wrong "refused" invites a second payment.
The Rust client can still say "refused", as it sends nothing until a gateway has opened its session.

**A bad certificate is retried until the timeout,** like any failure to connect. Failing at once would be quicker, but one gateway's certificate may be in the middle of its renewal. Most commands ask for the status first, and give that 3 s.

**Only `https://` goes through a forward proxy, and never to loopback.** Following `HTTP_PROXY` as curl does would send the demo's calls, with their keys, to a company's proxy.
aiohttp's `trust_env` lost because it also reads `.netrc`, whose password collides with the key's header.

**Text is decoded by its byte order mark alone,** in one library call. Guessing at UTF-16 without a mark, or at Latin-1, could misread a file of payments.

**A float is refused even if it is whole,** as 2^53 + 1 has lost a cent before we see it. A whole `Decimal` is taken, since `Decimal("12.50") * 100` is how people make cents. That leaves `Decimal("12.00")` meaning 12 cents, so the guide shows `minor_units` first.

**gzip is inflated in steps that double,** each reserved from the broker's memory first, and all but the first 8 KiB in its turn at computing. The size in gzip's trailer would be simpler, but covers only the last of several members.

**Python closes a loop's connections from an asynchronous generator,** which `asyncio.run` finalises. A task that waits for ever would be cancelled at the same moment, but would hang a program that awaits `all_tasks()`, and would keep a forgotten client's sockets alive.

## A wrong guess

The test for `https://` to a plain port looked for "tls" in the message, and Java passed it by naming a class in Netty's pipeline. That list is now cut from the message, and the test looks for the cause.
