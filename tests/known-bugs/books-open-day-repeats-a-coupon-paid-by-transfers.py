"""`open-day` declares a coupon that the issuer has already paid by a transfer.

A correct command asks first. With CONTROL=1 there is no transfer.
"""

from clients_scenes import CONTROL

from clients import main


def scene(venue):
    terms = {"cash": 2, "issuer": 1, "price": 10**6, "coupon_bps": 400, "frequency": 2, "maturity": "2030-01-15"}
    early = [] if CONTROL else [{"op": "transfer", "from": 1, "to": 2, "asset": 2, "amount": 200}]
    venue.as_venue(
        {"op": "set_feature_level", "level": 2},
        {"op": "set_date", "date": "2028-01-14"},
        {"op": "list_asset", "asset": 3, "symbol": "B", "kind": "bond", **terms},
        {"op": "issue", "asset": 3, "first": 2, "amount": 10_000},
        {"op": "issue", "asset": 2, "first": 1, "amount": 1_000},
        *early,
    )
    opened = venue.run("open-day", "2028-01-15", "--confirm")
    if early and "Payments declared now: 1." in opened.stdout:
        return "the coupon was transferred, and is declared too"


main(scene)
