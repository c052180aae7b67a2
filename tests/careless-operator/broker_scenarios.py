"""Ids, `submit`, and what a broker sees."""

import base64
import json
import shutil
import signal
import socket
import time
import uuid

from brokers import code_of, last_seq, new_id
from operator_steps import begin, lose_every_disk
from venue import PRUNING, call, require, wait_for
from verdict import judge, mark_of, read_log

# A module whose `check` returns -7.
DENYING_RULE = "0061736d01000000010c0160077e7e7e7e7e7e7e017e0302010007090105636865636b00000a0601040042790b"


def expect(venue, broker, body, status, code=None):
    found, answer = venue.get("/v1/transactions", broker, body)
    require((found, code_of(answer)) == (status, code), f"{str(body)[:200]} gave {found} {answer}, not {code}")
    return answer


def ids(venue, brokers, chance):
    begin(venue, brokers, PRUNING)
    txs = [brokers.transaction(1)]
    for wrong in (str(uuid.uuid4()), "order-17", "", 17, new_id(-30), new_id()[:-1]):
        expect(venue, 1, {"id": wrong, "txs": txs}, 400, "malformed")
    expect(venue, 1, {"id": new_id(), "stream": "s", "first": 1, "txs": txs}, 400, "malformed")
    two_ids = call(venue.gateways[0], "/v1/transactions", venue.keys["1"], {"id": new_id(), "txs": txs},
                   {"Idempotency-Key": new_id()})
    require(code_of(two_ids[1]) == "malformed", f"two different ids gave {two_ids}")

    applied = [brokers.new_request(broker=1, reference={"id": new_id(age)}) for age in (-8, 0, 55)]
    applied.append(brokers.new_request(3000, 1))
    applied.append(brokers.new_request(broker=2, reference=applied[1].reference))  # Each broker has its own ids.
    for request in applied:
        require(brokers.settle(request).status == 200, f"a new id gave {request.copies[-1]}")
    unused = [new_id(601), new_id(86400 * 365)]

    def check_the_table():
        for request in applied:
            require(brokers.settle(request).body.get("replayed") is True, f"a repeat gave {request.copies[-1]}")
            for other in (request.txs[:-1], request.txs[::-1], request.txs + request.txs[:1]):
                expect(venue, request.broker, {**request.reference, "txs": other}, 409, "id_conflict")
            expect(venue, request.broker, {"id": request.reference["id"].upper(), "txs": request.txs}, 200)
            path = f"/v1/requests/{request.reference['id']}"
            entries = venue.get(path, request.broker)[1]["entries"]
            require([mark_of(e["tx"]) for e in entries] == list(map(mark_of, request.txs)), f"{path} is wrong")
            require(venue.get(path, 3)[0] == 404, f"another broker was shown {path}")
        for old in unused:
            expect(venue, 1, {"id": old, "txs": txs}, 410, "expired")

    check_the_table()
    # Ids of about the age at which they expire, each sent to both gateways at once, while nodes restart.
    brokers.start()
    for turn in range(600):
        brokers.send_to_all(brokers.new_request(reference={"id": new_id(chance.uniform(64.9, 65.05))}))
        time.sleep(0.1)
        if turn % 60 == 59:
            venue.kill(*venue.named(chance.choice(["resolver", "sequencer", "archive"])))
            venue.start()
    brokers.wait_for_more()
    time.sleep(15)
    check_the_table()
    venue.store.rename(venue.work / "away")
    venue.kill(*venue.named("resolver", "gateway", "archive"))
    venue.start()
    brokers.probe(10)
    shutil.rmtree(venue.store, ignore_errors=True)
    (venue.work / "away").rename(venue.store)
    brokers.stop()
    venue.stop()
    venue.up()
    check_the_table()
    lose_every_disk(venue, brokers)
    check_the_table()
    judge(venue, brokers)


def interrupted_submit(venue, brokers, chance):
    begin(venue, brokers)
    txs = [{**brokers.transaction(2), "by": 2} for _ in range(150_000)]
    file, results = venue.work / "payments.jsonl", venue.work / "payments.results"
    file.write_text("".join(json.dumps(tx) + "\n" for tx in txs))
    submit = [venue.program, "submit", file, "--results", results, "--cluster", venue.dir / "cluster.json"]
    for turn in range(6):
        start = venue.stage("sequenced")
        twins = [venue.spawn(submit) for _ in range(1 + turn % 2)]
        while venue.stage("sequenced") == start and twins[0].poll() is None:
            pass
        venue.note("submit is interrupted", "interrupted command")
        for twin in twins:
            twin.send_signal(chance.choice([signal.SIGKILL, signal.SIGINT, signal.SIGTERM]))
            twin.wait()
        venue.kill(*venue.named(chance.choice(["gateway", "resolver", "sequencer"])))
        venue.start()
        if turn == 2:
            lose_every_disk(venue, brokers)
    venue.client("submit", file, "--results", results)
    wanted = {mark_of(tx) for tx in txs}
    entries = [entry for entry in read_log(venue, venue.gateways[0]) if mark_of(entry["tx"]) in wanted]
    require([mark_of(e["tx"]) for e in entries] == list(map(mark_of, txs)), f"{len(entries)} lines were applied")
    lines = [f"{entry['seq']} {entry['status']} {entry['amount']}" for entry in entries]
    require(results.read_text().splitlines() == lines, "--results is not what the log has")

    named = [json.dumps({**brokers.transaction(2), "by": 2}) + "\n" for _ in range(31)]
    for lines, is_taken, growth in [(named[:10], True, 10), (named[:20], True, 10), (named[:20], True, 0),
                                    (named[:5] + named[30:] + named[6:30], False, 0)]:
        file.write_text("".join(lines))
        before = venue.stage("sequenced")
        done = venue.run("submit", file, "--stream", "payroll", "--cluster", venue.dir / "cluster.json")
        found = done.returncode == 0, venue.stage("sequenced") - before
        require(found == (is_taken, growth), f"a file under one name gave {found}, not {is_taken, growth}")
    judge(venue, brokers)


