"""The brokers' transactions. Any other, such as the venue's, is a dict as in docs/reference/transactions.md."""

from collections.abc import Mapping
from decimal import Decimal
from typing import Any, SupportsIndex

Transaction = Mapping[str, Any]
# A whole number of an asset's smallest unit. `minor_units` makes one of an amount such as 12.50.
Units = SupportsIndex | Decimal


def transfer(giver: int, taker: int, *, asset: int, amount: Units) -> Transaction:
    """Moves an amount of any asset."""
    return {"op": "transfer", "from": giver, "to": taker, "asset": asset, "amount": amount}


def sweep(giver: int, taker: int, *, asset: int, keep: Units = 0) -> Transaction:
    """Moves all that the giver holds above `keep`."""
    return {"op": "sweep", "from": giver, "to": taker, "asset": asset, "keep": keep}


def trade(*, buyer: int, seller: int, asset: int, quantity: Units, price: Units) -> Transaction:
    """Delivers a bond or fund against payment. The price is cash for 1,000,000 units."""
    return {
        "op": "trade",
        "buyer": buyer,
        "seller": seller,
        "asset": asset,
        "quantity": quantity,
        "price": price,
    }


def subscribe(account: int, *, asset: int, cash_amount: Units) -> Transaction:
    """Buys units of a fund from its issuer."""
    return {"op": "subscribe", "account": account, "asset": asset, "cash_amount": cash_amount}


def redeem(account: int, *, asset: int, units: Units) -> Transaction:
    """Sells units of a fund to its issuer."""
    return {"op": "redeem", "account": account, "asset": asset, "units": units}


def set_authority(
    account: int, *, broker: int, allowed: bool, band_bps: int = 10_000, limit: Units | None = None
) -> Transaction:
    """Lets another broker trade for an account, or takes that back.

    Its trades must lie within `band_bps` of the mark, and may move at most `limit` of cash on one business date.
    """
    tx = {"op": "set_authority", "account": account, "broker": broker, "allowed": allowed, "band_bps": band_bps}
    return tx if limit is None else tx | {"limit": limit}


def atomic(*txs: Transaction) -> Transaction:
    """Makes 2 to 16 movements take effect together, or not at all."""
    return {"op": "atomic", "txs": list(txs)}
