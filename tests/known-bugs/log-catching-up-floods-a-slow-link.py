"""A sequencer that restarts behind a link of under 70 Mbit/s fills that link with repeats, and all but stops
catching up.

It asks for the same 512 KiB again every 60 ms, and each answer waits behind all the earlier copies. At 50 Mbit/s it
gains about 0.1 MB a second of the 6 MB that it receives. Here it lacks 25 MB, which that link carries in 4 s.

Promise 56. A correct system is healthy again within 60 s. CONTROL=1 has the same link and the same 25 MB, but the
sequencer is paused and not restarted. Needs root, `tc` and `nft`, which it uses in a network namespace of its own.
"""

import ctypes
import os
import re
import signal
import subprocess
import time

from log_scenes import call, holds_within, machines, main, need, wait_for

FAR, GROUP, CLONE_NEWNET = "sequencer-2", 4242, 0x40000000
# All that is sent to a process of that group shares one link.
LINK = f"""
ip link set lo up mtu 1500
tc qdisc add dev lo root handle 1: htb
tc class add dev lo parent 1: classid 1:1 htb rate 50mbit quantum 1500
tc qdisc add dev lo parent 1:1 bfifo limit 300000
nft 'add table ip far; add chain ip far out {{ type filter hook output priority 0; }}'
nft 'add rule ip far out meta skgid {GROUP} ct mark set 1 accept; add rule ip far out ct mark 1 meta priority set 1:1'
"""


def shell(lines):
    return subprocess.run(["sh", "-ec", lines], check=True, capture_output=True, text=True).stdout


def scenario(venue, is_control):
    def megabytes(name):
        return sum(path.stat().st_size for path in venue.data(name).rglob("log-*")) >> 20

    def restart_behind_the_link():
        os.setegid(GROUP)
        venue.restart([FAR])
        os.setegid(0)

    def trade():
        txs = [{"op": "transfer", "from": 10, "to": 11, "asset": 1, "amount": 10**15 + it} for it in range(8000)]
        call(venue.gateways[0], "/v1/transactions", venue.keys["1"], {"txs": txs})
        return megabytes("sequencer-0") >= 25

    need(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "cannot make a network namespace")
    shell(LINK)
    venue.begin(machines())
    restart_behind_the_link()
    venue.wait_healthy()
    venue.signal([FAR], signal.SIGSTOP if is_control else signal.SIGKILL)
    wait_for("25 MB of log", lambda: any(trade() for _ in range(20)), 90)
    venue.signal([FAR], signal.SIGCONT) if is_control else restart_behind_the_link()
    back = time.monotonic()
    is_back = holds_within(60, lambda: megabytes(FAR) >= 24 and venue.is_healthy(FAR))
    sent = int(re.search(r"Sent (\d+)", shell("tc -s class show dev lo"))[1]) >> 20
    state = f"after {time.monotonic() - back:.0f} s it has {megabytes(FAR)} of 25 MB, and was sent {sent} MB"
    return print(state) if is_back else state


main(scenario)
