#!/usr/bin/env python3
"""Offers one system rising rates of uneven cash transfers, on three pinned groups of cores, until it falls behind.

    benchmarks/peers.py keelhaul target/release/keelhaul
    benchmarks/peers.py aeron
    benchmarks/peers.py tigerbeetle SERVER LOAD

The same seed gives each the same transfers, which are sent once a millisecond. The READMEs of experiments/aeron and
experiments/tigerbeetle say what those need, and what each system does that the others do not.
benchmarks/plot.py draws what this prints.
"""

import argparse
import json
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from figures import Json, in_brief, say
from machines import SMALL_FLAGS, Machine, PinnedVenue, on, small_cluster
from venue import REPOSITORY, build, parser_of, wait_for

# Offers a file of transfers at a rate for some seconds.
Offer = Callable[[Path, int, int], Json]
HOST = "127.0.0.1"


def report(file: Path, *command: object) -> Json:
    with file.open() as transfers:
        return json.loads(subprocess.check_output(list(map(str, command)), stdin=transfers).splitlines()[-1])


@contextmanager
def serving(machines: list[Machine], commands: list[list[object]], log: Path) -> Iterator[None]:
    with ExitStack() as servers, log.open("a") as output:
        for machine, command in zip(machines, commands):
            with on(machine):
                server = subprocess.Popen(list(map(str, command)), stdout=output, stderr=output)
            servers.enter_context(server)
            servers.callback(server.kill)
        yield


@contextmanager
def keelhaul(flags: argparse.Namespace, machines: list[Machine], folder: Path) -> Iterator[Offer]:
    program, load = build(flags.programs[0]), ["--reads", 0, "--tick-ms", 1, *["--check"] * flags.check]
    # The first version always shared them.
    if "--shared-connections" in subprocess.check_output([program, "bench", "--help"], text=True):
        load.append("--shared-connections")
    with PinnedVenue(machines, program, folder, None, load) as venue:
        venue.launch(*SMALL_FLAGS)
        yield lambda file, rate, seconds: venue.bench("--file", file, "--rate", rate, "--seconds", seconds)


@contextmanager
def tigerbeetle(flags: argparse.Namespace, machines: list[Machine], folder: Path) -> Iterator[Offer]:
    server, load = flags.programs
    addresses, files = ",".join(f"{HOST}:{3001 + n}" for n in range(3)), [folder / f"{n}.data" for n in range(3)]
    for n, data in enumerate(files):
        shape = ["--cluster=0", f"--replica={n}", "--replica-count=3"]
        subprocess.run([server, "format", *shape, data], check=True, capture_output=True)
    caches = ["--cache-grid=3GiB", "--experimental", "--cache-accounts=512MiB"]
    commands = [[server, "start", f"--addresses={addresses}", *caches, data] for data in files]
    with serving(machines, commands, folder / "log"):
        yield lambda file, rate, seconds: report(file, load, "-t", 1, "-s", flags.sessions, addresses, rate, seconds)


@contextmanager
def aeron(_flags: argparse.Namespace, machines: list[Machine], folder: Path) -> Iterator[Offer]:
    run, hosts, log = REPOSITORY / "experiments/aeron/run", ",".join([HOST] * 3), folder / "log"
    with serving(machines, [[run, "Member", n, hosts, folder, 2000] for n in range(3)], log):
        wait_for("a leader", lambda: "LEADER" in log.read_text(), 60)
        yield lambda file, rate, seconds: report(file, run, "Load", hosts, HOST, rate, seconds, 1)


def main() -> None:
    systems = {"keelhaul": keelhaul, "tigerbeetle": tigerbeetle, "aeron": aeron}
    parser = parser_of(__doc__)
    parser.add_argument("system", choices=systems)
    parser.add_argument("programs", nargs="*")
    parser.add_argument("--cores", type=int, default=4, help="of each of the three machines")
    parser.add_argument("--accounts", type=int, default=3_000_000)
    parser.add_argument("--rates", type=int, nargs="+", default=[80_000, 250_000, 500_000, 1_000_000, 2_000_000])
    parser.add_argument("--seconds", type=int, default=6)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--sessions", type=int, default=1, help="TigerBeetle's")
    parser.add_argument("--check", action="store_true", help="hold Keelhaul to serial execution after each rate")
    flags = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        maker, file = Path(name, "transfers"), Path(name, "transfers.jsonl")
        subprocess.check_call(["cc", "-O2", "-o", maker, REPOSITORY / "experiments/tigerbeetle/transfers.c", "-lm"])

        def transfers(count: int, seed: int) -> Path:
            with file.open("w") as output:
                subprocess.check_call([maker, str(flags.accounts), str(count), "0.9", str(seed)], stdout=output)
            # Otherwise the file would go to the disk while the system is timed.
            subprocess.check_call(["sync", file])
            return file

        with systems[flags.system](flags, small_cluster(flags.cores), Path(name)) as offer:
            offer(transfers(20_000, flags.seed), 10_000, 2)
            for rate in flags.rates:
                seen = offer(transfers(rate * flags.seconds, flags.seed + rate), rate, flags.seconds)
                say(str(rate), in_brief(seen) | {it: seen[it] for it in ("not_ok", "sustained_rate") if seen.get(it)})
                if seen.get("refused") or seen["unknown"] or seen["p50_ms"] > 500:
                    break


if __name__ == "__main__":
    main()
