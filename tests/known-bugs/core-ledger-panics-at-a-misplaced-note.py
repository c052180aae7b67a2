"""A ledger panics at every start if its file of notes holds an intact record that belongs elsewhere, as after a
misdirected write.

Promise 56. All of that file follows from the log, so a correct ledger discards its checkpoint and heals. CONTROL=1
flips a bit instead.
"""

from pathlib import Path

from more_scenes import CONTROL, main, wait_for, within
from store import flip_a_bit


def scenario(venue):
    venue.begin()
    disk = Path(venue.nodes["ledger-2"]["data_dir"]) / "disk"
    wait_for("a checkpoint", (disk / "checkpoint-2").exists, 90)
    first = (disk / "checkpoint-2").read_bytes()
    wait_for(
        "one that counts the key's note",
        lambda: (disk / "checkpoint-2").read_bytes()[-1] or (disk / "checkpoint-2").read_bytes() != first,
        90,
    )
    # Only a record that happens to decode as a note does it.
    for other in ["final-entries", "head-0", "head-1", *(it.name for it in disk.glob("log-*"))]:
        venue.kill("ledger-2")
        if CONTROL:
            flip_a_bit(disk / "notes", 20)
        else:
            (disk / "notes").write_bytes((disk / other).read_bytes()[:4096])
        for _ in range(3):
            venue.start("ledger-2")
            within(30, lambda: not venue.is_up("ledger-2") or venue.health("ledger-2")[0] == 200)
            if venue.is_up("ledger-2"):
                break
        else:
            panics = [line for line in (venue.work / "stderr.txt").read_text().splitlines() if "panicked" in line]
            return [f"with a block of {other}, ledger-2 ended at three starts: {panics[-1:]}"]
        wait_for("ledger-2 to heal", lambda: venue.health("ledger-2")[0] == 200)
    return []


main(scenario)
