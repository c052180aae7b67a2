"""What the books-*.py scripts add to store.py: a small venue at feature level 2, and a back office's calls."""

import os
import subprocess

from store import call, code_of, main, need, new_id, wait_for, within  # noqa: F401

CONTROL = os.environ.get("CONTROL") == "1"
CASH = 1


def op(name, **fields):
    return {"op": name, **{key.rstrip("_"): value for key, value in fields.items()}}


def bond(asset, issuer, maturity, coupon_bps=600, frequency=12, **more):
    terms = {"cash": CASH, "issuer": issuer, "price": 1_000_000, "coupon_bps": coupon_bps, "frequency": frequency}
    return op("list_asset", asset=asset, symbol=f"B{asset}", kind="bond", maturity=maturity, **{**terms, **more})


def command(venue, *words, seconds=120):
    words = [venue.program, *words, "--cluster", venue.dir / "cluster.json"]
    return subprocess.run(list(map(str, words)), capture_output=True, text=True, timeout=seconds)


def submit(venue, broker, *txs):
    status, answer = venue.ask("/v1/transactions", broker, {"id": new_id(), "txs": list(txs)})
    need(status == 200, f"a request failed: {answer}")
    return answer["results"]


def must(venue, broker, *txs):
    """Gives the last sequence number."""
    results = submit(venue, broker, *txs)
    need(
        all(it["status"] == "ok" for it in results),
        f"not ok: {[it for it in zip(txs, results) if it[1]['status'] != 'ok'][:3]}",
    )
    return int(results[-1]["seq"])


def get(venue, path, broker=0, body=None):
    status, answer = venue.ask(path, broker, body)
    need(status == 200, f"{path} failed: {answer}")
    return answer


def balance(venue, account, asset=CASH):
    return int(get(venue, "/v1/query", 0, {"accounts": [account]})["accounts"][0]["balances"].get(str(asset), 0))


def begin(venue, date, settings=(), slot_ms=300, level=2):
    venue.flags += ["--posters", 1, "--ledgers", 1, "--brokers", 9]
    venue.up(settings, slot_ms)
    must(venue, 0, op("set_date", date=date), op("list_asset", asset=CASH, symbol="USD", kind="cash"))
    if level == 2:
        wait_for("feature level 2", lambda: command(venue, "activate", 2).returncode == 0)
