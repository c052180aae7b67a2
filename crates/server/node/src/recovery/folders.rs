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
/// Where a store keeps its objects, of which there may be millions.
const STORE_FOLDERS: [&str; 9] =
    ["backup", "closes", "drafts", "index", "leases", "legs", "set-aside", "snapshots", "transactions"];

#[derive(Default)]
pub struct Survivors {
    /// The folders that can be read, each named by its path within the venue's folder.
    pub folders: Vec<Folder>,
    /// The mirrors' folders, and the mirrors that answer.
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
            match super::mirrors::connect(plan, id) {
                // A folder of its may be an old copy.
                Some(mirror) => survivors.mirrors.push((id, mirror)),
                None if survivors.mirrors.iter().any(|(known, _)| *known == id) => {}
                None => survivors.others.note(
                    id,
                    Condition::Missing,
                    "its folder is not here, and it does not answer",
                ),
            }
        }
        Ok(survivors)
    }

    /// No name makes it pass over a folder unless the report says so, but for those that a store fills with its objects.
    fn search(&mut self, inside: &Path, plan: &Plan) -> io::Result<()> {
        let mut names = Vec::new();
        for entry in fs::read_dir(plan.dir.join(inside))? {
            let entry = entry?;
            names.extend((!entry.file_type()?.is_file()).then(|| entry.file_name()));
        }
        names.sort();
        if names.iter().any(|name| name == "leases") {
            names.retain(|name| STORE_FOLDERS.iter().all(|folder| name != folder));
        }
        for name in names {
            let (relative, name) = (inside.join(&name), name.to_string_lossy());
            let (path, shown) = (plan.dir.join(&relative), relative.to_string_lossy());
            // To open `.` takes both the right to list a folder and the right to enter it.
            match fs::read_dir(path.join(".")) {
                Err(error) if error.kind() == ErrorKind::NotFound && path.is_symlink() => {
                    self.others.note(&shown, Condition::Unreadable, "it is a link that leads nowhere");
                }
                Err(error) if leads_to_no_folder(&error) => {}
                // Every file system has one, which only root may read.
                Err(error) if name == "lost+found" => {
                    self.leave_out(&shown, &format!("it was not searched: {error}"))
                }
                Err(error) => self.others.note(&shown, Condition::Unreadable, error),
                Ok(_) if holds_records(&shown, plan) => {
                    self.leave_out(
                        &shown,
                        "it was not searched, as it holds what an earlier recovery replaced",
                    );
                }
                Ok(_) if relative.components().count() > DEPTH_MAX => {
                    self.leave_out(
                        &shown,
                        &format!("it was not searched, as it is over {DEPTH_MAX} folders deep"),
                    );
                }
                Ok(_) => {
                    self.consider(&path, &shown, name.trim_end_matches(".data").parse().ok(), plan)?;
                    self.search(&relative, plan)?;
                }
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
                let mirror = disk.and_then(|disk| MirrorSource::of_folder(name.to_owned(), Box::new(disk)));
                self.mirrors
                    .push((node, mirror.unwrap_or_else(|error| MirrorSource::unreadable(name, error))));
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

/// Whether a recovery made this folder. An operator's may have such a name too, as with a date.
fn holds_records(name: &str, plan: &Plan) -> bool {
    let generation = name.strip_prefix(super::RECORDS_PREFIX).and_then(|number| number.parse::<u32>().ok());
    generation.is_some_and(|it| {
        (1..=plan.generation).contains(&it) || plan.dir.join(name).join("report.json").exists()
    })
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
        // A home that is a dead link is moved away like any other, but one above it stays in the way.
        let nearest =
            home.ancestors().find(|it| it.exists() || it.is_symlink() && *it != home).unwrap_or(&plan.dir);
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
        other => return other.and_then(|()| [kept, path].into_iter().try_for_each(crate::files::sync_name)),
    }
    let Some(kept) = inside.map(|inside| path.join(inside)) else { return Ok(()) };
    fs::create_dir_all(&kept)?;
    let mut entries = fs::read_dir(path)?.collect::<io::Result<Vec<_>>>()?;
    entries.retain(|entry| entry.file_name() == "disk" || entry.path().is_file());
    // The stamp goes last, or an interruption would leave a disk that passes for one of the new generation.
    entries.sort_by_key(|entry| entry.file_name() != "disk");
    entries.iter().try_for_each(|entry| {
        let (from, to) = (entry.path(), kept.join(entry.file_name()));
        fs::rename(&from, &to).and_then(|()| [&*to, &from].into_iter().try_for_each(crate::files::sync_name))
    })
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;

    /// What is found once a sequencer's folder has been put in a place, and `prepare` has had the venue's folder.
    fn find_in(place: &str, prepare: fn(&Path) -> io::Result<()>) -> Survivors {
        let dir = TempDir::new().unwrap();
        fs::create_dir_all(dir.path().join(place).join("sequencer-0/disk")).unwrap();
        prepare(dir.path()).unwrap();
        Survivors::find(&Plan::open(dir.path()).unwrap()).unwrap()
    }

    fn condition_of(survivors: &Survivors, name: &str) -> Option<Condition> {
        survivors.others.sources.iter().find(|it| it.name == name).map(|it| it.condition)
    }

    #[test]
    fn a_rescued_folder_is_found_whatever_the_folders_above_it_are_called() {
        for place in ["data/disk", "recovery-20270108", "mount/lost+found", "mount"] {
            let found = find_in(place, |dir| fs::create_dir_all(dir.join("mount/leases")));
            assert_eq!(found.folders.len(), 1, "{place}");
        }
    }

    #[test]
    fn a_folder_that_is_not_searched_is_in_the_report() {
        let found = find_in("recovery-1", |dir| fs::write(dir.join("recovery-1/report.json"), "{}"));
        assert_eq!((found.folders.len(), condition_of(&found, "recovery-1")), (0, Some(Condition::Unused)));
        let deep = "1/2/3/4/5/6/7/8/9";
        assert_eq!(condition_of(&find_in(deep, |_| Ok(())), deep), Some(Condition::Unused));
        let found = find_in("data", |dir| std::os::unix::fs::symlink("unmounted", dir.join("rescued")));
        assert_eq!(condition_of(&found, "rescued"), Some(Condition::Unreadable));
    }
}
