"""A run stops near its end, and is completed with another last line. Unnamed files are then still refused.

A correct `submit` takes the next file. With CONTROL=1 the last line stays as it was.
"""

from clients_scenes import CONTROL

from clients import main, transfer


def scene(venue):
    lines = [transfer(1, 2, amount, by=1) for amount in range(1, 101)]
    venue.run("submit", venue.write("file", lines), "--stream", "day", "--results", "/dev/full")
    lines = lines if CONTROL else [*lines[:-1], transfer(1, 2, 500, by=1)]
    venue.run("submit", venue.write("file", lines), "--stream", "day").check_returncode()
    new = venue.run("submit", venue.write("new", [transfer(1, 3, 1, by=1)]))
    if new.returncode:
        return f"a new file is refused: {new.stderr.splitlines()[-1]}"


main(scene)
