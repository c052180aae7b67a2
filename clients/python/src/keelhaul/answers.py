"""What calls return. Numbers that the API gives as strings are integers here."""

from dataclasses import dataclass, field
from datetime import date, datetime
from typing import Any


@dataclass(frozen=True)
class Leg:
    """One thing that a transaction moved. An issue has no `giver`, and a retirement no `taker`."""

    kind: str
    giver: int | None
    taker: int | None
    asset: int
    amount: int


@dataclass(frozen=True)
class Result:
    """A transaction's place in the sequence, and what came of it. It is durable, and never changes.

    `legs` is None for the result of a submission that did not ask for them. `replayed` says that an earlier copy of
    the request had been applied, and that this is its result. `reason` explains `rule_denied` and `rule_failed`.
    `warning` is the venue's about the whole request, such as that it set a rule with no `charge_max`.
    """

    seq: int
    status: str
    amount: int
    legs: tuple[Leg, ...] | None = field(default=None, kw_only=True)
    reason: str | None = field(default=None, kw_only=True)
    replayed: bool = field(default=False, kw_only=True, compare=False)
    warning: str | None = field(default=None, kw_only=True, compare=False, repr=False)

    @property
    def ok(self) -> bool:
        """Whether it took effect. Any other status, such as `insufficient_funds`, changed nothing."""
        return self.status == "ok"


@dataclass(frozen=True)
class Entry(Result):
    """A transaction in the log, as the API writes it, with its result and the legs that this broker may see.

    `time` is when it was sequenced, and `date` the business date after it. `id`, or `stream` and `number`, are the
    submitter's own reference. For a group that failed, `member` says which of its members did.
    """

    tx: dict[str, Any]
    time: datetime
    date: date
    id: str | None
    stream: str | None
    number: int | None
    member: int | None


@dataclass(frozen=True)
class Line:
    """One side of a leg. `amount` is negative if the account gave."""

    seq: int
    time: datetime
    kind: str
    asset: int
    amount: int
    counterparty: int | None
    reference: str | None = None
    memo: str | None = None
    date: str | None = None
    op: str | None = None
    security: int | None = None
    instruction: str | None = None


@dataclass(frozen=True)
class Statement:
    """A page of a statement: the balances before `first`, the lines, and the balances after `last`.

    If any page is `provisional`, its day had not closed, so lines may follow and `closing` may change.
    """

    first: int
    last: int
    opening: dict[int, int]
    lines: list[Line]
    closing: dict[int, int]
    provisional: bool = False


@dataclass(frozen=True)
class Authority:
    """Another broker's right to trade for an account, and how much of its `limit` it has `used` today."""

    broker: int
    band_bps: int
    limit: int | None
    used: int


@dataclass(frozen=True)
class Account:
    """An account after exactly `seq` transactions."""

    account: int
    seq: int
    broker: int
    account_class: int
    frozen: bool
    authorities: list[Authority]
    balances: dict[int, int]


@dataclass(frozen=True)
class Asset:
    """An asset. `price` is its mark, and `terms` has the rest of its record, such as `decimals` and `due`."""

    asset: int
    symbol: str
    kind: str
    supply: int
    price: int | None
    terms: dict[str, Any]


@dataclass(frozen=True)
class Balances:
    """Some accounts after exactly `seq` transactions. `balances[account, asset]` is one amount.

    That raises `KeyError` for a balance that was not read, as `assets`, `after_asset` or `limit` left it out.
    For each account that a `limit` cut short, `next` has the `after_asset` to go on with. `reserved` is shaped as
    `accounts`, and has the part of each balance that cannot be moved.
    """

    seq: int
    accounts: dict[int, dict[int, int]]
    next: dict[int, int] = field(default_factory=dict)
    reserved: dict[int, dict[int, int]] = field(default_factory=dict)
    _assets: frozenset[int] = field(default=frozenset(), compare=False, repr=False)
    _after_asset: int = field(default=-1, compare=False, repr=False)

    def available(self, account: int, asset: int) -> int:
        """A balance, less what is reserved of it."""
        return self[account, asset] - self.reserved.get(account, {}).get(asset, 0)

    def __getitem__(self, place: tuple[int, int]) -> int:
        account, asset = place
        is_in_page = self._after_asset < asset <= self.next.get(account, asset)
        if not is_in_page or (self._assets and asset not in self._assets):
            raise KeyError(f"this query did not read asset {asset} of account {account}")
        return self.accounts[account].get(asset, 0)


@dataclass(frozen=True)
class Node:
    """One node of the cluster."""

    name: str
    role: str
    up: bool
    ready: bool
    leader: bool
    metrics: dict[str, float]


