"""Requests with ids, which are applied at most once however often, and from wherever, they are sent."""

import hashlib
import secrets
import time
from uuid import UUID

from . import errors
from .answers import Result
from .errors import FINAL, Error, PartlyApplied, Refused
from .gateways import Gateways, Request
from .tx import Transaction


def new_id() -> str:
    """A UUID of version 7. It holds the time, and the venue takes it for a minute, so make it just before sending."""
    return _version_7((time.time_ns() // 1_000_000).to_bytes(6, "big"), secrets.token_bytes(10))


def _version_7(moment: bytes, noise: bytes) -> str:
    octets = bytearray(moment + noise[:10])
    octets[6], octets[8] = 0x70 | octets[6] & 0x0F, 0x80 | octets[8] & 0x3F
    return str(UUID(bytes=bytes(octets)))


def _piece_id(id: str, offset: int) -> str:
    """The first piece keeps the request's id, so that it and a late copy of the whole cannot both be applied."""
    if offset == 0:
        return id
    whole = UUID(id).bytes
    return _version_7(whole[:6], hashlib.sha256(whole + offset.to_bytes(4, "big")).digest())


async def submit(gateways: Gateways, id: str, txs: list[Transaction], legs: bool, *, was_sent: bool) -> list[Result]:
    """Sends the transactions whole if the venue takes that, and otherwise in pieces, in order."""
    deadline = time.monotonic() + gateways.timeout
    results: list[Result] = []
    size, in_doubt, may_be_cut = len(txs), was_sent, was_sent
    while True:
        piece, piece_id = txs[len(results) :][:size], _piece_id(id, len(results))
        request = Request.submission({"id": piece_id, "txs": piece, "legs": legs}, was_sent=in_doubt)
        try:
            results += await gateways.submit(request, deadline)
        except Error as failure:
            size, in_doubt = failure.fits or 0, request.in_doubt
            may_be_cut = may_be_cut or size > 0
            if failure.code == "id_conflict" and may_be_cut:
                # Another copy may have been cut differently, and then its cut stands.
                size, in_doubt = await _applied_size(gateways, piece_id, id, deadline), True
            if size == len(piece) or not 0 < size <= len(txs) - len(results):
                raise _verdict(failure, request, id, results) from None
        else:
            if len(results) >= len(txs):
                return results
            in_doubt = was_sent


async def _applied_size(gateways: Gateways, piece_id: str, id: str, deadline: float) -> int:
    try:
        return len((await gateways.call(Request(f"/v1/requests/{piece_id}"), deadline))["entries"])
    except Error as failure:
        raise errors.unknown(f"its id was used, and the venue cannot say for what ({failure})", id) from failure


def _verdict(failure: Error, request: Request, id: str, results: list[Result]) -> Error:
    if not isinstance(failure, Refused) or (request.in_doubt and failure.code not in FINAL):
        return errors.unknown(f"it was sent, and may have been sequenced ({failure})", id)
    if not results:
        return failure
    partly = PartlyApplied(failure.code, f"{failure.message}; the first {len(results)} transactions were applied")
    partly.results = results
    return partly
