"""The commands and the rarer calls while nodes fail, and the promises that are about time."""

import itertools
import json
import random
import socket
import subprocess
import time

from brokers import ACCOUNTS, BROKERS, code_of, new_id, time_of_day
from fault_scenarios import deal_a_fault, terminate
from operator_steps import begin, large_rule, leader
from venue import PRUNING, require, wait_for
from verdict import Model, judge, time_of_entry


def commands_amid_faults(venue, brokers, chance):
    """Whatever a command gives without failing must cover all that was acknowledged before it, and be true."""
    begin(venue, brokers, PRUNING)
    outputs = []

    def run(kind, *words, file=None):
        floor = brokers.highest()
        done = venue.run(*words, "--cluster", venue.dir / "cluster.json")
        if done.returncode == 0:
            outputs.append((kind, words, floor, file.read_text() if file else done.stdout))
        require(kind != "proof" or done.returncode != 1, f"an honest venue's proof was called false: {done}")
        time.sleep(0.3)

    def export():
        kind, file = random.choice(["log", "results", "legs", "balances"]), venue.work / new_id()
        run(kind, "export", kind, file, file=file)

    def read():
        last = brokers.highest() + 200
        run("feed", "feed", "--as", random.choice(BROKERS), "--from", random.randint(1, last), "--to", last)
        run("statement", "statement", random.choice(ACCOUNTS), "--json")

    def prove():
        file = venue.work / new_id()
        run("proof", "prove", "--account", random.choice(ACCOUNTS), "--asset", 1, "--out", file, file=file)

    def try_out():
        accounts, floor = random.sample(range(10, 20), 3), brokers.highest()
        txs = [{"op": "sweep", "from": a, "to": b, "asset": 1, "keep": 0} for a, b in itertools.pairwise(accounts)]
        body = {"dry_run": True, "txs": txs}
        status, answer = venue.ask(random.choice(venue.gateways), "/v1/transactions", venue.keys["1"], body)
        require(status in (0, 200, 429, 503), f"a dry run got {answer}")
        if status == 200:
            outputs.append(("dry run", accounts, floor, [int(result["amount"]) for result in answer["results"]]))

    brokers.start()
    brokers.also(export, read, prove, try_out)
    for _ in range(14):
        deal_a_fault(venue, brokers, chance)
    wait_for("each kind of output", lambda: len({kind for kind, *_ in outputs}) == 8)
    brokers.stopping.set()
    for _ in range(8):  # A feed waits for its last transaction.
        brokers.settle(brokers.new_request(40))
    log = judge(venue, brokers)
    model = Model(log)
    for kind, subject, floor, output in outputs:
        venue.deeds[f"{kind} checked"] += 1
        require(is_true(venue, log, model, kind, subject, floor, output), f"a false {kind}: {subject}, after {floor}")


def is_true(venue, log, model, kind, subject, floor, output):
    def at_some_time(holds):
        return any(map(holds, range(floor, len(log) + 1)))

    if kind == "dry run":
        held = {subject[0]: output[0], subject[1]: output[1] - output[0]}
        return at_some_time(lambda seq: all(model.balance(account, seq) == held[account] for account in held))
    if kind == "statement":
        model.check_statement(subject[1], page := json.loads(output))
        return int(page["from"]) == 1 and int(page["to"]) >= floor
    if kind == "proof":
        proof = json.loads(output)
        last = int(venue.get(f"/v1/batches/{proof['batch']}")[1]["last"])
        return int(proof["amount"]) == model.balance(subject[2], last)
    lines = output.splitlines()
    if kind == "balances":
        shown = {int(account): int(amount) for account, _, amount in map(str.split, lines)}
        return at_some_time(lambda seq: all(model.balance(it, seq) == shown.get(it, 0) for it in ACCOUNTS))
    if kind == "feed":
        broker, first, last = subject[2::2]
        seen = [entry["seq"] for entry in log[first - 1 : last] if is_seen(entry, broker)]
        return [json.loads(line)["seq"] for line in lines] == seen
    whole = (venue.work / f"exported-{kind}").read_text().splitlines()
    if kind != "legs":
        return len(lines) >= floor and lines == whole[: len(lines)]
    covered = max(floor, int(lines[-1].split()[0]))
    return lines == [line for line in whole if int(line.split()[0]) <= covered]


