"""What is agreed and not yet settled, at feature level 2. Quantities and amounts are what is left."""

from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import aclosing
from dataclasses import dataclass
from datetime import date
from typing import Any, TypeVar
from urllib.parse import urlencode

T = TypeVar("T")
Pages = AsyncGenerator[list[T], None]
Read = Callable[[str], Awaitable[Any]]


@dataclass(frozen=True)
class Side:
    """Whether a side of an instruction has agreed to it, holds it, and has asked to cancel it."""

    agreed: bool
    held: bool
    cancelling: bool


@dataclass(frozen=True)
class Instruction:
    """`waiting_for` is `match`, `date`, `hold`, `securities`, `cash` or another status, or None if it could settle."""

    seller: int
    buyer: int
    ref: int
    asset: int
    quantity: int
    cash_amount: int
    settle_date: date
    partial: bool
    matched: bool
    seller_side: Side
    buyer_side: Side
    waiting_for: str | None
    #: If this broker's side is short: how much more that account must have available of that asset.
    shortfall: int | None = None
    shortfall_account: int | None = None
    shortfall_asset: int | None = None


@dataclass(frozen=True)
class Reservation:
    """An amount of `account`'s that is set aside for `to`."""

    account: int
    ref: int
    to: int
    asset: int
    amount: int
    until: date | None


@dataclass(frozen=True)
class Order:
    """Cash to invest and units to redeem, in a `cycle` that is `open`, `closed` or `struck`."""

    asset: int
    cycle: str
    cash_amount: int
    units: int


def _side(body: dict[str, Any]) -> Side:
    return Side(body["agreed"], body["held"], body["cancelling"])


def instruction(body: dict[str, Any]) -> Instruction:
    return Instruction(
        seller=body["seller"],
        buyer=body["buyer"],
        ref=int(body["ref"]),
        asset=body["asset"],
        quantity=int(body["quantity"]),
        cash_amount=int(body["cash_amount"]),
        settle_date=date.fromisoformat(body["settle_date"]),
        partial=body["partial"],
        matched=body["state"] == "matched",
        seller_side=_side(body["seller_side"]),
        buyer_side=_side(body["buyer_side"]),
        waiting_for=body.get("waiting_for"),
        shortfall=int(body["shortfall"]) if "shortfall" in body else None,
        shortfall_account=body.get("shortfall_account"),
        shortfall_asset=body.get("shortfall_asset"),
    )


def reservation(body: dict[str, Any]) -> Reservation:
    until = date.fromisoformat(body["until"]) if body.get("until") else None
    return Reservation(body["account"], int(body["ref"]), body["to"], body["asset"], int(body["amount"]), until)


def order(body: dict[str, Any]) -> Order:
    return Order(body["asset"], body["cycle"], int(body["cash_amount"]), int(body["units"]))


def instructions(read: Read, state: str | None) -> Pages[Instruction]:
    return _pages(read, "/v1/instructions", instruction, state)


def reservations(read: Read, account: int) -> Pages[Reservation]:
    return _pages(read, f"/v1/accounts/{account:d}/reservations", reservation)


def orders(read: Read, account: int) -> Pages[Order]:
    return _pages(read, f"/v1/accounts/{account:d}/orders", order)


async def each(pages: Pages[T]) -> AsyncGenerator[T, None]:
    async with aclosing(pages):
        async for page in pages:
            for item in page:
                yield item


async def _pages(read: Read, path: str, make: Callable[[Any], T], state: str | None = None) -> Pages[T]:
    """The list in an answer is named as the last part of its path."""
    parameters = {} if state is None else {"state": state}
    while True:
        page = await read(f"{path}?{urlencode(parameters)}")
        yield list(map(make, page[path.rsplit("/", 1)[1]]))
        if not page.get("next"):
            return
        parameters["after"] = page["next"]
