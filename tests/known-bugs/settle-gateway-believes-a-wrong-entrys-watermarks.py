"""After a halt for an entry with false watermarks, what was `final` stays so, and its body is still served.

The gateway takes every stage from the newest signed entry, even the one that the referee has refuted. So `final` falls
to 0, and batch 1 is "not anchored". With `--publish never`, the audit that would name the fault then gets no body.
CONTROL=1 halts the venue with an unreadable entry instead.
"""

from settle_scenes import CONTROL, NO_REWRITES, Venue, call, main, wait_for
from signing import EMPTY_ENTRY, MAGIC, SIGNATURE_BYTES, signed_anew


def check(program, folder):
    venue = Venue(program, folder / "venue").up(300, NO_REWRITES)
    last = venue.fund(1000)
    venue.wait_final()
    venue.kill(*venue.named("poster"))
    entry = MAGIC + bytes(SIGNATURE_BYTES) + b"rubbish" if CONTROL else EMPTY_ENTRY
    venue.append(signed_anew(entry, bytes.fromhex(venue.head()["finalized"]["hash"]), venue.dir / "plan.json"))
    venue.run("challenge", "--batch", 2)
    venue.start(*venue.named("poster"))
    wait_for("the halt", lambda: venue.status().get("halted"))
    if (final := venue.stage("final")) != last:
        body = call(venue.gateways[0], "/v1/bodies/1", venue.keys["0"])
        return f"`final` went from {last} to {final}, and the body of batch 1 gives {body}"


main(check)
