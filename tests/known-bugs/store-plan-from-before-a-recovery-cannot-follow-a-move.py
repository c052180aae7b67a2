"""Any copy of `plan.json` opens the store, however old.

The copy is from before a recovery and a later move of the store. `recover` says to name the new store with
`--move-store`, and `init` refuses that in each of its three forms. CONTROL=1 takes the copy after the recovery.
"""

import shutil
import signal

from hosts import main, small_list
from launcher import require
from scene import CONTROL


def scenario(venue):
    venue.begin_alone()
    venue.fund()
    venue.wait_settled()
    plan = (venue.dir / "plan.json").read_bytes()
    venue.lose_disks()
    require(venue.recover("--confirm")[0] == 0, "the first recovery failed")
    plan = (venue.dir / "plan.json").read_bytes() if CONTROL else plan
    venue.start_recovered()
    venue.wait_healthy()
    venue.kill(*venue.named("archive"), how=signal.SIGTERM)
    store = ["--store", f"file://{shutil.copytree(venue.store, venue.work / 'new-store')}"]
    require(venue.try_init(small_list(), *store, "--move-store").returncode == 0, "the move failed")
    venue.kill(*list(venue.pids), how=signal.SIGTERM)
    venue.run_alone(*venue.nodes)
    venue.wait_healthy()
    venue.pay_for(1)
    venue.wait_settled()

    venue.lose_disks()
    shutil.rmtree(venue.dir)
    venue.dir.mkdir()
    (venue.dir / "plan.json").write_bytes(plan)
    for flags in (["--move-store"], ["--store-is-copy"], []):
        print(flags, (done := venue.try_init(small_list(), *store, *flags)).returncode, done.stderr.strip())
        if (tried := venue.recover())[0] == 0:
            return None
    return f"the store and the ledger are whole, and recover says: {tried[2].strip()}"


main(scenario)
