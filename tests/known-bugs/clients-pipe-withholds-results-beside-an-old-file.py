#!/usr/bin/env python3
"""A rerun of `submit` on a pipe writes no result while `--results` names a longer file of another stream.

A writer that waits for each result then waits for ever. That takes a first run with another file of
results, as on another machine, and yesterday's file here. With CONTROL=1 there is no old file.
"""

import json
import subprocess

from launcher import within
from scene import CASH, CONTROL, main, transfer


def scenario(venue):
    venue.launch("--executors", 2)
    venue.fund()
    line, results = json.dumps(transfer(10, 11, CASH, 1) | {"by": 1}) + "\n", venue.work / "results.txt"
    words = [venue.program, "submit", "/dev/stdin", "--as", "1", "--cluster", venue.dir / "cluster.json", "--stream"]
    if not CONTROL:
        subprocess.run([*words, "monday", "--results", results], input=line * 100, text=True, check=True)
    subprocess.run([*words, "tuesday"], input=line * 3, text=True, check=True)
    first = venue.get("/v1/streams/tuesday/1", 1)
    seq = (first.get("entries") or [first.get("entry", first)])[0]["seq"]
    run = venue.spawn([*words, "tuesday", "--results", results], stdin=subprocess.PIPE, text=True)
    run.stdin.write(line)
    run.stdin.flush()
    if not within(15, lambda: results.exists() and results.read_text().startswith(f"{seq} ")):
        return f"after 15 s the file still begins with Monday's {results.read_text()[:8]!r}, and not with {seq}"


main(scenario)
