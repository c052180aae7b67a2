"""`machine` refuses the file of another venue, but the next node that it starts joins that venue, and stays there.

A test venue's file for the same host is copied by mistake, and SIGHUP follows. The gateway comes back with the other
venue's secrets. When the right file is put back, it refuses that one as "another venue's", so the outage outlasts the
mistake.

docs/operators/operations.md: "If the file is wrong, it logs that and carries on". A correct system starts no node from
a file that it has refused, and serves once the right one is back. With CONTROL=1 the file stays right.
"""

import signal
import time

from launcher import call, wait_for
from scene import CONTROL, main, require

MACHINES = "127.0.0.1 gateway sequencer resolver executor archive poster ledger\n"


def scenario(venue):
    work = venue.work
    done = venue.try_init(MACHINES, "--store", f"file://{work}/store", "--slot-ms", 1000)
    require(done.returncode == 0, done.stderr)
    venue.succeed("init", work / "machines.txt", "--dir", work / "test", "--store", f"file://{work}/test-store")
    right, other = ((folder / "machines/127.0.0.1.toml").read_text() for folder in (venue.dir, work / "test"))
    (file := work / "machine.toml").write_text(right)
    machine = venue.spawn([venue.program, "machine", "--config", file, "--data-dir", work / "data"])
    venue.succeed("bootstrap", "--dir", venue.dir)
    wait_for("the nodes", lambda: call("http://127.0.0.1:7399", "/readyz")[0] == 200)
    venue.fund()
    file.write_text(right if CONTROL else other)
    time.sleep(1.5)
    machine.send_signal(signal.SIGHUP)
    time.sleep(5)
    file.write_text(right)
    if not venue.serves_within(40):
        return f"no payment for 40 s after the right file was back: {venue.pay()}"


main(scenario)
