//! What the real disk calls durable has been through the kernel's `fdatasync` or `fsync`.
//!
//! No test can cut this machine's power. So these have the kernel fail one of those system calls, on one thread, and
//! expect the failure to reach the caller. That shows that the call is made, and that its error is not swallowed.
#![cfg(target_os = "linux")]

use std::{io, thread};

use keelhaul_disk::{Disk, FileDisk};
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

/// The real disk syncs a file's contents with this call,
const SYNC_CONTENTS: i64 = libc::SYS_fdatasync;
/// and the names in its folder with this one.
const SYNC_NAMES: i64 = libc::SYS_fsync;

/// Runs `work` on a disk that holds two durable files, while one system call fails, and expects that failure.
fn assert_needs(system_call: i64, work: impl FnOnce(&mut FileDisk) -> io::Result<()> + Send) {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = FileDisk::open(&folder).unwrap();
    for name in ["old", "other"] {
        disk.write(name, 0, b"durable").unwrap();
        disk.sync(name).unwrap();
    }
    let (rules, architecture) =
        ([(system_call, Vec::new())].into(), std::env::consts::ARCH.try_into().unwrap());
    let failure = SeccompAction::Errno(libc::EIO as u32);
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, failure, architecture).unwrap();
    let program: BpfProgram = filter.try_into().unwrap();
    let outcome = thread::scope(|scope| {
        let filtered = scope.spawn(|| {
            seccompiler::apply_filter(&program).unwrap();
            work(&mut disk)
        });
        filtered.join().unwrap()
    });
    assert_eq!(outcome.map_err(|error| error.raw_os_error()), Err(Some(libc::EIO)));
}

#[test]
fn a_sync_waits_for_the_contents() {
    assert_needs(SYNC_CONTENTS, |disk| disk.write("old", 0, b"changed").and_then(|()| disk.sync("old")));
}

#[test]
fn a_sync_waits_for_the_name_of_a_new_file_even_if_another_handle_made_it() {
    assert_needs(SYNC_NAMES, |disk| disk.share().write("new", 0, b"new").and_then(|()| disk.sync("new")));
}

#[test]
fn a_sync_waits_for_an_earlier_removal() {
    assert_needs(SYNC_NAMES, |disk| disk.remove("old").and_then(|()| disk.sync("other")));
}

#[test]
fn a_rename_waits_for_the_new_name() {
    assert_needs(SYNC_NAMES, |disk| disk.rename("old", "new"));
}
