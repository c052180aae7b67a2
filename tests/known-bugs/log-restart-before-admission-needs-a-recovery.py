"""If the last whole sequencer restarts while an emptied one waits for admission, `resume` fails for good.

One of three is gone and excused. A second starts with an empty folder, copies the whole log from the third, and waits
for `resume --confirm`. The third then restarts with its disk intact. Nobody has run on now, and the full copy counts as
empty, so only `recover` is left, although two disks hold every entry.

Promises 13, 56 and 258. A correct system serves, at the latest after `resume --confirm`. CONTROL=1 has no restart.
"""

import shutil
import time

from log_scenes import machines, main, need, new_id, wait_for


def scenario(venue, is_control):
    venue.begin(machines())
    venue.kill(["sequencer-2"])
    wait_for("the excuse", lambda: venue.metric("sequencer-0", "log_excused_voters"))
    need(venue.serves_within(10) and venue.pay(new_id(), 7)[0] == 200, "the payment failed")
    venue.kill(["sequencer-1"])
    shutil.rmtree(venue.data("sequencer-1"))
    venue.start(["sequencer-1"])
    time.sleep(8)
    for name in ("sequencer-0", "sequencer-1"):
        print(name, "ends at", venue.metric(name, "log_last_index"), venue.health(name))
    print(venue.run("resume", "--dir", venue.dir).stdout)
    if not is_control:
        venue.restart(["sequencer-0"])
        time.sleep(4)
    done = venue.run("resume", "--dir", venue.dir, "--confirm")
    if not venue.serves_within(10):
        return f"no service, and resume says: {done.stdout}{done.stderr}"
    return venue.times_paid(7) != 1 and "the payment is lost"


main(scenario)
