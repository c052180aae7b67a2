"""The keyed rows of docs/reference/state-root.md, worked out from the transactions that took effect and their legs.

state_root.py hashes them. Like it, this checks nothing and shares no code with Keelhaul.
"""

import datetime
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import astuple, dataclass, field
from typing import Any

from state_coupons import coupons

Tx = dict[str, Any]
# Who gave, who received, the asset and the amount. Nobody gives what is issued, or receives what is retired.
Leg = tuple[int | None, int | None, int, int]
MILLION, SELLER, BUYER, BOTH = 1_000_000, 1, 2, 3
DATE_FIELDS = {"until", "next", "first_coupon", "record_date", "settle_date", "date", "due"}


def days(text: str) -> int:
    return (datetime.date.fromisoformat(text) - datetime.date(1970, 1, 1)).days


def encode(*values: Any) -> bytes:
    """A number or a flag is a varint, and a tuple is its parts in order."""
    data = bytearray()
    for value in values:
        if isinstance(value, tuple):
            data += encode(*value)
            continue
        while value >= 0x80:
            data.append(value & 0x7F | 0x80)
            value >>= 7
        data.append(value)
    return bytes(data)


def maybe(value: Any) -> tuple[Any, ...]:
    return (0,) if value is None else (1, value)


@dataclass
class Instruction:
    asset: int
    quantity: int
    cash: int
    settle_date: int
    partial: bool = True
    agreed: int = 0
    held: int = 0
    cancelling: int = 0
    maker: int = 0
    number: tuple[int, ...] = ()


@dataclass
class Reservation:
    to: int
    asset: int
    amount: int
    until: tuple[int, ...]
    maker: int


@dataclass
class Order:
    cash: int
    units: int
    maker: int


@dataclass
class Event:
    number: int
    rate: int
    retire_ppm: int
    entitled: int
    pot: int


@dataclass
class Strike:
    price: int
    fill_ppm: int
    pot: int


@dataclass
class Lifecycle:
    coupon_hundredths: int = 0
    first_coupon: int | None = None
    suspended: bool = False
    forward: bool = False
    record_date: int | None = None
    event: Event | None = None
    odd: bool = False
    open: dict[int, Order] = field(default_factory=dict)
    closed: dict[int, Order] | None = None
    strike: Strike | None = None

    def fields(self) -> tuple[Any, ...]:
        def sums(orders: dict[int, Order]) -> tuple[int, int, int]:
            return len(orders), sum(it.cash for it in orders.values()), sum(it.units for it in orders.values())

        terms = self.coupon_hundredths, maybe(self.first_coupon), self.suspended, self.forward
        event = maybe(self.record_date), maybe(self.event and astuple(self.event))
        closed = maybe(None if self.closed is None else sums(self.closed)), maybe(self.strike and astuple(self.strike))
        return terms, event, self.odd, sums(self.open), closed


