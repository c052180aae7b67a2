"""In a venue with `auto` machines, sequencers that are taken off the list do not leave. Two new ones replace them
at once.

Three sites are listed as in docs/operators/sites.md. Two machines with a sequencer each are added, and later taken
off the list, as docs/operators/resizing.md says. `init` gives their names to new sequencers on the `auto` machines,
with no warning. The log keeps five voters, of which three run, so the loss of any one more stops the venue.

Promise 83. A correct system goes back to three voters and bears the loss of one, or `init` fails and says what to
do. CONTROL=1 names the roles instead of `auto`.
"""

import time

from log_scenes import SetUpFailed, holds_within, main

SITES = "127.0.1.1 site=east {0}\n127.0.2.1 site=west {0}\n127.0.3.1 site=far {1}\n"
VOTERS = "sequencer archive ledger"
NAMED = SITES.format(f"{VOTERS} gateway resolver poster executor", f"{VOTERS} referee")
TWO_MORE, ADDED = "127.0.1.9 site=east sequencer\n127.0.2.9 site=west sequencer\n", ["sequencer-3", "sequencer-4"]


def scenario(venue, is_control):
    three = NAMED if is_control else SITES.format("auto", "auto")
    venue.begin(three)
    venue.init(three + TWO_MORE)
    venue.start(ADDED)
    venue.wait_healthy()
    try:
        venue.init(three)
    except SetUpFailed as refusal:
        return print(refusal)
    for name in ADDED:
        holds_within(5, lambda name=name: "has left" in str(venue.health(name)))
    venue.kill(ADDED)
    venue.init(three)
    time.sleep(3)
    voters = venue.metric("sequencer-0", "log_voters")
    venue.kill(["sequencer-2"])
    time.sleep(2)
    if not venue.serves_within(15):
        return f"the log still has {voters:.0f} voters, and the loss of the far sequencer stops it: {venue.last}"


main(scenario)
