"""The installed client, against clusters of real processes."""

import json
import signal
from concurrent.futures import ThreadPoolExecutor
from threading import Event
from unittest.mock import patch

from cluster import FUNDS, TIMEOUT_SECONDS, ClusterTest, Relay, until
from keelhaul import Client, OutcomeUnknown, Refused, Result, Stream, tx


class Calls(ClusterTest):
    def relayed(self, *script: str, retry_refusals: bool = True) -> tuple[Client, Relay]:
        key = self.manifest["keys"]["1"]
        relay = Relay(self.manifest["gateways"][0], key)
        relay.script = list(script)
        self.addCleanup(relay.server_close)
        self.addCleanup(relay.shutdown)
        # On a busy machine the relay must not seem silent unless its script says so.
        patient = patch("keelhaul.gateways.SILENCE_SECONDS_MIN", TIMEOUT_SECONDS)
        patient.start()
        self.addCleanup(patient.stop)
        return Client([relay.url], key, patience=TIMEOUT_SECONDS, retry_refusals=retry_refusals), relay

    def test_results_come_in_order_and_show_in_balances_the_log_and_the_stages(self) -> None:
        client = self.client()
        group = tx.atomic(tx.sweep(11, 10, asset=1, keep=7), tx.transfer(10, 11, asset=1, amount=1))
        txs = [tx.transfer(10, 11, asset=1, amount=5), tx.transfer(10, 11, asset=1, amount=2**63 - 1), group]
        results = client.stream().submit(txs)
        first = results[0].seq
        expected = [
            Result(first, "ok", 5),
            Result(first + 1, "insufficient_funds", 0),
            Result(first + 2, "ok", 0),
        ]
        self.assertEqual(results, expected)
        self.assertEqual(client.query([10, 11]).accounts, {10: {1: 2 * FUNDS - 8}, 11: {1: 8}})
        self.assertEqual([entry.tx["op"] for entry in client.log(first)], ["transfer", "transfer", "atomic"])
        until(lambda: client.stage(first) == "final")
        self.assertIn("sequencer", {node.role for node in client.status().nodes})

    def test_every_builder_makes_a_well_formed_transaction(self) -> None:
        txs = [
            tx.trade(buyer=10, seller=11, asset=9, quantity=1, price=1),
            tx.subscribe(10, asset=9, cash_amount=1),
            tx.redeem(10, asset=9, units=1),
            tx.set_authority(10, broker=2, allowed=False),
        ]
        statuses = [result.status for result in self.client().stream().submit(txs)]
        self.assertEqual(statuses, ["unknown_asset"] * 3 + ["ok"])

    def test_a_stream_resumes_and_a_saved_request_gets_its_original_results(self) -> None:
        name, txs = "desk/7 ü?", [tx.transfer(12, 13, asset=1, amount=1)] * 3
        results = self.client().stream(name).submit(txs)
        self.assertEqual(self.client().stream(name).next, 4)
        self.assertEqual(self.client().stream(name, next=1).submit(txs), results)
        self.assertEqual(self.client().query([13], latest=True)[13, 1], FUNDS + 3)

    def test_a_refusal_gives_its_numbers_back(self) -> None:
        stream = self.relayed("overloaded", retry_refusals=False)[0].stream()
        for code in ("overloaded", "malformed"):
            with self.assertRaises(Refused) as caught:
                stream.submit([{"op": "mint"}])
            self.assertEqual((caught.exception.code, stream.next, stream.in_doubt), (code, 1, False))
        self.assertTrue(stream.submit([tx.transfer(14, 15, asset=1, amount=1)])[0].ok)

    def test_a_request_whose_answers_are_lost_is_applied_once_and_then_read(self) -> None:
        client, relay = self.relayed(
            "lose_answer", "overloaded", "lose_answer", "new_code", retry_refusals=False
        )
        [result] = client.stream().submit([tx.transfer(16, 17, asset=1, amount=1)])
        self.assertEqual(client.query([17])[17, 1], FUNDS + 1)
        self.assertEqual(json.loads(relay.last_body)["min_seq"], result.seq)

    def test_a_later_refusal_says_nothing_of_an_attempt_that_went_unanswered(self) -> None:
        client, relay = self.relayed("hold", "overloaded", "unauthenticated", "halted")
        stream = client.stream()
        self.assertRaises(OutcomeUnknown, stream.submit, [tx.transfer(18, 19, asset=1, amount=1)])
        self.assertRaises(OutcomeUnknown, stream.resend)
        self.assertRaises(Refused, stream.submit, [tx.transfer(18, 19, asset=1, amount=100)])
        _, late = relay.deliver(relay.held.pop())
        self.assertEqual(stream.resend(), [Result(int(json.loads(late)["results"][0]["seq"]), "ok", 1)])
        stream.submit([tx.transfer(18, 19, asset=1, amount=10)])
        self.assertEqual(client.query([19])[19, 1], FUNDS + 11)

    def test_a_broker_cannot_read_what_another_carries(self) -> None:
        self.assertRaisesRegex(Refused, "forbidden", self.client(broker=2).query, [10])


class FailuresUnderTls(ClusterTest):
    flags = ("--tls", "--gateways", "3")

    def test_a_gateway_that_the_authority_did_not_sign_is_sent_nothing(self) -> None:
        stream = Client(self.manifest["gateways"][2:], self.manifest["keys"]["1"], patience=0).stream()
        with patch("keelhaul.gateways.SILENCE_SECONDS_MIN", TIMEOUT_SECONDS):
            self.assertRaisesRegex(Refused, "CERTIFICATE_VERIFY_FAILED", stream.submit, [])

    def test_streams_apply_everything_once_while_gateways_are_killed_and_frozen(self) -> None:
        stop = Event()

        def pay(client: Client, stream: Stream, taker: int) -> list[int]:
            acknowledged: list[int] = []
            while not stop.is_set():
                results = stream.submit([tx.transfer(taker - 1, taker, asset=1, amount=1)] * 10)
                acknowledged += [result.seq for result in results]
                self.assertEqual(client.query([taker])[taker, 1], FUNDS + len(acknowledged))
            return acknowledged

        def wait_for_progress() -> None:
            goals = [stream.next + 50 for stream in streams]
            until(
                lambda: all(
                    stream.next >= goal or job.done() for stream, goal, job in zip(streams, goals, jobs)
                )
            )

        # They all begin at the gateway that is killed, and go on to the one that is frozen.
        with patch("random.randrange", return_value=0):
            clients = [self.client() for _ in range(4)]
        streams = [client.stream() for client in clients]
        with ThreadPoolExecutor(len(clients)) as threads:
            jobs = [threads.submit(pay, *payer) for payer in zip(clients, streams, (11, 13, 15, 17))]
            try:
                for gateway, sent in (("gateway-0", signal.SIGKILL), ("gateway-1", signal.SIGSTOP)):
                    wait_for_progress()
                    self.signal(gateway, sent)
                wait_for_progress()
                self.signal("gateway-1", signal.SIGCONT)
                wait_for_progress()
            finally:
                stop.set()
        acknowledged = sorted(seq for job in jobs for seq in job.result())
        self.assertEqual(
            [entry.seq for entry in self.client().log() if entry.tx["op"] == "transfer"], acknowledged
        )
