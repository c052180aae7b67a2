"""`keelhaul attack` floods gateways that serve hundreds of brokers, and so take huge pages."""

import json
import random
import re
from pathlib import Path

from brokers import Brokers
from venue import Venue, require

FLOODS = ("flood", "small-bodies", "empty-parts", "empty-submissions", "out-of-order", "unread-answers", "crowd")
BROKERS = 600
# As in `answers_never_read`. One broker's budgets and the strangers' come to 700 MiB.
PEAK_MIB_MAX = 1024


def mebibytes(pid: int, file: str, name: str) -> int:
    return int(re.search(rf"(?m)^{name}:\s+(\d+)", Path(f"/proc/{pid}/{file}").read_text())[1]) >> 10


def floods_among_many_brokers(venue: Venue, brokers: Brokers, chance: random.Random) -> None:
    venue.up_flags = ["--brokers", BROKERS + 10]
    venue.up()
    honest = ["--workload=plain", "--accounts=20000", f"--brokers={BROKERS}", "--reads=50"]
    for flood in FLOODS:
        flags = ["--cluster", venue.dir / "cluster.json", "--rate=2000", "--seconds=8", "--json", flood]
        report = json.loads(venue.succeed("attack", *flags, "--", *honest))
        for name in venue.named("gateway"):
            require(venue.is_up(name), f"{name} died of {flood}")
            pid = venue.pids[name]
            peak, huge = mebibytes(pid, "status", "VmHWM"), mebibytes(pid, "smaps_rollup", "AnonHugePages")
            venue.note(f"after {flood}, {name} has peaked at {peak} MiB, and has {huge} MiB of huge pages")
            require(peak < PEAK_MIB_MAX, f"{flood} took {name} to {peak} MiB: {report}")
    statuses = [Path(f"/proc/{venue.pids[name]}/status").read_text() for name in venue.named("gateway")]
    require(all(re.search(r"THP_enabled:\s+1", it) for it in statuses), "too few brokers reached a gateway")
    venue.wait_healthy()


SCENARIOS = [floods_among_many_brokers]
