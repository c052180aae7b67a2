"""A pipe stands still, its file is sent in two halves, and the pipe then pays the second half again (promise 38).

A correct `submit` stops the pipe's run, or asks for a name for the second half. With CONTROL=1 the pipe is killed.
"""

import subprocess

from clients_scenes import CONTROL

from clients import main, transfer, wait_for


def scene(venue):
    lines = [transfer(1, 2, amount, by=1) for amount in range(1, 201)]
    command = [venue.program, "submit", "/dev/stdin", "--stream", "day", "--cluster", venue.file]
    venue.children.append(pipe := subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0))
    pipe.stdin.write(venue.write("start", lines[:10]).read_bytes())
    wait_for("the first lines", lambda: venue.received(2) == 55)
    venue.run("submit", venue.write("first", lines[:100]), "--stream", "day").check_returncode()
    venue.run("submit", venue.write("second", lines[100:]))
    if CONTROL:
        pipe.kill()
    pipe.communicate(venue.write("rest", lines[10:]).read_bytes())
    if (paid := venue.received(2)) > 20_100:
        return f"{paid} was paid, and not 20100"


main(scene)
