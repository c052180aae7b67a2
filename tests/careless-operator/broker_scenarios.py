"""Ids, `submit`, and what a broker sees."""

import base64
import json
import shutil
import signal
import socket
import time
import uuid

from brokers import code_of, last_seq, new_id
from operator_steps import DENYING_RULE, begin, lose_every_disk
from venue import PRUNING, call, require, wait_for
from verdict import judge, mark_of, read_log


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
    words = ["submit", file, "--stream", "payments", "--for", 2, "--results", results]
    submit = [venue.program, *words, "--cluster", venue.dir / "cluster.json"]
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
    venue.client(*words)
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
        done = venue.run("submit", file, "--stream", "payroll", "--for", 0, "--cluster", venue.dir / "cluster.json")
        found = done.returncode == 0, venue.stage("sequenced") - before
        require(found == (is_taken, growth), f"a file under one name gave {found}, not {is_taken, growth}")
    judge(venue, brokers)


def file_mended_or_grown(venue, brokers, chance):
    """A run of `submit` fails, and its file is changed. However the next run ends, no line may be paid twice."""
    begin(venue, brokers)
    brokers.start()

    def lines(count):
        return [json.dumps({**brokers.transaction(2), "by": 2}) + "\n" for _ in range(count)]

    def submit(file):
        return ["submit", file, "--stream", file.name, "--as", 2, "--cluster", venue.dir / "cluster.json"]

    mended, good = venue.work / "mended.jsonl", lines(30_000)
    mended.write_text("".join([*good[:20_000], good[20_000].replace('"by": 2', '"by": 3'), *good[20_001:]]))
    require(venue.run(*submit(mended)).returncode != 0, "another broker's line was taken")
    mended.write_text("".join(good))
    require(venue.run(*submit(mended)).returncode == 0, "a mended file was refused, though none of it had been sent")
    for is_killed in (False, True):
        grown = venue.work / f"grown-{is_killed}.jsonl"
        grown.write_text("".join(lines(60_000)))
        before, first_run = brokers.highest(), venue.spawn([venue.program, *submit(grown)])
        while brokers.highest() < before + 3000:
            time.sleep(0.005)
        with open(grown, "a") as file:
            file.writelines(lines(10))
        if is_killed:
            first_run.kill()
        if first_run.wait() != 0:
            venue.run(*submit(grown))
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
        (0, {"op": "install_rule", "rule": 1, "wasm": base64.b64encode(DENYING_RULE).decode()}, set()),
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


def part_of_a_group(venue, brokers, chance):
    """The venue's group and range span several brokers. Each is shown its own part, by every way of asking."""
    begin(venue, brokers, count=100)
    members = [{"op": "transfer", "from": it, "to": it + 1, "asset": 2, "amount": 5} for it in (110, 120, 130)]
    txs = [{"op": "list_asset", "asset": 2, "symbol": "CHF", "kind": "cash"},
           {"op": "open_accounts", "first": 110, "count": 10, "broker": 1},
           {"op": "open_accounts", "first": 120, "count": 10, "broker": 2},
           {"op": "open_accounts", "first": 130, "count": 10, "broker": 3},
           {"op": "issue", "asset": 2, "first": 110, "count": 30, "amount": 50},
           {"op": "atomic", "txs": members}]
    seq = int(expect(venue, 0, {"id": new_id(), "txs": txs}, 200)["results"][-2]["seq"])

    def look():
        require(venue.get(f"/v1/transactions/{seq + 1}", 4)[0] == 404, "a broker saw a group that is not its business")
        for broker in (1, 2, 3):
            own = range(100 + 10 * broker, 110 + 10 * broker)
            pages = [venue.get(f"{path}?from={seq}", broker)[1]["entries"] for path in ("/v1/log", "/v1/feed/next")]
            pages.append([venue.get(f"/v1/transactions/{it}", broker)[1]["entry"] for it in (seq, seq + 1)])
            for issue, group in pages:
                shown = issue["tx"]["first"], issue["tx"]["count"], [tx["from"] for tx in group["tx"]["txs"]]
                takers = [leg["to"] for leg in issue["legs"] + group["legs"]]
                is_own = shown == (own[0], 10, [own[0]]) and takers == [*own, own[1]]
                require(is_own, f"broker {broker} was shown {issue} and {group}")

    look()
    lose_every_disk(venue, brokers)
    look()
    judge(venue, brokers)


