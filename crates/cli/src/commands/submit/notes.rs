//! Which unfinished runs a path has had, noted on the disk that the path is on.
//!
//! The venue knows that too, until a recovery takes their transactions from the tables or the base ledger, which have no paths.
//! A note only names a stream to ask about. Whether its run has finished since is still for the venue to say.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    os::{fd::OwnedFd, unix::ffi::OsStrExt},
    path::{Path, PathBuf},
};

use rustix::fs::{AtFlags, Dir, Mode, OFlags, openat, unlinkat};

/// No note is so long.
const BYTES_MAX: u64 = 4_096;

/// The folders that may hold a path's notes: one beside the file, or failing that beside the cluster's. A pipe has none.
pub struct Notes(Vec<PathBuf>);

impl Notes {
    pub fn of(path: Option<&Path>, cluster: &Path) -> Self {
        let folders = path.into_iter().flat_map(|path| {
            let name = format!(".keelhaul-unfinished-{}", short_hash(path.as_os_str().as_bytes()));
            [path, cluster].map(|neighbour| neighbour.with_file_name(&name))
        });
        Self(folders.collect())
    }

    /// Whose stream each run used, and its name.
    pub fn read(&self) -> Vec<(u32, String)> {
        let mut notes = Vec::new();
        for folder in self.0.iter().flat_map(|folder| open(folder)) {
            let entries = Dir::read_from(&folder).into_iter().flatten().map_while(Result::ok);
            notes.extend(entries.filter_map(|entry| read_note(&folder, entry.file_name().to_str().ok()?)));
        }
        notes
    }

    /// A run goes on without its note, as a file may lie where nothing can be written.
    pub fn add(&self, broker: u32, stream: &str) {
        let write = |folder: &PathBuf| -> io::Result<()> {
            _ = fs::create_dir(folder);
            let (folder, name) = (open(folder)?, short_hash(stream.as_bytes()));
            _ = unlinkat(&folder, &name, AtFlags::empty());
            let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL;
            let mut note = File::from(openat(&folder, &name, flags, Mode::from_raw_mode(0o666))?);
            note.write_all(&serde_json::to_vec(&(broker, stream))?)?;
            note.sync_all()
        };
        _ = self.0.iter().any(|folder| write(folder).is_ok());
    }

    pub fn remove(&self, stream: &str) {
        for folder in &self.0 {
            _ = open(folder).map(|folder| unlinkat(folder, short_hash(stream.as_bytes()), AtFlags::empty()));
            _ = fs::remove_dir(folder);
        }
    }
}

/// Whoever sent the file may be able to write beside it, and to swap anything there for a link or a pipe at any moment.
fn open(folder: &Path) -> io::Result<OwnedFd> {
    Ok(rustix::fs::open(folder, OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW, Mode::empty())?)
}

/// A note counts only under the name by which it would be removed.
fn read_note(folder: &OwnedFd, name: &str) -> Option<(u32, String)> {
    let note =
        openat(folder, name, OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK, Mode::empty()).ok()?;
    let (broker, stream): (u32, String) = serde_json::from_reader(File::from(note).take(BYTES_MAX)).ok()?;
    (short_hash(stream.as_bytes()) == name && !stream.contains(char::is_control)).then_some((broker, stream))
}

fn short_hash(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_hex()[..16].to_owned()
}

#[test]
fn a_link_in_place_of_the_folder_is_not_followed() -> io::Result<()> {
    let dir = tempfile::TempDir::new()?;
    let at = |name: &str| dir.path().join(name);
    ["private", "home"].iter().try_for_each(|name| fs::create_dir(at(name)))?;
    let notes = Notes::of(Some(&at("upload")), &at("home/cluster.json"));
    let precious = at("private").join(short_hash(b"monday"));
    fs::write(&precious, r#"[2, "a secret"]"#)?;
    std::os::unix::fs::symlink(at("private"), &notes.0[0])?;
    ["monday", "tuesday"].iter().for_each(|stream| notes.add(1, stream));
    notes.remove("monday");
    assert_eq!(fs::read_to_string(precious)?, r#"[2, "a secret"]"#);
    assert_eq!(fs::read_dir(at("private"))?.count(), 1);
    assert_eq!(notes.read(), [(1, "tuesday".into())]);
    Ok(())
}

#[test]
fn a_pipe_that_is_swapped_in_for_a_note_holds_up_no_reading() -> io::Result<()> {
    use std::{thread, time::Instant};
    let dir = tempfile::TempDir::new()?;
    let at = |name: &str| dir.path().join(name);
    let notes = Notes::of(Some(&at("upload")), &at("home/cluster.json"));
    notes.add(1, "monday");
    let note = notes.0[0].join(short_hash(b"monday"));
    fs::hard_link(&note, at("plain"))?;
    assert!(std::process::Command::new("mkfifo").arg(at("pipe")).status()?.success());

    // So many readings that a look before the opening would be overtaken. They take a fraction of a second.
    let (reader, began) = (thread::spawn(move || (0..20_000).for_each(|_| _ = notes.read())), Instant::now());
    for name in ["pipe", "plain"].iter().cycle().take_while(|_| !reader.is_finished()) {
        fs::hard_link(at(name), at("swap"))?;
        fs::rename(at("swap"), &note)?;
        assert!(began.elapsed().as_secs() < 120, "a reading waits for the pipe");
    }
    reader.join().unwrap();
    Ok(())
}

#[test]
fn a_note_that_could_not_be_given_up_does_not_count() -> io::Result<()> {
    let dir = tempfile::TempDir::new()?;
    let notes = Notes::of(Some(&dir.path().join("upload")), Path::new("cluster.json"));
    fs::create_dir(&notes.0[0])?;
    fs::write(notes.0[0].join("planted"), r#"[1, "monday"]"#)?;
    notes.remove("monday");
    assert_eq!(notes.read(), []);
    Ok(())
}

#[test]
fn whoever_can_write_beside_a_file_cannot_have_another_one_overwritten_or_read() -> io::Result<()> {
    let dir = tempfile::TempDir::new()?;
    let (notes, precious) =
        (Notes::of(Some(&dir.path().join("upload")), Path::new("cluster.json")), dir.path().join("precious"));
    fs::write(&precious, r#"[2, "a secret"]"#)?;
    fs::create_dir(&notes.0[0])?;
    for name in [short_hash(b"monday"), "another".into()] {
        std::os::unix::fs::symlink(&precious, notes.0[0].join(name))?;
    }
    notes.add(1, "monday");
    assert_eq!(fs::read_to_string(precious)?, r#"[2, "a secret"]"#);
    assert_eq!(notes.read(), [(1, "monday".into())]);
    Ok(())
}
