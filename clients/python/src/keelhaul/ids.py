"""Requests with ids, which are applied at most once however often, and from wherever, they are sent."""

import hashlib
import os
import time
from uuid import UUID

from . import errors
from .answers import Result
from .errors import Error, PartlyApplied, Refused
from .gateways import Gateways, Request
from .tx import Transaction


def new_id() -> str:
    """A UUID of version 7. It holds the time, and the venue takes it for a minute, so make it just before sending."""
    return _version_7("%012x" % (time.time_ns() // 1_000_000), os.urandom(10))


def _version_7(moment: str, noise: bytes) -> str:
    text = noise.hex()
    return f"{moment[:8]}-{moment[8:]}-7{text[1:4]}-{'89ab'[noise[2] >> 4 & 3]}{text[5:8]}-{text[8:20]}"


def _piece_id(id: str, offset: int) -> str:
    """The first piece keeps the request's id, so that it and a late copy of the whole cannot both be applied."""
    if offset == 0:
        return id
    whole = UUID(id).bytes
    return _version_7(whole[:6].hex(), hashlib.sha256(whole + offset.to_bytes(4, "big")).digest())


async def submit(gateways: Gateways, id: str, txs: list[Transaction], legs: bool, *, was_sent: bool) -> list[Result]:
    """Sends the transactions whole if the venue takes that, and otherwise in pieces, in order."""
    results: list[Result] = []
    size, in_doubt, deadline = len(txs), was_sent, time.monotonic() + gateways.timeout
    while True:
        piece = txs[len(results) : len(results) + size]
        body = {"id": _piece_id(id, len(results)), "txs": piece, "legs": legs}
        if results:
            body["piece_of"] = len(txs)
        elif len(piece) < len(txs):
            # The venue sees all the transactions, and so holds the id to those that come later too.
            body |= {"txs": txs, "take": len(piece)}
        request = Request.submission(body, was_sent=in_doubt)
        try:
            results += await gateways.submit(request, deadline)
        except Error as failure:
            size = failure.fits or 0
            if size == len(piece) or not 0 < size <= len(txs) - len(results):
                raise _verdict(failure, request, id, results) from None
            # If another copy was cut elsewhere, its cut stands, and its sender may have gone on.
            was_sent = was_sent or failure.code == "id_conflict"
            in_doubt = was_sent or request.in_doubt
        else:
            if len(results) >= len(txs):
                return results
            in_doubt, deadline = was_sent, time.monotonic() + gateways.timeout


async def resend(gateways: Gateways, id: str, txs: list[Transaction], legs: bool) -> list[Result]:
    """Without its id or its transactions this is another request, whose refusal would say nothing of the first."""
    try:
        usable = str(UUID(id))
    except ValueError:
        usable = None
    if not usable or not txs:
        doubt = errors.unknown("a resend needs the request's transactions, and the id that its error carries")
        doubt.id = id
        raise doubt
    return await submit(gateways, usable, txs, legs, was_sent=True)


def _verdict(failure: Error, request: Request, id: str, results: list[Result]) -> Error:
    if not isinstance(failure, Refused) or (request.in_doubt and not failure.is_final):
        doubt = errors.in_doubt(failure)
        doubt.id, doubt.results = id, results
        return doubt
    if not results:
        return failure
    partly = PartlyApplied(failure.code, f"{failure.message}; the first {len(results)} transactions were applied")
    partly.results, partly.generation, partly.kept_through = results, failure.generation, failure.kept_through
    return partly
