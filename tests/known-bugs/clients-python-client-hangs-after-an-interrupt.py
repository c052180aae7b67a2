"""Now and then, an interrupt leaves Python's blocking client stuck for good, so that `resend` never returns (promise
267).

A program pays on a stream, is interrupted at random moments as by Ctrl-C, and then calls `resend`, as the guide says. A
correct client returns from each call within its timeout. But `_run` waits on a `concurrent.futures.Future`, whose lock
stays held if the interrupt comes just as it is taken. The thread that all clients of the process share then waits for
that lock for ever.

With CONTROL=1 the signal raises nothing.
"""

import subprocess
import sys

from client_programs import PYTHON_CLIENT
from launcher import require
from scene import CONTROL, main

BROKER = """
import faulthandler, random, signal, sys, time
sys.path.insert(0, sys.argv[3])
from keelhaul import Client, tx

is_armed = False

def interrupt(*_):
    global is_armed
    if is_armed and sys.argv[2] == "raise":
        is_armed = False
        raise KeyboardInterrupt

signal.signal(signal.SIGALRM, interrupt)
stream = Client.from_cluster_file(sys.argv[1], broker=1, timeout=3).stream("desk")
txs = [tx.transfer(10, 11, asset=1, amount=1)]
began = time.monotonic()
for _ in range(200):
    stream.submit(txs)
usual, end, count = (time.monotonic() - began) / 200, time.monotonic() + 150, 0
while time.monotonic() < end:
    faulthandler.dump_traceback_later(20, exit=True)
    try:
        try:
            signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-6, usual))
            is_armed = True
            stream.submit(txs)
        finally:
            is_armed = False
    except (KeyboardInterrupt, RuntimeError):
        print(count := count + 1, flush=True)
        try:
            stream.resend(txs)
        except ValueError:
            pass
"""


def scenario(venue):
    venue.launch("--executors", 2)
    venue.fund()
    command = [
        sys.executable,
        "-c",
        BROKER,
        venue.dir / "cluster.json",
        "ignore" if CONTROL else "raise",
        PYTHON_CLIENT,
    ]
    done = subprocess.run(command, capture_output=True, text=True, timeout=220)
    if "Timeout (0:00:20)" in done.stderr:
        require(venue.serves_within(5), "the venue does not serve")
        waiting = [line.strip() for line in done.stderr.partition("Timeout")[2].splitlines()[2:4]]
        return (
            f"after {done.stdout.split()[-1]} interrupts a call with a timeout of 3 s hung for "
            f"20 s. The client's thread is at {waiting}"
        )
    require(done.returncode == 0, f"the broker's program failed: {done.stderr[-1000:]}")


main(scenario)
