"""If `bootstrap` ran on a copy of `plan.json`, `init` cannot resize the venue, and writes files that no voter
starts with.

docs/operators/starting.md says that `bootstrap` needs only `plan.json` and a way to the nodes. But whether the
venue has begun is noted in a file beside the plan. `init` on the first folder takes five sequencers for those that
it began with. The running nodes refuse the newcomers, and after a restart of all nodes the venue does not come
back.

Promises 83 and 55. In a correct system the newcomers join, or `init` fails, and the venue restarts either way.
CONTROL=1 runs `bootstrap` on the first folder.
"""

import shutil

from log_scenes import SetUpFailed, holds_within, machines, main, need

ADDED = ["sequencer-3", "sequencer-4"]


def scenario(venue, is_control):
    venue.init(machines())
    venue.start(venue.nodes)
    elsewhere = venue.work / "elsewhere"
    elsewhere.mkdir(mode=0o700)
    shutil.copy(venue.dir / "plan.json", elsewhere)
    need(venue.run("bootstrap", "--dir", venue.dir if is_control else elsewhere).returncode == 0, "bootstrap failed")
    venue.wait_healthy()
    wrong = []
    try:
        venue.init(machines(sequencers=range(1, 6)))
        venue.start(ADDED)
        if not holds_within(15, lambda: all(map(venue.is_healthy, ADDED))):
            wrong.append("the newcomers do not join")
    except SetUpFailed as refusal:
        print(refusal)
    venue.restart(list(venue.pids))
    if not holds_within(20, lambda: venue.is_healthy("gateway-0")):
        wrong.append(f"no service after a restart: {(venue.work / 'output.txt').read_text().splitlines()[-1:]}")
    return wrong


main(scenario)
