"""`recover --new-ledger` takes a lost file of `transactions/` from the mirrors, as `recover` does.

Promise 63; docs/operators/recovery.md ("Put the old file back, or bring a mirror. If there is neither, give the file
up"). A first recovery makes the backup begin late, as pruning does. Then one old file of the tables is lost, and every
disk but the mirrors'. All three mirrors run, and have every body. CONTROL=1 leaves the ledgers' disks alone, and
CONTROL=2 the file.
"""

import os
import shutil

from hosts import main
from launcher import require
from scene import CONTROL


def scenario(venue):
    venue.begin_alone(None, "--mirrors", 3, "--publish", "never")
    venue.fund()
    venue.pay_for(4)
    venue.wait_settled()
    venue.lose_disks()
    require(venue.recover("--confirm")[0] == 0, "the first recovery failed")
    venue.start_recovered()
    venue.wait_healthy()
    venue.pay_for(2)
    last = venue.wait_settled()
    lost = () if CONTROL else ("ledger",)
    venue.lose_disks(*lost)
    if os.environ.get("CONTROL") != "2":
        sorted((venue.store / "transactions").rglob("*.parquet"))[1].unlink()

    def attempt(*more):
        status, report, error = venue.recover("--confirm", *["--new-ledger"] * len(lost), *more)
        print(
            more,
            status,
            report.get("bridged"),
            [it for it in report.get("sources", []) if "mirror" in it["name"]],
            error[-400:],
        )
        return status == 0 and report["kept_through"] == last

    if attempt() or attempt("--accept-lost-tables"):
        return None
    venue.kill(*venue.named("mirror"))
    shutil.copytree(venue.folder("mirror-0"), venue.dir / "rescued-mirror-0")
    if not attempt():
        return (
            f"the store and each mirror together have all {last} transactions, and "
            "`recover --new-ledger` refuses with every flag"
        )


main(scenario)
