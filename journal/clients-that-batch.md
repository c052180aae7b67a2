# Clients that batch by themselves

Most brokers make one call for each payment. The call, and not the payment, was most of the cost in the Python, Java and Go clients.

## The transport

| option | finding |
|---|---|
| A `Session`, as in Rust's client | A broker may have only 127 at a gateway, so one with more processes would break. Python would need grpcio, which is not safe across a fork. Its end must be shared out among the payments. Not built. |
| One request with many transactions | The payments would share an id and a refusal. Not built. |
| **One plain call with many independent requests** | It has no state, and means the same over HTTP and gRPC. Its answer waits for its slowest request, so only small, fresh ones without legs share it. |

Batching lies beneath the retries, so the rules about doubt did not change. A refusal of the whole call for its form, such as `malformed`, must not be passed to each payment as final. Each is then sent alone.
[One test](../crates/cli/tests/clients/crowds.rs) loses a shared call's answer and refuses two others, and demands each caller's own result.

A request is now late after 10 ms at least, where it was 25, so that a paused gateway costs about what it does in Rust. We did not measure that, or the second copies that it adds.

## What it gained

One process had 1,000 callers, each paying 60 times. It shared 12 cores with a whole venue, and other work ran on the machine's other cores. Old and new took turns.

| | payments a second, before | after | the client's µs for each, before | after |
|---|---|---|---|---|
| Go | 37,000; 36,000; 30,000 | 66,000; 71,000; 51,000 | 159 to 164 | 53 to 61 |
| Java, from cold | 7,700; 23,000; 24,000 | 5,000; 29,000; 41,000 | 577, 184, 147 | 383, 97, 100 |
| Python, two rounds | 2,100; 2,800 | 16,000; 29,000 | 471, 356 | 63, 34 |

The goals of 150,000 for Go and Java and 50,000 for Python are missed. `cargo bench --bench client_rates` offers the same traffic; these figures came from a script on the same drivers.

## Wrong guesses

We expected about 5 µs for what is left in Go. It is ten times that, and is not profiled. Each payment still makes two contexts and a timer, and takes a shared lock several times.
Java blocks a thread for each caller, and was still warming up.

In Python we replaced each call's queue and timer by one future, with a timer for each millisecond. With the network stubbed out, a payment then took 40 µs on a busy machine, spread over twenty functions. Decoding the answer was the largest, at an eighth.
