"""A mirror whose disk is full stops answering altogether once the venue adds or revokes an auditor's key.

Until then it serves all that it has signed for, as it should. It saves the list of keys on its main thread, which
then waits for room. Mirrors delete nothing and hold the same bytes, so they fill up together. It mounts a small
tmpfs, in a mount namespace of its own.

Promises 254 and 252, and docs/operators/mirrors.md ("waits, and signs for nothing new"). A correct mirror goes on
serving its bodies.
"""

import os
import subprocess
import sys
import time
import urllib.request

from settle_scenes import CONTROL, NO_REWRITES, Venue, call, large_rule, main, need, wait_for, with_mirrors


def check(program, folder):
    venue = Venue(program, folder / "venue").up(300, NO_REWRITES, shape=with_mirrors("overflow"))
    mirror = venue.nodes["mirror-0"]

    def failure():
        try:
            urllib.request.urlopen(f"{mirror['url']}/v1/bodies/1", timeout=10).read()
        except OSError as error:
            return repr(error)

    venue.kill("mirror-0")
    need(
        subprocess.call(["mount", "-t", "tmpfs", "-o", "size=2m,mode=700", "tmpfs", mirror["data_dir"]]) == 0,
        "cannot mount",
    )
    try:
        venue.start("mirror-0")
        venue.fund(1000)
        wait_for("the first body", lambda: not failure())
        venue.submit(*({"op": "install_rule", "rule": rule, "wasm": large_rule()} for rule in range(1, 50)))
        wait_for("a full disk", lambda: os.statvfs(mirror["data_dir"]).f_bavail == 0)
        need(not failure(), "it stopped serving before any key was added")
        if not CONTROL:
            need(call(venue.gateways[0], "/v1/keys", venue.keys["0"], {"auditor": True})[0] == 200, "no key was added")
        time.sleep(3)
        if all(failures := [failure() for _ in range(3)]):
            return f"the body of batch 1 now gets {failures}"
    finally:
        subprocess.call(["umount", "--lazy", mirror["data_dir"]])


if not os.environ.get("HAS_OWN_MOUNTS"):
    if subprocess.call(["unshare", "--mount", "true"]):
        sys.exit(2)
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_MOUNTS": "1"})
main(check)
