"""The installed client, against clusters of real processes."""

import gc
import json
import multiprocessing
import signal
import subprocess
import sys
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Event
from unittest.mock import patch
from urllib.parse import parse_qs

from aiohttp import ClientTimeout
from cluster import FUNDS, TIMEOUT_SECONDS, ClusterTest, Relay, until
from keelhaul import AlreadyApplied, AsyncClient, Client, OutcomeUnknown, Refused, Replayed, Result, Stream, moments, tx
from keelhaul.blocking import _next_of, _run
from keelhaul.gateways import Request

# (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64) (loop (br_if 0 (i32.const 0))) (i64.const 0))
LOOPING_RULE = "AGFzbQEAAAABDAFgB35+fn5+fn4BfgMCAQAHCQEFY2hlY2sAAAoNAQsAA0BBAA0AC0IACw=="

FORKING_PROGRAM = """
import os, sys
from aiohttp import ClientTimeout
from keelhaul import Client, gateways

# It may not send a second copy, which would take a new connection.
gateways.COPY_TIMEOUT = ClientTimeout(2 * float(sys.argv[3]))
client = Client([sys.argv[1]], sys.argv[2], timeout=float(sys.argv[3]))
client.query([10])
if (child := os.fork()) == 0:
    sys.exit(0)
os.waitpid(child, 0)
client.query([10])
"""


def interrupt_at_its_end(method: Callable[[list[tx.Transaction]], object], txs: list[tx.Transaction]) -> None:
    def interrupted(call: Coroutine[None, None, object]) -> None:
        with suppress(Refused):
            _run(call)
        raise KeyboardInterrupt

    with patch("keelhaul.blocking._run", interrupted), suppress(KeyboardInterrupt):
        method(txs)


