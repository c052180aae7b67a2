"""Going on with a growing file gets its broker's other payments refused as `overloaded`, on an idle venue.

Each run of `submit` sends all the applied lines again, and the gateway counts those against the broker's share of
new state. The guide lets a named file grow, and be run "as often as you like". A correct system refuses none of the
broker's single payments meanwhile (promises 21, 13 and 204). It writes about 1.5 GB. With CONTROL=1 each new line
is sent in a file of its own.
"""

import json
import time

from clients_scenes import CONTROL

from clients import SetUp, main, new_id, transfer


def scene(venue):
    venue.as_venue(
        {"op": "open_accounts", "first": 2_500_000, "count": 2, "broker": 1},
        {"op": "issue", "asset": 1, "first": 2_500_000, "count": 2, "amount": 10**16},
    )
    file, line = venue.folder / "day.jsonl", json.dumps(transfer(2_500_000, 2_500_001, 10**9, by=1)) + "\n"
    for run in range(45):
        is_alone = CONTROL and run > 0
        file.write_text(line * (1 if is_alone else 500_000 + run))
        name = f"day-{run}" if is_alone else "day"
        submit = venue.spawn([venue.program, "submit", file, "--as", 1, "--stream", name, "--cluster", venue.file])
        while submit.poll() is None:
            time.sleep(0.2)
            status, answer = venue.call("/v1/transactions", {"id": new_id(), "txs": [transfer(1, 2, 1)]}, 1)
            if status == 429 and answer["error"].get("share") == "state":
                return f"in rerun {run} of a file of 500,000 lines, one payment gets: {answer['error']['message']}"
        if submit.returncode != 0:
            raise SetUp((venue.folder / "output").read_text()[-400:])


main(scene, "--gateways", "1")
