# What a stolen certificate is worth

*Since 0.4 a node is known by [a listed key](bugs/ops-stolen-file-rejoins.md), and not by its certificate.*

**The problem.** Any node could send any message. With one executor's or gateway's certificate, a test added a key of the venue's, minted
money, and the audit passed. Another halted the venue for good.

**A table of who may send what** was the plain first step. It is one exhaustive `match`, applied by the runtime before any role sees a message, so a new message does not compile until it
has been entered. The simulated cluster fails if an honest node sends what is not listed. But a gateway must be allowed to propose, and a poster to ask for a halt.

## Requests

| option | why not |
|---|---|
| brokers sign each request | It is the only option that also stops a gateway whose running process is taken over. But the API's contract is a bearer key. |
| the gateway signs with a key pair derived from the API key | Checking a signature takes tens of microseconds on a thread that sees every request, and it stops no more than a hash does. |
| the sequencers check | They would have to follow the changes to the keys, and they read nothing in the log. |
| **the request carries a hash of its key, and resolvers compare a hash of that** | |

None of the first three was built. The proof adds 32 bytes to each request in the log, and none to blocks. Resolvers put a marker in place of a request that fails, so archives and
everything after them need no keys and check nothing.

A proof alone would let a broker who has also stolen a gateway's file write `"by": 0`, or bytes that no resolver can decode, which would stop the venue at every restart.
So resolvers also decode and check each request once before it gets its numbers. When many wait, that is done on all cores.

It came with a gain: a revocation or an expiry now takes effect at its exact place in the log, where before a gateway that was cut off could get a last second of requests through.

**What it broke.** `recover` makes a new log from the archives' blocks, which have no proofs, so the resolvers left out every recovered request. The test of the operator's
procedures found that the venue then lacked what the ledger held. Such entries are now of a kind of their own, which no message can propose.

## Judging before decoding

The table can judge only a decoded message, and a list of requests of one byte each takes about a hundred times its size in memory. A limit on the frame does not help, as an honest one may hold 6 MiB of transactions.
But those are one string of bytes, and take no more once decoded. So the decoder counts only the bytes outside strings, and gives a gateway a million of them, whatever kind of message it claims to send.

## Halting

The referee signs its verdict with a secret that it shares only with the sequencers. A key pair would add nothing, as a thief who has a sequencer's file can write the log anyway.
This does not stop a thief who poses as a poster from posting a false root and challenging it. A poster is the venue's voice at the ledger, and that halt would be deserved.

## State roots

An archive took the first executor's word for a shard's hashes, and panicked if another's differed. So one false message stopped all three archives, and if it came first, the false header
was already on their disks. Merely dropping the panic would have been worse, since the header would then be anchored and a challenge would halt the venue.

| option | why not |
|---|---|
| archives or resolvers hash the state too | Archives do not hold it, and hashing is the work that was spread over the executors to spare the resolvers. |
| always demand two executors | Settlement would stop with one copy of a shard down, which it survives today. |
| **demand two that agree, but take one after 2 s, and at once while it stays alone** | |

A root now waits for the second fastest copy instead of the fastest, and for 2 s once when a copy dies. A thief is outvoted two to one on other shards. On its own shard it can force a tie, which holds
up settlement and shows in `/health`, while trading goes on. It still wins if every honest copy of a shard is over 2 s late. The simulation used to rely on the panic to notice
executors that disagree, and now compares their messages itself.

## Replacing the secrets

Nodes get their files one by one, so a change takes three steps: accept the new too, use the new, drop the old. One command does all the secrets together, because an operator who has lost one
file has lost several of them, and one procedure can be rehearsed.

A connection is checked only when it is made, so after each step a node closes all older ones, or a thief's would live on. It first dials each peer anew, one every 10 ms, so that no message waits for a handshake.

Three steps were taken during 24 s of `close` at 10,000 a second, under TLS. Nothing was refused, there was no election, and the longest wait was 174 ms. That was one run of a development
build on a machine so busy with other work that the wait says little.

A data folder's stamp was derived from the cluster's secret. After a rotation, no node would have known its own disk. It now names the venue.

The halt key was at first the one secret of the nodes that did not rotate. It is now derived from the authority's private key, which no node holds, and so changes in the
same three steps with no new field in the plan. An order that was signed two steps ago is no longer accepted, so the referee [signs again](bugs/settle-halt-lost-in-rotation.md) with each new key.
