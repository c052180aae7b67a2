"""The brokers' transactions, and all of the later levels. Any other is a dict as in docs/reference/transactions.md."""

from collections.abc import Mapping
from datetime import date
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


def _given(**fields: Any) -> dict[str, Any]:
    return {name: value for name, value in fields.items() if value is not None}


def noted(transaction: Transaction, *, reference: str | None = None, memo: str | None = None) -> Transaction:
    """Gives any transaction a `reference` of up to 35 characters, or a `memo` of up to 140."""
    return dict(transaction) | _given(reference=reference, memo=memo)


def instruct(
    *,
    seller: int,
    buyer: int,
    ref: int,
    asset: int,
    quantity: Units,
    cash_amount: Units,
    settle_date: date | str,
    partial: bool = False,
    held: bool = False,
) -> Transaction:
    """Agrees to a delivery for this broker's side. The result's amount is 1 if that has matched it."""
    terms = {"asset": asset, "quantity": quantity, "cash_amount": cash_amount, "settle_date": settle_date}
    return {"op": "instruct", "seller": seller, "buyer": buyer, "ref": ref, **terms, "partial": partial, "held": held}


def set_hold(*, seller: int, buyer: int, ref: int, held: bool) -> Transaction:
    """Keeps an instruction from settling, or lets it again."""
    return {"op": "set_hold", "seller": seller, "buyer": buyer, "ref": ref, "held": held}


def cancel(*, seller: int, buyer: int, ref: int) -> Transaction:
    """Asks to cancel an instruction. The result's amount is 1 if it is gone, and otherwise it can still settle."""
    return {"op": "cancel", "seller": seller, "buyer": buyer, "ref": ref}


def item(*, seller: int, buyer: int, ref: int, quantity: Units | None = None) -> Mapping[str, Any]:
    """Names an instruction for `settle`, and how much of it if not all."""
    return _given(seller=seller, buyer=buyer, ref=ref, quantity=quantity)


def settle(*items: Mapping[str, Any], asset: int | None = None) -> Transaction:
    """Settles up to 256 instructions, all or none, on their net amounts. Each `quantity` must be of any `asset`."""
    return _given(op="settle", items=list(items), asset=asset)


def reserve(
    account: int, *, ref: int, to: int, asset: int, amount: Units, until: date | str | None = None
) -> Transaction:
    """Sets an amount aside for the account `to`."""
    return _given(op="reserve", account=account, ref=ref, to=to, asset=asset, amount=amount, until=until)


def release(account: int, *, ref: int, amount: Units | None = None, asset: int | None = None) -> Transaction:
    """Makes all or some of a reservation available to its owner again."""
    return _given(op="release", account=account, ref=ref, amount=amount, asset=asset)


def capture(account: int, *, ref: int, amount: Units | None = None, asset: int | None = None) -> Transaction:
    """Moves all or some of a reservation to the account for which it was made."""
    return _given(op="capture", account=account, ref=ref, amount=amount, asset=asset)


def order(account: int, *, asset: int, cash_amount: Units = 0, units: Units = 0) -> Transaction:
    """Orders either an investment of cash or a redemption of units, at the open cycle's price."""
    return {"op": "order", "account": account, "asset": asset, "cash_amount": cash_amount, "units": units}


def withdraw_order(account: int, *, asset: int, closed: bool = False) -> Transaction:
    """Takes an order back. Only the venue may do so in the `closed` cycle."""
    return {"op": "withdraw_order", "account": account, "asset": asset, "closed": closed}


def cut_off(asset: int) -> Transaction:
    """For the issuer's agent: closes the open cycle of orders."""
    return {"op": "cut_off", "asset": asset}


def strike(asset: int, *, price: Units, fill_ppm: int = 1_000_000) -> Transaction:
    """For the issuer's agent: prices the closed cycle, and invests `fill_ppm` millionths of each order's cash."""
    return {"op": "strike", "asset": asset, "price": price, "fill_ppm": fill_ppm}


def fill_orders(asset: int, *, first: int, count: int = 1) -> Transaction:
    """For the issuer's agent: fills the struck orders of a range of accounts."""
    return {"op": "fill_orders", "asset": asset, "first": first, "count": count}


def announce(asset: int, *, record_date: date | str | None) -> Transaction:
    """For the issuer's agent: sets the next event's record date, or with None removes it."""
    return _given(op="announce", asset=asset, record_date=record_date)


def declare(
    asset: int,
    *,
    rate: Units,
    per: Units | None = None,
    retire_ppm: int = 0,
    next: date | str | None = None,
    extra: bool = False,
) -> Transaction:
    """For the issuer's agent: owes all holders `rate` for each `per` units, or 10**12. `next` is a record date.

    For a tracked bond, `extra` must say that this is not one of its coupons.
    """
    terms = {"rate": rate, "per": per, "retire_ppm": retire_ppm, "next": next, "extra": extra or None}
    return _given(op="declare", asset=asset, **terms)


def coupon(asset: int, *, date: date | str, outside: bool = False) -> Transaction:
    """For the issuer's agent: settles a bond's payment of one date. With `outside` the venue says that it was paid."""
    return {"op": "coupon", "asset": asset, "date": date, "outside": outside}


def pay_holders(asset: int, *, first: int, count: int = 1) -> Transaction:
    """For the issuer's agent: pays the entitled accounts of a range."""
    return {"op": "pay_holders", "asset": asset, "first": first, "count": count}


def set_account(account: int, *, broker: int | None = None, account_class: int | None = None) -> Transaction:
    """For the venue: changes an account's broker or class."""
    return _given(op="set_account", account=account, broker=broker, **{"class": account_class})


def set_asset(asset: int, *, suspended: bool | None = None, forward: bool | None = None) -> Transaction:
    """For the venue: suspends a bond or a fund, or has it take orders."""
    return _given(op="set_asset", asset=asset, suspended=suspended, forward=forward)


def set_open_limit(broker: int, *, limit: int) -> Transaction:
    """For the venue: limits a broker's open reservations, instructions and orders."""
    return {"op": "set_open_limit", "broker": broker, "limit": limit}


def track(asset: int, *, due: date | str) -> Transaction:
    """For the venue: gives a bond from before feature level 4 its first payment date that is not settled."""
    return {"op": "track", "asset": asset, "due": due}


def close_day(date: date | str) -> Transaction:
    """For the venue: closes the business date. No balance changes until the date moves."""
    return {"op": "close_day", "date": date}


def set_decimals(asset: int, *, decimals: int) -> Transaction:
    """For the venue: says, once, what power of ten of an asset's smallest units make a whole one."""
    return {"op": "set_decimals", "asset": asset, "decimals": decimals}


def set_tolerance(asset: int, *, amount: Units) -> Transaction:
    """For the venue: says by how much of this cash the two sides of an instruction may differ."""
    return {"op": "set_tolerance", "asset": asset, "amount": amount}
