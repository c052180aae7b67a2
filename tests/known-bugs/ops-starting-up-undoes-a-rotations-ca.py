"""A starting `up` overwrites the ca.pem and cluster.json of a `rotate` beside it, so brokers get the old authority.

`LocalCluster::start` drops the plan's lock, waits for its nodes, and then publishes from the plan that it read before.
Both commands succeed. Brokers who are given that ca.pem after step 1, as secrets.md says, are shut out by step 2.

Promise 69, and the changelog's "wait for each other or fail". CONTROL=1 rotates once `up` is ready.
"""

import json
import ssl
import time
import urllib.request

from log_scenes import main, need, wait_for


def scenario(venue, control):
    manifest = venue.dir / "cluster.json"
    up = [venue.program, "up", "--dir", venue.dir, "--tls", "--executors", 2, "--slot-ms", 2000]

    def is_up():
        return manifest.exists() and json.loads(manifest.read_text())["nodes"][0]["pid"]

    def rotate():
        return venue.run("rotate", "--dir", venue.dir).returncode == 0

    first = venue.spawn(up)
    wait_for("up", is_up)
    first.terminate()
    first.wait()
    manifest.write_text("")
    venue.spawn(up)
    wait_for("up to begin", lambda: not manifest.exists())
    if control:
        wait_for("up", is_up)
    wait_for("step 1", rotate)
    wait_for("up", is_up)
    time.sleep(3)
    given = (venue.dir / "ca.pem").read_text()
    need(rotate(), "step 2 failed")
    time.sleep(5)
    trust = ssl.create_default_context(cadata=given)
    trust.verify_flags &= ~ssl.VERIFY_X509_STRICT
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust))
    try:
        opener.open(json.loads(manifest.read_text())["gateways"][0] + "/health", timeout=10)
    except OSError as error:
        need("CERTIFICATE_VERIFY_FAILED" in str(error), error)
        return f"ca.pem had {given.count('BEGIN')} authority after step 1, and after step 2 it gives {error}"


main(scenario)
