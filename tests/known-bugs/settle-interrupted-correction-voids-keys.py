"""A `recover --correct --folders current` that is interrupted in its last wait, and run again, voids every broker's
key.

The venue is halted by a verdict on a signed entry of rubbish. No result changes, nothing is lost, and every folder
is as its node left it. Uninterrupted, the correction keeps the keys. The second run takes the first one's
generation, which never ran, for one whose logs are lost. So it reports `may_have_lost: tail`, and every broker gets
`recovered` and must reconcile and renew.

Promises 105 and 93. A correct system keeps the keys.
"""

import json
import subprocess

from settle_scenes import CONTROL, NO_REWRITES, TRANSFER, Venue, call, main, need, wait_for
from signing import MAGIC, SIGNATURE_BYTES, signed_anew


def check(program, folder):
    venue = Venue(program, folder / "venue").up(300, NO_REWRITES)
    key = venue.keys["1"]
    venue.fund(1000)
    venue.wait_final()
    parent = bytes.fromhex(venue.head()["finalized"]["hash"])
    venue.append(signed_anew(MAGIC + bytes(SIGNATURE_BYTES) + b"rubbish", parent, venue.dir / "plan.json"))
    need(json.loads(venue.run("challenge", "--batch", 2, "--json").stdout)["upheld"], "the challenge was rejected")
    wait_for("the halt", lambda: venue.status().get("halted"))
    venue.stop()

    command = [program, "recover", "--dir", venue.dir, "--correct", "--folders", "current", "--confirm", "--json"]
    if not CONTROL:
        first = venue.spawn(command)
        wait_for("its last wait", lambda: first.poll() is not None or any((venue.dir / "store").rglob("generations/1")))
        need(first.poll() is None, "the correction ended before it could be interrupted")
        first.terminate()
        first.wait()
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    need(done.returncode == 0, f"the correction failed: {done.stderr}")
    report = json.loads(done.stdout)
    venue.up(300, NO_REWRITES).submit(TRANSFER)
    status, answer = call(venue.gateways[0], "/v1/transactions", key, {"txs": [TRANSFER]})
    if status != 200:
        return (
            f"with {report['correction']}, it reports may_have_lost: "
            f"{report['may_have_lost']}, and a broker gets {answer}"
        )


main(check)
