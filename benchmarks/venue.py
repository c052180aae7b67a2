"""A cluster on this machine with a workload's book in it, for the scripts here to measure and to mistreat."""

import argparse
import json
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from hashlib import sha256
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent
sys.path.append(str(REPOSITORY / "tests/launcher"))

from launcher import Cluster, call, require, wait_for  # noqa: E402

__all__ = ["call", "require", "wait_for"]

Json = dict[str, Any]
QUIET = ("--reads", 0, "--statements", 0, "--feeds", 0, "--list-assets", "false")
STAGES = ("anchored", "stored", "checked")
SAMPLED = ("executed", *STAGES)
LAG_PERIOD_SECONDS = 2
# Thousands of brokers take so long to connect, and a large workload to be drawn.
LEAD_SECONDS = 6

# Ending by an exception stops the venue.
signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))


def build(version: str, package: str = "keelhaul") -> str:
    """The path of a program, or of the package's beside it. A commit is built the first time, and kept in target/."""
    if Path(version).is_file():
        given = Path(version).resolve()
        return str(given if package == "keelhaul" else given.with_name(package))
    commit = subprocess.check_output(["git", "rev-parse", "--short", version], cwd=REPOSITORY, text=True).strip()
    program = REPOSITORY / "target/versions" / commit / package
    if not program.exists():
        program.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=program.parent) as folder:
            sources = subprocess.check_output(["git", "archive", commit], cwd=REPOSITORY)
            subprocess.run(["tar", "-x"], input=sources, cwd=folder, check=True)
            cargo = ["cargo", "build", "--release", "--package", package, "--target-dir", "target"]
            subprocess.run(cargo, cwd=folder, check=True)
            Path(folder, "target/release", package).rename(program)
    return str(program)


def parser_of(doc: str | None) -> argparse.ArgumentParser:
    return argparse.ArgumentParser(description=doc, formatter_class=argparse.RawDescriptionHelpFormatter)


def words(flags: str) -> list[object]:
    return [*shlex.split(flags)]


class Venue(Cluster):
    """The load always comes from `driver`, so that it is the same for every version."""

    def __init__(self, program: str, work: Path, driver: str | None = None, workload: Sequence[object] = ()) -> None:
        super().__init__(program, work)
        self.driver, self.workload = driver or program, workload
        self.start_seconds = self.command_seconds = 3600

    def command(self, name: str, *flags: object) -> list[str]:
        return [self.driver, name, "--cluster", str(self.dir / "cluster.json"), "--json", *map(str, flags)]

    def bench(self, *flags: object) -> Json:
        return json.loads(subprocess.check_output(self.command("bench", *self.workload, *flags)))

    def load_book(self) -> None:
        self.bench("--rate", 1, "--seconds", 1, "--shared-connections", *QUIET)

    def offer(self, flags: Sequence[object], act: Callable[[], Json], after_seconds: float) -> Json:
        """Acts some seconds into a load, and adds what that gives to the load's report."""
        start_at = int(time.time()) + LEAD_SECONDS
        with ThreadPoolExecutor() as pool:
            report = pool.submit(self.bench, "--skip-setup", "--start-at", start_at, *flags)
            time.sleep(start_at + after_seconds - time.time())
            seen = act()
            return report.result() | seen

    def status(self) -> Json:
        return json.loads(self.run("status", "--cluster", self.dir / "cluster.json", "--json").stdout or "{}")

    def await_stages(self, *stages: str) -> None:
        executed = int(self.status()["executed"])
        for stage in stages:
            wait_for(stage, lambda stage=stage: int(self.status().get(stage) or 0) >= executed, 3600, 1)

    def await_new_root(self) -> None:
        """A venue that has just started is busy with its state until it has hashed a batch."""
        self.bench("--rate", 1, "--seconds", 1, "--skip-setup", "--shared-connections", *QUIET)
        executed = int(self.status()["executed"])
        wait_for("a root", lambda: int((self.status().get("batch") or {}).get("last", 0)) >= executed, 3600, 0.5)

    def watch_lags(self, seconds: float) -> Json:
        """The most seconds by which each stage lagged, in the first half of that time and in the second.

        `anchored` moves once a slot, so a half that is shorter than two slots says little.
        """
        began, samples = time.time(), []
        while (now := time.time() - began) < seconds:
            samples.append((now, {name: int(seq) for name, seq in self.status().items() if name in SAMPLED}))
            time.sleep(LAG_PERIOD_SECONDS)
        lags = {stage: [0, 0] for stage in STAGES}
        for at, seen in samples:
            for stage in seen.keys() & STAGES:
                since = next((then for then, it in samples if it.get("executed", 0) > seen[stage]), at)
                half = at > seconds / 2
                lags[stage][half] = max(lags[stage][half], round(at - since))
        return {"lags": lags}

    def clerks_total(self, name: str) -> int:
        return round(sum(self.metric(clerk, f"clerk_{name}_total") for clerk in self.named("clerk")))


@contextmanager
def scratch() -> Iterator[Path]:
    with tempfile.TemporaryDirectory() as folder:
        yield Path(folder)


@contextmanager
def from_kept_book(
    books: Path, program: str, driver: str, up_flags: Sequence[object], workload: Sequence[object]
) -> Iterator[Venue]:
    """A venue that holds the book and nothing more, on a copy of the folder in which it was first loaded."""
    name = sha256(repr([program, *up_flags, *workload]).encode()).hexdigest()[:8]
    work = books.resolve() / f"{workload[1]}-{name}"
    venue, kept = Venue(program, work, driver, workload), work / "kept"
    shutil.rmtree(venue.dir, ignore_errors=True)
    if not kept.exists():
        print(f"loading the book into {work}", file=sys.stderr)
        work.mkdir(parents=True, exist_ok=True)
        with venue:
            venue.launch(*up_flags)
            venue.load_book()
            venue.await_stages(*STAGES)
        venue.dir.rename(kept)
    subprocess.run(["cp", "--archive", "--reflink=auto", kept, venue.dir], check=True)
    # Otherwise the copy would go to the disk while the venue is timed.
    subprocess.run(["sync", "--file-system", venue.dir], check=True)
    try:
        with venue:
            venue.launch()
            venue.wait_healthy(seconds=600)
            venue.await_new_root()
            yield venue
    finally:
        shutil.rmtree(venue.dir)
