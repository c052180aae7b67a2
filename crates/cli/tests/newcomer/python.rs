//! The Python client, installed as a broker would. Its tests are in `clients/python/tests`.

use crate::{
    PROGRAM, find_or_skip,
    terminal::{Terminal, fresh_clone},
};

#[test]
fn the_python_client_installs_is_well_typed_and_passes_its_tests() {
    let Some(_) = find_or_skip(&["python3"], "the Python client") else { return };
    let clone = fresh_clone();
    let mut terminal = Terminal::open(clone.path());
    terminal.succeed("python3 -m venv .venv && . .venv/bin/activate");
    terminal.succeed("pip install --constraint tools/python-versions.txt './clients/python[test]'");
    terminal.succeed("cd clients/python && mypy --cache-dir /dev/null");
    let printed =
        terminal.succeed(&format!("KEELHAUL_PROGRAM='{PROGRAM}' python -B -m unittest discover -vs tests"));
    assert!(printed.contains("killed_and_frozen"), "the tests were not found:\n{printed}");
}
