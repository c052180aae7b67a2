"""Archives of 0.5.0 keep closing their links to an upgraded gateway while it reaches no sequencer.

The gateway then asks them about the lease, in a message that they do not know. They would skip it if it came with a
higher `WIRE_VERSION`, but both releases have the same. A correct archive keeps the link.

Promise 69. With CONTROL=1 the gateway is not upgraded. KEELHAUL_0_5 must name the program of 0.5.0.
"""

import os
import time

from promises import main, wait_for


def scenario(venue):
    new, venue.program = venue.program, os.environ["KEELHAUL_0_5"]
    venue.begin("--executors", 1, "--posters", 1, "--ledgers", 1)
    venue.kill("gateway-0")
    if os.environ.get("CONTROL") != "1":
        venue.nodes["gateway-0"]["command"][0] = new
    venue.start("gateway-0")
    wait_for("health", lambda: venue.health("gateway-0")[0] == 200)
    venue.kill(*venue.named("sequencer"))
    time.sleep(12)
    closed = (venue.dir / "logs" / "archive-0.log").read_text().count("Deserialization Error")
    return closed and f"an archive closed its link to the gateway {closed} times"


main(scenario)
