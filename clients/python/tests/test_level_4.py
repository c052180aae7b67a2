"""Every operation of feature level 4, and what can be read of it."""

from datetime import date

from cluster import ClusterTest
from keelhaul import Refused, tx

TODAY, DUE = date(2027, 1, 4), date(2027, 1, 15)


class Level4(ClusterTest):
    flags = ("--clerks", "0")

    def test_each_builder_makes_a_transaction_that_does_what_it_says(self) -> None:
        venue, client = self.client(broker=0), self.client()
        bond = {"op": "list_asset", "asset": 2, "symbol": "B", "kind": "bond", "cash": 1, "issuer": 29, "price": 10**6}
        bond |= {"coupon_bps": 600, "frequency": 2, "maturity": "2030-01-15"}
        venue.submit([{"op": "set_date", "date": TODAY}, bond, {"op": "set_feature_level", "level": 4}])
        steps: list[tuple[tx.Transaction, str]] = [
            (tx.track(2, due=DUE), "ok"),
            (tx.coupon(2, date=DUE), "not_due"),
            (tx.coupon(2, date=DUE, outside=True), "ok"),
            (tx.coupon(2, date=DUE), "already_paid"),
            (tx.announce(2, record_date=TODAY), "ok"),
            (tx.declare(2, rate=1), "wrong_kind"),
            (tx.declare(2, rate=1, extra=True), "ok"),
            (tx.set_decimals(1, decimals=2), "ok"),
            (tx.set_tolerance(1, amount=25), "ok"),
        ]
        self.assertEqual([it.status for it in venue.submit(step for step, _ in steps)], [it for _, it in steps])
        self.assertEqual([client.asset(2).terms[name] for name in ("due", "decimals")], ["2027-07-15", 2])
        self.assertEqual(client.asset(1).terms["tolerance"], 25)

        self.assertEqual([page.provisional for page in client.statement(10, day=TODAY)], [True])
        closing = venue.submit([tx.close_day(TODAY), tx.transfer(10, 11, asset=1, amount=1)])
        self.assertEqual([it.status for it in closing], ["ok", "day_closed"])
        self.assertEqual([page.provisional for page in client.statement(10, day=TODAY)], [False])
        with self.assertRaises(Refused) as refusal:
            list(client.statement(10, day=DUE))
        self.assertEqual(refusal.exception.code, "not_found")
