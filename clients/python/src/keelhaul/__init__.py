"""What a broker imports: exactly-once submission, and reads that include its own writes.

A `Client` finds a gateway that answers. A `Stream` numbers its transactions, which makes it safe to send
them again. `keelhaul.tx` builds the transactions.
"""

from . import tx
from .answers import Balances, Entry, Node, Result, Status
from .client import Client
from .errors import AlreadyApplied, Error, OutcomeUnknown, Refused
from .stream import Stream

__all__ = [
    "AlreadyApplied",
    "Balances",
    "Client",
    "Entry",
    "Error",
    "Node",
    "OutcomeUnknown",
    "Refused",
    "Result",
    "Status",
    "Stream",
    "tx",
]