class Calls(ClusterTest):
    def relayed(self, *script: str, retry_refusals: bool = True) -> tuple[Client, Relay]:
        key = self.manifest["keys"]["1"]
        relay = Relay(self.manifest["gateways"][0], key)
        relay.script = list(script)
        self.addCleanup(relay.server_close)
        self.addCleanup(relay.shutdown)
        # On a busy machine the relay must not seem silent unless its script says so.
        patient = patch("keelhaul.gateways.COPY_TIMEOUT", ClientTimeout(TIMEOUT_SECONDS))
        patient.start()
        self.addCleanup(patient.stop)
        return Client([relay.url], key, timeout=TIMEOUT_SECONDS, retry_refusals=retry_refusals), relay

    def test_results_come_in_order_and_show_in_balances_the_log_and_the_stages(self) -> None:
        client = self.client()
        group = tx.atomic(tx.sweep(11, 10, asset=1, keep=7), tx.transfer(10, 11, asset=1, amount=1))
        txs = [tx.transfer(10, 11, asset=1, amount=5), tx.transfer(10, 11, asset=1, amount=2**63 - 1), group]
        results = client.submit(txs)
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
        self.assertIn("sequencer", {node.role for node in client.status(allow_stale=True).nodes})

    def test_the_log_ends_though_the_venue_goes_on(self) -> None:
        client, failing = self.client(), [tx.transfer(10, 11, asset=1, amount=100 * FUNDS)]
        [first] = client.submit(failing)
        for count, _ in enumerate(client.log(first.seq)):
            self.assertLess(count, 5)
            client.submit(failing)

    def test_the_log_has_all_that_was_acknowledged_though_a_resolver_lags(self) -> None:
        client, query = self.client(), AsyncClient.query
        stale = client.query([], latest=True)
        results = client.submit([tx.transfer(10, 11, asset=1, amount=100 * FUNDS)] * 2_500)

        async def lagging(self: AsyncClient, accounts: list[int], *, latest: bool = False) -> object:
            return await query(self, accounts, latest=True) if latest else stale

        with patch.object(AsyncClient, "query", lagging):
            self.assertEqual(len(list(client.log(results[0].seq))), len(results))

    def test_a_stream_behind_a_proxy_goes_on_after_a_request_beyond_the_feature_level(self) -> None:
        with patch("keelhaul.gateways.Gateways._is_proxied", return_value=True):
            stream = self.client().stream("behind-a-proxy")
            with self.assertRaisesRegex(Refused, "feature level 2"):
                stream.submit([tx.order(10, asset=1, units=7)])
            stream.submit([tx.transfer(10, 11, asset=1, amount=100 * FUNDS)])
        self.assertEqual(stream.next, 2)

    def test_a_reopened_stream_goes_on_after_a_request_beyond_the_feature_level(self) -> None:
        stream = self.client().stream("reopened", next=1)
        self.assertRaisesRegex(Refused, "feature level 2", stream.submit, [tx.order(10, asset=1, units=7)])
        stream.submit([tx.transfer(10, 11, asset=1, amount=100 * FUNDS)])
        self.assertEqual(stream.next, 2)

    def test_a_replay_is_a_refusal_only_if_the_call_surely_added_nothing(self) -> None:
        txs = [tx.set_authority(account, broker=2, allowed=False) for account in (26, 27, 28)]
        # With one gateway and no early timeout, there is no second copy to leave a doubt.
        relay = self.relayed()[1]
        with Client([relay.gateway], relay.key, timeout=TIMEOUT_SECONDS) as client:
            first, second = client.stream("two-senders"), client.stream("two-senders")
            first.submit(txs[:2])
            for count, is_proxied, is_refused in (2, False, True), (2, True, False), (3, False, False):
                with patch("keelhaul.gateways.Gateways._is_proxied", return_value=is_proxied):
                    with self.assertRaises(Replayed) as caught:
                        second.submit(txs[:count])
                    self.assertEqual(isinstance(caught.exception, Refused), is_refused)

    def test_a_thread_that_resends_anothers_request_does_not_get_the_results_of_its_own_earlier_one(self) -> None:
        stream, txs = self.client().stream("pool"), [tx.set_authority(26, broker=2, allowed=False)]

        async def lose(_: object, request: Request, deadline: float) -> None:
            request.unrefused += 1
            raise OutcomeUnknown("outcome_unknown", "it was lost")

        with ThreadPoolExecutor(1) as one, ThreadPoolExecutor(1) as other:
            for sender, resender in (one, other), (other, one):
                with patch("keelhaul.gateways.Gateways.call", lose):
                    self.assertRaises(OutcomeUnknown, sender.submit(stream.submit, txs).result)
                resender.submit(stream.resend, txs).result()
        self.assertEqual(self.client().stream("pool").next, 3)

    def test_resend_gives_the_results_of_a_submit_that_was_interrupted_just_as_it_ended(self) -> None:
        stream, txs = self.client().stream("interrupted"), [tx.set_authority(26, broker=2, allowed=False)]

        interrupt_at_its_end(stream.submit, txs)
        interrupt_at_its_end(stream.resend, txs)
        self.assertRaises(ValueError, stream.resend, txs * 2)
        self.assertEqual(stream.resend(txs)[0].seq, self.client().stream_entry("interrupted", 1).seq)
        self.assertRaises(ValueError, stream.resend)
        self.assertEqual(stream.next, 2)

    def test_resend_gives_the_refusal_that_an_interrupted_submit_missed(self) -> None:
        stream, txs = self.client().stream("interrupted-refusal"), [tx.transfer(10, 11, asset=1, amount=0)]
        interrupt_at_its_end(stream.submit, txs)
        self.assertRaisesRegex(Refused, "malformed", stream.resend, txs)
        self.assertRaises(ValueError, stream.resend, txs)

    def test_missed_results_never_stand_in_for_a_later_equal_request(self) -> None:
        stream, txs = self.client().stream("interrupted-twice"), [tx.set_authority(26, broker=2, allowed=False)]

        def never_start(call: Coroutine[None, None, object]) -> None:
            call.close()
            raise KeyboardInterrupt

        with ThreadPoolExecutor(1) as other:
            other.submit(interrupt_at_its_end, stream.submit, txs).result()
        with patch("keelhaul.blocking._run", never_start):
            self.assertRaises(KeyboardInterrupt, stream.submit, txs)
        seqs = [stream.resend(txs)[0].seq for _ in range(2)]
        self.assertEqual(seqs, [self.client().stream_entry("interrupted-twice", number).seq for number in (2, 1)])
        interrupt_at_its_end(stream.submit, txs)
        stream.submit(txs)
        self.assertRaises(ValueError, stream.resend, txs)

    def test_pages_grow_only_as_far_as_the_line_bears(self) -> None:
        now = 0.0

        async def read(path: str) -> dict[str, int]:
            nonlocal now
            limit = int(parse_qs(path.partition("?")[2])["limit"][0])
            now += limit / 4_000
            return {"limit": limit, "next": 1}

        with patch("keelhaul.moments.monotonic", lambda: now, create=True):
            sizes = moments.pages(read, "/", lambda page: page["limit"])
            self.assertEqual([_run(_next_of(sizes)) for _ in range(3)], [2_000, 4_000, 4_000])

    def test_a_stream_may_be_named_by_dots(self) -> None:
        for name in ".", "..":
            [result] = self.client().stream(name).submit([tx.set_authority(26, broker=2, allowed=False)])
            self.assertEqual(self.client().stream_entry(name, 1).seq, result.seq)

    def test_a_result_has_its_requests_warning(self) -> None:
        [result] = self.client(0).submit([{"op": "set_rule", "asset": 999, "rule": 999}])
        self.assertIn("charge_max", result.warning or "")

    def test_an_account_is_read_in_pages_or_for_some_assets(self) -> None:
        txs: list[tx.Transaction] = [{"op": "open_accounts", "first": 70, "count": 1, "broker": 1}]
        for asset in 73, 71, 72:
            txs.append({"op": "list_asset", "asset": asset, "symbol": f"C{asset}", "kind": "cash"})
            txs.append({"op": "issue", "asset": asset, "first": 70, "count": 1, "amount": asset})
        self.client(0).submit(txs)
        client = self.client()
        first = client.query([70], latest=True, limit=2)
        last = client.query([70], after_asset=first.next[70], limit=2)
        self.assertEqual((first.accounts[70], last.accounts[70], last.next), ({71: 71, 72: 72}, {73: 73}, {}))
        self.assertEqual(client.query([70], assets=[72]).accounts, {70: {72: 72}})

    def test_every_builder_makes_a_well_formed_transaction(self) -> None:
        txs = [
            tx.trade(buyer=10, seller=11, asset=9, quantity=1, price=1),
            tx.subscribe(10, asset=9, cash_amount=1),
            tx.redeem(10, asset=9, units=1),
            tx.set_authority(10, broker=2, allowed=False),
        ]
        statuses = [result.status for result in self.client().submit(txs)]
        self.assertEqual(statuses, ["unknown_asset"] * 3 + ["ok"])

    def test_a_stream_resumes_and_a_saved_request_gets_its_original_results(self) -> None:
        name, txs = "desk/7 ü?", [tx.transfer(12, 13, asset=1, amount=1)] * 3
        results = self.client().stream(name).submit(txs)
        self.assertEqual(self.client().stream(name).next, 4)
        self.assertEqual(self.client().stream(name, next=1).submit(txs), results)
        self.assertEqual(self.client().query([13], latest=True)[13, 1], FUNDS + 3)

    def test_a_second_sender_on_a_stream_is_told_though_it_sends_the_same(self) -> None:
        txs = [tx.transfer(26, 27, asset=1, amount=500)]
        first, second = (self.relayed()[0].stream(self.id()) for _ in range(2))
        [paid] = first.submit(txs)
        self.assertRaisesRegex(Replayed, "stream_conflict", second.submit, txs)
        [repeated] = self.client().stream(self.id(), next=1).submit(txs)
        self.assertEqual((repeated, repeated.replayed), (paid, True))
        self.assertEqual(self.client().query([27], latest=True)[27, 1], FUNDS + 500)

    def test_a_second_sender_is_told_though_its_request_was_late_and_went_twice(self) -> None:
        txs, (_, relay) = [tx.set_authority(26, broker=2, allowed=False)], self.relayed()
        with Client([relay.url] * 2, relay.key, timeout=TIMEOUT_SECONDS) as twice:
            first, second = twice.stream(self.id()), twice.stream(self.id())
            relay.script = ["meet"] * 4
            [paid] = first.submit(txs)
            self.assertFalse(paid.replayed)
            self.assertRaisesRegex(Replayed, "stream_conflict", second.submit, txs)
            relay.script = ["meet", "meet_and_lag"]
            self.assertRaisesRegex(Replayed, "stream_conflict", second.submit, txs)

    def test_a_second_sender_is_refused_only_if_nothing_of_its_request_is_applied(self) -> None:
        txs = [tx.set_authority(account, broker=2, allowed=False) for account in (26, 27)]
        first, second = (self.relayed()[0].stream(self.id()) for _ in range(2))
        [original] = first.submit(txs[:1])
        self.assertRaisesRegex(Refused, "stream_conflict", second.submit, txs[::-1])
        self.assertEqual(self.client().stream(self.id()).next, 2)
        with self.assertRaises(Replayed) as caught:
            second.submit(txs)
        added = self.client().stream_entry(self.id(), 2)
        self.assertEqual([result.seq for result in caught.exception.results], [original.seq, added.seq])

    def test_a_request_is_already_applied_only_if_all_its_numbers_are_used(self) -> None:
        txs = [tx.set_authority(26, broker=2, allowed=False)] * 5
        self.client().stream(self.id()).submit(txs[:2])
        client, _ = self.relayed("already_applied", "already_applied")
        self.assertRaises(AlreadyApplied, client.stream(self.id(), next=1).submit, txs[:2])
        stream = client.stream(self.id(), next=1)
        self.assertRaises(OutcomeUnknown, stream.submit, txs)
        self.assertEqual((len(stream.resend()), stream.next), (5, 6))

    def test_threads_and_forked_processes_share_a_client_and_each_pays(self) -> None:
        client, txs = self.client(), [tx.transfer(28, 29, asset=1, amount=1)]

        def pay(_: object = None) -> None:
            for _ in range(10):
                assert client.submit(txs)[0].ok

        pay()
        forks = [multiprocessing.get_context("fork").Process(target=pay) for _ in range(4)]
        for fork in forks:
            fork.start()
        with ThreadPoolExecutor(16) as threads:
            list(threads.map(pay, range(16)))
        for fork in forks:
            fork.join(TIMEOUT_SECONDS)
        self.assertEqual([fork.exitcode for fork in forks], [0] * 4)
        self.assertEqual(client.query([29], latest=True)[29, 1], FUNDS + 210)

    def test_a_fork_that_drops_the_client_leaves_its_parent_the_connection(self) -> None:
        held = [Client(self.manifest["gateways"][:1], self.manifest["keys"]["1"], timeout=TIMEOUT_SECONDS)]
        held[0].query([10])

        def drop() -> None:
            held.clear()
            gc.collect()

        fork = multiprocessing.get_context("fork").Process(target=drop)
        fork.start()
        fork.join(TIMEOUT_SECONDS)
        # It may not send a second copy, which would take a new connection.
        with patch("keelhaul.gateways.COPY_TIMEOUT", ClientTimeout(TIMEOUT_SECONDS)):
            self.assertIn(10, held[0].query([10]).accounts)

    def test_a_fork_that_exits_leaves_its_parent_the_connection(self) -> None:
        arguments = [self.manifest["gateways"][0], self.manifest["keys"]["1"], str(TIMEOUT_SECONDS)]
        subprocess.run([sys.executable, "-B", "-c", FORKING_PROGRAM, *arguments], check=True)

    def test_after_a_crash_nothing_is_called_refused_until_a_request_has_proved_to_be_new(self) -> None:
        txs = [tx.set_authority(12, broker=2, allowed=False)]
        [original] = self.client().stream(self.id()).submit(txs)
        client, relay = self.relayed("halted")
        stream = client.stream(self.id(), next=1)
        self.assertRaises(OutcomeUnknown, stream.submit, txs)
        self.assertEqual(stream.resend(), [original])
        self.assertRaisesRegex(Refused, "malformed", stream.submit, [{"op": "mint"}])
        self.assertFalse(stream.submit(txs)[0].replayed)
        relay.script = ["halted"]
        self.assertRaises(Refused, stream.submit, txs)

    def test_a_refusal_gives_its_numbers_back(self) -> None:
        stream = self.relayed("overloaded", retry_refusals=False)[0].stream(self.id())
        for code in ("overloaded", "malformed"):
            with self.assertRaises(Refused) as caught:
                stream.submit([{"op": "mint"}])
            self.assertEqual((caught.exception.code, stream.next, stream.in_doubt), (code, 1, False))
        self.assertTrue(stream.submit([tx.transfer(14, 15, asset=1, amount=1)])[0].ok)

    def test_a_request_whose_answers_are_lost_is_applied_once_and_then_read(self) -> None:
        client, relay = self.relayed(
            "lose_answer", "overloaded", "lose_answer", "new_code", retry_refusals=False
        )
        [result] = client.stream(self.id()).submit([tx.transfer(16, 17, asset=1, amount=1)])
        self.assertEqual(client.query([17])[17, 1], FUNDS + 1)
        self.assertEqual(json.loads(relay.last_body)["min_seq"], result.seq)

    def test_a_later_refusal_says_nothing_of_an_attempt_that_went_unanswered(self) -> None:
        client, relay = self.relayed("hold", "overloaded", "unauthenticated", "halted")
        stream = client.stream(self.id())
        self.assertRaises(OutcomeUnknown, stream.submit, [tx.transfer(18, 19, asset=1, amount=1)])
        self.assertRaises(OutcomeUnknown, stream.resend)
        self.assertRaises(Refused, stream.submit, [tx.transfer(18, 19, asset=1, amount=100)])
        _, late = relay.deliver(relay.held.pop())
        self.assertEqual(stream.resend(), [Result(int(json.loads(late)["results"][0]["seq"]), "ok", 1)])
        stream.submit([tx.transfer(18, 19, asset=1, amount=10)])
        self.assertEqual(client.query([19])[19, 1], FUNDS + 11)

    def test_a_request_that_the_venue_finds_too_costly_goes_in_pieces(self) -> None:
        fund = {"asset": 2, "symbol": "F", "kind": "fund", "cash": 1, "issuer": 10, "price": 1}
        set_up = [
            {"op": "list_asset", **fund},
            {"op": "issue", "asset": 2, "first": 20, "amount": FUNDS},
            {"op": "install_rule", "rule": 1, "wasm": LOOPING_RULE},
            {"op": "set_rule", "asset": 2, "rule": 1},
        ]
        self.assertTrue(all(result.ok for result in self.client(broker=0).submit(set_up)))
        client, relay = self.relayed()
        amounts = list(range(1, 51)) * 50
        txs = [tx.transfer(20, 21, asset=2, amount=amount) for amount in amounts]
        # The gateway hears of the rule a moment after it is set.
        until(lambda: relay.deliver(json.dumps({"txs": txs}, default=dict).encode())[0] == 413)
        stream = client.stream(self.id())
        self.assertEqual([result.amount for result in stream.submit(txs)], amounts)
        self.assertEqual(stream.next, len(txs) + 1)
        self.assertLess(len(json.loads(relay.last_body)["txs"]), len(txs))

    def test_a_failure_after_the_first_piece_leaves_the_rest_to_be_sent_again(self) -> None:
        client, _ = self.relayed("too_large", "pass", "overloaded", retry_refusals=False)
        stream = client.stream(self.id())
        txs = [tx.transfer(22, 23, asset=1, amount=amount) for amount in range(1, 6)]
        self.assertRaises(OutcomeUnknown, stream.submit, txs)
        self.assertEqual((stream.in_doubt, client.query([23])[23, 1]), (True, FUNDS + 3))
        self.assertEqual([result.amount for result in stream.resend()], [1, 2, 3, 4, 5])
        self.assertEqual((stream.next, client.query([23])[23, 1]), (6, FUNDS + 15))

    def test_pieces_get_the_results_of_a_whole_request_that_lands_late(self) -> None:
        client, relay = self.relayed("hold", "too_large", "unauthenticated")
        stream = client.stream(self.id())
        self.assertRaises(OutcomeUnknown, stream.submit, [tx.transfer(24, 25, asset=1, amount=1)] * 5)
        late = json.loads(relay.deliver(relay.held.pop())[1])["results"]
        self.assertEqual([result.seq for result in stream.resend()], [int(result["seq"]) for result in late])
        self.assertEqual(client.query([25])[25, 1], FUNDS + 5)

    def test_a_broker_cannot_read_what_another_carries(self) -> None:
        self.assertRaisesRegex(Refused, "forbidden", self.client(broker=2).query, [10])


class FailuresUnderTls(ClusterTest):
    flags = ("--tls", "--gateways", "3")

    def test_a_gateway_that_the_authority_did_not_sign_is_sent_nothing(self) -> None:
        client = Client(self.manifest["gateways"][2:], self.manifest["keys"]["1"], timeout=TIMEOUT_SECONDS)
        # With so long a pause, it makes only one attempt.
        with patch("keelhaul.gateways.PAUSE_MIN", TIMEOUT_SECONDS):
            self.assertRaisesRegex(Refused, "CERTIFICATE_VERIFY_FAILED", client.submit, [])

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
        streams = [client.stream(f"payer-{number}") for number, client in enumerate(clients)]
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
