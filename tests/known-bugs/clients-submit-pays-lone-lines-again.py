"""An unnamed file that has lone lines of an earlier one, under a third of either, pays them again (promise 38).

A correct `submit` asks for a name, and still takes an unrelated file without one. CONTROL=1 makes them neighbours.
"""

from clients_scenes import CONTROL

from clients import main, transfer


def scene(venue):
    first = [transfer(1, 2, amount, by=1) for amount in range(1, 11)]
    second = [transfer(1, 3, amount, by=1) for amount in range(1, 11)]
    for place in (3, 4) if CONTROL else (3, 6):
        second[place] = first[place]
    venue.run("submit", venue.write("first", first)).check_returncode()
    venue.run("submit", venue.write("second", second))
    if (paid := venue.received(2)) != 55:
        return f"{paid} was paid, and not 55"


main(scene)
