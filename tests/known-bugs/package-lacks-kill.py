"""`systemctl reload keelhaul` runs a program that the Debian package does not bring, so it fails on a minimal host.

The unit's `ExecReload` is `kill`, with no shell. On Debian that program belongs to `procps`, which is not essential,
and which neither systemd nor this package depends on. docs/operators/operations.md installs only the package, so a
correct one depends on whatever its units run. This reads the checkout that the launcher is in, and needs `dpkg-query`.
With CONTROL=1 it leaves out `ExecReload`.
"""

import os
import re
import shutil
import subprocess
from pathlib import Path

import launcher
from scene import CONTROL, main, require

ROOT = Path(launcher.__file__).resolve().parents[2]


def query(*arguments):
    return subprocess.run(["dpkg-query", *arguments], capture_output=True, text=True).stdout


def package_of(program):
    path = os.path.realpath(require(shutil.which(program, path="/usr/bin:/bin"), f"{program} is not installed"))
    return require(query("--search", path, path.removeprefix("/usr")), f"no package has {path}").split(":")[0]


def scenario(_):
    recipe = (ROOT / "tools/package").read_text() + (ROOT / "deploy/debian/control").read_text()
    depends = " ".join(require(re.findall(r"(?m)^Depends:(.*)", recipe), "there is no `Depends`"))
    for unit in sorted((ROOT / "deploy").glob("*.service")):
        for setting, program in re.findall(r"(?m)^(Exec\w+)=[-+!@:]*(\S+)", unit.read_text()):
            if program.endswith("/keelhaul") or CONTROL and setting == "ExecReload":
                continue
            package = package_of(program)
            is_essential = query("--show", "--showformat=${Essential}", package) == "yes"
            if not is_essential and package not in ("systemd", *re.split("[, ]+", depends)):
                return f"{unit.name} runs `{program}`, of the package {package}, and keelhaul depends on:{depends}"


main(scenario)
