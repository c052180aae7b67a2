"""What the `ops-*` scripts add to log_scenes.py: a bond at feature level 2, and the steps of a recovery."""

import json
import shutil

from log_scenes import Trickle, call, code_of, holds_within, main, need, new_id, wait_for  # noqa: F401

SITES = "127.0.1.[1-3] site=east auto\n127.0.2.[1-3] site=west auto\n127.0.3.[1-3] site=far auto\n"
FAR = "127.0.3.[1-9] site=far auto\n"
SMALL = "127.0.0.1 gateway resolver executor*2 archive*3 poster referee clerk sequencer*3 ledger*3\n"


def do(venue, *words):
    done = venue.run(*words)
    need(done.returncode == 0, f"{words[0]} failed: {done.stdout[-1500:]} {done.stderr[-800:]}")
    return done.stdout


def client(venue, *words):
    return venue.run(*words, "--cluster", venue.dir / "cluster.json")


def must(venue, *txs):
    results = venue.ask("/v1/transactions", {"id": new_id(), "txs": txs})["results"]
    need(all(it["status"] == "ok" for it in results), f"not ok: {results}")
    return int(results[-1]["seq"])


def stages(venue):
    status = venue.ask("/v1/status")
    return {it: int(status[it]) for it in ("sequenced", "backed_up", "anchored", "published", "final")}


def settles_within(venue, seconds):
    last = stages(venue)["sequenced"]
    return holds_within(seconds, lambda: stages(venue)["final"] >= last)


def unhealthy(venue):
    return {name: answer for name in venue.pids if (answer := venue.health(name))[0] != 200}


def at(venue, prefix):
    return [name for name, node in venue.nodes.items() if node["address"].startswith(prefix)]


def add_bond(venue):
    """Account 15 is due 500 from account 25 on the 8th of each month."""
    must(venue, {"op": "set_date", "date": "2027-03-05"})
    wait_for("level 2", lambda: client(venue, "activate", 2).returncode == 0)
    terms = {"cash": 1, "issuer": 25, "price": 1_000_000, "coupon_bps": 600, "frequency": 12, "maturity": "2030-03-08"}
    must(venue, {"op": "list_asset", "asset": 5, "symbol": "B5", "kind": "bond", **terms})
    must(venue, {"op": "issue", "asset": 5, "first": 15, "amount": 100_000})


def coupons(venue):
    return (int(venue.ask("/v1/query", {"accounts": [15]})["accounts"][0]["balances"]["1"]) - 1_000_000) / 500


def bring(venue, names):
    for name in names:
        shutil.rmtree(venue.dir / "data" / name, ignore_errors=True)
        shutil.copytree(venue.data(name), venue.dir / "data" / name)


def finish_recovery(venue):
    """Steps 5 and 6 of recovery.md."""
    venue.kill(list(venue.pids))
    for name in venue.named("sequencer", "archive"):
        shutil.rmtree(venue.data(name), ignore_errors=True)
        shutil.move(venue.dir / "data" / name, venue.data(name))
    venue.keys = json.loads((venue.dir / "cluster.json").read_text())["keys"]
    venue.start(venue.nodes)


def prepare_far_site(venue, listing=FAR):
    """Steps 1 to 3 of far-site.md, and the folders of step 4."""
    far = at(venue, "127.0.3.")
    venue.kill(list(venue.pids))
    for name in set(venue.nodes) - set(far):
        shutil.rmtree(venue.data(name), ignore_errors=True)
    venue.nodes = {}
    venue.init(listing)
    ledger = next(it for it in far if it.startswith("ledger"))
    for name in set(venue.named("ledger")) - set(far):
        shutil.copytree(venue.data(ledger) / "disk", venue.data(name) / "disk")
    venue.start(venue.named("ledger"))
    need(holds_within(30, lambda: not unhealthy(venue)), f"the ledgers are not healthy: {unhealthy(venue)}")
    bring(venue, [it for it in far if it.startswith(("sequencer", "archive"))])
