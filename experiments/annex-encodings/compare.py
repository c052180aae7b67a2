#!/usr/bin/env python3
"""Sizes three encodings of a batch's streams that lost, on the traffic of crates/core/sequencing/tests/annex/sizes.rs.

Each figure is the annex's share of all that is posted. That test prints the same for the encoding that won.
"""

import random
import zlib
from collections import Counter

BROKERS = 3_000
TRANSACTION_BYTES, HEADER_BYTES, FIXED_BYTES = 5.5, 99, 46
Batch = list[tuple[int, int]]


def next_numbers(batch: Batch) -> int:
    """Each stream that was used, as 8 bytes of its hash and 3 of its next number."""
    return 11 * len(set(batch))


def counts(batch: Batch) -> int:
    """How many each of a broker's streams has had, deflated. The body shows the last one's, by what is left."""
    used, stream_count = Counter(batch), 1 + max(stream for _, stream in batch)
    brokers = sorted({broker for broker, _ in batch})
    return deflated(bytes(used[broker, stream] for broker in brokers for stream in range(stream_count - 1)))


def ranks(batch: Batch) -> int:
    """For each request, how many transactions it skips, how many it has and its stream's rank, deflated."""
    return deflated(bytes(byte for _, stream in batch for byte in (0, 1, stream)))


def deflated(data: bytes) -> int:
    return len(zlib.compress(data, 9, wbits=-15))


chance = random.Random(1)
print("streams   a second  next numbers  counts  ranks")
for stream_count in [1, 4, 16]:
    for rate in [1, 50, 500, 3_900, 80_000]:
        batch = [(chance.randrange(BROKERS), chance.randrange(stream_count)) for _ in range(2 * rate)]
        sizes = [FIXED_BYTES + encoding(batch) for encoding in [next_numbers, counts, ranks]]
        first, second, third = (size / (size + HEADER_BYTES + TRANSACTION_BYTES * len(batch)) for size in sizes)
        print(f"{stream_count:7} {rate:10} {first:13.1%} {second:7.1%} {third:6.1%}")
