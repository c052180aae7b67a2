"""`prove --item` cannot prove that a released reservation is gone, if it was the venue's only open item.

It exits with 1, and says that "the venue had nothing of feature level 2 then". Promise 210. CONTROL=1 leaves
another reservation open.
"""

from more_scenes import CONTROL, NO_REWRITES, main, must, need, on_cluster


def scenario(venue):
    venue.begin(NO_REWRITES)
    need(on_cluster(venue, "activate", 2).returncode == 0, "activate failed")
    must(
        venue,
        1,
        *(
            {"op": "reserve", "account": it, "ref": 1, "to": 11, "asset": 1, "amount": 5}
            for it in ([10, 12] if CONTROL else [10])
        ),
    )
    done = on_cluster(venue, "prove", "--item", "reservation/10/1")
    need("held 5" in done.stdout, f"the open one was not proven: {done}")
    must(venue, 1, {"op": "release", "account": 10, "ref": 1})
    done = on_cluster(venue, "prove", "--item", "reservation/10/1")
    return (
        []
        if done.returncode == 0 and "no reservation" in done.stdout
        else [f"exit {done.returncode}: {done.stderr.strip()}"]
    )


main(scenario)
