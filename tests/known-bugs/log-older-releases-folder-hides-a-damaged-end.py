"""`resume --confirm` still loses an acknowledged payment to one flipped bit, if an older release wrote the folder.

A power cut reaches the third sequencer and the archives a moment before the rest, and the first never returns. The
second's last entry has a flipped bit. They come back with this release. A folder without `high-water` claims nothing,
so the entry is dropped as a torn write, and the disk counts as whole. Needs KEELHAUL_0_4.

Promises 62 and 1. A correct system keeps the payment, or refuses to resume. CONTROL=1 flips no bit.
"""

import os
import time

from log_scenes import machines, main, need, new_id


def scenario(venue, is_control):
    program, venue.program = venue.program, os.environ["KEELHAUL_0_4"]
    # With these, a busy machine brings no election, which would begin another file.
    venue.begin(machines(), "--set=sequencer.election_ms=500", "--set=sequencer.patience_ms=500")
    lost = venue.leader()
    damaged, early = (name for name in venue.named("sequencer") if name != lost)
    need(all(venue.pay(new_id())[0] == 200 for _ in range(200)), "a payment failed")

    venue.kill([early, *venue.named("archive")])
    last = {amount: venue.pay(new_id(), amount) for amount in (701, 702, 703)}
    venue.stop()
    need(all(status == 200 for status, _ in last.values()), f"a last payment failed: {last}")

    if not is_control:
        path = max(venue.data(damaged).rglob("log-*"))
        data = bytearray(path.read_bytes())
        data[len(data.rstrip(b"\0")) - 1] ^= 64
        path.write_bytes(data)

    venue.program = program
    venue.start(name for name in venue.nodes if name != lost)
    time.sleep(3)
    resume = venue.run("resume", "--dir", venue.dir, "--confirm")
    print(resume.stdout + resume.stderr)
    if not venue.serves_within(15):
        need(resume.returncode != 0, f"no service after `resume`: {venue.last}")
        return None
    wrong = []
    for amount, (_, answer) in last.items():
        seq = answer["results"][0]["seq"]
        venue.pay(new_id())
        found = venue.ask(f"/v1/log?from={seq}&limit=1")["entries"][0]["tx"]["amount"]
        if int(found) != amount:
            wrong.append(f"a payment of {amount} was acknowledged as number {seq}, which is now one of {found}")
    return wrong


main(scenario)
