"""SIGHUP to `machine`, while its file is wrong, stops the gateway and cannot start it again.

The file here is a copy that was cut short. `machine` has logged "kept the old configuration", but each node that it
starts reads the file itself. So a node that merely dies stays down too, whichever node's part of the file is wrong.

docs/operators/operations.md: "If the file is wrong, it logs that and carries on", and a node that dies is started
again. A correct system goes on serving, whether it refuses the round or restarts its nodes from the last right file.
With CONTROL=1 the file stays whole.
"""

import signal
import time

from launcher import call, wait_for
from scene import CONTROL, main, require

MACHINES = "127.0.0.1 gateway sequencer resolver executor archive poster ledger\n"


def scenario(venue):
    done = venue.try_init(MACHINES, "--store", f"file://{venue.work}/store", "--slot-ms", 1000)
    require(done.returncode == 0, done.stderr)
    text, file = (venue.dir / "machines/127.0.0.1.toml").read_text(), venue.work / "machine.toml"
    file.write_text(text)
    machine = venue.spawn([venue.program, "machine", "--config", file, "--data-dir", venue.work / "data"])
    venue.succeed("bootstrap", "--dir", venue.dir)
    wait_for("the nodes", lambda: call("http://127.0.0.1:7399", "/readyz")[0] == 200)
    venue.fund()
    file.write_text(text if CONTROL else text[: len(text) // 2])
    time.sleep(1.5)
    machine.send_signal(signal.SIGHUP)
    time.sleep(3)
    if not venue.serves_within(30):
        return f"no payment for 30 s after SIGHUP: {call('http://127.0.0.1:7399', '/readyz')[1]}"


main(scenario)
