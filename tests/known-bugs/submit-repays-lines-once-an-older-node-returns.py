"""`submit` pays an earlier file's lines again, if a resolver of 0.5.0 that was down at its start takes over.

That resolver is the last node to upgrade, which is not the documented order. It is down as `submit` reads its status,
so all nodes seem new (`is_understood`). It returns, and the upgraded one dies. The older one then lists no earlier
file. The command is paused meanwhile, which only widens the window.

Promises 38 and 205. With CONTROL=1 the older node is back first. KEELHAUL_0_5 must name the program of 0.5.0.
"""

import json
import os
import signal
import subprocess
import threading

from promises import PAYMENT, main, wait_for

from clients import Proxy

ROLE = os.environ.get("ROLE", "resolver")


def scenario(venue):
    new, venue.program = venue.program, os.environ["KEELHAUL_0_5"]
    venue.begin("--executors", 1, "--posters", 1, "--ledgers", 1)
    *upgraded, older = venue.named(ROLE)
    names = [name for name in venue.nodes if name != older]
    for name in sorted(names, key=lambda it: it.startswith("gateway")):
        venue.kill(name)
        venue.nodes[name]["command"][0] = new
        venue.start(name)
        wait_for("health", lambda name=name: venue.health(name)[0] == 200)
    proxies, cluster = [Proxy(url) for url in venue.gateways], venue.folder / "proxied.json"
    manifest = json.loads((venue.dir / "cluster.json").read_text())
    cluster.write_text(json.dumps({**manifest, "gateways": [it.url for it in proxies]}))

    def submit(name, amounts):
        file = venue.folder / name
        file.write_text("".join(json.dumps({**PAYMENT, "by": 1, "amount": it}) + "\n" for it in amounts))
        return subprocess.Popen([new, "submit", file, "--as", "1", "--cluster", cluster])

    def is_up():
        return any(it["name"] == older and it["up"] for it in venue.status()["nodes"])

    def bring_back():
        venue.start(older)
        wait_for("its return", lambda: venue.health(older)[0] == 200 and is_up())

    once, has_status = threading.Lock(), threading.Event()

    def pause(data):
        if b"resolver" in data:
            has_status.set()
        elif has_status.is_set() and len(data) > 40 and once.acquire(blocking=False):
            run.send_signal(signal.SIGSTOP)

    assert submit("urgent", range(100, 200)).wait() == 0
    venue.kill(older)
    wait_for("its absence", lambda: not is_up())
    if os.environ.get("CONTROL") == "1":
        bring_back()
    for proxy in proxies:
        proxy.on_answer = pause
    run = submit("all", range(90, 210))
    venue.children.append(run)
    wait_for("the status", once.locked)
    bring_back()
    venue.kill(*upgraded)
    run.send_signal(signal.SIGCONT)
    status = run.wait(60)
    entries = venue.call("/v1/log?from=1&limit=1000", broker=0)[1]["entries"]
    paid = [it["tx"]["amount"] for it in entries if it["tx"]["op"] == "transfer" and it["status"] == "ok"]
    twice = len(paid) - len(set(paid))
    return twice and f"{twice} of the earlier file's 100 lines were paid twice, and the exit status was {status}"


main(scenario)
