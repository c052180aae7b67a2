"""The Rust client's query misses its own payment, once a gateway of the generation before a take-over has come
back.

A site with a gateway, a resolver and the executors hangs. `recover --take-over --folders current` loses nothing, so
the keys stay. A client pays at the new venue. The site wakes, and as the client's session reopens there, the other
generation's name makes it forget what it has seen. When the new gateway then pauses, a query gets the old venue's
balance. Python's client, beside it, never does.

Promises 71 and 10. A correct client gives the new balance, or fails. CONTROL=1 lets the site hang on.
KEELHAUL_RUST_DRIVER names a program that works the Rust client by the commands in
crates/cli/tests/clients/driver.rs.
"""

import json
import os
import shutil
import signal
import sys
import time

from more_scenes import CONTROL, NO_REWRITES, main, need, wait_healthy

from clients import Driver


def scenario(venue):
    rust = need(os.environ.get("KEELHAUL_RUST_DRIVER"), "KEELHAUL_RUST_DRIVER is not set")
    venue.begin(NO_REWRITES)
    old_gateway, site = venue.gateway, ["gateway-0", "resolver-0", *venue.named("executor")]
    for name in site:
        venue.kill(name)
        config = shutil.copy(venue.dir / "config" / f"{name}.toml", venue.work)
        venue.pids[name] = venue.spawn([venue.program, "node", "--config", config, "--data-dir", venue.work / name]).pid
        wait_healthy(venue, name)
    venue.pay()
    venue.settle()
    old_pids = [venue.pids.pop(name) for name in site]
    for pid in old_pids:
        os.kill(pid, signal.SIGSTOP)
    venue.kill(*venue.pids)
    venue.children[0].kill()
    venue.children[0].wait()
    status, report, errors = venue.recover("--confirm", "--take-over", "--folders", "current")
    need(status == 0 and report["may_have_lost"] == "nothing", f"recover failed, or voided the keys: {errors}")
    venue.up(NO_REWRITES)

    file = venue.work / "client.json"
    file.write_text(
        json.dumps({**json.loads((venue.dir / "cluster.json").read_text()), "gateways": [venue.gateway, old_gateway]})
    )
    commands = {"Rust": [rust], "Python": [sys.executable, "-B", "clients/python/tests/driver.py"]}
    clients = {name: Driver(venue, command, file) for name, command in commands.items()}
    need(
        all(it.ask("submit - 10 11 500").split()[0] in ("ok", "replayed") for it in clients.values()),
        "a payment failed",
    )
    [paid] = {it.ask("balance 11") for it in clients.values()}
    for pid in [] if CONTROL else old_pids:
        os.kill(pid, signal.SIGCONT)
    time.sleep(8)

    os.kill(venue.pids["gateway-0"], signal.SIGSTOP)
    queries = {name: it.send("balance 11") for name, it in clients.items()}
    time.sleep(2)
    os.kill(venue.pids["gateway-0"], signal.SIGCONT)
    answers = {name: it.get(timeout=30) for name, it in queries.items()}
    print(paid, answers)
    return [
        f"{name}'s client paid, read {paid}, and then read {it}"
        for name, it in answers.items()
        if it.isdigit() and it != paid
    ]


main(scenario)
