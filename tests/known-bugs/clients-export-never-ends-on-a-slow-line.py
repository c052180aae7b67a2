"""Over a sound line of 10 Mbit/s, `export legs` can never succeed, and says that no gateway answers (promises 47
and 73).

It asks for 32,768 entries at a time, allows a page 5.5 s however steadily it is arriving, and after 1.5 s asks the
next gateway for it too, over the same line. A correct command writes the file, which is about 10 s of traffic. With
CONTROL=1 the line has 100 Mbit/s.
"""

from clients_scenes import CONTROL, slow_line

from clients import SetUp, main, transfer


def scene(venue):
    done = venue.run("submit", venue.write("day.jsonl", [transfer(1, 2, 1 + it, by=1) for it in range(40_000)]))
    if done.returncode != 0:
        raise SetUp(done.stderr)
    office = venue.cluster_file("office.json", slow_line(venue.gateways, 100 if CONTROL else 10))
    done = venue.run("export", "legs", venue.folder / "legs", "--as", 1, "--timeout", 40, cluster=office)
    if done.returncode != 0:
        return f"40,000 transfers' legs cannot be exported: {done.stderr.strip()}"


main(scene)
