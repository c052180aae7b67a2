"""`recover --confirm` fails at its last step if a survivor lies at venue/NAME, and its repeat voids all keys
(promise 93).

docs/operators/recovery.md lets surviving folders lie "anywhere under the venue's folder". An earlier recovery has
left its own venue/data/NAME. `recover` moves both venue/data/NAME and venue/NAME to recovery-N/NAME, fails on the
second, and says to run it again. The repeat voids every API key, although all folders are whole and current and
`--folders current` is given.

A correct `recover` keeps the keys, or refuses before it changes anything. With CONTROL=1 the survivors lie in
venue/saved/.
"""

import json
import os
import shutil

from ops import main, need

MACHINES = "[1-3] sequencer\n1 gateway resolver executor archive poster\n4 ledger\n"


def scenario(venue):
    def stop_and_bring_folders_to(place):
        need(
            venue.ask("/v1/transactions", 1, venue.payment())[0] == 200 and venue.settles(), "the venue does not serve"
        )
        venue.kill(*venue.named("gateway", "resolver", "executor", "poster", "archive"))
        venue.kill(*venue.named("sequencer"))
        place.mkdir(exist_ok=True)
        for name in with_disks:
            shutil.move(venue.data(name), place / name)

    def recover():
        return venue.run("recover", "--dir", venue.dir, "--confirm", "--folders", "current", "--json")

    venue.begin(MACHINES, slot_ms=300)
    with_disks = venue.named("sequencer", "archive")
    stop_and_bring_folders_to(venue.dir)
    need(json.loads(recover().stdout)["may_have_lost"] == "nothing", "the first recovery lost something")
    venue.kill()
    venue.copy_out()
    for name in with_disks:
        shutil.copytree(venue.dir / "data" / name, venue.data(name))
    venue.start()
    venue.wait_healthy()

    stop_and_bring_folders_to(venue.dir / "saved" if os.environ.get("CONTROL") == "1" else venue.dir)
    first = last = recover()
    if first.returncode and "nothing was changed" in first.stderr:
        return []
    if first.returncode:
        last = recover()
    loss = json.loads(last.stdout or "{}").get("may_have_lost")
    need(first.returncode or loss == "nothing", f"the second recovery ended at once, but may have lost: {loss}")
    return [f"{first.stderr.strip()}; and the repeat has may_have_lost: {loss}"] * (loss != "nothing")


main(scenario)
