"""A broker's unnamed file pays again the last line of a file that the venue's key sent under a name.

A broker's log does not show where the venue's files begin and end. With CONTROL=1 the broker's key sends all.
"""

from clients_scenes import CONTROL

from clients import main, transfer


def scene(venue):
    def lines(taker, amounts):
        return [transfer(1, taker, amount, by=1) for amount in amounts]

    for number, file in enumerate([lines(3, range(1, 50)), lines(5, range(1, 20)) + lines(2, [6])]):
        venue.run("submit", venue.write("file", file), "--as", int(CONTROL), "--stream", number).check_returncode()
    venue.run("submit", venue.write("file", lines(4, range(1, 18)) + lines(2, [6])), "--as", 1)
    if (paid := venue.received(2)) > 6:
        return f"{paid} was paid, and not 6"


main(scene)
