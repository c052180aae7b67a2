"""The book as of one moment. All pages of a list have the same `at`, and one may be empty though more follow."""

from collections.abc import AsyncGenerator, Awaitable, Callable
from dataclasses import dataclass
from time import monotonic
from typing import Any, NamedTuple, TypeVar
from urllib.parse import urlencode

Page = TypeVar("Page")

# Between these sizes, a page is to take about a second, so that it crosses even a slow line in time.
PAGE_ITEMS_MIN, PAGE_ITEMS = 2_000, 50_000


class Position(NamedTuple):
    """A balance above 0."""

    account: int
    asset: int
    amount: int


@dataclass(frozen=True)
class Positions:
    """A page of balances in order of account and asset, as they stood after exactly `at` transactions.

    If they were asked for, `marks` has the mark that each of the page's bonds and funds had then. `all_brokers` says
    whether the list covers every broker's accounts, and not only the caller's.
    """

    at: int
    positions: list[Position]
    marks: dict[int, int]
    all_brokers: bool


@dataclass(frozen=True)
class Accounts:
    """A page of the accounts that were open after exactly `at` transactions, in order, each with its broker."""

    at: int
    brokers: dict[int, int]


def positions(page: Any) -> Positions:
    rows = [Position(row["account"], row["asset"], int(row["amount"])) for row in page["positions"]]
    marks = {int(asset): int(price) for asset, price in page["marks"].items()}
    return Positions(int(page["at"]), rows, marks, page["all_brokers"])


def accounts(page: Any) -> Accounts:
    return Accounts(int(page["at"]), {row["account"]: row["broker"] for row in page["accounts"]})


async def pages(
    read: Callable[[str], Awaitable[Any]], path: str, parse: Callable[[Any], Page], **parameters: object
) -> AsyncGenerator[Page, None]:
    given = {name: value for name, value in parameters.items() if value is not None}
    limit = PAGE_ITEMS_MIN
    while True:
        began = monotonic()
        page = await read(f"{path}?{urlencode(given | {'limit': limit})}")
        limit = min(max(int(limit / max(monotonic() - began, 0.25)), PAGE_ITEMS_MIN), PAGE_ITEMS)
        yield parse(page)
        if "next" not in page:
            return
        given["after"] = page["next"]
