"""Puts many patches into one source at once, each behind a switch.

A function that a patch changes gets the patched body as a branch at its start, which is taken only if the environment's
PLANTED_BUG names that patch. Functions are found by their indentation, which rustfmt guarantees.
"""

import difflib
import re
import subprocess
from dataclasses import dataclass
from pathlib import Path

SIGNATURE = re.compile(r"( *)(pub(\(.*\))? )?(async )?fn ")
BRANCH = """{{
static IS_PLANTED: std::sync::LazyLock<bool> =
    std::sync::LazyLock::new(|| std::env::var("PLANTED_BUG").is_ok_and(|bug| bug == "{name}"));
#[allow(warnings)]
if *IS_PLANTED {{ return {{
{body}}}; }}
}}
"""


@dataclass
class Branch:
    """Text that goes into a file, before the line with this index."""

    path: str
    line: int
    text: str


def bodies(lines: list[str]) -> list[range]:
    """The lines inside each function that is not itself inside one."""
    found: list[range] = []
    for number, line in enumerate(lines):
        if (signature := SIGNATURE.match(line)) and not (found and number in found[-1]):
            opening = next(at for at in range(number, len(lines)) if lines[at].rstrip()[-1:] in ("{", ";", "}"))
            if lines[opening].rstrip().endswith("{"):
                found.append(range(opening + 1, lines.index(signature[1] + "}\n", opening)))
    return found


def without(lines: list[str], parts: list[range]) -> list[str]:
    inside = {number for part in parts for number in part}
    return [line for number, line in enumerate(lines) if number not in inside]


def branches(patch: Path, source: Path) -> list[Branch]:
    (path,) = re.findall(r"(?m)^\+\+\+ b/(\S+)", patch.read_text())
    command = ["patch", "--quiet", "--force", "--fuzz=0", "--reject-file=-", "--output=-", source / path, patch]
    patched = subprocess.run(command, capture_output=True, text=True, check=False)
    if patched.returncode:
        raise ValueError(f"it no longer applies to {path}")
    old, new = (source / path).read_text().splitlines(True), patched.stdout.splitlines(True)
    old_bodies, new_bodies = bodies(old), bodies(new)
    if outside := list(difflib.unified_diff(without(old, old_bodies), without(new, new_bodies), n=0)):
        raise ValueError(f"it may change only the bodies of functions that are not const: {outside[-1].strip()}")
    return [
        Branch(path, before.start, BRANCH.format(name=patch.stem, body="".join(new[after.start : after.stop])))
        for before, after in zip(old_bodies, new_bodies, strict=True)
        if old[before.start : before.stop] != new[after.start : after.stop]
    ]


def insert(all_branches: list[Branch], source: Path) -> None:
    for branch in sorted(all_branches, key=lambda branch: -branch.line):
        lines = (source / branch.path).read_text().splitlines(True)
        lines.insert(branch.line, branch.text)
        (source / branch.path).write_text("".join(lines))
