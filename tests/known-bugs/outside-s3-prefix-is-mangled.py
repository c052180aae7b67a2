"""With `--store s3://bucket/zürich~1`, every object is written under `z%C3%BCrich%7E1/`, and nothing under the
prefix that was given.

So the documented queries find no file, and the bucket's rules for that prefix, such as replication and access,
cover nothing.

Promise 66, and docs/brokers/history.md ("put `s3://BUCKET/PREFIX/` before each path"). A correct system writes
under the prefix as given, or refuses it. CONTROL=1 has the prefix `zurich-1`.
"""

from outside_scenes import CONTROL, Bucket, main, need

PREFIX = "zurich-1" if CONTROL else "zürich~1"


def scenario(venue):
    bucket = Bucket(venue, PREFIX)
    need(venue.try_up() or not CONTROL and not bucket.objects, "up failed")
    others = {key.split("/")[0] for key in bucket.under("")} - {PREFIX}
    return [f"the store was to be under {PREFIX}/, and is under {others}"] if others else []


main(scenario)
