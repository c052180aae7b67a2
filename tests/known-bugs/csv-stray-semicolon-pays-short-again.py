#!/usr/bin/env python3
"""`12;50.00`, a stray delimiter in 1250.00, pays 12.00 with exit code 0 under `--strict`.

The reader does not look for a spill in a row of the header's length between semicolons or tabs. But a row that
leaves out its memo has that length once it spills. The manual lists this as damage that cannot be noticed, yet it
was noticed, and still is between commas. A file is read only if it can mean just one thing. With CONTROL=1 the
delimiter is a comma.
"""

from scene import CONTROL, main, op, require

TEXT = "op,from,to,asset,amount,reference,memo\ntransfer,10,20,EUR,12,50.00,INV-17\n"


def submit(venue, name, text):
    """The run, and the amounts that it paid."""
    file, results = venue.work / f"{name}.csv", venue.work / f"{name}-results.csv"
    file.write_text(text)
    options = "--as", 1, "--strict", "--results", results, "--cluster", venue.dir / "cluster.json"
    done = venue.run("submit", file, "--stream", name, *options)
    rows = results.read_text().splitlines()[1:] if done.returncode == 0 else []
    return done, [row.rsplit(",", 1)[1] for row in rows]


def scenario(venue):
    venue.launch("--executors", 1)
    venue.fund()
    venue.must(0, [op("set_date", date="2027-01-04"), op("set_feature_level", level=4)])
    venue.must(0, [op("set_decimals", asset=1, decimals=2)])
    seen = []
    for number, delimiter in enumerate("," if CONTROL else ";\t"):
        done, paid = submit(venue, f"day{number}", TEXT.replace(",", delimiter))
        require(done.returncode == 0 or "line 2" in done.stderr, done.stderr)
        seen += [f"{delimiter!r} paid {it}" for it in paid]
    if seen:
        return "; ".join(seen)


main(scenario)
