"""`open-day` hangs without a word while its gateway still runs 2b2a973a, also in a preview that needs no level 3.

opening-a-day.md: it exits with 1 if it failed. That gateway has no `/v1/coupons`, and the command goes on waiting.

A correct system ends, and says that a later release is needed. KEELHAUL_2B2A973A names the older program, which is
otherwise `keelhaul-2b2a973a` beside KEELHAUL_0_4. CONTROL=1 runs the venue on the program under test.
"""

import os
import subprocess
from pathlib import Path

from books_scenes import CONTROL, begin, bond, command, main, must, need, op


def scenario(venue):
    new = venue.program
    if not CONTROL:
        beside = Path(os.environ.get("KEELHAUL_0_4", new)).with_name("keelhaul-2b2a973a")
        venue.program = Path(os.environ.get("KEELHAUL_2B2A973A", beside))
        need(venue.program.exists(), "KEELHAUL_2B2A973A must name the older program")
    begin(venue, "2027-03-05")
    must(venue, 0, op("open_accounts", first=30, broker=3), bond(5, 30, "2030-03-08"))
    venue.program = new
    try:
        command(venue, "open-day", "2027-03-08", seconds=40)
    except subprocess.TimeoutExpired as late:
        return ["open-day has neither ended nor said anything in 40 s"] * (not late.stdout and not late.stderr)
    return []


main(scenario)
