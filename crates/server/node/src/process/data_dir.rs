//! A node's data folder. It belongs to one node of one cluster, and to one process at a time.

use std::{
    fmt::Display,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use keelhaul_disk::{Disk, FileDisk};
use keelhaul_poster::RECORD_FILE_PREFIX;
use keelhaul_protocol::{NodeId, Role, settlement::GenerationName};
use keelhaul_replicated_log::StoppedLog;
use rustix::fs::{Mode, OFlags, openat};

use crate::{Config, files::lock_folder, plan::VOTING_ROLES};

/// The stamp is an empty file whose name says it all, so that no torn write can leave it half made.
const STAMP_PREFIX: &str = "owner.";
/// Change it whenever an earlier release would misread the files. That release then refuses every folder that this one has used.
const FORMAT: &str = ".format-6";
/// That of the build aaf7d2d3, whose folders are stamped anew.
const LAST_FORMAT: &str = ".format-5";
/// That of 0.4 and 0.5, whose folders are stamped anew.
const EARLIER_FORMAT: &str = ".format-4";
/// In a venue that 0.4 began, 0.5 left this in a sequencer's folder once its log had passed `activate 2`.
const SWITCH_NOTE: &str = "disk/switched";

/// An empty file too, whose name says how many sequencers, archives and ledgers the venue began with.
const VOTERS_PREFIX: &str = "voters.";
/// 0.5 then added this second such name.
const ROSTER_MARK: &str = "a-roster-that-needs-0.5";
/// Another, whose name says that a ledger's folder is of the base ledger that a recovery began.
const LEDGER_PREFIX: &str = "ledger.";
/// How often a running node looks whether those files are still there.
const STAMP_CHECK_PERIOD: Duration = Duration::from_secs(2);

pub struct DataDir {
    path: PathBuf,
    /// It holds the lock.
    folder: Arc<File>,
    stamps: Vec<String>,
}

impl DataDir {
    /// Takes the folder, which may be missing or empty, for this process.
    pub fn claim(path: &Path, config: &Config) -> anyhow::Result<Self> {
        let folder = Arc::new(lock_folder(path)?);
        Self::ensure_switched(path, config, "PLAN_FOLDER")?;
        let check = || Self::check_owner(path, config).and_then(|()| Self::check_voters(path, config));
        if check().is_err() && is_unused(path)? {
            clear(path).with_context(|| format!("cannot empty {}", path.display()))?;
        }
        let voters = check()?.map(|voters| format!("{VOTERS_PREFIX}{voters}"));
        let ledger_name = config.ledger_name.filter(|_| config.name.role == Role::Ledger);
        let ledger = ledger_name.map(|name| format!("{LEDGER_PREFIX}{name}"));
        if ledger.as_ref().is_some_and(|stamp| !path.join(stamp).exists()) {
            ensure!(
                files_on_disk(path)?.is_empty() || is_unused(path)?,
                "{} is of the base ledger that `keelhaul recover --new-ledger` has replaced; give this node an empty folder, or the one that that made for it",
                path.display()
            );
        }
        let unwritable = || format!("cannot write in {}", path.display());
        let stamps = Vec::from_iter(
            [format!("{STAMP_PREFIX}{}", owner(config))].into_iter().chain(voters).chain(ledger),
        );
        if let Some(stamp) = read_stamp(path)? {
            fs::rename(path.join(format!("{STAMP_PREFIX}{stamp}")), path.join(&stamps[0]))
                .with_context(unwritable)?;
        }
        for name in &stamps {
            File::create(path.join(name)).with_context(unwritable)?;
        }
        folder.sync_all().with_context(unwritable)?;
        Ok(Self { path: path.to_owned(), folder, stamps })
    }

    /// Makes the stamps again if they are deleted.
    pub fn keep_stamps(&self) {
        self.stamps.iter().for_each(|name| keep_stamp(&self.folder, name.clone()));
    }

    /// Fails at a sequencer's folder whose log is still in the formats of 0.4. Only a recovery takes that over.
    pub fn ensure_switched(path: &Path, config: &Config, plan_dir: impl Display) -> anyhow::Result<()> {
        let stamp = owner(config).replace(FORMAT, EARLIER_FORMAT);
        let is_unswitched = config.name.role == Role::Sequencer
            && config.formats.is_old()
            && path.join(format!("{STAMP_PREFIX}{stamp}")).exists()
            && !path.join(SWITCH_NOTE).exists();
        ensure!(
            !is_unswitched || is_unused(path)?,
            "{} is of a venue that 0.4 began, and has not seen `activate 2`. If the venue was activated while this node was \
             down, empty this folder. Otherwise, if each sequencer's folder is as its node last left it, stop the venue and run:\n\
             keelhaul recover --dir {plan_dir} --confirm --folders current",
            path.display()
        );
        Ok(())
    }

    fn check_owner(path: &Path, config: &Config) -> anyhow::Result<()> {
        let owner = owner(config);
        let Some(other) = read_stamp(path)?.filter(|other| without_format(other) != without_format(&owner))
        else {
            return Ok(());
        };
        ensure!(
            without_format(&other).is_some(),
            "{} was written by a release of Keelhaul whose format {} cannot read; run that release, or give this node an empty folder",
            path.display(),
            env!("CARGO_PKG_VERSION")
        );
        bail!(
            "{} belongs to another node or cluster, or predates a recovery ({other}, not {owner}); give this node an empty folder, or the one that `keelhaul recover` made for it",
            path.display()
        )
    }

    /// A voter's file must say that the venue began with as many voters as ever. With fewer, it could be a majority
    /// with no link that would refuse it.
    fn check_voters(path: &Path, config: &Config) -> anyhow::Result<Option<String>> {
        let voters = VOTING_ROLES
            .map(|role| format!("{}-{role}s", config.topology().founders_of(role).count()))
            .join(".");
        if let Some(other) = names_after(VOTERS_PREFIX, path)?
            .into_iter()
            .find(|other| *other != voters && other != ROSTER_MARK)
        {
            bail!(
                "{} is of a cluster that began with {other}, and this node's file says {voters}; their numbers are fixed unless `keelhaul init` changes them, so take a fresh copy of the file, and to go on without some, run `keelhaul resume` or `keelhaul recover`",
                path.display()
            );
        }
        Ok(VOTING_ROLES.contains(&config.name.role).then_some(voters))
    }

    /// Gives the means to stamp a ledger's folder as one of the new base ledger that has some name.
    pub fn ledger_stamper(&self) -> impl Fn(GenerationName) -> io::Result<()> + Clone + use<> {
        let folder = self.folder.clone();
        move |name| {
            let (stamp, flags) = (format!("{LEDGER_PREFIX}{name}"), OFlags::CREATE | OFlags::CLOEXEC);
            openat(&folder, stamp, flags, Mode::RUSR | Mode::WUSR)?;
            folder.sync_all()
        }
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

/// Makes an empty file again whenever it is missing, for as long as the folder is claimed. It goes by
/// the open folder, so that another which has taken its path is never stamped.
fn keep_stamp(folder: &Arc<File>, name: String) {
    let claim = Arc::downgrade(folder);
    thread::spawn(move || {
        let stamp = |folder: Arc<File>| {
            openat(&folder, &name, OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR)?;
            folder.sync_all()
        };
        while let Some(outcome) = claim.upgrade().map(stamp) {
            if outcome.is_ok() {
                tracing::info!(name, "stamped the data folder");
            }
            thread::sleep(STAMP_CHECK_PERIOD);
        }
    });
}

/// Whether the node whose stamp a folder bears has done no more than start on it.
///
/// A voter's disk must show that by what it holds. One that holds nothing may only be unmounted.
fn is_unused(path: &Path) -> io::Result<bool> {
    let (stamps, disk) = (names_after(STAMP_PREFIX, path)?, path.join("disk"));
    let [stamp] = &stamps[..] else { return Ok(false) };
    let Some(id) = without_format(stamp).and_then(|it| it.split('.').next()?.parse::<NodeId>().ok()) else {
        return Ok(false);
    };
    let files = files_on_disk(path)?;
    Ok(match id.role {
        Role::Archive => files.iter().filter(|it| !it.starts_with(RECORD_FILE_PREFIX)).eq(["floors"]),
        Role::Sequencer | Role::Ledger => {
            (files == ["head-1"] || files == ["head-0", "head-1"]) && {
                let log = StoppedLog::open(Box::new(FileDisk::inspect(&disk)?));
                log.is_ok_and(|log| !log.has_taken_part() && log.term() == 0)
            }
        }
        _ => files.is_empty(),
    })
}

fn files_on_disk(path: &Path) -> io::Result<Vec<String>> {
    let disk = path.join("disk");
    if disk.is_dir() { names_after("", &disk) } else { Ok(Vec::new()) }
}

/// Empties a folder that is unused. No file of its disk outlives the stamp.
fn clear(path: &Path) -> io::Result<()> {
    let disk = path.join("disk");
    let all = [(&*disk, ""), (path, VOTERS_PREFIX), (path, STAMP_PREFIX)];
    for (folder, prefix) in all.into_iter().filter(|(folder, _)| folder.is_dir()) {
        for rest in names_after(prefix, folder)? {
            fs::remove_file(folder.join(format!("{prefix}{rest}")))?;
        }
    }
    Ok(())
}

/// The name that a node's folder bears. A recovery gives the log another future, but not the base ledger.
fn owner(config: &Config) -> String {
    let generation = if matches!(config.name.role, Role::Sequencer | Role::Archive) {
        config.generation_label()
    } else {
        "0".into()
    };
    format!("{}.{}.{generation}{FORMAT}", config.name, config.venue)
}

/// The rest of such a name, if this release reads that format.
fn without_format(stamp: &str) -> Option<&str> {
    [FORMAT, LAST_FORMAT, EARLIER_FORMAT].into_iter().find_map(|format| stamp.strip_suffix(format))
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
    let (node, generation) = without_format(stamp)?.split_once(&format!(".{venue}."))?;
    Some((node.parse().ok()?, generation.split('-').next()?.parse().ok()?))
}

#[test]
fn a_running_nodes_stamps_are_made_again_if_they_are_deleted() {
    let dir = tempfile::TempDir::new().unwrap();
    let (machines, store) = (dir.path().join("machines"), format!("file://{}/store", dir.path().display()));
    fs::write(&machines, "venue.test gateway sequencer resolver executor archive poster ledger").unwrap();
    let options = crate::Options { store: store.parse().ok(), ..Default::default() };
    let plan = crate::init(&machines, &dir.path().join("venue"), &options).unwrap();
    let (config, path) = (plan.config("sequencer-0".parse().unwrap()), dir.path().join("data"));
    let data = DataDir::claim(&path, &config).unwrap();
    data.keep_stamps();
    let (stamps, began) = (names_after("", &path).unwrap(), std::time::Instant::now());
    assert_eq!(stamps.len(), 2);
    stamps.iter().for_each(|name| fs::remove_file(path.join(name)).unwrap());
    while names_after("", &path).unwrap() != stamps {
        assert!(began.elapsed() < 15 * STAMP_CHECK_PERIOD, "the folder stays unstamped");
        thread::sleep(crate::files::POLL_PERIOD);
    }
}
