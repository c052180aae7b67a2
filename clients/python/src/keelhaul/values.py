"""Python's own types for numbers, money and dates, as the API takes them. Nothing here ever rounds."""

import json
import operator
from collections.abc import Mapping
from datetime import date
from decimal import Decimal
from fractions import Fraction
from typing import Any

# More digits than any field has. A `Decimal` of a few characters can stand for millions.
DIGITS_MAX = 40


def minor_units(amount: Decimal | str | int, decimals: int) -> int:
    """An amount in its asset's smallest unit, which is what the venue counts: `minor_units("12.50", 2)` is 1250."""
    if not isinstance(amount, Decimal | str) and not hasattr(amount, "__index__"):
        raise TypeError(f"{amount!r} may have been rounded: give a Decimal, a string or an integer")
    try:
        exact = Decimal(amount if isinstance(amount, Decimal | str) else operator.index(amount))
    except ArithmeticError:
        raise ValueError(f"{amount!r} is not a number such as 1234.50") from None
    units = _whole(exact, operator.index(decimals))
    if units is None or units < 0:
        raise ValueError(f"{amount} is negative, too large, or has more than {decimals} decimals")
    return units


def _whole(number: Decimal, decimals: int) -> int | None:
    if not number.is_finite() or (number and abs(number.adjusted()) > DIGITS_MAX):
        return None
    # Arithmetic on a `Decimal` would round to the precision of the caller's context.
    scaled = Fraction(number) * Fraction(10) ** decimals
    return scaled.numerator if scaled.denominator == 1 else None


def _plain(value: Any) -> Any:
    """A number that is not whole goes as text, so that the venue's refusal names its field."""
    if isinstance(value, Decimal):
        return str(value) if (whole := _whole(value, 0)) is None else whole
    if isinstance(value, Fraction):
        return value.numerator if value.denominator == 1 else str(value)
    if isinstance(value, date):
        return value.isoformat()
    if isinstance(value, Mapping) or hasattr(value, "keys"):
        return dict(value)
    # NumPy's integers, flags and arrays.
    if hasattr(value, "tolist"):
        return value.tolist()
    raise TypeError(f"a request cannot hold a {type(value).__name__}")


encode = json.JSONEncoder(default=_plain, separators=(",", ":"), allow_nan=False).encode
