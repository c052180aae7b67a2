//! How a command replaces a file. `replay` stands for all of them, as it needs no venue.

#[path = "common/programs.rs"]
#[expect(dead_code, reason = "no other program is needed here")]
mod programs;

use std::{
    fs::{self, Permissions},
    io::{Read, Write},
    os::unix::{
        fs::{MetadataExt, PermissionsExt, chown, symlink},
        process::CommandExt,
    },
    path::Path,
    process::{Command, Stdio},
};

use rustix::fs::{XattrFlags, getxattr, setxattr};
use tempfile::TempDir;

const PROGRAM: &str = env!("CARGO_BIN_EXE_keelhaul");
const LINE: &str = "{\"op\":\"set_date_limit\",\"by\":0,\"days\":1}\n";
const RESULT: &str = "1 ok 0\n";
const ACCESS_LIST: &str = "system.posix_acl_access";

fn folder() -> TempDir {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("file"), LINE).unwrap();
    fs::write(dir.path().join("out"), "yesterday's longer results").unwrap();
    dir
}

fn replay(mut command: Command, dir: &TempDir, out: &str) {
    let output = command.args(["replay", "file", "--results", out]).current_dir(dir).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(fs::read_to_string(dir.path().join(out)).unwrap(), RESULT);
}

fn rights(path: &Path) -> (u32, u32, u32, Vec<u8>) {
    let (file, mut list) = (path.metadata().unwrap(), [0; 100]);
    let size = getxattr(path, ACCESS_LIST, &mut list[..]).unwrap_or(0);
    (file.uid(), file.gid(), file.mode(), list[..size].to_vec())
}

/// It lets one more user read. Each entry is a tag, the permissions and an id.
fn access_list() -> Vec<u8> {
    let entries =
        [(1_u16, 6_u16, u32::MAX), (2, 4, 2_002), (4, 6, u32::MAX), (16, 6, u32::MAX), (32, 0, u32::MAX)];
    let encode = |(tag, bits, id): (u16, u16, u32)| {
        [&tag.to_le_bytes()[..], &bits.to_le_bytes(), &id.to_le_bytes()].concat()
    };
    [2_u32.to_le_bytes().to_vec(), entries.map(encode).concat()].concat()
}

#[test]
fn a_replaced_file_keeps_its_rights_and_stays_whole_for_one_who_is_reading_it() {
    for listed in ["out", "."] {
        let dir = folder();
        let out = dir.path().join("out");
        fs::set_permissions(&out, Permissions::from_mode(0o660)).unwrap();
        // Only root can give a file away, and not every file system has such lists.
        _ = chown(&out, Some(2_001), Some(3_001));
        let attribute = if listed == "out" { ACCESS_LIST } else { "system.posix_acl_default" };
        _ = setxattr(dir.path().join(listed), attribute, &access_list(), XattrFlags::empty());
        let (before, reader) = (rights(&out), fs::File::open(&out).unwrap());
        replay(Command::new(PROGRAM), &dir, "out");
        assert_eq!(rights(&out), before);
        assert!(std::io::read_to_string(reader).unwrap().starts_with("yesterday"));
    }
}

#[test]
fn a_new_file_has_the_usual_rights_and_every_link_to_a_file_shows_its_new_contents() {
    let dir = folder();
    let path = |name| dir.path().join(name);
    replay(Command::new(PROGRAM), &dir, "new");
    assert_eq!(rights(&path("new")), rights(&path("file")));
    fs::hard_link(path("out"), path("hard")).unwrap();
    symlink("later", path("dangling")).unwrap();
    for (given, other) in [("out", "hard"), ("dangling", "later")] {
        replay(Command::new(PROGRAM), &dir, given);
        assert_eq!(fs::read_to_string(path(other)).unwrap(), RESULT);
    }
    assert_eq!(dir.path().read_dir().unwrap().count(), 6);
}

#[test]
fn a_user_who_may_write_anothers_file_does_not_take_it_over() {
    for folder_mode in [0o777, 0o755] {
        let dir = folder();
        let (out, program) = (dir.path().join("out"), dir.path().join("keelhaul"));
        if chown(&out, Some(2_001), Some(3_001)).is_err() {
            return programs::skip("another user's file", "only root can act as another user");
        }
        fs::set_permissions(&out, Permissions::from_mode(0o660)).unwrap();
        fs::set_permissions(&dir, Permissions::from_mode(folder_mode)).unwrap();
        // The build's own folder may be closed to that user.
        assert!(Command::new("install").arg(PROGRAM).arg(&program).status().unwrap().success());
        let (before, mut command) = (rights(&out), Command::new(program));
        command.uid(2_002).gid(3_001);
        replay(command, &dir, "out");
        assert_eq!(rights(&out), before);
    }
}

#[test]
fn a_command_that_is_killed_leaves_the_old_file_and_nothing_beside_it() {
    let (dir, mut command) = (folder(), Command::new(PROGRAM));
    command.args(["replay", "/dev/stdin", "--results", "out", "--legs", "new"]).current_dir(&dir);
    let mut running = command.stdin(Stdio::piped()).spawn().unwrap();
    // This is more than a pipe holds, so the command has begun to read it.
    running.stdin.as_ref().unwrap().write_all(LINE.repeat(50_000).as_bytes()).unwrap();
    running.kill().unwrap();
    running.wait().unwrap();
    assert_eq!(dir.path().read_dir().unwrap().count(), 2);
    assert!(fs::read_to_string(dir.path().join("out")).unwrap().starts_with("yesterday"));
}

#[test]
fn a_command_that_is_killed_as_it_overwrites_a_file_in_place_leaves_a_whole_copy() {
    let (dir, mut command) = (folder(), Command::new(PROGRAM));
    let [out, link] = ["out", "link"].map(|it| dir.path().join(it));
    fs::hard_link(&out, &link).unwrap();
    command.args(["replay", "/dev/stdin", "--results", "out"]).current_dir(&dir);
    let mut running = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    running.stdin.as_ref().unwrap().write_all(LINE.repeat(50_000).as_bytes()).unwrap();
    // Its draft is begun. A pipe in the file's place now holds the copying up halfway.
    fs::remove_file(&out).unwrap();
    assert!(Command::new("mkfifo").arg(&out).status().unwrap().success());
    drop(running.stdin.take());
    let mut pipe = fs::File::open(&out).unwrap();
    pipe.read_exact(&mut [0]).unwrap();
    running.kill().unwrap();
    let said = String::from_utf8(running.wait_with_output().unwrap().stderr).unwrap();
    let copy = said.trim_end().split_once("all of it is in ").expect(&said).1;
    assert_eq!(fs::read_to_string(copy).unwrap().lines().count(), 50_000);
}
