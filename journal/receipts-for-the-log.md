# Receipts for the log

**Problem.** Only a running process can show that disks were put back, and we asked the wrong ones. Sequencers [did not ask gateways](bugs/log-running-gateway-is-no-witness.md) how far the log had come.
Gateways [did not ask sequencers](bugs/gateway-rolling-restart-without-ledger-stops-trading.md) whether it had run on since it was checked.

| option | why not, or why |
|---|---|
| An entry "checked" in the log | A restored log holds the old one. |
| A sequencer says how long it has run, or that it has reached the ledger | A restored log can run for hours, and be known to be short. |
| A gateway answers `AskWitness` like a resolver | A stolen gateway's file could then stop every cold start. A gateway also knows no hash of the log. |
| **A gateway shows a receipt that a sequencer signed** | It can claim only what was committed, and its word "checked" is tied to one history. |

These were weighed by reasoning. Nothing was timed.

**Choice.** Each pong has a receipt for the committed index and hash, under a key derived from the halt key. Each ping shows the furthest receipt, and the gateway's verdict.
A starting sequencer takes the receipt as a witness. A running one takes the verdict if its log holds the receipt, and passes it on to gateways that start.
It forgets that once it has been paused or without a leader for over a second, since the others may then have been put back. Any gateway that serves tells it again.

**On the wire.** We first meant to add two messages. But 0.5.0 has our `WIRE_VERSION`, and closes a link at a message that it does not know. Both older releases ignore bytes after a message's end, so these are last fields of `Ping` and `Pong`.

**Cost.** About 80 bytes and a keyed hash in each ping and pong. A cold start waits 500 ms for a gateway that is down, as for a resolver.

**What remains.** A start of every node while the ledger is away still waits for the ledger or an operator, as it has the same bytes as a restore.
A gateway that is cut off during the start [stops the log only when it returns](bugs/log-late-receipt-is-ignored.md), and none is a witness for its last 20 ms.
