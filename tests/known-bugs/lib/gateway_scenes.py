"""What the scripts gateway-*.py share: a small market, and a broker that pays in the background."""

import collections
import contextlib
import multiprocessing
import os
import threading
import time
from pathlib import Path

from gateway import call, code, new_id

IS_CONTROL = bool(os.environ.get("CONTROL"))


def open_market(venue, brokers):
    """Broker B gets the accounts 100 B and 100 B + 1, with cash, which is asset 1, and a fund, which is asset 2."""
    firsts = {broker: 100 * broker for broker in range(1, brokers + 1)}
    venue.submit(
        [{"op": "open_accounts", "first": first, "count": 2, "broker": broker} for broker, first in firsts.items()]
        + [
            {"op": "list_asset", "asset": 1, "symbol": "USD", "kind": "cash"},
            {
                "op": "list_asset",
                "asset": 2,
                "symbol": "F",
                "kind": "fund",
                "cash": 1,
                "issuer": 100,
                "price": 10**6,
                "fee_bps": 10,
            },
        ]
        + [
            {"op": "issue", "asset": asset, "first": first, "count": 2, "amount": 10**12}
            for asset in (1, 2)
            for first in firsts.values()
        ]
    )


def peak_mib(venue, name):
    return int(Path(f"/proc/{venue.nodes[name]['pid']}/status").read_text().partition("VmHWM:")[2].split()[0]) // 1024


def _pay(url, key, account, stop, report):
    outcomes, waits, threads = collections.Counter(), [], []

    def pay_once():
        began, tx = time.monotonic(), {"op": "transfer", "from": account, "to": account + 1, "asset": 1, "amount": 1}
        status, answer = call(url, "/v1/transactions", key, {"id": new_id(), "txs": [tx]}, timeout=30)
        outcomes["ok" if status == 200 else code(answer) or "no answer"] += 1
        waits.append(time.monotonic() - began)

    while not stop.wait(0.05):
        threads.append(threading.Thread(target=pay_once))
        threads[-1].start()
    for thread in threads:
        thread.join()
    report.put({"outcomes": dict(outcomes), "failed": len(waits) - outcomes["ok"], "longest": round(max(waits), 2)})


@contextlib.contextmanager
def payments(venue, broker, gateway=0):
    """Has a broker make 20 transfers a second. Afterwards, what this gave has their `outcomes`, how many `failed`,
    and the `longest` wait.
    """
    context = multiprocessing.get_context("fork")
    stop, report, seen = context.Event(), context.Queue(), {}
    process = context.Process(
        target=_pay, args=(venue.gateways[gateway], venue.keys[broker], 100 * broker, stop, report)
    )
    process.start()
    try:
        time.sleep(2)
        yield seen
        time.sleep(1)
    finally:
        stop.set()
        seen.update(report.get())
        process.join()


def cut(venue, side, others):
    """Cuts every link between two lists of nodes, by the setting `faults.cuts`."""
    cuts = ", ".join(
        f'{{ from = "{a}", to = "{b}" }}' for one in side for other in others for a, b in ((one, other), (other, one))
    )
    for name in [*side, *others]:
        config, draft = venue.dir / "config" / f"{name}.toml", venue.dir / "draft.toml"
        draft.write_text(config.read_text().split("\n[faults]")[0] + f"\n[faults]\ncuts = [{cuts}]\n")
        draft.replace(config)
