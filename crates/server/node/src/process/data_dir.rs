//! A node's data folder. It belongs to one node of one cluster, and to one process at a time.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use keelhaul_disk::{Disk, FileDisk};
use keelhaul_protocol::{NodeId, Role};

use crate::{Config, files::lock_folder, plan::VOTING_ROLES};

/// The stamp is an empty file whose name says it all, so that no torn write can leave it half made.
const STAMP_PREFIX: &str = "owner.";
/// Change it whenever the same log would give other files, as replicas repair each other byte for byte.
const FORMAT: &str = ".format-4";

/// An empty file too, whose name says how many sequencers, archives and ledgers there are.
const VOTERS_PREFIX: &str = "voters.";
/// Another, whose name ends with a generation.
const SUCCESSOR_PREFIX: &str = "superseded-by.";

/// The generation that a recovery has ordered a node to give way to. A restart must not undo that.
#[derive(Clone)]
pub struct Successor(pub(super) PathBuf);

impl Successor {
    pub fn save(&self, generation: u32) -> io::Result<()> {
        File::create(self.0.join(format!("{SUCCESSOR_PREFIX}{generation}")))?;
        File::open(&self.0)?.sync_all()
    }

    pub fn load(&self) -> io::Result<Option<u32>> {
        Ok(names_after(SUCCESSOR_PREFIX, &self.0)?.iter().filter_map(|it| it.parse().ok()).max())
    }
}

pub struct DataDir {
    path: PathBuf,
    _lock: File,
}

impl DataDir {
    /// Takes the folder, which may be missing or empty, for this process.
    pub fn claim(path: &Path, config: &Config) -> anyhow::Result<Self> {
        let lock = lock_folder(path)?;
        Self::check_owner(path, config)?;
        let voters = Self::check_voters(path, config)?.map(|voters| format!("{VOTERS_PREFIX}{voters}"));
        for name in [format!("{STAMP_PREFIX}{}", owner(config))].into_iter().chain(voters) {
            File::create(path.join(name)).with_context(|| format!("cannot write in {}", path.display()))?;
        }
        Ok(Self { path: path.to_owned(), _lock: lock })
    }

    fn check_owner(path: &Path, config: &Config) -> anyhow::Result<()> {
        let owner = owner(config);
        let Some(other) = read_stamp(path)?.filter(|other| *other != owner) else { return Ok(()) };
        ensure!(
            other.ends_with(FORMAT),
            "{} was written by a release of Keelhaul whose format {} cannot read; run that release, or give this node an empty folder",
            path.display(),
            env!("CARGO_PKG_VERSION")
        );
        bail!(
            "{} belongs to another node or cluster, or predates a recovery ({other}, not {owner}); give this node an empty folder, or the one that `keelhaul recover` made for it",
            path.display()
        )
    }

    /// A voter's file must list as many voters as ever. With fewer, it could be a majority with no link that would refuse it.
    fn check_voters(path: &Path, config: &Config) -> anyhow::Result<Option<String>> {
        let voters =
            VOTING_ROLES.map(|role| format!("{}-{role}s", config.topology().of(role).count())).join(".");
        if let Some(other) = names_after(VOTERS_PREFIX, path)?.into_iter().find(|other| *other != voters) {
            bail!(
                "{} is of a cluster with {other}, and this node's file lists {voters}; their numbers are fixed, so take a fresh copy of the file, and to go on without some, run `keelhaul resume` or `keelhaul recover`",
                path.display()
            );
        }
        Ok(VOTING_ROLES.contains(&config.name.role).then_some(voters))
    }

    pub fn successor(&self) -> Successor {
        Successor(self.path.clone())
    }

    /// The role's own part of the folder.
    pub fn disk(&self) -> anyhow::Result<Box<dyn Disk>> {
        Ok(Box::new(self.open()?))
    }

    /// The same for a role that cannot do without a write, and so waits until there is room for it.
    pub fn patient_disk(&self) -> anyhow::Result<Box<dyn Disk>> {
        Ok(Box::new(self.open()?.waiting_for_room()))
    }

    fn open(&self) -> anyhow::Result<FileDisk> {
        let path = self.path.join("disk");
        let disk = FileDisk::open(&path).with_context(|| format!("cannot open {}", path.display()))?;
        // Synced files are lost all the same if a new folder above them is.
        let real_path = fs::canonicalize(&self.path)?;
        real_path.ancestors().for_each(|folder| _ = File::open(folder).and_then(|folder| folder.sync_all()));
        Ok(disk)
    }
}

/// The name that a node's folder bears. A recovery gives the log another future, but not the base ledger.
fn owner(config: &Config) -> String {
    let generation =
        if matches!(config.name.role, Role::Sequencer | Role::Archive) { config.generation } else { 0 };
    format!("{}.{}.{generation}{FORMAT}", config.name, config.venue)
}

/// The name that a folder bears, if any. Several are joined into one that is no node's.
pub fn read_stamp(path: &Path) -> io::Result<Option<String>> {
    let stamps = names_after(STAMP_PREFIX, path)?;
    Ok((!stamps.is_empty()).then(|| stamps.join(" and ")))
}

/// The rest of each name in a folder that begins with `prefix`, in order.
fn names_after(prefix: &str, path: &Path) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for file in fs::read_dir(path)? {
        names.extend(file?.file_name().to_string_lossy().strip_prefix(prefix).map(str::to_owned));
    }
    names.sort_unstable();
    Ok(names)
}

/// The node and the generation in such a name, unless it is of another venue or format.
pub fn parse_stamp(stamp: &str, venue: &str) -> Option<(NodeId, u32)> {
    let (node, generation) = stamp.strip_suffix(FORMAT)?.split_once(&format!(".{venue}."))?;
    Some((node.parse().ok()?, generation.parse().ok()?))
}
