"""0.4's `rotate --certificates` spoils the plan of a venue that was activated and then given more sequencers.

That plan still says format 4, so 0.4 takes it, and drops its `founders`. From then on the files that either release
writes are refused by every running node, and no sequencer, archive or ledger starts on its folder. Promises 69 and 263.

A correct system has 0.4 refuse such a plan, or still writes files with which the nodes restart.
"""

from upgrade_scenes import CONTROL, MACHINES, main, within

GROWN = MACHINES + "[4-5] sequencer\n"


def scenario(venue):
    venue.program = venue.old
    venue.begin(MACHINES)
    venue.roll(venue.new)
    venue.activate()
    venue.init(GROWN)
    venue.copy_out()
    venue.start("sequencer-3", "sequencer-4")
    venue.wait_healthy()

    venue.program = venue.new if CONTROL else venue.old
    status = venue.run("rotate", "--certificates", "--dir", venue.dir).returncode
    venue.program = venue.new
    venue.init(GROWN)
    venue.copy_out()
    venue.kill("archive-0")
    venue.start("archive-0")
    if not within(30, lambda: venue.health("archive-0")[0] == 200):
        return f"rotate exits with {status}, and even after the new `init`: {venue.log('archive-0').splitlines()[-1]}"


main(scenario)
