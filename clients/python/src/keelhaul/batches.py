"""Gathering the payments for one gateway, so that they share a call.

This lies beneath the retries, so each copy keeps its own id and outcome. There is no timer: a copy waits only for the
tasks that are ready to run, and while the gateway has all the calls that it may.
"""

from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from typing import Generic, TypeVar

from .tx import Transaction

CALLS_MAX = 8
BATCH_MAX = 1000
PAYMENT_TXS_MAX = 4
GO_ALONE = ("set_frozen", "set_authority", "set_asset", "set_rule", "install_rule")

Copy = TypeVar("Copy")


def is_payment(txs: Sequence[Transaction]) -> bool:
    """A request goes alone if it may be slow, and would hold the others up, or if it must not wait, as a freeze."""
    for tx in txs[:PAYMENT_TXS_MAX]:
        if not isinstance(tx, (dict, Mapping)) or tx.get("op") in GO_ALONE:
            return False
    return len(txs) <= PAYMENT_TXS_MAX


class Batcher(Generic[Copy]):
    def __init__(self) -> None:
        self._waiting: deque[Copy] = deque()
        self._senders = 0

    def add(self, copy: Copy) -> bool:
        """Says whether another sender must be started, to go through `batches`."""
        self._waiting.append(copy)
        needs_sender = self._senders < CALLS_MAX and len(self._waiting) % BATCH_MAX == 1
        self._senders += needs_sender
        return needs_sender

    def batches(self) -> Iterator[list[Copy]]:
        try:
            while self._waiting:
                yield [self._waiting.popleft() for _ in range(min(len(self._waiting), BATCH_MAX))]
        finally:
            self._senders -= 1