class Rows:
    def __init__(self, carrier: Callable[[int], int], assets: dict[int, Tx]) -> None:
        self.carrier, self.assets = carrier, assets
        self.level, self.date, self.matches = 1, 0, 0
        # By tracked bond: each `due` that it has had, ending with None once it is redeemed.
        self.dues: dict[int, list[int | None]] = {}
        self.balances: dict[int, Counter[int]] = defaultdict(Counter)
        self.instructions: dict[tuple[int, int, int], Instruction] = {}
        self.reservations: dict[tuple[int, int], Reservation] = {}
        self.lifecycles: dict[int, Lifecycle] = defaultdict(Lifecycle)
        self.entitlements: dict[tuple[int, int], int] = {}
        # By asset: the event's number, the last account and the first.
        self.ranges: dict[int, list[tuple[int, int, int]]] = defaultdict(list)
        self.rate_units: dict[int, int] = {}
        self.garbage: dict[int, int] = {}
        self.limits: dict[int, int] = {}

    def term(self, asset: int, name: str) -> int:
        return int(self.assets[asset][name])

    def take_effect(self, tx: Tx, amount: int, legs: list[Leg]) -> None:
        dates = {name: days(tx[name]) for name in tx.keys() & DATE_FIELDS}
        numbers = {name: int(value) for name, value in tx.items() if str(value).isdigit()}
        if effect := getattr(self, f"on_{tx['op']}", None):
            retired = [units for _, receiver, _, units in legs if receiver is None]
            effect(tx | numbers | dates | {"retired": retired}, amount)
        self.move(legs)

    def move(self, legs: list[Leg]) -> None:
        nets: Counter[tuple[int | None, int]] = Counter()
        for giver, receiver, asset, amount in legs:
            nets[giver, asset] -= amount
            nets[receiver, asset] += amount
        for (account, asset), net in nets.items():
            if account is not None and net:
                self.keep_entitlement(account, asset)
                self.balances[asset][account] += net

    def is_paid(self, account: int, asset: int, event: Event) -> bool:
        in_range = any(of == event.number and first <= account <= last for of, last, first in self.ranges[asset])
        return in_range or account == self.term(asset, "issuer")

    def keep_entitlement(self, account: int, asset: int) -> None:
        event = self.lifecycles[asset].event
        if event and (account, asset) not in self.entitlements and not self.is_paid(account, asset, event):
            if self.balances[asset][account]:
                self.entitlements[account, asset] = self.balances[asset][account]
            else:
                self.mark_paid(asset, event, account, account)

    def mark_paid(self, asset: int, event: Event, first: int, last: int) -> None:
        near = [it for it in self.ranges[asset] if it[0] == event.number and it[1] + 1 >= first and it[2] - 1 <= last]
        merged = event.number, max([last] + [it[1] for it in near]), min([first] + [it[2] for it in near])
        self.ranges[asset] = sorted({*self.ranges[asset]} - {*near} | {merged})

    def sides(self, tx: Tx) -> int:
        named = {SELLER: tx["seller"], BUYER: tx["buyer"]}
        return sum(side for side, account in named.items() if tx["by"] in (0, self.carrier(account)))

    def on_list_asset(self, tx: Tx, _: int) -> None:
        self.lifecycles[tx["asset"]] = Lifecycle(tx.get("coupon_hundredths", 0), tx.get("first_coupon"))
        if self.level >= 4 and tx["kind"] == "bond":
            self.dues[tx["asset"]] = [min(day for day in coupons(self.assets[tx["asset"]]) if day > self.date)]

    def on_set_feature_level(self, tx: Tx, _: int) -> None:
        self.level = tx["level"]

    def on_set_date(self, tx: Tx, _: int) -> None:
        self.date = tx["date"]

    def on_track(self, tx: Tx, _: int) -> None:
        self.dues[tx["asset"]] = [tx["due"]]
        if self.lifecycles[tx["asset"]].record_date in coupons(self.assets[tx["asset"]]):
            self.lifecycles[tx["asset"]].record_date = None

    def on_coupon(self, tx: Tx, pot: int) -> None:
        payments = coupons(self.assets[tx["asset"]])
        due = min((day for day in payments if day > tx["date"]), default=None)
        self.dues[tx["asset"]].append(due)
        rate, per = (payments[tx["date"]] + (due is None)).as_integer_ratio()
        terms = {"rate": 0} if tx.get("outside") else {"rate": rate, "per": per}
        if due is None or not tx.get("outside"):
            kept = {"asset": tx["asset"], "next": self.lifecycles[tx["asset"]].record_date}
            self.on_declare(kept | terms | {"retire_ppm": MILLION if due is None else 0}, pot)

    def on_set_asset(self, tx: Tx, _: int) -> None:
        life = self.lifecycles[tx["asset"]]
        life.suspended, life.forward = tx.get("suspended", life.suspended), tx.get("forward", life.forward)

    def on_set_open_limit(self, tx: Tx, _: int) -> None:
        self.limits[tx["broker"]] = tx["limit"]

    def on_reserve(self, tx: Tx, amount: int) -> None:
        made = Reservation(tx["to"], tx["asset"], amount, maybe(tx.get("until")), tx["by"])
        self.reservations[tx["account"], tx["ref"]] = made

    def on_release(self, tx: Tx, amount: int) -> None:
        key = tx["account"], tx["ref"]
        self.reservations[key].amount -= amount
        if not self.reservations[key].amount:
            del self.reservations[key]

    on_capture = on_release

    def on_instruct(self, tx: Tx, matched: int) -> None:
        new = Instruction(tx["asset"], tx["quantity"], tx.get("cash_amount", 0), tx["settle_date"], maker=tx["by"])
        instruction = self.instructions.setdefault((tx["seller"], tx["ref"], tx["buyer"]), new)
        instruction.partial &= tx.get("partial", False)
        instruction.held |= self.sides(tx) & ~instruction.agreed if tx.get("held") else 0
        if self.sides(tx) & ~instruction.agreed & SELLER:
            instruction.cash = new.cash
        instruction.agreed |= self.sides(tx)
        if matched and self.level >= 4:
            self.matches += 1
            instruction.number = (self.matches,)

    def on_set_hold(self, tx: Tx, _: int) -> None:
        instruction = self.instructions[tx["seller"], tx["ref"], tx["buyer"]]
        sides = self.sides(tx) & instruction.agreed
        instruction.held = instruction.held | sides if tx["held"] else instruction.held & ~sides

    def on_cancel(self, tx: Tx, removed: int) -> None:
        key = tx["seller"], tx["ref"], tx["buyer"]
        self.instructions[key].cancelling |= self.sides(tx)
        if removed:
            del self.instructions[key]

    def on_settle(self, tx: Tx, _: int) -> None:
        for item in tx["items"]:
            key = int(item["seller"]), int(item["ref"]), int(item["buyer"])
            instruction = self.instructions[key]
            quantity = int(item.get("quantity", instruction.quantity))
            instruction.cash -= instruction.cash * quantity // instruction.quantity
            instruction.quantity -= quantity
            if not instruction.quantity:
                del self.instructions[key]

    def on_announce(self, tx: Tx, _: int) -> None:
        self.lifecycles[tx["asset"]].record_date = tx.get("record_date")

    def on_declare(self, tx: Tx, pot: int) -> None:
        asset, life = tx["asset"], self.lifecycles[tx["asset"]]
        life.record_date = tx.get("next")
        if entitled := self.balances[asset].total() - self.balances[asset][self.term(asset, "issuer")]:
            life.event = Event(self.garbage.get(asset, 0), tx["rate"], tx.get("retire_ppm", 0), entitled, pot)
            self.rate_units[asset] = tx.get("per", MILLION**2)

    def on_pay_holders(self, tx: Tx, paid: int) -> None:
        asset, accounts = tx["asset"], range(tx["first"], tx["first"] + tx.get("count", 1))
        event, reserved = self.lifecycles[asset].event, self.reserved()
        assert event
        for account in accounts:
            balance = self.balances[asset][account]
            quantity = self.entitlements.pop((account, asset), 0 if self.is_paid(account, asset, event) else balance)
            if quantity * event.retire_ppm // MILLION > balance - reserved[account, asset]:
                self.entitlements[account, asset] = quantity
            else:
                event.entitled -= quantity
        event.pot -= paid
        self.mark_paid(asset, event, accounts[0], accounts[-1])
        if not event.entitled:
            self.lifecycles[asset].event, self.garbage[asset] = None, event.number + 1
            del self.rate_units[asset]
        self.collect_garbage()

    def collect_garbage(self) -> None:
        budget = 32
        for asset, next_event in sorted(self.garbage.items()):
            stale = sum(number < next_event for number, _, _ in self.ranges[asset])
            del self.ranges[asset][: min(stale, budget)]
            budget -= stale
            if budget < 0:
                return
            del self.garbage[asset]

    def on_order(self, tx: Tx, _: int) -> None:
        order = self.lifecycles[tx["asset"]].open.setdefault(tx["account"], Order(0, 0, tx["by"]))
        order.cash += tx.get("cash_amount", 0)
        order.units += tx.get("units", 0)

    def on_withdraw_order(self, tx: Tx, _: int) -> None:
        life = self.lifecycles[tx["asset"]]
        (life.closed or {} if tx.get("closed") else life.open).pop(tx["account"])
        self.end_empty_cycle(life)

    def on_cut_off(self, tx: Tx, _: int) -> None:
        life = self.lifecycles[tx["asset"]]
        life.closed, life.open, life.odd = life.open, {}, not life.odd

    def on_strike(self, tx: Tx, pot: int) -> None:
        self.lifecycles[tx["asset"]].strike = Strike(tx["price"], tx.get("fill_ppm", MILLION), pot)
        self.end_empty_cycle(self.lifecycles[tx["asset"]])

    def on_fill_orders(self, tx: Tx, _: int) -> None:
        life = self.lifecycles[tx["asset"]]
        assert life.closed and life.strike
        for account in range(tx["first"], tx["first"] + tx.get("count", 1)):
            life.closed.pop(account, None)
        life.strike.pot -= sum(units * life.strike.price // MILLION for units in tx["retired"])
        self.end_empty_cycle(life)

    @staticmethod
    def end_empty_cycle(life: Lifecycle) -> None:
        if life.strike and not life.closed:
            life.closed = life.strike = None

    def orders(self) -> Iterator[tuple[int, int, bool, Order]]:
        for asset, life in self.lifecycles.items():
            for odd, cycle in (life.odd, life.open), (not life.odd, life.closed or {}):
                yield from ((account, asset, odd, order) for account, order in cycle.items())

    def reserved(self) -> Counter[tuple[int, int]]:
        sums: Counter[tuple[int, int]] = Counter()
        for (account, _), reservation in self.reservations.items():
            sums[account, reservation.asset] += reservation.amount
        for account, asset, _, order in self.orders():
            sums.update({(account, asset): order.units, (account, self.term(asset, "cash")): order.cash})
        for asset, life in self.lifecycles.items():
            for pot in (paying.pot for paying in (life.event, life.strike) if paying):
                sums[self.term(asset, "issuer"), self.term(asset, "cash")] += pot
        return +sums

    def tables(self) -> list[dict[tuple[int, int, int], Any]]:
        """Each table's values, by owner, major and minor."""
        made: list[Reservation | Instruction | Order] = [
            *self.reservations.values(),
            *self.instructions.values(),
            *(it[-1] for it in self.orders()),
        ]
        counts = Counter(it.maker for it in made if it.maker)
        brokers = {id: (self.limits.get(id, MILLION), counts[id]) for id in counts.keys() | self.limits.keys()}
        return [
            {(*key, 0): amount for key, amount in self.reserved().items()},
            {(*key, 0): astuple(reservation) for key, reservation in self.reservations.items()},
            {key: astuple(instruction) for key, instruction in self.instructions.items()},
            {(*key, 0): quantity for key, quantity in self.entitlements.items()},
            {(account, asset, odd): astuple(order) for account, asset, odd, order in self.orders()},
            {(asset, 0, 0): life.fields() for asset, life in self.lifecycles.items() if life != Lifecycle()},
            {(asset, number, last): first for asset, ranges in self.ranges.items() for number, last, first in ranges},
            {(0, asset, 0): next_event for asset, next_event in self.garbage.items()},
            {(broker, 0, 0): value for broker, value in brokers.items() if value != (MILLION, 0)},
            {(asset, 0, 0): per for asset, per in self.rate_units.items() if per != MILLION**2},
            {(0, 0, 0): self.matches} if self.matches else {},
        ]
