"""After a recovery that voids the keys, an auditor is told to renew its key, and the renewal is then refused as
"the venue's".

The refusal sends the auditor to `cluster.json`, which holds the venue's own key and no auditor's. With `--publish
never` no mirror serves the old key either, so nobody outside can check the venue, or the correction that it has
just made, until it hands out new keys.

Promise 76: only revoked keys and the venue's never renew. A correct system gives the auditor one key with the same
rights.
"""

import subprocess

from settle_scenes import CONTROL, NO_REWRITES, Venue, call, main, need, with_mirrors


def check(program, folder):
    def run(*words):
        return subprocess.run([program, *words], capture_output=True, text=True, timeout=120)

    venue = Venue(program, folder / "venue").up(300, NO_REWRITES, shape=with_mirrors("never"))
    rights = {"broker": 1, "read_only": True} if CONTROL else {"auditor": True}
    key = call(venue.gateways[0], "/v1/keys", venue.keys["0"], rights)[1]["key"]
    venue.fund(1000)
    venue.wait_final()
    venue.stop()
    need(run("recover", "--dir", venue.dir, "--confirm").returncode == 0, "the recovery failed")
    venue.up(300, NO_REWRITES, shape=with_mirrors("never"))
    told = call(venue.gateways[0], "/v1/snapshots", key)[1]
    need("recovered" in str(told), f"the old key got {told}")
    renewal = run("keys", "renew", venue.status()["generation"], "--key", key, "--cluster", venue.dir / "cluster.json")
    if renewal.returncode:
        return f"the renewal gives `{renewal.stderr.strip()}`, after the auditor was told `{told['error']['message']}`"


main(check)