def file_that_is_closed(venue, brokers, chance):
    """A finished file grows, is closed, and comes again on a later date. Only its name says what is paid."""
    begin(venue, brokers, count=100)
    expect(venue, 0, {"id": new_id(), "txs": [{"op": "set_date", "date": "2027-01-04"}]}, 200)
    file = venue.work / "daily.jsonl"
    lines = [json.dumps({"op": "transfer", "by": 2, "from": 20, "to": 21, "asset": 9, "amount": n}) for n in (1, 2, 3)]

    def submit(name, count, is_taken, growth):
        file.write_text("\n".join(lines[:count]) + "\n")
        before = venue.stage("sequenced")
        done = venue.run("submit", file, "--as", 2, "--stream", name, "--cluster", venue.dir / "cluster.json")
        found, said = (done.returncode == 0, venue.stage("sequenced") - before), done.stdout + done.stderr
        require(found == (is_taken, growth), f"{count} lines as {name} gave {found}: {said}")
        require(growth or "Confirmed" not in said, f"nothing was paid, yet: {said}")

    submit("monday", 1, True, 1)
    submit("monday", 1, True, 0)
    submit("monday", 2, True, 1)
    venue.client("submit", "--close", "monday", "--as", 2)
    submit("monday", 3, False, 0)
    expect(venue, 0, {"id": new_id(), "txs": [{"op": "set_date", "date": "2027-01-05"}]}, 200)
    lose_every_disk(venue, brokers)
    submit("monday", 2, True, 0)
    submit("monday", 3, False, 0)
    submit("tuesday", 2, True, 2)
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


def open_feeds_without_a_window(gateway, key, firsts):
    """Opens feeds over HTTP/2, whose frames are written by hand here, and lets the gateway send nothing on them."""

    def frame(kind, flags, stream, payload):
        return len(payload).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + payload

    frames = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", frame(4, 0, 0, b"\0\4" + bytes(4)), frame(4, 1, 0, b"")]
    for turn, first in enumerate(firsts):
        fields = {":method": "GET", ":scheme": "http", ":path": f"/v1/feed?from={first}", ":authority": "venue"}
        fields["authorization"] = f"Bearer {key}"
        block = "".join(f"\0{chr(len(name))}{name}{chr(len(text))}{text}" for name, text in fields.items())
        frames.append(frame(1, 5, 1 + 2 * turn, block.encode()))
    connection = socket.create_connection(("127.0.0.1", int(gateway.rpartition(":")[2])), timeout=15)
    connection.sendall(b"".join(frames))
    while (head := connection.recv(9, socket.MSG_WAITALL))[3] != 1:  # Until the headers of an answer come.
        connection.recv(int.from_bytes(head[:3], "big"), socket.MSG_WAITALL)
    return connection


def feeds_never_read(venue, brokers, chance):
    begin(venue, brokers)
    for _ in range(5):
        brokers.settle(brokers.new_request(8000, 1))
    brokers.settle(own := brokers.new_request(broker=2))
    seq = int(own.copies[-1].body["results"][0]["seq"])
    brokers.start()
    for url in venue.gateways * 2:
        time.sleep(4)  # A gateway forgets what it has fetched when nobody listens.
        with open_feeds_without_a_window(url, venue.keys["1"], range(1, seq, 8192)):
            time.sleep(1)
            status, batch = venue.ask(url, f"/v1/feed/next?from={seq}", venue.keys["2"])
            shown = [int(entry["seq"]) for entry in batch.get("entries", [])[:1]] if status else []
            require(shown == [seq], f"beside unread feeds, another broker's gave {status} {str(batch)[:200]}")
            body = {**own.reference, "txs": own.txs, "legs": True}
            status, answer = venue.ask(url, "/v1/transactions", venue.keys["2"], body)
            require(status == 200, f"beside unread feeds, a repeat with legs got {answer}")
    judge(venue, brokers)


