"""Idle connections of HTTP/2 with no key keep more memory than is counted.

Each has put 100 paths in its table of headers, with large frames of an unknown kind between them. A correct gateway
keeps to the 64 MiB of all such connections (promise 52). With CONTROL=1 the paths are not indexed.
"""

import contextlib
import os
from pathlib import Path

from frames import Http2, h2_frame
from scene import CONTROL, main

HEADERS = b"\x82\x86" + (b"\x04" if CONTROL else b"\x44") + b"\x02/x\x01\x01a"
CALLS = b"".join(h2_frame(1, 5, stream, HEADERS) + h2_frame(99, 0, 0, bytes(16_000)) for stream in range(1, 200, 2))


def resident_mib(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20


def scenario(venue):
    venue.launch("--executors", 1, "--gateways", 1)
    pid, kept = venue.nodes["gateway-0"]["pid"], []
    before = resident_mib(pid)
    for _ in range(400):
        with contextlib.suppress(OSError):
            kept.append(connection := Http2(venue.gateways[0], 65_535))
            connection.send(CALLS + h2_frame(6, 0, 0, bytes(8)))
            while connection.read()[0] != 6:
                pass
        if (grown := resident_mib(pid) - before) > 2 * 64:
            return f"{len(kept)} idle connections hold {grown} MiB"
    print(f"the gateway grew by {grown} MiB")


main(scenario)
