"""What the scripts about recovery, the ledger and the sequencers add to store.py."""

import json
import subprocess
import time

from store import SET_UP, call, code_of, main, need, new_id, wait_for, within  # noqa: F401

NO_REWRITES = ["ledger.rewrite_one_in=0"]


def transfer(amount, giver=10, taker=11, asset=1):
    return {"op": "transfer", "from": giver, "to": taker, "asset": asset, "amount": amount}


def run(venue, *words, seconds=200):
    return subprocess.run([venue.program, *map(str, words)], capture_output=True, text=True, timeout=seconds)


def on_cluster(venue, *words, **more):
    return run(venue, *words, "--cluster", venue.dir / "cluster.json", **more)


def ledgers(venue):
    return json.loads((venue.dir / "cluster.json").read_text())["ledgers"]


def on_ledger(venue, *words):
    return run(venue, *words, "--ledger", ",".join(ledgers(venue)))


def ask_ledger(venue, path, body=None):
    token = json.loads((venue.dir / "plan.json").read_text())["secrets"]["ledger_token"] if body else None

    def attempt():
        return next(
            (it for status, it in (call(url, path, token, body) for url in ledgers(venue)) if status == 200), None
        )

    return wait_for(f"the ledger to answer {path}", attempt)


def append(venue, payload):
    """Posts an entry, given in base64, as this test venue, and waits until it is final."""
    head = ask_ledger(venue, "/v1/head")["head"]
    tip = ([head["finalized"]] + head["recent"] + head["pending"])[-1]
    ask_ledger(venue, "/v1/append", {"height": tip["height"] + 1, "parent": tip["hash"], "payload": payload})
    wait_for("finality", lambda: ask_ledger(venue, "/v1/head")["head"]["finalized"]["height"] > tip["height"])


def set_faults(venue, name, text):
    file, draft = venue.dir / "config" / f"{name}.toml", venue.work / "draft.toml"
    draft.write_text(file.read_text().split("\n[faults]")[0] + f"\n[faults]\n{text}\n")
    draft.chmod(0o600)
    draft.replace(file)


def leader(venue):
    def find():
        nodes = venue.ask("/v1/status", 0)[1]["nodes"]
        return next(
            (it["name"] for it in nodes if it["role"] == "sequencer" and it.get("leader") and venue.is_up(it["name"])),
            None,
        )

    return wait_for("a leader", find)


def serves(venue, seconds):
    return venue.ask("/v1/transactions", 1, {"id": new_id(), "txs": [transfer(1)]}, seconds=seconds)


def payments(venue, amount):
    """The sequence numbers of the good transfers of that amount."""
    entries = venue.ask("/v1/log?from=1", 0)[1]["entries"]
    return [int(it["seq"]) for it in entries if it["tx"].get("amount") == str(amount) and it["status"] == "ok"]


def timed(action):
    began = time.monotonic()
    return action(), time.monotonic() - began
