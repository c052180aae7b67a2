"""Failures, sorted by what they prove about a request."""

from collections.abc import Sequence
from typing import Any

from .answers import Result

# The venue, or this broker's share of it, is full.
OVERLOAD = frozenset({"overloaded", "settlement_backlog", "storage_full"})
# Refusals that end by themselves.
PASSING = OVERLOAD | {"unavailable"}
# Refusals that hold for every copy of a request, and not only for the one that was refused.
FINAL = frozenset({"expired", "id_conflict", "stream_conflict"})
# These do if the gateway says `final`. One of 0.5.0 says that of passing refusals too.
MAY_BE_FINAL = frozenset({"malformed", "too_large", "forbidden"})
LASTING = FINAL | set(
    "malformed too_large unauthenticated forbidden not_found pruned out_of_order halted recovered".split()
)


class Error(Exception):
    """Any failure of a call. `code` is the API's, and `next` the number that the API gave with it.

    With `too_large`, `fits` says how many of the first transactions would be taken. If this broker alone is
    refused, `share` names the share that it is over. `retry_after` is the wait that the venue asked for, in seconds.
    `is_final` says that a refusal holds for every copy of the request.

    With `recovered`, and with an unknown outcome that it led to, `generation` names the venue's new generation, and
    `kept_through` is the last transaction that is as this client saw it.
    """

    next: int | None = None
    fits: int | None = None
    share: str | None = None
    retry_after: float = 0.0
    generation: str | None = None
    kept_through: int | None = None

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code, self.message, self.is_final = code, message, code in FINAL

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class Refused(Error):
    """The call added nothing to the sequence, and never will."""


class OutcomeUnknown(Error):
    """The request may have been sequenced, or may yet be. `resend` finds out.

    `id` is the request's, unless it was sent on a stream. If one with an id went in pieces, `results` are those so far.
    """

    id: str = ""
    results: Sequence[Result] = ()


class PartlyApplied(Error):
    """The request had to go in pieces. `results` are those of its first transactions, and the rest were refused."""

    results: list[Result]


class Replayed(Error):
    """A stream's numbers had been used for these very transactions, or for the first of them, by another's copy.

    The transactions that have `results` are applied once, and any after those were not sent. If that copy was a second
    sender's, they were taken for that sender's. If it was a proxy's repeat of this call, they are this caller's.
    Where the call surely added nothing, the error is a `Refused` too.
    """

    results: list[Result]


class RefusedReplay(Replayed, Refused):
    """A second sender had applied all these transactions, and this call added none."""


class AlreadyApplied(Error):
    """A stream's numbers were used for these transactions long ago, so their results are not returned.

    If the venue cannot read its store, the message says that it could not compare them.
    """


def level_asked_for(failure: Error) -> int | None:
    """The feature level that is in force, and that a request must name in order to use it."""
    return failure.next if failure.code == "malformed" else None


def unknown(message: str) -> OutcomeUnknown:
    return OutcomeUnknown("outcome_unknown", message)


def in_doubt(cause: Error) -> OutcomeUnknown:
    """The failure of a request of which some copy may have been applied, whatever the last one got."""
    doubt = unknown(f"it was sent, and may have been sequenced ({cause})")
    doubt.generation, doubt.kept_through = cause.generation, cause.kept_through
    return doubt


def from_body(error: dict[str, Any], retry_after_header: str) -> Error:
    """A code that this version does not know promises nothing."""
    code = error["code"]
    kind: type[Error] = Refused if code in PASSING | LASTING else OutcomeUnknown
    if code == "already_applied":
        kind = AlreadyApplied
    failure = kind(code, error["message"])
    failure.next = int(error["next"]) if "next" in error else None
    failure.fits, failure.share = error.get("fits"), error.get("share")
    if code == "recovered":
        failure.generation, failure.kept_through = error["generation"], int(error["kept_through"])
    failure.is_final |= code in MAY_BE_FINAL and error.get("final", False)
    # The header is the same advice, rounded up to whole seconds.
    failure.retry_after = error["retry_after_ms"] / 1000 if "retry_after_ms" in error else float(retry_after_header)
    return failure
