//! Bringing a venue back from the store, the base ledger and whatever disks survive.
//!
//! A recovery has two phases, and may be interrupted and run again at any point of either.
//!
//! 1. It *prepares* new data folders under `recovery/`, and changes nothing else. This is the phase that can refuse.
//! 2. It writes its [`Decision`] there, and carries that out by steps that can all be repeated. Until it has
//!    finished, the venue does not start.
//!
//! The recovered venue is the next *generation*. Nodes of an earlier one cannot connect to it or write to its store,
//! and it does not open their folders.

mod ledger;
mod rebuild;

use std::{
    fmt::Write,
    fs::{self, File},
    io,
    net::{TcpStream, ToSocketAddrs},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use keelhaul_archive::{Downloaded, download_backup};
use keelhaul_audit::{LedgerSource, RemoteLedger};
use keelhaul_base_ledger::http::Client;
use keelhaul_disk::{Disk, FileDisk, SimulatedDisk};
use keelhaul_protocol::{NodeId, Role, archive::Position};
use keelhaul_sequencing::Authorizer;
use serde::{Deserialize, Serialize};

use self::{
    ledger::StoppedLedger,
    rebuild::{NamedDisk, Rebuilt, Survivors},
};
use crate::{
    Config, Plan,
    files::{lock_folder, write_private},
    process::DataDir,
};

const WORK_FOLDER: &str = "recovery";
const DECISION_FILE: &str = "recovery/decision.json";
/// The roles whose folders are made anew.
const ROLES: [Role; 2] = [Role::Archive, Role::Sequencer];
/// The report shows this many streams, and names the file that has all.
const STREAMS_SHOWN_MAX: usize = 250;
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);

/// What the second phase does.
#[derive(Serialize, Deserialize)]
struct Decision {
    generation: u32,
    /// The end of the recovered log.
    end: Position,
    report: String,
}

/// Recovers the venue whose plan is in `dir`, and returns a report for the operator.
pub fn recover(dir: &Path) -> anyhow::Result<String> {
    crate::files::keep_new_files_private();
    ensure!(dir.join("plan.json").is_file(), "{} has no plan.json; put your copy of it there", dir.display());
    let _lock = lock_folder(dir).context("stop the venue first")?;
    let dir = &fs::canonicalize(dir)?;
    let mut plan = Plan::open(dir)?;
    let decision = match fs::read(dir.join(DECISION_FILE)) {
        Ok(json) => serde_json::from_slice(&json)?,
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            remove_folder(&dir.join(WORK_FOLDER))?;
            let decision = prepare(dir, &plan).inspect_err(|_| _ = remove_folder(&dir.join(WORK_FOLDER)));
            let decision = decision.context("nothing was changed")?;
            write_private(&dir.join(DECISION_FILE), &serde_json::to_string(&decision)?)?;
            sync_folder(&dir.join(WORK_FOLDER))?;
            decision
        }
        Err(error) => return Err(error.into()),
    };
    carry_out(dir, &mut plan, &decision).context("the recovery is unfinished: run it again")?;
    Ok(decision.report)
}

/// Fails if a recovery was interrupted in its second phase, when the folders are neither all old nor all new.
pub(crate) fn ensure_none_is_unfinished(dir: &Path) -> anyhow::Result<()> {
    ensure!(
        !dir.join(DECISION_FILE).exists(),
        "a recovery of {} is unfinished: run `keelhaul recover` again",
        dir.display()
    );
    Ok(())
}

fn nodes(plan: &Plan, role: Role) -> Vec<NodeId> {
    plan.nodes(role).collect()
}

fn data_dir(dir: &Path, id: NodeId) -> PathBuf {
    dir.join(format!("data/{id}"))
}

fn new_data_dir(dir: &Path, id: NodeId) -> PathBuf {
    dir.join(format!("{WORK_FOLDER}/{id}"))
}

/// Keeps the old folders, the report and the list of streams.
fn records_dir(dir: &Path, generation: u32) -> PathBuf {
    dir.join(format!("recovery-{generation}"))
}

