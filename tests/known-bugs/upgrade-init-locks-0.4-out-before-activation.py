"""Before `activate 2`, `init` writes files that 0.4 cannot read, so a node of 0.4 cannot restart or be put back.

It is enough to list the clerks, as the changelog says, or to leave a sequencer off the list and then put it back.
Promises 96 and 262.

A correct system refuses such a list until the venue is activated, or writes files that 0.4 can still read.
"""

from upgrade_scenes import CONTROL, MACHINES, main, within

WITH_CLERKS = MACHINES + "[1-2] clerk\n"
WITH_A_SLIP = MACHINES.replace("[1-3] sequencer", "[1-2] sequencer\n[1-3]")


def restart_after(venue, *lists):
    """Runs the new `init` on each list, copies the last files out, and restarts a node of 0.4. Gives any failure."""
    venue.program = venue.new
    for machines in lists:
        venue.try_init(MACHINES if CONTROL else machines)
    venue.copy_out()
    venue.program = venue.old
    venue.kill("gateway-1")
    venue.start("gateway-1")
    within(30, lambda: not venue.is_up("gateway-1") or venue.health("gateway-1")[0] == 200)
    return None if venue.is_up("gateway-1") else venue.log("gateway-1").splitlines()[-1].partition(".toml ")[2][:70]


def scenario(venue):
    venue.program = venue.old
    venue.begin(MACHINES)
    failures = {
        "with clerks": restart_after(venue, WITH_CLERKS),
        "after a slip was taken back": restart_after(venue, WITH_A_SLIP, MACHINES),
    }
    return "; ".join(f"{case}, 0.4 ends as its file {failure}" for case, failure in failures.items() if failure)


main(scenario)
