"""Every operation of feature level 2, and what can be read of it."""

import asyncio
from datetime import date
from decimal import Decimal
from typing import Any
from unittest.mock import patch

from cluster import FUNDS, TIMEOUT_SECONDS, ClusterTest, Relay
from keelhaul import Client, Instruction, Order, Refused, Reservation, Side, tx

TODAY = date(2027, 1, 4)


class Level2(ClusterTest):
    flags = ("--clerks", "0")

    def test_each_builder_makes_a_transaction_that_does_what_it_says(self) -> None:
        venue, client = self.client(broker=0), self.client()
        fund = {"op": "list_asset", "asset": 2, "symbol": "F", "kind": "fund", "cash": 1, "issuer": 29, "price": 10**6}
        venue.submit([{"op": "set_feature_level", "level": 2}, {"op": "set_date", "date": TODAY}, fund])

        def instruct(ref: int) -> tx.Transaction:
            return tx.instruct(
                seller=10, buyer=11, ref=ref, asset=2, quantity=50, cash_amount=40, settle_date=TODAY, partial=True
            )

        steps: list[tuple[tx.Transaction, int]] = [
            (tx.set_asset(2, forward=True), 0),
            (tx.set_account(12, account_class=3), 0),
            (tx.set_open_limit(1, limit=99), 0),
            (tx.order(10, asset=2, cash_amount=Decimal(1000)), 0),
            (tx.order(11, asset=2, cash_amount=5), 0),
            (tx.withdraw_order(11, asset=2), 0),
            (tx.cut_off(2), 0),
            (tx.strike(2, price=10**6, fill_ppm=500_000), 0),
            (tx.fill_orders(2, first=10, count=20), 1),
            (tx.announce(2, record_date=TODAY), 0),
            (tx.declare(2, rate=10**11, next=date(2027, 7, 4)), 50),
            (tx.pay_holders(2, first=10, count=20), 50),
            (tx.reserve(10, ref=1, to=11, asset=1, amount=100, until=TODAY), 100),
            (tx.release(10, ref=1, amount=20), 20),
            (tx.capture(10, ref=1, amount=30), 30),
            (instruct(1), 1),
            (instruct(2), 1),
            (tx.cancel(seller=10, buyer=11, ref=2), 1),
            (tx.settle(tx.item(seller=10, buyer=11, ref=1, quantity=25)), 0),
            (tx.set_hold(seller=10, buyer=11, ref=1, held=True), 0),
            (tx.order(10, asset=2, units=7), 0),
        ]
        results = venue.submit(step for step, _ in steps)
        self.assertEqual([(it.status, it.amount) for it in results], [("ok", amount) for _, amount in steps])

        side = Side(agreed=True, held=True, cancelling=False)
        left = Instruction(10, 11, 1, 2, 25, 20, TODAY, True, True, side, side, "hold")
        self.assertEqual([*client.instructions(), client.instruction(seller=10, buyer=11, ref=1)], [left, left])
        self.assertEqual(list(client.reservations(10)), [Reservation(10, 1, 11, 1, 50, TODAY)])
        self.assertEqual(list(client.orders(10)), [Order(2, "open", 0, 7)])
        held = client.query([10], latest=True)
        self.assertEqual((held.reserved, held.available(10, 1)), ({10: {1: 50, 2: 7}}, FUNDS - 500 + 50 - 30 + 20 - 50))
        self.assertEqual(client.account(12).account_class, 3)


class Activation(ClusterTest):
    def test_no_copy_of_a_request_that_a_stream_refused_for_its_level_lands_at_the_activation(self) -> None:
        relay = Relay(self.manifest["gateways"][0], self.manifest["keys"]["1"])
        self.addCleanup(relay.server_close)
        self.addCleanup(relay.shutdown)
        txs = [tx.order(10, asset=1, units=7)]
        with Client([relay.url], relay.key, timeout=TIMEOUT_SECONDS) as client:
            stream = client.stream("held")
            self.assertRaisesRegex(Refused, "feature level 2", stream.submit, txs)
            self.client(0).submit([{"op": "set_feature_level", "level": 2}])
            self.assertEqual(relay.deliver(relay.last_body)[0], 400)
            stream.submit([tx.transfer(10, 11, asset=1, amount=1)])
            self.assertFalse(stream.submit(txs)[0].replayed)
        self.assertTrue(self.client().stream("held", next=2).submit(txs)[0].replayed)


class SilentGateway(ClusterTest):
    def test_a_streams_first_request_of_a_level_does_not_wait_for_a_silent_gateway(self) -> None:
        self.client(0).submit([{"op": "set_feature_level", "level": 2}])
        with Client(self.manifest["gateways"][:1] * 2, self.manifest["keys"]["1"], timeout=TIMEOUT_SECONDS) as client:
            stream, silence = client.stream("desk"), list[str]()
            gateways = stream._inner._gateways
            exchange = gateways._exchange

            async def hold_the_first(*call: Any) -> tuple[Any, bool]:
                if not silence:
                    silence.append("began")
                    await asyncio.sleep(TIMEOUT_SECONDS / 2)
                    silence.append("ended")
                return await exchange(*call)

            with patch.object(gateways, "_exchange", hold_the_first):
                stream.submit([tx.order(10, asset=1, units=7)])
            self.assertEqual((silence, stream.next), (["began"], 2))
