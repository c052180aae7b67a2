#!/usr/bin/env python3
"""Takes steps of benchmarks/steps.py with some programs in turn, each time on a fresh copy of `national`'s loaded book.

    experiments/scheduling/returns.py --programs OLD NEW -- 'kill 250000 24 executor-0, busy 100000 9 4'

Steps that commas join share a venue. After each it prints what the nodes have logged of loading and of trouble.
"""

import re
import shlex
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "benchmarks"))

from figures import say  # noqa: E402
from steps import Steps  # noqa: E402
from venue import REPOSITORY, build, from_kept_book, parser_of  # noqa: E402

NOTABLE = re.compile("WARN(?!.*closed an HTTP)|ERROR|load|caught up|keeps up|started|slowest")


def main() -> None:
    parser = parser_of(__doc__)
    parser.add_argument("groups", nargs="+")
    parser.add_argument("--programs", nargs="+", type=build, required=True, help="the last makes the load")
    parser.add_argument("--accounts", type=int, default=30_000_000)
    parser.add_argument("--brokers", type=int, default=3000)
    parser.add_argument("--books", type=Path, default=REPOSITORY / "target/books")
    flags = parser.parse_args()
    workload = ["--workload", "national", "--accounts", flags.accounts, "--brokers", flags.brokers, "--seed", 1]
    up_flags = ["--tls", "--brokers", flags.brokers]
    for turn, group in enumerate(flags.groups):
        for program in flags.programs[:: -1 if turn % 2 else 1]:
            with from_kept_book(flags.books, program, flags.programs[-1], up_flags, workload) as venue:
                for number, step in enumerate(group.split(",")):
                    logs = {name: venue.log_file(name).read_text() for name in venue.nodes}
                    verb, *arguments = shlex.split(step)
                    seen = getattr(Steps(venue), verb)(*arguments, "--traffic-seed", str(100 * turn + number + 2))
                    say(f"{program} {step.strip()}", seen)
                    for name, before in logs.items():
                        lines = filter(NOTABLE.search, venue.log_file(name).read_text()[len(before) :].splitlines())
                        for line in [*lines][:30]:
                            print(f"    {name} {line[11:23]} {line.partition(': ')[2][:220]}")


if __name__ == "__main__":
    main()