@dataclass(frozen=True)
class Status:
    """The last sequence number at each stage, and the nodes."""

    sequenced: int
    executed: int
    anchored: int | None
    """This and the next two are None at a gateway that has not reached the base ledger since it started."""
    published: int | None
    final: int | None
    backed_up: int | None
    """This and the next are None at a gateway that has heard no archive that has seen the store."""
    stored: int | None
    backlog_bytes: int
    nodes: list[Node]
    certified: int | None = None
    """Its batch's body is on the base ledger, or else the mirrors' certificate for it."""
    checked: int | None = None
    """The referee has executed it again."""
    is_stale: bool = False
    """Whether more may have been acknowledged than this shows. Only `allow_stale` gives such a status."""


def _optional(number: str | None) -> int | None:
    return None if number is None else int(number)


def _time(text: str) -> datetime:
    # Before Python 3.11, `fromisoformat` does not know the Z.
    return datetime.fromisoformat(text.replace("Z", "+00:00"))


def _by_asset(amounts: dict[str, str]) -> dict[int, int]:
    return {int(asset): int(amount) for asset, amount in amounts.items()}


def _legs(body: dict[str, Any]) -> tuple[Leg, ...] | None:
    if "legs" not in body:
        return None
    return tuple(Leg(it["kind"], it.get("from"), it.get("to"), it["asset"], int(it["amount"])) for it in body["legs"])


def result(body: dict[str, Any], replayed: bool = False, warning: str | None = None) -> Result:
    # The constructor of a frozen class takes twice as long.
    made = object.__new__(Result)
    fields = made.__dict__
    fields["seq"], fields["status"], fields["amount"] = int(body.get("seq", 0)), body["status"], int(body["amount"])
    fields["legs"], fields["reason"], fields["replayed"] = _legs(body), body.get("reason"), replayed
    fields["warning"] = warning
    return made


def results(reply: dict[str, Any]) -> list[Result]:
    return [result(body, reply.get("replayed", False), reply.get("warning")) for body in reply["results"]]


def entry(body: dict[str, Any]) -> Entry:
    return Entry(
        **vars(result(body)),
        tx=body["tx"],
        time=_time(body["time"]),
        date=date.fromisoformat(body["date"]),
        id=body.get("id"),
        stream=body.get("stream"),
        number=body.get("number"),
        member=body.get("member"),
    )


def statement(body: dict[str, Any]) -> Statement:
    lines = [
        Line(
            int(it["seq"]),
            _time(it["time"]),
            it["kind"],
            it["asset"],
            int(it["amount"]),
            it.get("counterparty"),
            it.get("reference"),
            it.get("memo"),
            it.get("date"),
            it.get("op"),
            it.get("security"),
            it.get("instruction"),
        )
        for it in body["lines"]
    ]
    opening, closing = _by_asset(body["opening"]), _by_asset(body["closing"])
    return Statement(int(body["from"]), int(body["to"]), opening, lines, closing, body.get("provisional", False))


def account(body: dict[str, Any]) -> Account:
    authorities = [
        Authority(it["broker"], it["band_bps"], _optional(it.get("limit")), int(it["used"]))
        for it in body["authorities"]
    ]
    record = body["broker"], body["class"], body["frozen"]
    return Account(body["account"], int(body["seq"]), *record, authorities, _by_asset(body["balances"]))


def asset(body: dict[str, Any]) -> Asset:
    amounts = ("param", "charge_max", "tolerance")
    terms: dict[str, Any] = body | {name: int(body[name]) for name in amounts if name in body}
    listed = terms.pop("asset"), terms.pop("symbol"), terms.pop("kind")
    return Asset(*listed, int(terms.pop("supply")), _optional(terms.pop("price", None)), terms)


def balances(body: dict[str, Any], query: dict[str, Any]) -> Balances:
    accounts = {held["account"]: _by_asset(held["balances"]) for held in body["accounts"]}
    cuts = {held["account"]: held["next"] for held in body["accounts"] if "next" in held}
    reserved = {held["account"]: _by_asset(held["reserved"]) for held in body["accounts"] if "reserved" in held}
    # The API takes any number as a string too.
    assets, after_asset = frozenset(map(int, query.get("assets", ()))), int(query.get("after_asset", -1))
    return Balances(int(body["seq"]), accounts, cuts, reserved, assets, after_asset)


def status(body: dict[str, Any]) -> Status:
    names = ("sequenced", "executed", "backlog_bytes")
    nodes = [
        Node(node["name"], node["role"], node["up"], node["ready"], node["leader"], node["metrics"])
        for node in body["nodes"]
    ]
    stages = ("anchored", "published", "certified", "final", "checked")
    settled: dict[str, Any] = {name: _optional(body.get(name)) for name in stages}
    settled |= {name: None if body.get("store_unknown") else int(body[name]) for name in ("backed_up", "stored")}
    is_stale = body.get("executed_at_least") is not None
    return Status(**{name: int(body[name]) for name in names}, **settled, nodes=nodes, is_stale=is_stale)
