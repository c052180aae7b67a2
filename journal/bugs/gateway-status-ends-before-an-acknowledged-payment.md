# A status ended before an acknowledged payment

**Found by** an independent test of the promises, by a model.

**How it showed.** On the small side of a partition, `/v1/status` gave a `sequenced` from before the cut.

**Cause.** When no majority answered, the handler used the last number that it had heard.

**Fix.** The status then has `executed_at_least`, and JSON leaves out `sequenced` and `executed`. `keelhaul feed` no longer takes its start from the status.

We weighed two other ways. To say `unavailable` would blind operators in every outage, and stop each command, since most begin with the status. To leave the fields out over gRPC would show 0 to installed clients, and change the fields' type in Go. So there they stay, as marked lower bounds.

**Test.** `on_the_small_side_of_a_partition_no_read_denies_what_the_other_side_has_done`.

**Cost.** A program that reads those two fields of the JSON fails in an outage. That includes `status()` of the Python client of 0.5.0.

**Undone in part.** The API's contract lists both fields in every status, and monitors would have failed just when they are needed. JSON has them again, and `executed_at_least` marks them, as over gRPC. The bug stays open for a program that ignores the mark. An error for the plain call, with a parameter by which commands ask for the gateway's own view, was not tried.
