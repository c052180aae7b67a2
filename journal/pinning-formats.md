# Pinning the formats

**The problem.** Swapping two variants of the log's `Command` passed every test, because each test wrote and read with the same build. In a real upgrade, the same
swap would have turned seals into no-ops.

| option | why not, or why |
|---|---|
| golden bytes of one hand-made value for each variant | There are over a hundred variants, and a new one would be covered only if its author remembered. |
| a format with tags, such as protobuf | It would make changes easier, but costs time on the threads that see every transaction. We did not measure how much. |
| the `serde-reflection` crate | It must be told of each nested enum, and keys types by their bare names, while we have two each of `Request` and `Command`. |
| **a schema traced from each root type** | It reaches every field and variant by itself, and a reviewer can read its difference. |
| **a kept venue** | It covers what no schema does: framing, file names, JSON, Parquet, and what the fields mean. It has only the variants that its traffic made. |

So we have the last two. The kept venue is 0.9 MB, and must be written anew whenever an unreleased format changes.

**Adjacent releases.** A node used to refuse any peer of another wire version. It now accepts the next, and skips a message from such a peer that it cannot read.

## Switching new behaviour on

At first we left this out, as there was nothing to switch. That was a mistake: it is the *older* release that must know how to stop, so the switch cannot wait for
the release that needs it.

| the switch is | for | against |
|---|---|---|
| a new kind of entry in the log, which an old node cannot read | no code in the old release | The audit never sees the log, so it could not know where behaviour changed. And "cannot decode" tells an operator nothing. |
| a field in each batch's header | The audit sees it. | An exported log would no longer replay to the same results, and every checker of proofs would have to change. |
| **a transaction, which sets a level in the state** | The ledger, snapshots, checkpoints and `replay` carry it with no new format, and `execute` simply asks for it. | The registry runs ahead of execution, so a release that changes *sequencing* must look for the transaction itself. |

We chose by these arguments, and built only the last. The state root leaves the first level out, so no known root changed. 0.2.0 has no second level, as its contract is fixed.

Three things were not obvious:

- **An old referee could have halted a sound venue.** A frame of the body is decoded whole. If it held the switch and then a new operation, the old reader would call the batch
  undecodable, and uphold any challenge. So the switch ends its frame, and an auditor stops before it reads the next.
- **The other way round, a venue can put itself beyond an old auditor** by naming a level that no release knows. The audit then exits with 2 and says so, and the referee stops.
  Upholding the challenge instead would halt, for good, a venue whose referee merely missed an upgrade.
- **An archive decodes no transactions,** yet must not derive legs from a block that it does not understand. It searches each request for the two bytes that the switch begins with,
  and only then looks at the block's writes.

The gateway's refusal was `unavailable` at first. Clients take that for a passing fault and try for minutes, so it is now `forbidden`.

## A rolling upgrade

[`experiments/next-release/next.patch`](../experiments/next-release/next.patch) makes a 0.2.1, with the next wire version, a message that every node sends to the
gateways, and a level 2 at which an empty sweep fails. Every node was replaced in turn under `close`, the gateways last, and then the level was raised.
[The runs](../benchmarks/results/upgrade/rolling.txt):

| | a second | refused or unknown | p50 | p99 | longest |
|---|---|---|---|---|---|
| 31 nodes on 8 machines | 40,000 | 0 | 13.8 ms | 47 ms | 101 ms |
| 20 nodes on one busy machine, by `benchmarks/rolling-upgrade.py` | 10,000 | 0 | 6.1 ms | 36 ms | 173 ms |

In the second, the level was refused while one gateway was old, and the results equalled the new program's replay. Afterwards an old gateway, resolver, executor, archive and poster
each stopped with the message, and so did the old audit and replay.