fn prepare(dir: &Path, plan: &Plan) -> anyhow::Result<Decision> {
    let [archive, sequencer] = ROLES.map(|role| nodes(plan, role)[0]);
    let (config, mut report) = (plan.config(archive), String::new());
    ensure_stopped(plan, &config)?;
    let mut survivors = Survivors {
        archives: surviving_disks(dir, plan, Role::Archive, &mut report)?,
        sequencers: surviving_disks(dir, plan, Role::Sequencer, &mut report)?,
        backup_end: Position::default(),
        last_in_tables: Default::default(),
        authorizer: Authorizer::new(plan.config(nodes(plan, Role::Resolver)[0]).keys()?),
    };
    let mut ledger = open_ledger(dir, plan, &config)?;
    {
        let store = config.open_store()?;
        let disk = FileDisk::open(dir.join(WORK_FOLDER).join("download"))?;
        let Downloaded { end, damaged } =
            download_backup(&store, disk.share()).context("cannot read the store")?;
        damaged.iter().try_for_each(|key| writeln!(report, "Left out {key} of the store: it is damaged."))?;
        survivors.backup_end = end;
        survivors.last_in_tables =
            keelhaul_history::last_in_tables(store).context("cannot read the store")?;
        survivors.archives.insert(0, ("the store".to_owned(), Box::new(disk)));
    }

    let mut next = plan.clone();
    next.generation += 1;
    let new_disk = |id| DataDir::claim(&new_data_dir(dir, id), &next.config(id))?.disk();
    let rebuilt = rebuild::rebuild(survivors, ledger.as_mut(), new_disk(archive)?, new_disk(sequencer)?)?;
    remove_folder(&dir.join(WORK_FOLDER).join("download"))?;
    for role in ROLES {
        let replicas = nodes(plan, role);
        let mut original = new_disk(replicas[0])?;
        replicas[1..]
            .iter()
            .try_for_each(|&id| anyhow::Ok(copy_disk(original.as_mut(), new_disk(id)?.as_mut())?))?;
    }
    let streams = describe_streams(&rebuilt);
    write_private(&dir.join(WORK_FOLDER).join("streams.tsv"), &streams)?;
    let report = write_report(&rebuilt, &report, &streams, &records_dir(dir, next.generation))?;
    Ok(Decision { generation: next.generation, end: rebuilt.registry.position(), report })
}

/// On one machine, the locks on the folders show that. Other machines can only be asked.
fn ensure_stopped(plan: &Plan, config: &Config) -> anyhow::Result<()> {
    for (id, address) in config.nodes.iter().filter(|(id, _)| ROLES.contains(&id.role) && !plan.is_local()) {
        let mut addresses = address.to_socket_addrs().into_iter().flatten();
        let is_listening =
            addresses.any(|address| TcpStream::connect_timeout(&address, CONNECT_TIMEOUT).is_ok());
        ensure!(!is_listening, "{id} is running at {address}: stop the venue first");
    }
    Ok(())
}

/// A node's disk, if its folder has one. It stays locked while it is open.
fn open_disk(dir: &Path, id: NodeId) -> anyhow::Result<Option<Box<dyn Disk>>> {
    let path = data_dir(dir, id).join("disk");
    if !path.is_dir() {
        return Ok(None);
    }
    Ok(Some(Box::new(FileDisk::open(&path).with_context(|| format!("stop {id} first"))?)))
}

fn surviving_disks(
    dir: &Path,
    plan: &Plan,
    role: Role,
    report: &mut String,
) -> anyhow::Result<Vec<NamedDisk>> {
    let mut disks = Vec::new();
    for id in nodes(plan, role) {
        let Some(disk) = open_disk(dir, id)? else { continue };
        match DataDir::check_owner(&data_dir(dir, id), &plan.config(id)) {
            Ok(()) => disks.push((id.to_string(), disk)),
            Err(_) => writeln!(
                report,
                "Left out {id}: its folder is of another node, venue, generation or version."
            )?,
        }
    }
    Ok(disks)
}