def flood_of_dry_runs(venue, brokers, chance):
    """One key tries the largest requests at both gateways. The others must be served, and the key revoked."""
    begin(venue, brokers)
    key = venue.get("/v1/keys", body={"broker": 1})[1]
    group = {"op": "atomic", "txs": [{"op": "transfer", "from": 10, "to": 11, "asset": 1, "amount": 1}] * 16}
    trade = {"op": "trade", "buyer": 2**32 - 2, "seller": 2**32 - 1, "asset": 2**32 - 1,
             "quantity": 2**62, "price": 2**62}
    bulky = {"op": "atomic", "txs": [trade] * 16}
    bodies = [json.dumps({"dry_run": True, "txs": [tx] * 8000}).encode() for tx in (group, bulky)]
    brokers.start()
    # A broker that sends this much is read more slowly, so its own calls have no deadline.
    for url, body in zip(venue.gateways, bodies):
        brokers.also(*[lambda url=url, body=body: call(url, "/v1/transactions", key["key"], body)] * 6)
    for url in venue.gateways * 60:
        status, answer = venue.ask(url, "/v1/query", venue.keys["2"], {"accounts": [20]})
        require(status == 200, f"beside dry runs, another broker's query got {answer}")
        copy = brokers.send(brokers.new_request(broker=3), url)
        require(copy.status == 200, f"beside dry runs, another broker's payment got {copy}")
        time.sleep(0.1)
    status, answer = venue.ask(venue.gateways[1], f"/v1/keys/{key['id']}", venue.keys["0"], method="DELETE")
    require(status == 200, f"the key cannot be revoked: {answer}")
    judge(venue, brokers)


def keys_at_a_gateway_that_is_cut_off(venue, brokers, chance):
    """It may say that it cannot tell. It may not deny a new key, nor show a revoked one what came afterwards."""
    begin(venue, brokers)
    brokers.start()
    near, far = venue.gateways
    for roles in (["resolver"], ["resolver", "sequencer"], ["resolver", "sequencer", "archive"]):
        old = venue.get("/v1/keys", body={"broker": 1})[1]
        wait_for("a new key to work", lambda old=old: call(far, "/v1/status", old["key"])[0] == 200)
        venue.cut([link for name in venue.named(*roles) for link in [(name, "gateway-1"), ("gateway-1", name)]])
        time.sleep(1.5)
        new = venue.get("/v1/keys", body={"broker": 1}, gateway=near)[1]
        revoked = venue.ask(near, f"/v1/keys/{old['id']}", venue.keys["0"], method="DELETE")
        require(revoked[0] == 200, f"revoking a key gave {revoked}")
        seq = last_seq(brokers.settle(brokers.new_request(broker=1)))
        for path in (f"/v1/feed/next?from={seq}", f"/v1/log?from={seq}", f"/v1/transactions/{seq}"):
            status, answer = venue.ask(far, path, new["key"])
            require(status != 401, f"a gateway that is cut from {roles} denies a valid key: {answer}")
            status, answer = venue.ask(far, path, old["key"])
            require(status != 200 or not answer.get("entries", True), f"a revoked key was shown {path}")
        venue.cut([])
        venue.wait_healthy()
    judge(venue, brokers)


SCENARIOS = [
    ids, interrupted_submit, what_a_broker_sees, answers_never_read, feeds_never_read, flood_of_dry_runs,
    keys_at_a_gateway_that_is_cut_off, file_mended_or_grown, part_of_a_group, file_that_is_closed,
]
