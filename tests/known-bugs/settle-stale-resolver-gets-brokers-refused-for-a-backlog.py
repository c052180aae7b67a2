"""gateway-0 and resolver-0 cannot hear the archives, which run and settle.

A correct gateway says `settlement_backlog` only when the backlog is full (promise 13).
With CONTROL=1 the resolver keeps its links.
"""

import random
import time

from hosts import main
from launcher import code_of, within
from scene import CASH, CONTROL, transfer


def scenario(v):
    def is_refused():
        payments = [transfer(10, 11, CASH, random.randrange(1, 1 << 30)) for _ in range(100)]
        v.submit(1, payments, 1)
        return code_of(v.pay()) == "settlement_backlog"

    v.begin_alone(None, "--set", "gateway.backlog_budget_bytes=200000", slot_ms=800)
    v.fund()
    time.sleep(4)
    deaf = ["gateway-0"] + ["resolver-0"] * (not CONTROL)
    v.cut([(archive, name) for archive in v.named("archive") for name in deaf])
    for name in v.pids:
        home = v.home(v.host_of(name))
        (home / "draft").write_bytes(v.config(name).read_bytes())
        (home / "draft").replace(home / f"{name}.toml")
    refused = within(70, is_refused, 0.08)
    backlog = int(v.get("/v1/status", gateway=1)["backlog_bytes"])
    if refused and backlog < 100_000:
        return f"gateway-0 refuses with settlement_backlog, and gateway-1 shows a backlog of {backlog} bytes"


main(scenario)
