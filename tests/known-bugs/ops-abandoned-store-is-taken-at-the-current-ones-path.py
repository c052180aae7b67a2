"""`up` takes no store that the venue has left, even if it is mounted where the current one belongs.

`ensure_store_was_not_left` runs only if the URL changes, and `VenueStore::standing` heeds only its own URL's mark. So
the venue starts on the old store without a word. Here the archives fill it again, which they cannot once pruned.

store.md, "When the wrong store is mounted" and "marked as left under any name". CONTROL=1 links the current store.
"""

import shutil

import log
from log_scenes import SetUpFailed, main


def scenario(venue, is_control):
    def up(*flags):
        (venue.dir / "cluster.json").unlink(missing_ok=True)
        log.Venue.up(venue, *flags)

    first, second, away = venue.dir / "store", venue.work / "second", venue.work / "away"
    venue.up = up
    venue.begin("--slot-ms", 300)
    venue.stop()
    shutil.copytree(first, second)
    up("--store", f"file://{second}", "--move-store")
    venue.stop()
    second.rename(away)
    second.symlink_to(away if is_control else first)
    try:
        up()
    except SetUpFailed as refusal:
        if "moved to another store" in str(refusal):
            return None
        raise
    return not is_control and "it started on the abandoned store"


main(scenario)
