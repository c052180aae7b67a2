"""Failures, sorted by what they prove about a request."""

from typing import Any

# Refusals that end by themselves.
PASSING = frozenset({"overloaded", "settlement_backlog", "unavailable"})
LASTING = frozenset(
    "malformed too_large unauthenticated forbidden not_found pruned out_of_order stream_conflict halted".split()
)


class Error(Exception):
    """Any failure of a call. `code` is the API's, and `next` the number that the API gave with it.

    With `too_large`, `fits` says how many of the first transactions would be taken. If this broker alone is
    refused, `share` names the share that it is over.
    """

    fits: int | None = None
    share: str | None = None

    def __init__(self, code: str, message: str, next: int | None = None) -> None:
        super().__init__(code, message, next)
        self.code, self.message, self.next = code, message, next

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class Refused(Error):
    """The request added nothing to the sequence, and never will."""


class OutcomeUnknown(Error):
    """The request may have been sequenced, or may yet be. `Stream.resend` finds out."""


class AlreadyApplied(Error):
    """The request's numbers were used for these transactions long ago, so its results are not returned.

    If the venue cannot read its store, the message says that it could not compare them.
    """


def unknown(message: str) -> OutcomeUnknown:
    return OutcomeUnknown("outcome_unknown", message)


def from_body(error: dict[str, Any]) -> Error:
    """A code that this version does not know promises nothing."""
    code = error["code"]
    kind: type[Error] = Refused if code in PASSING | LASTING else OutcomeUnknown
    if code == "already_applied":
        kind = AlreadyApplied
    failure = kind(code, error["message"], int(error["next"]) if "next" in error else None)
    failure.fits, failure.share = error.get("fits"), error.get("share")
    return failure
