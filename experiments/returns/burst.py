#!/usr/bin/env python3
"""Takes nodes away during `national`'s burst on this machine, brings them back, and prints what each second was like.

    experiments/returns/burst.py PROGRAM --rate 200000 --logs FILE 'kill resolver-0 2 25' 'pause executor-1 3 6'

A step is `kill`, `pause` or `cut`, a node, for how many seconds it is away, and for how many the load then goes on.
The file gets all nodes' logs, and what the resolvers counted in each quarter of a second.
"""

import re
import sys
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from signal import SIGCONT, SIGSTOP

sys.path.append(str(Path(__file__).resolve().parents[2] / "benchmarks"))

from figures import Json, in_brief, latencies, say  # noqa: E402
from venue import REPOSITORY, Venue, build, call, from_kept_book, parser_of  # noqa: E402

WARM_UP_SECONDS, CALM_SECONDS, SAMPLE_SECONDS = 3, 2, 0.25
COUNTED = (
    "transactions chunks peer_chunks chunks_hedged chunks_abandoned dispatched dispatch_leads traces_validated "
    "rules_unspeculated reruns_balance log_hedges objections"
).split()
Line = tuple[float, str]


def logged(name: str, text: str, began: float) -> Iterable[Line]:
    for hours, minutes, seconds, rest in re.findall(r"(?m)^[\d-]+T(\d+):(\d+):([\d.]+)Z.*?: (.*)", text):
        yield int(hours) * 3600 + int(minutes) * 60 + float(seconds) - began % 86400, f"{name} {rest[:260]}"


def write_lines(path: str, title: str, lines: list[Line]) -> None:
    with open(path, "a") as logs:
        print(f"== {title}", *(f"{at:7.3f} {line}" for at, line in sorted(lines)), sep="\n", file=logs)


def print_seconds(title: str, report: Json) -> None:
    say(title, in_brief(report))
    say("    reads", latencies(report["reads"]) | {"why": report["reads"].get("misses")})
    print("   ", *(f"{it['p50_ms']:.0f}/{it['p99_ms']:.0f}/{it['max_ms']:.0f}" for it in report["series"]), flush=True)


def sample(venue: Venue, name: str, began: float, seconds: float) -> list[Line]:
    lines = []
    before: dict[str, float] = {}
    while time.time() < began + seconds:
        text = str(call(venue.nodes[name]["url"], "/metrics", trust=venue.trust)[1])
        seen = {key: float(value) for key, value in re.findall(rf'(?m)^keelhaul_(\w+){{node="{name}".* (\S+)$', text)}
        new = (f"{it}={seen.get(f'{it}_total', 0) - before.get(f'{it}_total', 0):.0f}" for it in COUNTED)
        held = (f"{it}={seen.get(it, 0):.0f}" for it in ("executed_seq", "sequenced_seq", "executors_usable"))
        lines.append((time.time() - began, " ".join([name, "#", *held, *(it for it in new if it[-2:] != "=0")])))
        before = seen
        time.sleep(SAMPLE_SECONDS)
    return lines


def set_away(venue: Venue, verb: str, who: str, is_away: bool) -> None:
    if verb == "kill":
        (venue.kill if is_away else venue.start)(who)
    elif verb == "pause":
        venue.signal(who, SIGSTOP if is_away else SIGCONT)
    else:
        venue.cut([it for other in venue.nodes if is_away and other != who for it in ((who, other), (other, who))])


def step(venue: Venue, load: list[object], verb: str, who: str, away: int, after: int) -> list[Line]:
    sizes = {name: len(venue.log_file(name).read_text()) for name in venue.nodes}
    seconds = CALM_SECONDS + away + after
    lines: list[Line] = []

    def act() -> Json:
        began = time.time()
        with ThreadPoolExecutor() as pool:
            samples = [pool.submit(sample, venue, name, began, seconds) for name in venue.named("resolver")]
            for is_away, pause in (True, CALM_SECONDS), (False, away):
                time.sleep(pause)
                set_away(venue, verb, who, is_away)
            lines.extend(line for it in samples for line in it.result())
        return {"began": began}

    report = venue.offer([*load, "--seconds", seconds, "--warm-up", WARM_UP_SECONDS], act, WARM_UP_SECONDS)
    print_seconds(f"{verb} {who} from {CALM_SECONDS} s for {away}", report)
    for name, size in sizes.items():
        lines.extend(logged(name, venue.log_file(name).read_text()[size:], report["began"]))
    return lines


def main() -> None:
    parser = parser_of(__doc__)
    parser.add_argument("program", type=build)
    parser.add_argument("steps", nargs="+")
    for name, default in ("accounts", 30_000_000), ("brokers", 3000), ("rate", 200_000):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--books", type=Path, default=REPOSITORY / "target/books")
    parser.add_argument("--logs", default="/dev/null")
    flags = parser.parse_args()
    workload = ["--workload", "national", "--accounts", flags.accounts, "--brokers", flags.brokers, "--seed", 1]
    up_flags = ["--tls", "--brokers", flags.brokers]
    with from_kept_book(flags.books, flags.program, flags.program, up_flags, workload) as venue:
        for text in flags.steps:
            verb, who, away, after = text.split()
            lines = step(venue, ["--rate", flags.rate], verb, who, int(away), int(after))
            write_lines(flags.logs, text, lines)


if __name__ == "__main__":
    main()
