//! What can happen to a node's files. It knows nothing of their formats, but that zeros at the end of one
//! may be room for what is to come. Damage is aimed at what lies before them.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

/// A torn write reaches no further than a page.
const TEAR_BYTES_MAX: u64 = 4096;
/// So that one fault is likely to touch a log, a checkpoint and history alike.
const FLIPS: usize = 4;
const SCAN_BYTES: u64 = 64 << 10;

/// The numbers are seeds.
#[derive(Clone, Copy)]
pub(crate) enum Damage {
    /// All files are gone.
    Empty,
    /// The files are those of an earlier time.
    Old,
    /// The file written last has lost its end, though that was synced.
    Torn(u64),
    /// The file written last ends in rubbish, as from a write that power loss cut short.
    HalfWritten(u64),
    /// Single bits are wrong.
    Flipped(u64),
}

impl Damage {
    /// Whether the disk loses something that was synced.
    pub fn forgets(self) -> bool {
        !matches!(self, Self::HalfWritten(_))
    }

    pub fn inflict(self, data_dir: &Path) -> io::Result<()> {
        let disk = data_dir.join("disk");
        let files = files_by_age(&disk)?;
        let rng = ChaCha8Rng::seed_from_u64;
        match (self, files.last()) {
            (Self::Empty, _) => unless_gone(fs::remove_dir_all(data_dir)),
            (Self::Old, _) => swap(&disk, &old_copy(data_dir)),
            (_, None) => Ok(()),
            (Self::Torn(seed), Some((path, length))) => {
                open(path)?.set_len(length.saturating_sub(rng(seed).random_range(1..=TEAR_BYTES_MAX)))
            }
            (Self::HalfWritten(seed), Some((path, length))) => {
                let count = rng(seed).random_range(1..=TEAR_BYTES_MAX);
                open(path)?
                    .write_all_at(&rng(seed).random_iter().take(count as usize).collect::<Vec<_>>(), *length)
            }
            (Self::Flipped(seed), _) => {
                let mut rng = rng(seed);
                let chosen: Vec<_> = files.choose_multiple(&mut rng, FLIPS).collect();
                chosen
                    .into_iter()
                    .try_for_each(|(path, length)| unless_gone(flip(path, rng.random_range(0..length * 8))))
            }
        }
    }
}

/// Copies the files of a frozen node, for [`Damage::Old`] to bring back.
pub(crate) fn keep_copy(data_dir: &Path) -> io::Result<()> {
    let copy = old_copy(data_dir);
    unless_gone(fs::remove_dir_all(&copy))?;
    fs::create_dir_all(&copy)?;
    files_by_age(&data_dir.join("disk"))?.iter().try_for_each(|(path, _)| {
        unless_gone(fs::copy(path, copy.join(path.file_name().unwrap_or_default())).map(drop))
    })
}

fn old_copy(data_dir: &Path) -> PathBuf {
    data_dir.with_extension("old")
}

/// The present files become the next old copy.
fn swap(disk: &Path, copy: &Path) -> io::Result<()> {
    let aside = copy.with_extension("aside");
    fs::create_dir_all(disk)?;
    fs::rename(disk, &aside)?;
    fs::rename(copy, disk)?;
    fs::rename(aside, copy)
}

/// The files that are not empty, with their [`filled_bytes`], and the one written last at the end.
fn files_by_age(folder: &Path) -> io::Result<Vec<(PathBuf, u64)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        if let (Ok(about), Ok(filled @ 1..)) = (entry.metadata(), filled_bytes(&entry.path())) {
            files.push((about.modified()?, entry.path(), filled));
        }
    }
    files.sort();
    Ok(files.into_iter().map(|(_, path, length)| (path, length)).collect())
}

/// A file's length without the zeros at its end.
fn filled_bytes(path: &Path) -> io::Result<u64> {
    let file = File::open(path)?;
    let mut end = file.metadata()?.len();
    while end > 0 {
        let start = end.saturating_sub(SCAN_BYTES);
        let mut bytes = vec![0; (end - start) as usize];
        file.read_exact_at(&mut bytes, start)?;
        if let Some(last) = bytes.iter().rposition(|&byte| byte != 0) {
            return Ok(start + last as u64 + 1);
        }
        end = start;
    }
    Ok(0)
}

fn flip(path: &Path, bit: u64) -> io::Result<()> {
    let (file, mut byte) = (open(path)?, [0]);
    file.read_exact_at(&mut byte, bit / 8)?;
    file.write_all_at(&[byte[0] ^ (1 << (bit % 8))], bit / 8)
}

fn open(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).open(path)
}

/// A running node may delete or shorten a file at any moment, and another fault may have emptied the disk.
fn unless_gone(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) => {
            Ok(())
        }
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_is_not_wasted_on_the_zeros_at_the_end_of_a_file() {
        let data_dir = tempfile::tempdir().unwrap();
        let (path, entries) = (data_dir.path().join("disk/log"), [7; 10_000]);
        fs::create_dir(data_dir.path().join("disk")).unwrap();
        let after = |damage: Damage| {
            fs::write(&path, [&entries[..], &[0; 256 << 10]].concat()).unwrap();
            damage.inflict(data_dir.path()).unwrap();
            fs::read(&path).unwrap()
        };
        for seed in 0..20 {
            assert!(after(Damage::Torn(seed)).len() < entries.len());
            assert!(!after(Damage::Flipped(seed)).starts_with(&entries));
            let half_written = after(Damage::HalfWritten(seed));
            let next_header = half_written.strip_prefix(&entries).expect("nothing synced is lost");
            assert_ne!(next_header[..8], [0; 8]);
        }
    }
}