def is_seen(entry, broker):
    tx = entry["tx"]
    if tx["op"] in ("transfer", "sweep"):
        return tx["by"] == broker or entry["status"] == "ok" and tx["to"] // 10 == broker
    return tx["op"] != "open_accounts" or tx["broker"] == broker


def commands_that_cannot_finish(venue, brokers, chance):
    """Each command is denied its output, its input, the right to it or its venue."""
    begin(venue, brokers)
    judge(venue, brokers)
    cluster, faults = ["--cluster", venue.dir / "cluster.json"], []
    log, proof, payment = venue.work / "exported-log", venue.work / "proof.json", venue.work / "payment.jsonl"
    payment.write_text(json.dumps({**brokers.transaction(1), "by": 1}) + "\n")
    prove = ["prove", "--account", 10, "--asset", 1]
    venue.client(*prove, "--out", proof)

    def is_misuse(done):
        """A command that was mistyped fails before it meets what the scenario denies it."""
        return "For more information, try" in done.stderr or "Usage:" in done.stderr

    for words in (["status", "--no-such-flag"], ["balance", "ten"], ["balance"], ["keys"]):
        require(is_misuse(venue.run(*words)), f"{words} is not known for a mistyped command")

    def must_fail(*words, stdout=subprocess.DEVNULL):
        command = [venue.program, *map(str, words)]
        done = subprocess.run(command, stdout=stdout, stderr=subprocess.PIPE, text=True, timeout=120)
        said = f"{' '.join(command[1:4])}, with the output {stdout}, gave {done.returncode}: {done.stderr[-300:]}"
        venue.note(said, "failed command")
        if done.returncode not in (1, 2) or "panicked" in done.stderr or not done.stderr.strip() or is_misuse(done):
            faults.append(said)

    submit = ["submit", "--stream", "payment", "--for", 0]
    for file in ("/dev/full", venue.work / "no/such/folder"):
        for what in ("log", "results", "balances", "legs"):
            must_fail("export", what, file, *cluster)
        for what in ("results", "balances", "legs"):
            must_fail("replay", log, f"--{what}", file)
        for words in ([*submit, payment, "--results"], ["audit", "--transactions"], [*prove, "--out"]):
            must_fail(*words, file, *cluster)
    reads = [["status"], ["status", "--json"], ["balance", 10], ["statement", 10], ["statement", 10, "--json"],
             ["feed", "--from", 1, "--to", 100], ["show", "account", 10], ["keys", "list"], ["keys", "add", 1]]
    with open("/dev/full", "w") as full:
        for words in [*reads, ["audit", "--json"], ["verify", proof], ["challenge", "--batch", 1, "--json"]]:
            must_fail(*words, *cluster, stdout=full)
        for words in (["id"], ["replay", log], ["workload", "plain", "--txs", 10, "--accounts", 1000]):
            must_fail(*words, stdout=full)
        must_fail("recover", "--dir", venue.dir, "--json", stdout=full)
    for words in reads:
        must_fail(*words, *cluster, "--key", "wrong")
        must_fail(*words, "--cluster", log)
    must_fail("feed", *cluster, "--key", venue.get("/v1/keys", body={"broker": 1, "valid_for_seconds": 3})[1]["key"])
    for words in (["export", "balances", venue.work / "others"], ["balance", 20], ["statement", 20],
                  ["show", "account", 20], ["keys", "list"]):
        must_fail(*words, *cluster, "--as", 1)
    must_fail("prove", "--account", 20, "--asset", 1, *cluster, "--key", venue.keys["1"])
    for words in ([*submit, proof, *cluster], ["replay", proof], ["verify", log, *cluster], ["node", "--config", log]):
        must_fail(*words)
    venue.stop()
    for words in [*reads, [*submit, payment], ["export", "log", venue.work / "late"]]:
        must_fail(*words, *cluster, "--timeout", 1)
    require(not faults, f"{len(faults)} commands did not fail with a message of their own: " + "\n".join(faults))


