"""Under a backlog, one archive that has lost its way to the store keeps the others from anchoring.

The venue has the default mode and no mirrors. The other archives' messages take 20 ms, as from another site. They
keep the backup current, and offer entries with the new headers. Archive-0 may anchor nothing, but offers an entry
of old bodies at the same moment, and so takes the slots. No new root is on the ledger meanwhile, so the referee
checks nothing and no challenge is decided.

Promises 243, 245 and 22. A correct system anchors each header within a few slots.
"""

import time

from settle_scenes import (
    CONTROL,
    NO_REWRITES,
    TRANSFER,
    Venue,
    large_rule,
    main,
    need,
    set_faults,
    wait_for,
    wait_healthy,
)

SLOTS = 45


def check(program, folder):
    venue = Venue(program, folder / "venue").up(1000, NO_REWRITES)
    mount, file = folder / "mount", venue.dir / "config/archive-0.toml"
    mount.symlink_to(venue.dir)
    need(venue.store in file.read_text(), "the archive's file does not name the store")
    venue.kill("archive-0")
    file.write_text(file.read_text().replace(venue.store, f"file://{mount}/store"))
    venue.start("archive-0")
    for name in ("archive-1", "archive-2"):
        set_faults(venue, name, "delay_ms = 20")
    wait_healthy(venue, "archive-0")
    venue.fund(10**9)
    for first in range(1, 241, 60):
        last = venue.submit(*({"op": "install_rule", "rule": first + it, "wasm": large_rule()} for it in range(60)))
    wait_for("a backlog of 60 slots to be anchored", lambda: venue.stage("anchored") >= last)
    if not CONTROL:
        mount.unlink()
        mount.touch()
    began, stored_at, longest = time.monotonic(), {}, 0
    while (now := time.monotonic()) < began + SLOTS:
        venue.submit(TRANSFER)
        status = venue.status()
        stored_at.setdefault(int(status["stored"]), now)
        longest = max([longest] + [now - at for seq, at in stored_at.items() if seq > int(status["anchored"])])
        time.sleep(0.25)
    if longest > 8:
        return f"a payment was in the store for {longest:.0f} slots, and still not anchored"


main(check)
