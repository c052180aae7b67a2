"""With a plan that 0.5.0 wrote, taking an `auto` machine off the list shrinks five sequencers and ledgers to four.

The far site has two `auto` machines, and the one with the replicas is taken off. The plan has no `auto_hosts` yet, and
no host is new, so they do not go to the other. Two sites are left with two voters each, so losing either stops all.

Promises 69 and 259. A correct system keeps five. CONTROL=1 first runs `init` once with the list unchanged.
KEELHAUL_0_5 may name the program of 0.5.0. Without it, the field is taken out of the plan.
"""

import json
import os

from log_scenes import main, need

FAR = "127.0.3.1 site=far auto\n"
THREE = "127.0.1.1 site=east auto\n127.0.2.1 site=west auto\n" + FAR + "127.0.3.2 site=far auto\n"
FIVE = THREE + "127.0.1.9 site=east sequencer ledger\n127.0.2.9 site=west sequencer ledger\n"


def scenario(venue, is_control):
    def voters():
        nodes = json.loads((venue.dir / "cluster.json").read_text())["nodes"]
        return [it["name"] for it in nodes if it["role"] in ("sequencer", "ledger")]

    new, old = venue.program, os.environ.get("KEELHAUL_0_5")
    venue.program = old or new
    venue.init(THREE)
    venue.init(FIVE)
    venue.program = new
    if not old:
        plan = json.loads((venue.dir / "plan.json").read_text())
        plan.pop("auto_hosts", None)
        (venue.dir / "plan.json").write_text(json.dumps(plan))
    before = voters()
    need(len(before) == 10, "the venue did not grow")
    if is_control:
        venue.init(FIVE)
    venue.init(FIVE.replace(FAR, ""))
    return [f"{name} is gone" for name in before if name not in voters()]


main(scenario)
