"""`resume --confirm` loses acknowledged payments, and gives their numbers out again, if one disk has one bad
sector.

A power cut reaches the third sequencer and the archives a moment before the rest. The first sequencer never
returns. The second has one sector of zeros in the middle of its last file, long before the last payments, whose
entries are intact. It starts, cuts its log at that sector without a word, and still counts as whole. `resume` then
goes on from the third.

Promises 62 and 1. A correct system keeps the payments, or refuses to resume. CONTROL=1 leaves the sector alone.
"""

import os
import time

from log_scenes import machines, main, need, new_id


def scenario(venue, is_control):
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
        middle = len(path.read_bytes().rstrip(b"\0")) // 2
        need(middle > 4096, "the last file is too short")
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), bytes(512), middle // 512 * 512)

    venue.start(name for name in venue.nodes if name != lost)
    time.sleep(3)
    resume = venue.run("resume", "--dir", venue.dir, "--confirm")
    print(resume.stdout + resume.stderr)
    if not venue.serves_within(15):
        need(resume.returncode != 0 and not is_control, f"no service after `resume`: {venue.last}")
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
