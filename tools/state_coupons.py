"""A bond's payment dates and coupons, from docs/reference/level-4.md, for state_root.py."""

from calendar import monthrange
from datetime import date
from fractions import Fraction
from itertools import count
from typing import Any

EPOCH = date(1970, 1, 1)


def days360(start: date, end: date) -> int:
    first = min(start.day, 30)
    last = min(end.day, 30) if first == 30 else end.day
    return 360 * (end.year - start.year) + 30 * (end.month - start.month) + last - first


def coupons(bond: dict[str, Any]) -> dict[int, Fraction]:
    """Each payment date of a listing, in days since 1970, with its coupon for one unit."""
    maturity, frequency = date.fromisoformat(bond["maturity"]), int(bond["frequency"])
    dated, first = (date.fromisoformat(bond[name]) if name in bond else None for name in ("dated", "first_coupon"))
    rate = Fraction(100 * int(bond["coupon_bps"]) + int(bond.get("coupon_hundredths", 0)), 1_000_000)

    def coupon_date(k: int) -> date:
        year, month = divmod(12 * maturity.year + maturity.month - 1 - k * 12 // frequency, 12)
        last = monthrange(year, month + 1)[1]
        return date(year, month + 1, last if bond.get("end_of_month") else min(maturity.day, last))

    def years(day: date, prev: date, before: date) -> Fraction:
        if not dated or not (dated > prev or (dated < prev and day == first)):
            return Fraction(1, frequency)
        if bond.get("day_count") == "30_360":
            return Fraction(days360(dated, day), 360)
        if dated > prev:
            return Fraction((day - dated).days, (day - prev).days) / frequency
        return (Fraction((prev - dated).days, (prev - before).days) + 1) / frequency

    found = {}
    for k in count():
        day = coupon_date(k)
        if day < (first or EPOCH) or (dated and day <= dated) or (k and not rate):
            break
        found[(day - EPOCH).days] = rate * years(day, coupon_date(k + 1), coupon_date(k + 2))
    return found
