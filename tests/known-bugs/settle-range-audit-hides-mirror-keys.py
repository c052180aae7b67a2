"""`audit --snapshot` of the whole chain lists only the mirrors' keys of its last range.

An auditor must compare `mirror_keys` with the keys that the mirrors' operators own up to, since any other may be
the venue's. Here one key signs the early certificates, and its mirror then loses its disk. The audit from batch 1
lists that key. The audit in ranges also says `first_batch: 1` and `ok`, and leaves it out.

Promise 244, and docs/auditors/mirrors.md ("the audit lists them all"). A correct system gives the same findings
both ways.
"""

import shutil

from settle_scenes import CONTROL, NO_REWRITES, TRANSFER, Venue, audit, main, wait_for, wait_healthy, with_mirrors


def check(program, folder):
    venue = Venue(program, folder / "venue").up(300, NO_REWRITES, shape=with_mirrors("never"))

    def certify_without(mirror):
        venue.kill(mirror)
        venue.submit(TRANSFER)
        venue.wait_final()
        if mirror == "mirror-0" and not CONTROL:
            shutil.rmtree(venue.nodes[mirror]["data_dir"])
        venue.start(mirror)
        wait_healthy(venue, mirror)

    venue.fund(10**9)
    for mirror in ("mirror-1", "mirror-0"):
        certify_without(mirror)
    manifests = venue.dir / "store/snapshots/manifests"
    wait_for("a snapshot", lambda: venue.submit(TRANSFER) and any(manifests.rglob("*.json")), 120)
    venue.submit(*[TRANSFER] * 2000)
    for mirror in ("mirror-1", "mirror-2"):
        certify_without(mirror)
    whole = audit(venue, "--bodies", venue.store)
    ranges = audit(venue, "--bodies", venue.store, "--snapshot", venue.store, "--threads", 2)
    if whole != ranges:
        return "; ".join(
            f"`{it}` is {ranges[it]} in ranges, and {whole[it]} from batch 1" for it in whole if whole[it] != ranges[it]
        )


main(check)
