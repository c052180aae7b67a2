"""On `qemu64`, the processor that QEMU gives a virtual machine by default, the program dies of SIGILL once it holds
some state.

It starts, and `--version` works. 0.4 runs there. Only docs/internals/state-layout.md says that `popcnt` is needed.

Promises 61 and 73. A correct system works, or fails with a message. CONTROL=1 adds that one instruction to the
processor. Needs `qemu-x86_64` or `qemu-x86_64-static`.
"""

import json
import shutil
import subprocess

from outside_scenes import CONTROL, main, need
from store import SET_UP


def scenario(venue):
    qemu = need(shutil.which("qemu-x86_64") or shutil.which("qemu-x86_64-static"), "it needs qemu-user")
    (venue.work / "log.jsonl").write_text("".join(json.dumps({"by": 0, **line}) + "\n" for line in SET_UP))
    command = [qemu, "-cpu", "qemu64,+popcnt" if CONTROL else "qemu64", venue.program, "replay", "log.jsonl"]
    done = subprocess.run(command, cwd=venue.work, capture_output=True, text=True, timeout=60)
    need(done.returncode <= 0 or "popcnt" in done.stderr.lower(), done.stderr)
    return [f"replay died of signal {-done.returncode}"] if done.returncode < 0 else []


main(scenario)
