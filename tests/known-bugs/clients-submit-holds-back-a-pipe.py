"""`submit --stream NAME` keeps the lines of a pipe to itself until 64 or more have come, or the pipe is closed.

docs/brokers/submitting-files.md (promises 38 and 204): "A pipe with a name of yours is sent as it comes." A correct
`submit` applies ten lines within seconds, while the pipe stays open. With CONTROL=1 the pipe is closed after them.
"""

import json
import subprocess
import time

from clients_scenes import CONTROL

from clients import main, transfer


def scene(venue):
    command = [venue.program, "submit", "/dev/stdin", "--stream", "desk", "--as", "1", "--cluster", venue.file]
    submit = subprocess.Popen(command, stdin=subprocess.PIPE, text=True)
    venue.children.append(submit)
    submit.stdin.write((json.dumps(transfer(1, 2, 1, by=1)) + "\n") * 10)
    submit.stdin.close() if CONTROL else submit.stdin.flush()
    for _ in range(15):
        time.sleep(1)
        if (paid := venue.received(2)) == 10:
            return None
    return f"15 s after ten lines went into the pipe, {paid} are applied"


main(scene)
