"""What a back office reads, and the client for asyncio."""

import asyncio
import signal
from contextlib import aclosing
from datetime import date, datetime, timedelta, timezone
from itertools import islice
from unittest.mock import patch

from cluster import FUNDS, TIMEOUT_SECONDS, ClusterTest
from keelhaul import AsyncClient, Leg, Refused, tx


class Books(ClusterTest):
    def test_a_transfer_shows_in_its_legs_the_feed_a_lookup_and_the_statement(self) -> None:
        client = self.client()
        self.client(broker=0).submit([{"op": "set_date", "date": "2027-01-04"}])
        group = tx.atomic(tx.transfer(10, 11, asset=1, amount=1), tx.transfer(10, 11, asset=1, amount=FUNDS))
        paid, failed = client.stream("desk/7").submit([tx.transfer(10, 11, asset=1, amount=5), group], legs=True)
        self.assertEqual((paid.legs, failed.legs), ((Leg("delivery", 10, 11, 1, 5),), ()))

        entry = client.stream_entry("desk/7", 1)
        self.assertEqual((entry.seq, entry.legs, entry.number, entry.date), (paid.seq, paid.legs, 1, date(2027, 1, 4)))
        self.assertLess(abs(datetime.now(timezone.utc) - entry.time), timedelta(seconds=TIMEOUT_SECONDS))
        self.assertEqual(client.entry(failed.seq).member, 1)
        log = list(client.log())
        self.assertEqual(list(islice(client.feed(), len(log))), log)

        [day] = client.statement(10, day=date(2027, 1, 4))
        self.assertEqual((day.opening, day.closing), ({1: FUNDS}, {1: FUNDS - 5}))
        self.assertEqual([(line.amount, line.counterparty) for line in day.lines], [(-5, 11)])
        self.assertEqual((client.account(10).broker, client.account(10).balances), (1, day.closing))
        self.assertEqual(client.assets(), [client.asset(1)])
        self.assertEqual((client.asset(1).symbol, client.asset(1).supply), ("EUR", 20 * FUNDS))

    def test_a_long_statement_comes_in_pages_that_join_up(self) -> None:
        for _ in range(2):
            self.client().submit([tx.transfer(12, 13, asset=1, amount=1)] * 6_000)
        first, second = self.client().statement(13)
        self.assertEqual((first.last + 1, first.closing), (second.first, second.opening))
        self.assertEqual((len(first.lines) + len(second.lines), second.closing), (12_001, {1: FUNDS + 12_000}))
        self.assertEqual([len(it.lines) for it in self.client().statement(13, limit=5_000)], [5_000, 5_000, 2_001])


class WithAsyncio(ClusterTest):
    flags = ("--tls", "--gateways", "3")

    def connect(self) -> AsyncClient:
        # It begins at the gateway that is killed, and goes on to the one that is frozen.
        with patch("random.randrange", return_value=0):
            return AsyncClient.from_cluster_file(self.path, broker=1, timeout=TIMEOUT_SECONDS)

    def test_a_cancelled_submission_is_in_doubt_and_is_applied_once(self) -> None:
        async def run() -> None:
            async with self.connect() as client:
                stream = await client.stream("cancelled")
                submitting = asyncio.create_task(stream.submit([tx.transfer(28, 29, asset=1, amount=1)]))
                while not stream.in_doubt:
                    await asyncio.sleep(0)
                submitting.cancel()
                await asyncio.wait([submitting])
                with self.assertRaisesRegex(Refused, "in_doubt"):
                    await stream.submit([])
                await stream.resend()
                self.assertEqual((await client.query([29]))[29, 1], FUNDS + 1)

        asyncio.run(run())

    def test_a_task_that_resends_on_a_shared_stream_gets_only_its_own_results(self) -> None:
        async def run() -> None:
            async with self.connect() as client:
                stream = await client.stream("shared")
                sent, waiting, unbegun = ([tx.transfer(26, 27, asset=1, amount=amount)] for amount in (1, 2, 4))
                tasks = [asyncio.create_task(stream.submit(txs)) for txs in (sent, waiting)]
                await asyncio.sleep(0)
                tasks.append(asyncio.create_task(stream.submit(unbegun)))
                for task in tasks:
                    task.cancel()
                await asyncio.wait(tasks)
                with self.assertRaisesRegex(ValueError, "several"):
                    await stream.resend()
                with self.assertRaisesRegex(Refused, "in_doubt"):
                    await stream.resend(waiting)
                self.assertEqual([(await stream.resend(txs))[0].amount for txs in (sent, unbegun)], [1, 4])
                self.assertEqual((await client.query([27]))[27, 1], FUNDS + 5)

        asyncio.run(run())

    def test_a_task_whose_request_finished_as_it_gave_up_does_not_resend_anothers(self) -> None:
        async def run() -> None:
            async with self.connect() as client:
                stream = await client.stream("in-turn")
                own, others = ([tx.transfer(24, 25, asset=1, amount=amount)] for amount in (1, 2))

                async def leave_in_doubt() -> None:
                    submitting = asyncio.create_task(stream.submit(others))
                    await asyncio.sleep(0)
                    submitting.cancel()
                    await asyncio.wait([submitting])

                # As after a timeout that fired just too late, this task never sees its results.
                await stream.submit(own)
                await asyncio.create_task(leave_in_doubt())
                with self.assertRaisesRegex(ValueError, "several"):
                    await stream.resend()
                self.assertEqual((await stream.resend(others))[0].amount, 2)

        asyncio.run(run())

    def test_tasks_pay_and_the_feed_misses_nothing_while_gateways_are_killed_and_frozen(self) -> None:
        faults = {10: ("gateway-0", signal.SIGKILL), 20: ("gateway-1", signal.SIGSTOP)}

        async def pay(client: AsyncClient, giver: int) -> list[int]:
            stream, acknowledged = await client.stream(f"payer-{giver}"), []
            for step in range(30):
                if giver == 10 and step in faults:
                    self.signal(*faults[step])
                results = await stream.submit([tx.transfer(giver, giver + 1, asset=1, amount=1)] * 5)
                acknowledged += [result.seq for result in results]
            return acknowledged

        async def listen(client: AsyncClient, first: int, count: int) -> list[int]:
            heard: list[int] = []
            async with aclosing(client.feed(first)) as feed:
                while len(heard) < count:
                    heard.append((await anext(feed)).seq)
            return heard

        async def run() -> None:
            async with self.connect() as client:
                listening = asyncio.create_task(listen(client, (await client.status()).executed + 1, 4 * 30 * 5))
                paid = await asyncio.gather(*(pay(client, giver) for giver in (10, 12, 14, 16)))
                self.assertEqual(await asyncio.wait_for(listening, TIMEOUT_SECONDS), sorted(sum(paid, [])))

        self.addCleanup(self.signal, "gateway-1", signal.SIGCONT)
        asyncio.run(run())
