//! Telling an operator that a state will not fit, before the kernel ends the process without a word.

use std::{
    fs,
    path::{Path, PathBuf},
};

const MIB: u64 = 1 << 20;
/// About what a busy node takes for its queues, blocks and compiled rules.
const BUFFER_BYTES_MAX: u64 = 1024 * MIB;

/// What to tell the operator, if this process cannot work on a state of this size beside what it holds.
pub fn memory_shortage(state_bytes: u64) -> Option<String> {
    // A quarter is for its tree of hashes, and for the slack that changes leave.
    let added_bytes = state_bytes.saturating_add(state_bytes / 4 + state_bytes.min(BUFFER_BYTES_MAX));
    let held_bytes = number_after("VmRSS:", "/proc/self/status")? << 10;
    let of_group = |group: PathBuf| (number_after("", group.join("memory.max")), "its control group allows");
    let limits = control_groups().into_iter().map(of_group).chain([
        (number_after("MemTotal:", "/proc/meminfo").map(|kib| kib << 10), "the machine has"),
        (number_after("Max data size", "/proc/self/limits"), "`ulimit -d` allows"),
    ]);
    let (limit_bytes, source) = limits.filter_map(|(bytes, source)| Some((bytes?, source))).min()?;
    let needed_bytes = held_bytes.saturating_add(added_bytes);
    let (needed, limit) = (needed_bytes.div_ceil(MIB), limit_bytes / MIB);
    (needed_bytes > limit_bytes)
        .then(|| format!("it needs about {needed} MiB of memory, but {source} only {limit} MiB"))
}

/// How much more memory this process could take before the kernel ends one, if the system says so.
pub fn free_memory_bytes() -> Option<u64> {
    // The files that a group has cached would be dropped for it.
    let of_group = |group: PathBuf| {
        let held = number_after("anon ", group.join("memory.stat"))?;
        Some(number_after("", group.join("memory.max"))?.saturating_sub(held))
    };
    let of_machine = number_after("MemAvailable:", "/proc/meminfo").map(|kib| kib << 10);
    control_groups().into_iter().filter_map(of_group).chain(of_machine).min()
}

/// The folder of this process's control group, and those of the groups above it.
fn control_groups() -> Vec<PathBuf> {
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let group = groups.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or_default();
    Path::new(group).ancestors().map(|group| Path::new("/sys/fs/cgroup").join(group)).collect()
}

/// The first number in the line of a file that begins with a label. There is none for "max" or "unlimited".
fn number_after(label: &str, path: impl AsRef<Path>) -> Option<u64> {
    let text = fs::read_to_string(path).ok()?;
    text.lines().find_map(|line| line.strip_prefix(label))?.split_whitespace().next()?.parse().ok()
}

#[cfg(target_os = "linux")]
#[test]
fn a_state_that_no_machine_could_hold_is_named_with_its_size() {
    assert_eq!(memory_shortage(MIB), None);
    assert!(memory_shortage(5_000_000_000 * MIB).unwrap().starts_with("it needs about 62500"));
}
