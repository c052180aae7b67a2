//! Finding the data folders that survive, wherever under the venue's folder the operator has put them.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use anyhow::Context;
use keelhaul_disk::FileDisk;
use keelhaul_protocol::{NodeId, Role};
use keelhaul_recovery::{Condition, Folder, MirrorSource, Report};
use rustix::{fs::Access, io::Errno};

use crate::{Config, Plan, process::data_dir};

/// Deep enough for a copy of a whole machine, as in `saved/HOST/var/lib/keelhaul/NAME`.
const DEPTH_MAX: usize = 8;
/// The roles whose folders a recovery reads.
const ROLES: [Role; 3] = [Role::Archive, Role::Sequencer, Role::Ledger];

#[derive(Default)]
pub struct Survivors {
    /// The folders that can be read, each named by its path within the venue's folder.
    pub folders: Vec<Folder>,
    /// The mirrors' folders, and the other mirrors that answer.
    pub mirrors: Vec<(NodeId, MirrorSource)>,
    /// What is to be said of every other folder, and of the archives and sequencers that have none.
    pub others: Report,
    /// The nodes that are running on their folders.
    pub running: Vec<NodeId>,
}

impl Survivors {
    pub fn find(plan: &Plan) -> io::Result<Self> {
        let mut survivors = Self::default();
        survivors.search(Path::new(""), plan)?;
        for id in [Role::Archive, Role::Sequencer].into_iter().flat_map(|role| plan.nodes(role)) {
            if !survivors.running.contains(&id) && survivors.folders.iter().all(|folder| folder.node != id) {
                survivors.others.note(id, Condition::Missing, "");
            }
        }
        for id in plan.nodes(Role::Mirror) {
            if survivors.mirrors.iter().all(|(known, _)| *known != id) {
                match super::mirrors::connect(plan, id) {
                    Ok(mirror) => survivors.mirrors.push((id, mirror)),
                    Err(_) => survivors.others.note(
                        id,
                        Condition::Missing,
                        "its folder is not here, and it does not answer",
                    ),
                }
            }
        }
        Ok(survivors)
    }

    fn search(&mut self, inside: &Path, plan: &Plan) -> io::Result<()> {
        let mut names: Vec<_> = fs::read_dir(plan.dir.join(inside))?
            .map(|entry| Ok(entry?.file_name()))
            .collect::<io::Result<_>>()?;
        names.sort();
        for name in names.iter().map(|name| name.to_string_lossy()) {
            let relative = inside.join(&*name);
            let (path, shown) = (plan.dir.join(&relative), relative.to_string_lossy());
            let is_records =
                shown.strip_prefix(super::RECORDS_PREFIX).is_some_and(|number| number.parse::<u32>().is_ok());
            if is_records || ["disk", "lost+found"].contains(&&*name) || path.join("leases").is_dir() {
                continue;
            }
            // To open `.` takes both the right to list a folder and the right to enter it.
            match fs::read_dir(path.join(".")) {
                Ok(_) => {}
                Err(error) if leads_to_no_folder(&error) => continue,
                Err(error) => {
                    self.others.note(&shown, Condition::Unreadable, error);
                    continue;
                }
            }
            self.consider(&path, &shown, name.trim_end_matches(".data").parse().ok(), plan)?;
            if relative.components().count() < DEPTH_MAX {
                self.search(&relative, plan)?;
            }
        }
        Ok(())
    }

