"""`keelhaul audit > FILE` of an honest chain exits with 1, which means that a batch is wrong, if FILE's disk is
full.

Promise 17: 0 if all holds, 1 if not, and 2 if it could not check. A correct system exits with 2, as it does when
`--transactions` or `--state` cannot be written. The same goes for `verify` of a true proof, by promise 48.
CONTROL=1 can write its output.
"""

import subprocess

from outside_scenes import CONTROL, main, need


def scenario(venue):
    def run(output, *words):
        with open(output, "w") as file:
            command = [venue.program, *words, "--cluster", venue.dir / "cluster.json"]
            return subprocess.run(command, stdout=file, timeout=60).returncode

    venue.begin()
    venue.settle()
    proof = venue.work / "proof.json"
    need(run("/dev/null", "prove", "--account", "10", "--asset", "1", "--final", "--out", proof) == 0, "no proof")
    commands = [["audit"], ["verify", proof]]
    return [
        f"{words[0]} exited with 1" for words in commands if run("/dev/null" if CONTROL else "/dev/full", *words) == 1
    ]


main(scenario)