/// The ledger of a venue on one machine stops with the venue. Any other is asked as the public would ask it.
fn open_ledger(dir: &Path, plan: &Plan, config: &Config) -> anyhow::Result<Box<dyn LedgerSource>> {
    let open = |id| Ok((id, open_disk(dir, id)?.unwrap_or_else(|| Box::new(SimulatedDisk::new()))));
    if plan.is_local()
        && let Ok(disks) = nodes(plan, Role::Ledger).into_iter().map(open).collect::<anyhow::Result<_>>()
    {
        return Ok(Box::new(StoppedLedger::open(&config.topology(), disks)?));
    }
    let manifest = plan.manifest();
    let client = manifest
        .ca
        .as_deref()
        .into_iter()
        .try_fold(Client::new(&manifest.ledgers), Client::with_authority)?;
    Ok(Box::new(RemoteLedger::new(client)?))
}

fn copy_disk(from: &mut dyn Disk, to: &mut dyn Disk) -> io::Result<()> {
    const STEP_BYTES: usize = 8 << 20;
    for name in from.list()? {
        for offset in (0..=from.length(&name)?).step_by(STEP_BYTES) {
            to.write(&name, offset, &from.read(&name, offset, STEP_BYTES)?)?;
        }
        to.sync(&name)?;
    }
    Ok(())
}

fn describe_streams(Rebuilt { registry, streams, .. }: &Rebuilt) -> String {
    let line = |stream| {
        let next = registry.stream_next(stream);
        format!("{}\t{}\t{next}\n", stream.broker, stream.name)
    };
    std::iter::once("broker\tstream\tnext\n".to_owned()).chain(streams.iter().map(line)).collect()
}

fn write_report(rebuilt: &Rebuilt, left_out: &str, streams: &str, records: &Path) -> anyhow::Result<String> {
    let (end, mut report) = (rebuilt.registry.position(), String::new());
    match end.seq.0 {
        0 => writeln!(report, "Kept no transaction, as there was none to keep.")?,
        seq => {
            writeln!(report, "Kept transactions 1 to {seq}. The log ends at {}.", rebuilt.registry.time())?
        }
    }
    write!(report, "{}{left_out}", rebuilt.account)?;
    writeln!(
        report,
        "\nAnything that was acknowledged after that is lost, changes to keys too, and its sequence numbers will be"
    )?;
    writeln!(
        report,
        "given out again. Each broker must send again from the next number of each of its streams:\n"
    )?;
    streams.lines().take(1 + STREAMS_SHOWN_MAX).try_for_each(|line| writeln!(report, "{line}"))?;
    let (count, records) = (rebuilt.streams.len(), records.display());
    writeln!(report, "\n{records}/streams.tsv lists all {count} streams in the history that was kept.")?;
    writeln!(report, "GET /v1/streams/NAME tells of any other. The old data folders are in {records}.")?;
    Ok(report)
}

fn carry_out(dir: &Path, plan: &mut Plan, decision: &Decision) -> anyhow::Result<()> {
    plan.generation = decision.generation;
    plan.write()?;
    let config = plan.config(nodes(plan, Role::Archive)[0]);
    {
        config.open_store()?.take_over()?;
        let store = config.open_public_store()?;
        keelhaul_snapshot::remove_after(&*store, decision.end.batch)?;
    }
    let (data, records) = (dir.join("data"), records_dir(dir, decision.generation));
    [&data, &records].into_iter().try_for_each(fs::create_dir_all)?;
    for id in ROLES.into_iter().flat_map(|role| nodes(plan, role)) {
        let (current, new) = (data_dir(dir, id), new_data_dir(dir, id));
        if !new.exists() {
            continue;
        }
        move_if_present(&current, &records.join(id.to_string()))?;
        fs::rename(new, current)?;
    }
    move_if_present(&dir.join(WORK_FOLDER).join("streams.tsv"), &records.join("streams.tsv"))?;
    write_private(&records.join("report.txt"), &decision.report)?;
    [data.as_path(), records.as_path(), dir].into_iter().try_for_each(sync_folder)?;
    remove_folder(&dir.join(WORK_FOLDER))?;
    Ok(sync_folder(dir)?)
}

fn move_if_present(from: &Path, to: &Path) -> io::Result<()> {
    if from.exists() { fs::rename(from, to) } else { Ok(()) }
}

fn remove_folder(path: &Path) -> io::Result<()> {
    if path.exists() { fs::remove_dir_all(path) } else { Ok(()) }
}

fn sync_folder(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
