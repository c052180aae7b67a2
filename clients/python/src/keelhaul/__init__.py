"""What a broker imports: exactly-once submission, and reads that include its own writes.

A `Client` finds a gateway that answers, and gives each request an id, which makes it safe to send again. A `Stream`
also keeps requests in order. `keelhaul.tx` builds the transactions.
`AsyncClient` and `AsyncStream` are the same for asyncio.
"""

from . import tx
from .answers import Account, Asset, Authority, Balances, Entry, Leg, Line, Node, Result, Statement, Status
from .blocking import Client, Stream
from .client import AsyncClient
from .errors import AlreadyApplied, Error, OutcomeUnknown, PartlyApplied, Refused, Replayed
from .ids import new_id
from .moments import Accounts, Position, Positions
from .open_items import Instruction, Order, Reservation, Side
from .stream import AsyncStream
from .values import minor_units

__all__ = [
    "Account",
    "Accounts",
    "AlreadyApplied",
    "Asset",
    "AsyncClient",
    "AsyncStream",
    "Authority",
    "Balances",
    "Client",
    "Entry",
    "Error",
    "Instruction",
    "Leg",
    "Line",
    "Node",
    "Order",
    "OutcomeUnknown",
    "PartlyApplied",
    "Position",
    "Positions",
    "Refused",
    "Replayed",
    "Reservation",
    "Result",
    "Side",
    "Statement",
    "Status",
    "Stream",
    "minor_units",
    "new_id",
    "tx",
]
