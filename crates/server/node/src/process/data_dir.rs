//! A node's data folder. It belongs to one node of one cluster, and to one process at a time.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use keelhaul_disk::{Disk, FileDisk};

use crate::{Config, files::lock_folder};

/// The stamp is an empty file whose name says it all, so that no torn write can leave it half made.
const STAMP_PREFIX: &str = "owner.";
/// Change it whenever the same log would give other files, as replicas repair each other byte for byte.
const FORMAT: &str = ".format-2";

pub struct DataDir {
    path: PathBuf,
    _lock: File,
}

impl DataDir {
    /// Takes the folder, which may be missing or empty, for this process.
    pub fn claim(path: &Path, config: &Config) -> anyhow::Result<Self> {
        let lock = lock_folder(path)?;
        let cluster = blake3::derive_key("keelhaul cluster name", &config.identity()?.secret);
        let owner = format!("{}.{}{FORMAT}", config.name, hex::encode(&cluster[..8]));
        for file in fs::read_dir(path)? {
            if let Some(other) = file?.file_name().to_string_lossy().strip_prefix(STAMP_PREFIX)
                && other != owner
            {
                ensure!(
                    other.ends_with(FORMAT),
                    "{} was written by a version with another format; run that version, or give this node an empty folder",
                    path.display()
                );
                bail!(
                    "{} belongs to another node or cluster ({other}, not {owner}); give this node an empty folder",
                    path.display()
                );
            }
        }
        let stamp = File::create(path.join(format!("{STAMP_PREFIX}{owner}")));
        stamp.with_context(|| format!("cannot write in {}", path.display()))?;
        Ok(Self { path: path.to_owned(), _lock: lock })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The role's own part of the folder.
    pub fn disk(&self) -> anyhow::Result<Box<dyn Disk>> {
        let path = self.path.join("disk");
        let disk = FileDisk::open(&path).with_context(|| format!("cannot open {}", path.display()))?;
        // Synced files are lost all the same if a new folder above them is.
        let real_path = fs::canonicalize(&self.path)?;
        real_path.ancestors().for_each(|folder| _ = File::open(folder).and_then(|folder| folder.sync_all()));
        Ok(Box::new(disk))
    }
}
