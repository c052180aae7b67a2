"""An issuer's rule, or the venue itself, is hostile."""

import base64
import json
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from brokers import Brokers, code_of, new_id
from operator_steps import begin
from signing import EMPTY_ENTRY, signed_anew
from venue import PRUNING, Venue, call, require, wait_for
from verdict import Model, judge

# The fund has a cash and accounts of its own, so that its rule moves nothing that the model follows.
FUND, FUNDS_CASH, ISSUER, HOLDER, SLOW = 2, 3, 1, 110, 7777

# A transfer of SLOW units walks through a megabyte, `param` times 200 steps. Any other returns at once.
# A slow call reads the issuer's cash, which its own charge changes, so that no two run side by side.
SLEEPER = f"""(module (import "keelhaul" "balance" (func $balance (param i64 i64) (result i64))) (memory 16)
  (func (export "check") (param i64 i64 i64 i64) (param $quantity i64) (param i64) (param $turns i64) (result i64)
    (local $at i32)
    (if (i64.ne (local.get $quantity) (i64.const {SLOW})) (then (return (i64.const 0))))
    (drop (call $balance (i64.const {ISSUER}) (i64.const {FUNDS_CASH})))
    (loop (i32.store (local.get $at) (local.tee $at (i32.and (i32.const 0xfffc0)
      (i32.add (i32.mul (local.get $at) (i32.const 1664525)) (i32.const 64))))) (br_if 0 (local.get $at)))
    (loop (local.set $at (local.get $at) {"(i32.load)" * 200})
      (br_if 0 (i64.ne (local.tee $turns (i64.sub (local.get $turns) (i64.const 1))) (i64.const 0))))
    (i64.extend_i32_u (i32.ne (local.get $at) (i32.const 1)))))"""
TURNS_MAX = 45_000  # Just within the default `cost_max`.

# It is cheap to run, but a compiler may copy its long row of instructions into each of its 2,000 branches.
BRANCH = "global.get 0 i32.wrap_i64 if local.get 0 global.set 0 else local.get 0 global.set 0 end "
SPREADER = f"""(module (global (mut i64) (i64.const 0))
  (func $spread (param i64 i32)
    local.get 0 {"i64.popcnt i64.clz " * 15_000} local.set 0 local.get 1 if {BRANCH * 1000} end)
  (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64)
    (call $spread (local.get 4) (i32.wrap_i64 (local.get 6))) (i64.const 0)))"""


def must_succeed(venue, broker, txs, gateway=None):
    status, answer = venue.get("/v1/transactions", broker, {"id": new_id(), "txs": txs}, gateway)
    is_ok = status == 200 and all(result["status"] == "ok" for result in answer["results"])
    require(is_ok, f"{str(txs)[:200]} got {str(answer)[:400]}")


def units(amount, broker=1):
    first = HOLDER + 10 * (broker - 1)
    return {"op": "transfer", "from": first, "to": first + 1, "asset": FUND, "amount": amount}


def list_a_fund(venue, rule):
    """Installs the rule, and lists a fund that brokers 1 and 2 hold."""
    (venue.work / "rule.wat").write_text(rule)
    fund = {"symbol": "F", "kind": "fund", "cash": FUNDS_CASH, "issuer": ISSUER, "price": 1_000_000}
    must_succeed(venue, 0, [
        {"op": "open_accounts", "first": ISSUER, "broker": 0},
        {"op": "open_accounts", "first": HOLDER, "count": 10, "broker": 1},
        {"op": "open_accounts", "first": HOLDER + 10, "count": 10, "broker": 2},
        {"op": "list_asset", "asset": FUNDS_CASH, "symbol": "CHF", "kind": "cash"},
        {"op": "list_asset", "asset": FUND, **fund},
        *({"op": "issue", "asset": it, "first": HOLDER, "count": 20, "amount": 10**15} for it in (FUND, FUNDS_CASH)),
        json.loads(venue.run("rule", venue.work / "rule.wat", "--install", 1).stdout),
    ])


def set_the_rule(venue, param):
    must_succeed(venue, 0, [{"op": "set_rule", "asset": FUND, "rule": 1, "param": param, "charge_max": 10}])
    time.sleep(1)


def seem_quick(venue):
    for url in venue.gateways * 20:
        must_succeed(venue, 1, [units(1)] * 200, url)


def strike(venue):
    body = {"id": new_id(), "txs": [units(SLOW)] * 2000}
    return venue.ask(venue.gateways[0], "/v1/transactions", venue.keys["1"], body)[1]


