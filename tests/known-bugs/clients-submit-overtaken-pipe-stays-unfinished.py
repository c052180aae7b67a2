"""A file and two pipes of it are sent at once. All is applied, but a pipe leaves its run open.

A correct `submit` leaves no run unfinished. With CONTROL=1 all three are pipes.
"""

import subprocess

from clients_scenes import CONTROL

from clients import main, transfer


def scene(venue):
    file = venue.write("file", [transfer(7, 8, 1, by=1)] * 3000)
    for turn in range(1, 25):
        words = ["sh", "-c", 'cat "$0" | "$@"', file, venue.program, "submit", "--cluster", venue.file]
        sources = ["/dev/stdin" if CONTROL else file, "/dev/stdin", "/dev/stdin"]
        runs = [subprocess.Popen([*words, it, "--stream", f"day-{turn}"]) for it in sources]
        statuses = [it.wait() for it in runs]
        if (new := venue.run("submit", venue.write("new", [transfer(1, 2, turn, by=1)]))).returncode:
            return f"in turn {turn}, after the exit statuses {statuses}: {new.stderr}"


main(scene)
