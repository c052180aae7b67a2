//! Which unfinished runs a path has had, noted on the disk that the path is on.
//!
//! The venue knows that too, until a recovery takes their transactions from the tables or the base ledger, which have no paths.
//! A note only names a stream to ask about. Whether its run has finished since is still for the venue to say.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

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
        let notes = self.0.iter().flat_map(fs::read_dir).flatten().flatten();
        let notes = notes.filter(|note| note.metadata().is_ok_and(|it| it.is_file() && it.len() < BYTES_MAX));
        notes.filter_map(|note| serde_json::from_slice(&fs::read(note.path()).ok()?).ok()).collect()
    }

    /// A run goes on without its note, as a file may lie where nothing can be written.
    pub fn add(&self, broker: u32, stream: &str) {
        let write = |folder: &PathBuf| -> io::Result<()> {
            fs::create_dir_all(folder)?;
            // Whoever sent the file may be able to write here too, so no link is followed.
            let path = folder.join(short_hash(stream.as_bytes()));
            _ = fs::remove_file(&path);
            let mut note = File::create_new(path)?;
            note.write_all(&serde_json::to_vec(&(broker, stream))?)?;
            note.sync_all()
        };
        _ = self.0.iter().any(|folder| write(folder).is_ok());
    }

    pub fn remove(&self, stream: &str) {
        for folder in &self.0 {
            _ = fs::remove_file(folder.join(short_hash(stream.as_bytes())));
            _ = fs::remove_dir(folder);
        }
    }
}

fn short_hash(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_hex()[..16].to_owned()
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
