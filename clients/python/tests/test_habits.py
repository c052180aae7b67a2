"""The client, with the types, event loops and settings that Python's programs really have."""

import asyncio
import gc
import os
import sys
import threading
import unittest
import warnings
from contextlib import suppress
from datetime import date
from decimal import Decimal, localcontext
from fractions import Fraction
from typing import Any
from unittest.mock import patch

import numpy
from cluster import FUNDS, TIMEOUT_SECONDS, ClusterTest
from keelhaul import AsyncClient, Refused, minor_units, tx
from keelhaul.blocking import _run
from keelhaul.proxies import proxy_for


class Settings(unittest.TestCase):
    def test_money_is_converted_exactly_or_refused(self) -> None:
        with localcontext() as context:
            context.prec = 3
            self.assertEqual(minor_units(Decimal("90071992547409.93"), 2), 2**53 + 1)
        self.assertEqual([minor_units("0.290", 2), minor_units(7, 2)], [29, 700])
        for text in ("0.001", "-1", "1,50", "NaN", "Infinity", "1e999999999", ""):
            self.assertRaises(ValueError, minor_units, text, 2)
        self.assertRaises(TypeError, minor_units, 0.29, 2)
        self.assertRaises(TypeError, minor_units, "0.29", 2.0)

    def test_money_does_not_wrap_around_in_the_type_of_its_decimals(self) -> None:
        for kind in ("uint8", "int32", "int64"):
            [decimals] = numpy.array([2], dtype=kind)
            self.assertEqual(minor_units("50000000.00", decimals), 5_000_000_000)

    def test_only_https_to_a_host_that_is_not_excepted_goes_through_the_proxy(self) -> None:
        with patch.dict(os.environ, {"HTTPS_PROXY": "proxy.test:3128", "NO_PROXY": "in.test, 10.0.0.0/8"}, clear=True):
            for url in ("https://main.test", "https://11.0.0.1:7400/venue"):
                self.assertEqual(proxy_for(url), "http://proxy.test:3128")
            for url in ("http://out.test", "https://a.in.test:7400", "https://10.1.2.3", "https://[::1]:7400"):
                self.assertIsNone(proxy_for(url))


class Interrupts(unittest.TestCase):
    def test_the_shared_thread_goes_on_wherever_a_call_is_interrupted(self) -> None:
        steps = steps_left = 0

        def interrupt(*_: object) -> None:
            nonlocal steps_left
            if (steps_left := steps_left - 1) == 0:
                raise KeyboardInterrupt

        _run(asyncio.sleep(0))
        # The interrupt comes one call or return later each time, until it is too late.
        while steps_left <= 0:
            steps = steps_left = steps + 1
            with warnings.catch_warnings(), suppress(KeyboardInterrupt, RuntimeError):
                warnings.simplefilter("ignore")
                try:
                    sys.setprofile(interrupt)
                    _run(asyncio.sleep(0.001))
                finally:
                    sys.setprofile(None)
            later = threading.Thread(target=lambda: _run(asyncio.sleep(0.002)), daemon=True)
            later.start()
            later.join(TIMEOUT_SECONDS)
            self.assertFalse(later.is_alive(), f"it hangs after an interrupt at step {steps}")
        self.assertGreater(steps, 10)


class Habits(ClusterTest):
    def test_whole_numbers_of_any_type_are_taken_and_nothing_is_rounded(self) -> None:
        client = self.client()
        accounts: Any = numpy.array([10, 11])
        whole: list[Any] = [Decimal("0.05") * 100, Decimal("5E0"), Fraction(10, 2), numpy.int32(5), numpy.uint64(5)]
        txs = [tx.transfer(*accounts, asset=1, amount=amount) for amount in whole]
        for results in (client.dry_run(txs), client.submit(txs), client.stream("typed").submit(txs)):
            self.assertEqual([result.amount for result in results], [5] * 5)
        others: list[Any] = [Decimal("5.5"), Decimal("NaN"), Decimal(-5), Fraction(1, 3), 5.0, numpy.float32(5), True]
        for amount in others:
            txs = [tx.transfer(10, 11, asset=1, amount=amount)]
            self.assertRaisesRegex(Refused, "amount.*integer", client.submit, txs)
        self.assertEqual(client.query(accounts)[11, 1], FUNDS + 50)
        self.assertTrue(self.client(0).submit([{"op": "set_date", "date": date(2030, 1, 2)}])[0].ok)

    def test_no_socket_outlives_its_event_loop_or_its_client(self) -> None:
        def new_client() -> AsyncClient:
            return AsyncClient.from_cluster_file(self.path, broker=1, timeout=TIMEOUT_SECONDS)

        def open_files() -> int:
            gc.collect()
            return len(os.listdir("/dev/fd"))

        async def forget_clients() -> int:
            for _ in range(40):
                await new_client().query([12])
                gc.collect()
            return open_files()

        kept, before = new_client(), open_files()
        for _ in range(40):
            asyncio.run(kept.submit([tx.transfer(12, 13, asset=1, amount=1)]))
        self.assertLessEqual(open_files(), before)
        self.assertLess(asyncio.run(forget_clients()), before + 20)
        # aiohttp rightly complains of these loops, which end without their clean-up.
        with self.assertLogs("asyncio"):
            for _ in range(40):
                loop = asyncio.new_event_loop()
                loop.run_until_complete(kept.query([12]))
                loop.close()
            asyncio.run(kept.close())
            self.assertLessEqual(open_files(), before)
