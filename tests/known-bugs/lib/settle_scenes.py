"""What the `settle-*` scripts add to settle.py."""

import json
import os

from settle import SetUpFailed, Venue, call, holds_within, large_rule, main, wait_for  # noqa: F401

CONTROL = os.environ.get("CONTROL") == "1"
NO_REWRITES = "ledger.rewrite_one_in=0"
TRANSFER = {"op": "transfer", "from": 1, "to": 2, "asset": 1, "amount": 1}


def with_mirrors(publish):
    return ("--executors", 2, "--gateways", 1, "--mirrors", 3, "--publish", publish)


def need(condition, otherwise):
    if not condition:
        raise SetUpFailed(otherwise)


def wait_healthy(venue, *names):
    for name in names:
        wait_for(f"{name} to be healthy", lambda name=name: call(venue.nodes[name]["url"], "/health")[0] == 200)


def set_faults(venue, name, text):
    """A running node takes in the section `[faults]` of its file."""
    file, draft = venue.dir / "config" / f"{name}.toml", venue.dir / "draft.toml"
    draft.write_text(file.read_text().split("\n[faults]")[0] + f"\n[faults]\n{text}\n")
    draft.chmod(0o600)
    draft.replace(file)


def audit(venue, *words):
    """The findings of an audit that must pass."""
    done = venue.run("audit", "--json", *words)
    need(done.returncode == 0, f"audit {words} exits with {done.returncode}: {done.stderr}")
    return json.loads(done.stdout)
