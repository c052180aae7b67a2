#!/usr/bin/env python3
"""Full disks end by themselves. A venue that has no transaction yet is read, and each read adds an entry to the log.

A correct archive prunes those entries, and the first transaction is taken. CONTROL=1 makes some transactions first.
It takes five to ten minutes.
"""

import http.client
import multiprocessing
import subprocess
import time

from launcher import code_of, require, within
from scene import CONTROL, main, op

DISK_MB, ENTRY_BYTES = 64, 210


def read(url, key):
    connection = http.client.HTTPConnection(url.removeprefix("http://"))
    headers = {"Authorization": f"Bearer {key}", "Content-Type": "application/json"}
    while True:
        connection.request("POST", "/v1/query", '{"accounts": [0]}', headers)
        connection.getresponse().read()


def scenario(venue):
    machines = "127.0.0.1 poster sequencer resolver executor executor archive ledger\n127.0.0.[2-7] gateway\n"
    flags = ("--slot-ms", 500, "--set", "sequencer.batch_gap_us=2000")
    done = venue.try_init(machines, "--store", f"file://{venue.work}/store", *flags)
    require(done.returncode == 0, done.stderr)
    disks = {venue.data("archive-0"): DISK_MB, venue.data("sequencer-0"): 1000}
    for disk, size in disks.items():
        disk.mkdir(parents=True, exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}m", "none", disk], check=True)
    readers = []
    try:
        venue.start()
        venue.succeed("bootstrap", "--dir", venue.dir)
        venue.wait_healthy()
        if CONTROL:
            venue.fund()
        readers = [multiprocessing.Process(target=read, args=(url, venue.keys["0"])) for url in venue.gateways]
        [it.start() for it in readers]
        while venue.metric("archive-0", "stored_index") * ENTRY_BYTES < 1.5 * DISK_MB * 2**20:
            if venue.metric("archive-0", "disk_free_bytes") < DISK_MB * 2**20 / 4.5:
                break
            time.sleep(10)
        [it.kill() for it in readers]
        opening = [op("open_accounts", first=99, broker=1)]
        if not within(60, lambda: code_of(venue.submit(0, opening)) == "ok", 1):
            return f"{code_of(venue.submit(0, opening))} for 60 s, though the readers are gone"
    finally:
        [it.kill() for it in readers]
        venue.stop()
        [subprocess.run(["umount", "-l", disk]) for disk in disks]


main(scenario)
