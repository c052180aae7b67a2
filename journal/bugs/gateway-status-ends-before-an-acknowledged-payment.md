# A status ended before an acknowledged payment

**Found by** an independent test of the promises, by a model.

**How it showed.** On the small side of a partition, `/v1/status` gave a `sequenced` from before the cut.

**Cause.** When no majority answered, the handler used the last number that it had heard.

**Fix.** The status then has `executed_at_least`, and JSON leaves out `sequenced` and `executed`. `keelhaul feed` no longer takes its start from the status.

We weighed two other ways. To say `unavailable` would blind operators in every outage, and stop each command, since most begin with the status. To leave the fields out over gRPC would show 0 to installed clients, and change the fields' type in Go. So there they stay, as marked lower bounds.

**Test.** `on_the_small_side_of_a_partition_no_read_denies_what_the_other_side_has_done`.

**Cost.** A program that reads those two fields of the JSON fails in an outage. That includes `status()` of the Python client of 0.5.0.

**Undone in part.** The API's contract lists both fields in every status, and monitors would have failed just when they are needed. JSON has them again, and `executed_at_least` marks them, as over gRPC. The bug stayed open for a program that ignored the mark.

**Second fix.** The plain call says `unavailable` unless a majority has vouched for its numbers. The message names the outage and the silent nodes, so even an old monitor learns the cause. With `Keelhaul-Allow-Stale: true` the gateway gives its own view, whole and marked. The commands and the console send that.

| rejected | why |
|---|---|
| a parameter | Older gateways refuse parameters that they do not know, so every tool would have to ask twice during an upgrade. |
| clients that always send the header | `status().executed` would stay wrong for all their users. |
| 200 without a majority, if every resolver answers | A resolver that has restarted may be behind what it acknowledged. |

Our first version hid `halted` after a forged batch, since the gateway then sends nothing through the log. But a halt ends the sequence, so a gateway that has heard of it needs no majority.

The same test now wants 503 for the plain call. Its walk of every read sends the header, as do the operator's scripts.

**Its cost.** In an outage, a program that does not send the header gets an error where it got an old status.

**A regression.** An independent test of the fix, by a model, found that `balance --min-seq` of 0.4 then failed without a majority, since every command begins with the status. A call from `tonic` with neither that header nor `Keelhaul-Url` now gets the marked view. So the bug stays for older Rust clients that ignore the mark.