def on_time_at_true_slots(venue, brokers, chance):
    """With slots of 12 s, a batch is sealed every 2 s and a transaction is stored within 60, through single faults."""
    venue.slot_ms = 12_000
    begin(venue, brokers)
    brokers.start()
    stored = []

    def watch():
        sent = time.monotonic()
        status, answer = venue.ask(random.choice(venue.gateways), "/v1/status", venue.keys["0"])
        if status == 200 and "stored" in answer:
            stored.append((time_of_day(sent), int(answer["stored"])))
        time.sleep(0.2)

    brokers.also(watch)
    for victim in [leader(venue), *venue.named("archive"), "resolver-0", "poster-0", "executor-0"]:
        time.sleep(4)
        venue.kill(victim)
        time.sleep(chance.uniform(6, 14))
        venue.start()
        venue.wait_healthy()
    last = brokers.highest()
    log = judge(venue, brokers)
    times = list(map(time_of_entry, log))
    lag = max(moment - times[seq] for moment, seq in stored if seq < len(log))
    require(lag <= 60, f"a transaction was not stored after {lag:.1f} s")
    spans, batch = [], {"number": 0, "last": 0}
    while int(batch["last"]) < last:
        batch = venue.get(f"/v1/batches/{int(batch['number']) + 1}")[1]
        spans.append(times[int(batch["last"]) - 1] - times[int(batch["first"]) - 1])
    venue.note(f"storing lagged by up to {lag:.1f} s, and the batches spanned {[round(span, 2) for span in spans]}")
    # A new leader cannot know when the last seal was due.
    require(sorted(spans)[-2] <= 2.2 and max(spans) <= 4.5, f"the longest batches spanned {sorted(spans)[-3:]} s")


def repeats_of_ids_while_all_is_refused(venue, brokers, chance):
    begin(venue, brokers, [*PRUNING, "gateway.backlog_budget_bytes=2000000"])
    time.sleep(9)  # Half of the ids are then too old to be taken, and are looked up in the store.
    applied = [request for request in brokers.requests if request.acknowledgements()]

    def repeat_under(code):
        for url in venue.gateways:
            wait_for(code, lambda url=url: code_of(brokers.send(brokers.new_request(), url).body) == code)
        for request in chance.sample(applied, 60):
            require(brokers.send(request).status == 200, f"under {code}, a repeat got {request.copies[-1]}")

    venue.kill(*venue.named("ledger"))
    for number in range(100, 150):
        venue.ask(venue.gateways[0], "/v1/transactions", venue.keys["0"], {"id": new_id(), "txs": [large_rule(number)]})
    repeat_under("settlement_backlog")
    venue.start()
    venue.wait_settled()
    venue.kill(*venue.named("sequencer")[:2])
    repeat_under("unavailable")
    venue.kill(*venue.named("sequencer"), "resolver-0", "archive-0", "archive-1")
    repeat_under("unavailable")
    venue.start()
    judge(venue, brokers)


def terminated_among_stubborn_clients(venue, brokers, chance):
    """No client can keep a gateway from exiting: by silence, half a request, or answers that it does not read."""
    begin(venue, brokers, count=10000)
    venue.kill("gateway-0")  # Only its parent learns its exit code, and so far that is `up`.
    venue.start()
    venue.wait_healthy()
    brokers.start()
    head = f"HTTP/1.1\r\nHost: venue\r\nAuthorization: Bearer {venue.keys['1']}\r\n"
    openings = ["", "GET /v1/sta", f"POST /v1/transactions {head}Content-Length: 99\r\n\r\n{{",
                f"GET /v1/feed {head}\r\n", f"GET /v1/log?from=1&limit=100000 {head}\r\n" * 20,
                "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0"]
    for others in ([], venue.named("sequencer")):
        connections = [socket.create_connection(("127.0.0.1", venue.port)) for _ in openings]
        for connection, opening in zip(connections, openings):
            connection.sendall(opening.encode())
        time.sleep(1)
        venue.kill(*others)
        gateway = next(child for child in reversed(venue.children) if child.pid == venue.pids["gateway-0"])
        terminate(venue, "gateway-0")
        require(gateway.wait() == 0, f"the gateway exited with {gateway.returncode}")
        for connection in connections:
            connection.close()
        venue.start()
        venue.wait_healthy()
    judge(venue, brokers)


SCENARIOS = [
    commands_amid_faults, commands_that_cannot_finish, on_time_at_true_slots, repeats_of_ids_while_all_is_refused,
    terminated_among_stubborn_clients,
]