    /// A folder's stamp says whose it is, or else its name does.
    fn consider(&mut self, path: &Path, name: &str, named: Option<NodeId>, plan: &Plan) -> io::Result<()> {
        let (stamp, has_disk) = (data_dir::read_stamp(path)?, path.join("disk").is_dir());
        let owner = match &stamp {
            Some(stamp) => {
                data_dir::parse_stamp(stamp, &plan.venue).map(|(node, generation)| (node, Some(generation)))
            }
            None => named.filter(|_| has_disk).map(|node| (node, None)),
        };
        match owner {
            None if stamp.is_some() => {
                self.leave_out(name, "it is of another venue, or of another version of Keelhaul")
            }
            None if has_disk => self.leave_out(name, "neither a stamp nor its name says whose it is"),
            None if named.is_some() => self.leave_out(name, "it holds no stamp and no folder `disk`"),
            Some((node, _)) if ROLES.contains(&node.role) && File::open(path)?.try_lock_shared().is_err() => {
                self.running.push(node);
                if node.role != Role::Ledger {
                    self.leave_out(name, "its node is running");
                }
            }
            Some((node, generation)) if ROLES.contains(&node.role) && has_disk => {
                let disk = Box::new(FileDisk::inspect(&path.join("disk"))?);
                self.folders.push(Folder { name: name.to_owned(), node, generation, disk });
            }
            Some((node, _)) if node.role == Role::Mirror && has_disk => {
                let disk = FileDisk::inspect(&path.join("disk"));
                match disk.and_then(|disk| MirrorSource::of_folder(name.to_owned(), Box::new(disk))) {
                    Ok(mirror) => self.mirrors.push((node, mirror)),
                    Err(error) => self.others.note(name, Condition::Damaged, error),
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn leave_out(&mut self, name: &str, reason: &str) {
        self.others.note(name, Condition::Unused, reason);
    }
}

/// Makes a report a refusal, if a folder that could not be read may hold what the other sources lack.
pub fn heed_unreadable(others: &Report, report: &mut Report) {
    let Some(folder) = others.sources.iter().find(|it| it.condition == Condition::Unreadable) else { return };
    if report.kept.take_if(|kept| !kept.do_logs_agree() || !kept.bridged.is_empty()).is_some() {
        report.refusal = Some(format!(
            "{} cannot be read, and may hold a node's disk: {}. Put that right, or move it out of the venue's folder",
            folder.name, folder.detail
        ));
    }
}

fn leads_to_no_folder(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::NOENT | Errno::NOTDIR | Errno::LOOP))
}

/// Where a node looks for its files: where `up` and the guide put them, and beside its configuration by default.
pub fn homes(plan: &Plan, id: NodeId) -> Vec<PathBuf> {
    let beside = (!plan.is_local).then(|| Config::default_data_dir(&plan.config_path(id)));
    [plan.dir.join(format!("data/{id}"))].into_iter().chain(beside).collect()
}

/// A recovery that could not make the new folders would fail only after it had taken the store.
pub fn ensure_homes_are_writable(plan: &Plan) -> anyhow::Result<()> {
    let nodes = [Role::Archive, Role::Sequencer].into_iter().flat_map(|role| plan.nodes(role));
    nodes.flat_map(|id| homes(plan, id)).try_for_each(|home| {
        let nearest = home.ancestors().find(|it| it.exists()).unwrap_or(&plan.dir);
        rustix::fs::access(nearest, Access::WRITE_OK).with_context(|| {
            format!("cannot write in {}; put a rescued folder elsewhere under the venue's", nearest.display())
        })
    })
}

/// Moves an old folder to `kept`, unless it is bound to another file system, where there may be no room for a copy.
///
/// It then stays, and its stamp shows later recoveries how old it is. If a node needs its place, its contents go into
/// the folder `inside` it.
pub fn move_away(path: &Path, kept: &Path, inside: Option<&Path>) -> io::Result<()> {
    const BOUND: [ErrorKind; 4] = [
        ErrorKind::CrossesDevices,
        ErrorKind::ResourceBusy,
        ErrorKind::ReadOnlyFilesystem,
        ErrorKind::PermissionDenied,
    ];
    match fs::rename(path, kept) {
        Err(error) if BOUND.contains(&error.kind()) => {}
        other => return other,
    }
    let Some(kept) = inside.map(|inside| path.join(inside)) else { return Ok(()) };
    fs::create_dir_all(&kept)?;
    let mut entries = fs::read_dir(path)?.collect::<io::Result<Vec<_>>>()?;
    entries.retain(|entry| entry.file_name() == "disk" || entry.path().is_file());
    // The stamp goes last, or an interruption would leave a disk that passes for one of the new generation.
    entries.sort_by_key(|entry| entry.file_name() != "disk");
    entries.iter().try_for_each(|entry| fs::rename(entry.path(), kept.join(entry.file_name())))
}
