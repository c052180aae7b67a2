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

We did not build the command that switches new behaviour on at a place in the log, because there is nothing yet for it to switch. The older release needs no code for it:
it cannot read a new kind of entry, and so cannot get past it. [The rules](../docs/formats.md#which-changes-are-allowed) for the release that first needs one are written down, but untried.

**A rolling upgrade.** [`experiments/next-release/next.patch`](../experiments/next-release/next.patch) makes a 0.2.1, with the next wire version and a message that every node sends to the
gateways. `tools/rolling-upgrade OLD NEW --rate 10000 --seconds 30` replaced all 20 nodes in turn, the gateways last, under `close`:

| confirmed | refused or unknown | p50 | p99 | longest |
|---|---|---|---|---|
| 300,000 | 0 | 7.7 ms | 94 ms | 154 ms |

That was one run of two development builds, on one machine that was busy with other work, with its folders in memory, so that fsync cost nothing.
