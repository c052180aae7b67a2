#!/usr/bin/env python3
"""Offers plain calls to one gateway under TLS, on cores of its own, and prints what became of them.

    experiments/port-scheduler/compare.py PROGRAM --cores 1 'protocol=grpc depth=5' 'protocol=h1 depth=5 pool=5'
"""

import argparse
import json
import os
import subprocess
import sys
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parents[1] / "benchmarks"))
from venue import Venue, build  # noqa: E402

BROKERS = 200


def fund(venue: Venue) -> None:
    """Gives the load the accounts, keys and certificate that it expects."""
    txs: list[dict[str, object]] = [{"op": "list_asset", "asset": 1, "symbol": "USD", "kind": "cash"}]
    for broker in range(1, BROKERS + 1):
        txs.append({"op": "open_accounts", "first": 10 * broker, "count": 2, "broker": broker})
        txs.append({"op": "issue", "asset": 1, "first": 10 * broker, "amount": 10**12})
    setup = venue.dir / "setup.jsonl"
    setup.write_text("".join(json.dumps({**tx, "by": 0}) + "\n" for tx in txs))
    command = [venue.program, "submit", "--cluster", venue.manifest, setup, "--stream", "set-up"]
    subprocess.run(command, check=True, capture_output=True)
    (venue.dir / "keys.txt").write_text("\n".join(venue.cluster["keys"][str(it)] for it in range(BROKERS + 1)))
    (venue.dir / "ca.pem").write_text(venue.cluster["gateway_ca"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", help="a program or a commit")
    parser.add_argument("--cores", type=int, default=1, help="for the gateway, and as many for the load")
    parser.add_argument("loads", nargs="+", help="the arguments of each run of the load")
    flags = parser.parse_intermixed_args()
    program, count, cores = build(flags.program), flags.cores, sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[count:-count])
    with Venue(program, program, ["--gateways", 1, "--executors", 2, "--tls"], []) as venue:
        fund(venue)
        [gateway] = venue.of("gateway")
        venue.stop_node(gateway)
        os.sched_setaffinity(0, cores[:count])
        gateway["pid"] = venue.spawn(*gateway["command"], stderr=subprocess.DEVNULL).pid
        time.sleep(1)
        os.sched_setaffinity(0, cores[-count:])
        command = [str(HERE / "target/release/plain-load"), "tls=true", f"lanes={count}", f"pid={gateway['pid']}"]
        command.append(f"port={gateway['url'].rpartition(':')[2]}")
        for load in flags.loads:
            subprocess.run([*command, *load.split()], cwd=venue.dir, check=True)


if __name__ == "__main__":
    main()