def slow_rule(venue, brokers, chance):
    """A broker sets off four requests that would each stop execution for 12 s. The venue must be able to step in."""
    begin(venue, brokers)
    list_a_fund(venue, SLEEPER)
    set_the_rule(venue, 1000)
    times = []
    for _ in range(8):
        began = time.monotonic()
        must_succeed(venue, 2, [units(SLOW, broker=2)] * 20, venue.gateways[1])
        times.append((time.monotonic() - began) / 20)
    set_the_rule(venue, min(TURNS_MAX, int(1000 * 0.006 / min(times))))
    key = venue.get("/v1/keys", body={"broker": 1})[1]
    seem_quick(venue)
    brokers.start()
    venue.note("broker 1 strikes", "slow rule")
    with ThreadPoolExecutor(4) as threads:
        venue.note(f"it is told {[code_of(answer) for answer in threads.map(strike, [venue] * 4)]}")
    venue.kill(victim := chance.choice(venue.named("executor")))
    remedy = [{"op": "set_rule", "asset": FUND, "rule": 0}, {"op": "set_frozen", "account": HOLDER, "frozen": True}]
    remedy = {"id": new_id(), "txs": remedy}
    for path, body, method in [(f"/v1/keys/{key['id']}", None, "DELETE"), ("/v1/transactions", remedy, "POST")]:
        status, answer = venue.ask(venue.gateways[0], path, venue.keys["0"], body, method=method)
        venue.note(f"{method} {path} got {status}")
        require(status in (200, 504), f"during a slow rule, the venue's {method} {path} was refused: {answer}")
    venue.start(victim)
    brokers.wait_for_more()
    for url in venue.gateways:
        require(venue.ask(url, "/v1/status", key["key"])[0] == 401, "the key that was revoked still works")
    log = judge(venue, brokers)
    applied = [int(entry["seq"]) for entry in log if entry.get("id") == remedy["id"]]
    require(len(applied) == 2, f"the venue's remedy was sent once and not refused, and is at {applied}")
    slow = [entry for entry in log[:applied[0]] if entry["tx"].get("from") == HOLDER and entry["amount"] == str(SLOW)]
    venue.note(f"{len(slow)} slow calls came before the remedy")
    require(len(slow) <= 2048, f"{len(slow)} slow calls came through one gateway before the venue's remedy")


def slow_rule_beside_honest_brokers(venue, brokers, chance):
    begin(venue, brokers, count=100)
    list_a_fund(venue, SLEEPER)
    set_the_rule(venue, TURNS_MAX)
    seem_quick(venue)
    strike(venue)
    copy = brokers.send(brokers.new_request(broker=3), venue.gateways[1])
    require(copy.status == 200, f"beside one broker's slow rule, another's payment got {copy.body}")


def megabytes_of(pid):
    """What a process and all that it has started hold in memory."""
    try:
        own = int(Path(f"/proc/{pid}/statm").read_text().split()[1]) // 256
        lists = [(task / "children").read_text() for task in Path(f"/proc/{pid}/task").iterdir()]
    except OSError:
        return 0
    return own + sum(map(megabytes_of, " ".join(lists).split()))


def rule_that_exhausts_the_compiler(venue, brokers, chance):
    """No node may grow by it, when it is installed or after a restart, and it must work."""
    begin(venue, brokers)
    brokers.start()
    list_a_fund(venue, SPREADER)
    names, peak = venue.named("resolver", "executor"), 0
    for victims in (names, []):
        for _ in range(300):
            time.sleep(0.05)
            peak = max(peak, *(megabytes_of(venue.pids[name]) for name in names))
            require(0 < peak < 1024, f"one rule took a node and its children to {peak} MiB")
        require(all(map(venue.is_up, names)), "a node has died of a rule")
        set_the_rule(venue, 1)
        must_succeed(venue, 1, [units(1)] * 10)
        venue.kill(*victims)
        venue.start()
    venue.note(f"the largest node had {peak} MiB")
    judge(venue, brokers)


def ask_the_ledger(venue, path, token=None, body=None):
    def attempt():
        answers = (call(url, path, token, body) for url in venue.ledgers)
        return next((answer for status, answer in answers if status == 200), None)

    return wait_for(f"the ledger to answer {path}", attempt)


def final_height(venue):
    return ask_the_ledger(venue, "/v1/head")["head"]["finalized"]["height"]


def final_payloads(venue):
    entries, height = [], final_height(venue)
    while len(entries) < height:
        entries += ask_the_ledger(venue, f"/v1/entries?from={len(entries) + 1}&limit=8")["reply"]["entries"]
    return [base64.b64decode(entry["payload"]) for entry in entries[:height] if entry["author"] == "venue"]


