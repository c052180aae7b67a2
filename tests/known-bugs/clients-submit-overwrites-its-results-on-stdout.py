"""`submit --results /dev/stdout > FILE` exits with 0, but its summary overwrites the first results (promise 203).

A correct system leaves every line's result in FILE, or fails. With CONTROL=1 standard output is a pipe.
"""

import re
import subprocess

from clients_scenes import CONTROL

from clients import SetUp, main, transfer


def scene(venue):
    file, out = venue.write("pay.jsonl", [transfer(1, 2, 1, by=1)] * 12), venue.folder / "out"
    words = [venue.program, "submit", file, "--as", "1", "--cluster", venue.file, "--results", "/dev/stdout"]
    with open(out, "w") as sink:
        done = subprocess.run(words, stdout=subprocess.PIPE if CONTROL else sink, text=True, timeout=60)
    if done.returncode != 0 and venue.received(2) == 0 and not CONTROL:
        return None
    if venue.received(2) != 12:
        raise SetUp("the file was not applied")
    found = re.findall(r"(?m)^\d+ ok 1$", done.stdout or out.read_text())
    if len(found) != 12:
        return f"exit {done.returncode}, 12 lines were paid, and the file has {len(found)} results"


main(scene)
