"""A second, equal file of the same day pays nothing, and `submit` exits with 0.

A correct `submit` pays it or asks for a name, and still lets any rerun succeed. With CONTROL=1 the second has a name.
"""

from clients_scenes import CONTROL

from clients import main, transfer


def scene(venue):
    lines = [transfer(1, 2, 5, by=1)]
    venue.run("submit", venue.write("morning", lines)).check_returncode()
    second = venue.run("submit", venue.write("noon", lines), *(["--stream", "noon"] if CONTROL else []))
    if second.returncode == 0 and venue.received(2) != 10:
        return "the second file was not paid, and the exit was 0"


main(scene)