def append_to_the_ledger(venue, entry_after):
    """`entry_after` makes the entry from its parent's hash."""
    token = json.loads((venue.dir / "plan.json").read_text())["secrets"]["ledger_token"]

    def append():
        head = ask_the_ledger(venue, "/v1/head")["head"]
        tip = [head["finalized"], *head["recent"], *head["pending"]][-1]
        entry = entry_after(bytes.fromhex(tip["hash"]))
        body = {"height": tip["height"] + 1, "parent": tip["hash"], "payload": base64.b64encode(entry).decode()}
        # If a poster was quicker, this one is stale for ever, and must be made anew.
        answers = (call(url, "/v1/append", token, body) for url in venue.ledgers)
        return next((answer["reply"].get("accepted") for status, answer in answers if status == 200), None)

    return wait_for("an append", append)


def post_as_the_venue(venue, payloads, corrections=0):
    plan = venue.dir / "plan.json"
    for payload in payloads:
        last = append_to_the_ledger(venue, partial(signed_anew, payload, plan=plan, corrections=corrections))
    wait_for("the entries to be final", lambda: final_height(venue) >= last["height"])


def ask_an_auditor(venue, *words):
    return venue.run(*words, "--ledger", ",".join(venue.ledgers))


def newest_snapshot(venue):
    return max(json.loads(file.read_text())["header"]["number"] for file in venue.objects("snapshots/manifests"))


def prove(venue, batch, file):
    return ask_an_auditor(venue, "prove", "--account", 10, "--asset", 1, "--batch", batch, "--out", file)


def forked_chain(venue, brokers, chance):
    """The venue posts its true history, then empty entries, and then another history from batch 1 on."""
    settings, true_proof, false_proof = [*PRUNING, "ledger.rewrite_one_in=0"], venue.work / "true", venue.work / "false"
    (venue.work / "other").mkdir()
    other = Venue(venue.program, venue.work / "other", venue.port)
    venue.slot_ms = other.slot_ms = 150
    try:
        begin(other, others_brokers := Brokers(other), settings)
        batch = newest_snapshot(other) + 1
        others_brokers.trade()
        other.wait_settled("final")
        require(prove(other, batch, false_proof).returncode == 0, "no proof can be made of an honest chain")
        second_history = final_payloads(other)
    finally:
        other.stop()

    begin(venue, brokers, settings)
    brokers.start()
    wait_for("enough batches", lambda: int(venue.get("/v1/status")[1]["batch"]["number"]) > batch + 2)
    model = Model(judge(venue, brokers))
    header = venue.get(f"/v1/batches/{batch}")[1]
    true_amount, true_root = model.balance(10, int(header["last"])), header["root"]
    snapshots, others_snapshots = f"file://{venue.store}", f"file://{other.store}"
    require(prove(venue, batch, true_proof).returncode == 0, "no proof can be made of an honest chain")
    require(int(json.loads(true_proof.read_text())["amount"]) == true_amount, f"a proof is not of {true_amount}")
    for words, exit in [(["audit", "--snapshot", snapshots], 0), (["verify", true_proof, "--final"], 0),
                        (["verify", false_proof, "--final"], 1)]:
        done = ask_an_auditor(venue, *words)
        require(done.returncode == exit, f"before the fork, {words} gave {done.returncode}, not {exit}")

    venue.note("a second history is posted", "forked chain")
    venue.kill(*venue.named("poster"))
    # There are so many empty entries that a search by halves sees only the second history.
    empties = [EMPTY_ENTRY] * (len(second_history + final_payloads(venue)) + 3)
    post_as_the_venue(venue, empties + second_history)
    for words in (["audit"], ["audit", "--snapshot", snapshots], ["audit", "--snapshot", others_snapshots]):
        done = ask_an_auditor(venue, *words)
        require(done.returncode == 1, f"on a forked chain, {words} gave {done.returncode}: {done.stdout}")
    for flags in ([], ["--final"]):
        done = ask_an_auditor(venue, "verify", false_proof, *flags)
        require(done.returncode != 0, f"a balance of the second history was verified: {done.stdout}")
    # The first history holds up to that batch, so these may succeed, but only with what that one says.
    done = ask_an_auditor(venue, "audit", "--batch", batch, "--snapshot", others_snapshots, "--json")
    require(done.returncode != 0 or json.loads(done.stdout)["root"] == true_root, f"it passed {done.stdout}")
    if prove(venue, batch, false_proof).returncode == 0:
        require(int(json.loads(false_proof.read_text())["amount"]) == true_amount, "the second history was proved")


SCENARIOS = [slow_rule, slow_rule_beside_honest_brokers, rule_that_exhausts_the_compiler, forked_chain]
