"""Builds a broker's small program against one of the client libraries of this checkout.

Each function gives the command that runs it. The builds need no network once the project's own tests have been built.
"""

import hashlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from launcher import require

ROOT = Path(__file__).resolve().parents[3]
PYTHON_CLIENT = str(ROOT / "clients/python/src")


def _build(command, folder, **environment):
    done = subprocess.run(command, cwd=folder, env=os.environ | environment, capture_output=True, text=True)
    require(done.returncode == 0, f"{command[0]} failed: {done.stdout[-2000:]}{done.stderr[-2000:]}")


def rust_program(work, source):
    """The first build takes about a minute. Its dependencies are kept in the temporary folder, for later runs."""
    (folder := work / "rust/src").mkdir(parents=True)
    (folder / "main.rs").write_text(source)
    (folder.parent / "Cargo.toml").write_text(f"""
        [package]
        name = "broker"
        version = "0.1.0"
        edition = "2024"
        [workspace]
        [dependencies]
        keelhaul-client = {{ path = "{ROOT}/crates/sdk/client" }}
        keelhaul-clearing = {{ path = "{ROOT}/crates/core/clearing" }}
        tokio = {{ version = "1", features = ["rt-multi-thread", "macros", "time"] }}
        [profile.release]
        opt-level = 0
    """)
    for name in "Cargo.lock", "rust-toolchain.toml":
        shutil.copy(ROOT / name, folder.parent)
    target = Path(tempfile.gettempdir()) / f"keelhaul-broker-{hashlib.sha256(bytes(ROOT)).hexdigest()[:8]}"
    _build(["cargo", "build", "--release", "--offline"], folder.parent, CARGO_TARGET_DIR=str(target))
    return [shutil.copy(target / "release/broker", work / "broker")]


def go_program(work, source):
    folder = shutil.copytree(ROOT / "clients/go", work / "go")
    (folder / "internal/broker").mkdir()
    (folder / "internal/broker/main.go").write_text(source)
    _build(["go", "build", "-buildvcs=false", "-o", work / "go-broker", "./internal/broker"], folder)
    return [work / "go-broker"]


def java_program(work, source):
    """The source is that of a class `Broker`."""
    folder = shutil.copytree(ROOT / "clients/java", work / "clients/java", ignore=shutil.ignore_patterns("target"))
    (work / "crates").symlink_to(ROOT / "crates")
    _build(["mvn", "--quiet", "--batch-mode", "--offline", "-DskipTests", "package"], folder)
    (work / "Broker.java").write_text(source)
    return ["java", "--class-path", f"{folder}/target/*", work / "Broker.java"]


def output_of(command, *arguments, seconds=60):
    done = subprocess.run([*map(str, [*command, *arguments])], capture_output=True, text=True, timeout=seconds)
    require(done.returncode == 0, f"the broker's program failed: {done.stdout[-1000:]}{done.stderr[-2000:]}")
    return done.stdout.strip()