def what_a_broker_sees(venue, brokers, chance):
    begin(venue, brokers)
    payment = {"op": "transfer", "from": 110, "to": 120, "asset": 2, "amount": 5}
    fund = {"op": "list_asset", "asset": 2, "symbol": "F", "kind": "fund", "cash": 1, "issuer": 0, "price": 1000}
    everyone, first = {1, 2, 3}, venue.stage("sequenced") + 1
    steps = [
        (0, {"op": "open_accounts", "first": 110, "broker": 1}, {1}),
        (0, {"op": "open_accounts", "first": 120, "broker": 2}, {2}),
        (0, fund, everyone),
        (0, fund, set()),
        (0, {"op": "set_date", "date": "2027-01-04"}, everyone),
        (0, {"op": "set_date", "date": "2026-01-04"}, set()),
        (1, payment, {1}),
        (0, payment, {1, 2}),
        (0, {"op": "issue", "asset": 2, "first": 110, "amount": 50}, {1}),
        (1, payment, {1, 2}),
        (3, payment, {3}),
        (0, {"op": "install_rule", "rule": 1, "wasm": base64.b64encode(bytes.fromhex(DENYING_RULE)).decode()}, set()),
        (0, {"op": "set_rule", "asset": 2, "rule": 1}, everyone),
        (1, payment, {1}),
    ]
    for broker, tx, _ in steps:
        tried = expect(venue, broker, {"dry_run": True, "txs": [tx]}, 200)["results"][0]
        body = {"id": new_id(), "txs": [tx]}
        result = expect(venue, broker, body, 200)["results"][0]
        require("seq" not in tried and {**tried, "seq": result["seq"]} == result, f"tried {tried}, got {result}")
    require(int(result["seq"]) == first + len(steps) - 1, "a dry run was sequenced")
    for reference in ({"id": new_id()}, {"stream": "s", "first": 1}):
        expect(venue, 1, {"dry_run": True, "txs": [payment], **reference}, 400, "malformed")

    def look():
        for broker in everyone:
            wanted = [seq for seq, (_, _, seers) in enumerate(steps, first) if broker in seers]
            entries = venue.get(f"/v1/log?from={first}", broker)[1]["entries"]
            require([int(e["seq"]) for e in entries] == wanted, f"broker {broker} sees {entries}, not {wanted}")
            for seq, (submitter, _, seers) in enumerate(steps, first):
                status, found = venue.get(f"/v1/transactions/{seq}", broker)
                require((status == 200) == (broker in seers), f"broker {broker} got {found} for {seq}")
                require(("id" in found.get("entry", {})) == (broker == submitter), f"broker {broker} got {found}")
        entry = venue.get(f"/v1/transactions/{result['seq']}", 1)[1]["entry"]
        for shown in (result, entry, expect(venue, 1, body, 200)["results"][0]):
            require((shown["status"], str(shown.get("reason"))) == ("rule_denied", "-7"), f"no reason in {shown}")

    look()
    lose_every_disk(venue, brokers)
    look()
    judge(venue, brokers)


def answers_never_read(venue, brokers, chance):
    begin(venue, brokers, count=10000)
    brokers.settle(request := brokers.new_request(8000, 1))
    key = venue.get("/v1/keys", body={"broker": 1, "read_only": True})[1]

    def ask(path, times):
        connection = socket.create_connection(("127.0.0.1", venue.port), timeout=15)
        head = f"GET {path} HTTP/1.1\r\nHost: venue\r\nAuthorization: Bearer {key['key']}\r\n\r\n"
        connection.sendall(head.encode() * times)
        return connection

    feed = ask(f"/v1/feed?from={last_seq(request.copies[-1])}", 1)
    require(b" 200 " in feed.recv(100), "the feed did not open")
    paths = ["/v1/log?from=1&limit=100000", f"/v1/requests/{request.reference['id']}", "/v1/accounts/10/statement"]
    unread = [ask(path, 20) for path in paths * 200]
    for _ in range(20):
        brokers.settle(brokers.new_request(broker=2))
        time.sleep(1)
    with open(f"/proc/{venue.pids['gateway-0']}/status") as status:
        peak = next(int(line.split()[1]) for line in status if line.startswith("VmHWM")) >> 10
    venue.note(f"the gateway's memory peaked at {peak} MiB")
    require(peak < 1024, f"a read-only key, with a budget of 256 MiB, took a gateway to {peak} MiB")
    call(venue.gateways[1], f"/v1/keys/{key['id']}", venue.keys["0"], method="DELETE")
    wait_for("the feed to end with its key", lambda: (said := feed.recv(1 << 20)) == b"" or b"0\r\n\r\n" in said, 20)
    for connection in [feed, *unread]:
        connection.close()
    judge(venue, brokers)


SCENARIOS = [ids, interrupted_submit, what_a_broker_sees, answers_never_read]
