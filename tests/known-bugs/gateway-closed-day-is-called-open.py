"""A gateway on the small side of a partition says that a day has not closed yet, and that the log ends early.

One gateway, resolver, archive and sequencer are cut off, as a site would be. The venue then closes the day through
the other gateway. `GET /v1/positions?date=` at the one that is cut off gets `unavailable` with a `next`, which
means that the moment has yet to come (docs/brokers/positions.md), so a client does not try another gateway.

Promises 40 and 206. A correct gateway says `unavailable` with no `next`, as it does for `at=`. The control leaves
out the cut.
"""

import time

from gateway import SetupFailed, call, cluster, run
from gateway_scenes import IS_CONTROL, cut, open_market


def main():
    with cluster("--executors", 2, "--brokers", 1) as venue:
        open_market(venue, 1)
        venue.submit([{"op": "set_date", "date": "2027-01-04"}])
        time.sleep(1)
        side = ["gateway-1", "resolver-1", "archive-2", "sequencer-2"]
        if not IS_CONTROL:
            cut(venue, side, [name for name in venue.nodes if name not in side])
        time.sleep(4)
        seq = venue.submit([{"op": "set_date", "date": "2027-01-05"}])[0]["seq"]
        near, far = (call(url, "/v1/positions?date=2027-01-04", venue.keys[1]) for url in venue.gateways)
        if near[0] != 200:
            raise SetupFailed(f"gateway-0 says {near}")
        if far[0] != 200 and "next" in far[1]["error"]:
            return f"transaction {seq} closed the day and was acknowledged, but gateway-1 says {far[1]['error']}"


run(main)
