# Hashing in lanes

**Problem.** A root is a million BLAKE3 hashes of one to six blocks each. A block's rounds depend on each other, so one short message leaves nearly all of a core's vector units idle. Those hashes were three quarters of [a batch](a-root-costs-what-changed.md).

## Options

[experiments/hash-lanes](../experiments/hash-lanes/src/main.rs) gives these nanoseconds for a message, as the range of three runs on a busy, shared AMD EPYC of the Zen 5 family.

| | 64 bytes | 128 | 256 |
|---|---|---|---|
| `blake3::hash` | 96-118 | 233-235 | 449-477 |
| the crate's `hash_many`, with AVX-512 | 9-11 | 16 | 30-32 |
| **ours: AVX-512, 16 lanes** | 10-11 | 17-24 | 32-44 |
| **ours: AVX2, 8 lanes** | 24-31 | 46-59 | 90-94 |
| **ours: portable, 4 lanes**, here SSE2 | 44-59 | 87-113 | 167-172 |

**The crate's own many-input hashing does not serve.** Its assembly is a tenth faster than ours, but it takes only whole blocks, and BLAKE3 hashes the last block's length. Only the nodes of the accounts' tree are whole blocks.
No leaf, bucket or split is, so we would need our own lanes anyway. It is also hidden from the crate's documentation, and may change in any release.

So [the compression](../crates/core/state/src/commitment/lanes/kernels.rs) is written once, over `add`, `xor`, `rotate` and `transpose`, and each kind of processor supplies those four.
AVX2 has no rotation, and does two of the four by shuffling bytes. The only unsafe code is the call after asking what the processor has.

Messages are encoded straight into a queue of those with as many blocks, so no lane waits for a longer one. One of over 1,024 bytes has several chunks, and goes to the crate. Only a bucket of over 28 assets or of long rows is so long.

## In a whole root

Milliseconds of processor time on `national` with 10,000,000 accounts, on three seeds in turn, by changing which kernel `Lanes::default` takes.

| | from nothing | a batch of 600,000 |
|---|---|---|
| the crate, one at a time | 5,640-6,670 | 721-1,120 |
| portable | 3,270-4,160 | 414-590 |
| AVX2 | 3,120-3,720 | 286-416 |
| AVX-512 | 2,570-2,890 | 203-368 |

A test holds each kernel that the machine can run to the crate, at every length below 1,200 bytes. We have not run the portable one on ARM, nor timed AVX2 on a processor that lacks AVX-512.

## A wrong guess

We expected 6.5 ns a block, from 14 chains of 12 dependent steps of two cycles each. Both we and the crate's assembly take 8 or 9 here. Two sets of lanes side by side might hide that latency, but compression is now 22% of a root, so we did not try.
