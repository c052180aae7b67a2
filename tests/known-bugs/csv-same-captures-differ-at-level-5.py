#!/usr/bin/env python3
"""At level 5, a file whose `5 EUR` was rewritten as `500 smallest units` "differs from what was applied".

`submit` advises that spelling for a later row, and csv.md says that a second run compares transactions, not text.
`StatedAssets` allows for applied rows that lack an `asset`, but not for those that have one. An older `submit` says the
same of the unchanged file. With CONTROL=1 the venue stays at level 4.
"""

from scene import CONTROL, main, op


def scenario(venue):
    venue.launch("--executors", 1)
    venue.fund()
    venue.must(0, [op("set_feature_level", level=4 if CONTROL else 5)])
    venue.must(0, [op("set_decimals", asset=1, decimals=2)])
    venue.must(1, [op("reserve", account=10, ref=1, to=11, asset=1, amount=10**6)])
    for amount in "5 EUR", "500 smallest units":
        (file := venue.work / "day.csv").write_text(f"op,account,ref,amount\ncapture,10,1,{amount}\n")
        done = venue.run("submit", file, "--stream", "day", "--as", 1, "--cluster", venue.dir / "cluster.json")
    return done.returncode and done.stderr


main(scenario)
