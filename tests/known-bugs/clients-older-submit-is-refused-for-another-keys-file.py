"""An older `submit` with the venue's key is refused for a file that shares only its path and name with a broker's.

A correct venue takes it. The script needs KEELHAUL_0_4. With CONTROL=1 the paths differ.
"""

import json
import os

from clients_scenes import CONTROL

from clients import SetUp, main, transfer


def scene(venue):
    venue.program = os.environ.get("KEELHAUL_0_4")
    if not venue.program:
        raise SetUp("KEELHAUL_0_4 is not set")
    venue.file = venue.folder / "older.json"
    venue.file.write_text(json.dumps(venue.cluster | {"nodes": []}))
    brokers = venue.write("file", [transfer(1, 2, 5, by=1)])
    venue.run("submit", brokers, "--stream", "day", "--as", 1).check_returncode()
    venues = venue.write("other" if CONTROL else "file", [transfer(1, 3, 7, by=by) for by in (0, 1)])
    if (done := venue.run("submit", venues, "--stream", "day")).returncode:
        return f"another file is refused: {done.stderr.strip()}"


main(scene)
