//! What `recover` makes of the remains of one venue, whichever of them are lost, unreadable or not the venue's.

use std::collections::BTreeMap;

use keelhaul_disk::{Disk, DiskImage};
use keelhaul_protocol::NodeId;
use keelhaul_recovery::{Condition, Report};
use keelhaul_store::{MemoryStore, Store};

use super::*;

const ARCHIVE: NodeId = NodeId { role: Role::Archive, index: 0 };
/// The backup gains its first page of headers with this batch.
const PAGE_HEADERS: u64 = 256;

pub(super) type Objects = BTreeMap<String, Vec<u8>>;

impl Run {
    /// A venue without faults, whose archives prune all that they may.
    pub(super) fn forgetful() -> Result<Self, Violation> {
        Self::forgetful_but(|_| {})
    }

    pub(super) fn forgetful_but(change: impl FnOnce(&mut Scenario)) -> Result<Self, Violation> {
        let mut run = Self::new(0);
        let scenario = &mut run.cluster.scenario;
        (scenario.topology.slot, scenario.request_gap) =
            (Duration::from_millis(300), Duration::from_millis(40));
        (scenario.traffic, scenario.gateway.backlog_budget_bytes) = ("plain", 1 << 30);
        (scenario.archive.history_bytes, scenario.archive.history_ms, scenario.archive.history_batches) =
            (0, 0, 0);
        change(scenario);
        run.clients =
            Clients::new(SeededRng::seed_from_u64(0), scenario.traffic(0), keelhaul_sequencing::STREAMS_KEPT);
        run.store_faults.end(&run.cluster.store);
        run.await_health()?;
        Ok(run)
    }

    /// Trades until a metric has reached a value, lets the store catch up, and says where the log ends.
    pub(super) fn trade_until(&mut self, metric: &str, value: u64) -> Result<u64, Violation> {
        self.is_trading = true;
        self.wait(|run| (run.highest(metric) < value).then(|| format!("{metric} lags")))?;
        self.is_trading = false;
        self.pass(Duration::from_secs(2))?;
        Ok(self.highest("executed_seq"))
    }

    pub(super) fn stop_roles(&mut self, is_meant: impl Fn(Role) -> bool) -> Result<(), Violation> {
        let nodes: Vec<_> = self.cluster.nodes().into_iter().filter(|id| is_meant(id.role)).collect();
        self.nemesis.keep_down(&nodes, &mut self.cluster);
        self.pass(POLL_PERIOD)
    }

    pub(super) fn stock(&self) -> Objects {
        let store = &self.cluster.store;
        let listed = store.list("").unwrap().into_iter();
        listed.map(|it| (it.key.clone(), store.get(&it.key).unwrap().into())).collect()
    }

    /// Replaces the store with one that holds these objects.
    pub(super) fn restock<'a>(&mut self, objects: impl IntoIterator<Item = (&'a String, &'a Vec<u8>)>) {
        self.cluster.store = MemoryStore::default();
        for (key, bytes) in objects {
            self.cluster.store.put(key, bytes.clone().into()).unwrap();
        }
    }

    pub(super) fn rehearse(&mut self, survivors: &[NodeId]) -> Report {
        self.with_sources(survivors, |sources| keelhaul_recovery::rehearse(sources).report)
    }

    pub(super) fn recover_in_store(&mut self, survivors: &[NodeId]) -> Report {
        self.with_sources(survivors, |sources| {
            let rehearsal = keelhaul_recovery::rehearse(sources);
            keelhaul_recovery::recover(sources, rehearsal).unwrap().1
        })
    }
}

fn kept(report: &Report) -> Option<u64> {
    report.kept.as_ref().map(|kept| kept.kept_through)
}

fn condition(report: &Report, name: &str) -> Condition {
    report.sources.iter().find(|source| source.name == name).unwrap().condition
}

/// A venue that has stopped. Its posters stopped earlier, so the base ledger shows nothing of its last transactions.
struct Wreck {
    run: Run,
    /// The last transaction and the store, when the posters stopped and at the end.
    early: (u64, Objects),
    late: (u64, Objects),
    archive: DiskImage,
}

impl Wreck {
    fn new() -> Result<Self, Violation> {
        let mut run = Run::forgetful()?;
        let anchored = run.trade_until("rooted_batch", PAGE_HEADERS - 12)?;
        run.await_finality()?;
        run.pass(Duration::from_secs(6))?;
        run.stop_roles(|role| role == Role::Poster)?;
        let early = (anchored, run.stock());
        run.trade_until("snapshots_total", run.highest("snapshots_total") + 1)?;
        let late = (run.trade_until("rooted_batch", PAGE_HEADERS + 12)?, run.stock());
        run.stop_roles(|role| role != Role::Ledger)?;
        Ok(Self { archive: run.cluster.drive(ARCHIVE).disk.snapshot(), run, early, late })
    }

    /// Leaves the store as it was when the posters stopped, but for the later objects that `survive`.
    fn lose_late_objects(&mut self, survives: impl Fn(&str) -> bool) {
        self.run.restock(self.early.1.iter().chain(self.late.1.iter().filter(|(key, _)| survives(key))));
    }

    fn lose_files(&mut self, survives: impl Fn(&str) -> bool) {
        let disk = &mut self.run.cluster.drive(ARCHIVE).disk;
        disk.restore(&self.archive);
        for name in disk.list().unwrap().iter().filter(|name| !survives(name)) {
            disk.remove(name).unwrap();
        }
    }

    fn last_key(&self, folder: &str) -> String {
        self.late.1.keys().rfind(|key| key.starts_with(folder)).unwrap().clone()
    }
}

/// Something that may survive of the last transactions.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Trace {
    /// The objects or the archive's files whose names begin so.
    Named(&'static str),
    /// It holds only headers.
    LastPiece,
    /// The archive's history, of which the first record of each file has a flipped bit in its length.
    HistoryBehindDamage,
    Sequencers,
}

/// Each of these holds the transactions.
const HOLDERS: [Trace; 4] = [
    Trace::Named("backup/0/pieces"),
    Trace::Named("transactions"),
    Trace::Named("history-"),
    Trace::Sequencers,
];
/// Each of these only shows that there were some.
const WITNESSES: [Trace; 14] = [
    Trace::Named("legs"),
    Trace::Named("index/manifests"),
    Trace::Named("headers"),
    Trace::LastPiece,
    Trace::HistoryBehindDamage,
    Trace::Named("index/lines"),
    Trace::Named("index/references"),
    Trace::Named("backup/0/headers"),
    Trace::Named("backup/0/snapshots"),
    Trace::Named("backup/0/registry"),
    Trace::Named("backup/0/writes"),
    Trace::Named("writes-"),
    Trace::Named("manifest-"),
    Trace::Named("state-"),
];

pub(super) fn subsets<T: Copy>(all: &[T]) -> impl Iterator<Item = Vec<T>> {
    let members = |bits: u32| all.iter().zip(0..).filter(move |(_, place)| bits >> place & 1 == 1);
    (0..1 << all.len()).map(move |bits| members(bits).map(|(&it, _)| it).collect())
}

impl Wreck {
    fn rehearse_with(&mut self, traces: &[Trace]) -> Report {
        let is_named =
            |name: &str| traces.iter().any(|it| matches!(it, Trace::Named(start) if name.starts_with(start)));
        let last_piece = traces.contains(&Trace::LastPiece).then(|| self.last_key("backup/0/pieces"));
        self.lose_late_objects(|key| is_named(key) || last_piece.as_deref() == Some(key));
        let is_flipped = traces.contains(&Trace::HistoryBehindDamage) && !is_named("history-");
        // A checkpoint without an image of its own has the end of its state file, the registry, under that name.
        self.lose_files(|name| {
            is_named(&name.replace("registry-", "state-")) || is_flipped && name.starts_with("history-")
        });
        let disk = &self.run.cluster.drive(ARCHIVE).disk;
        for name in disk.list().unwrap().iter().filter(|name| is_flipped && name.starts_with("history-")) {
            disk.flip_bit_in(name, 9);
        }
        let mut survivors = vec![ARCHIVE];
        if traces.contains(&Trace::Sequencers) {
            survivors.extend(self.run.cluster.of(Role::Sequencer));
        }
        self.run.rehearse(&survivors)
    }
}

/// Any set of holders meets any set of the first witnesses, each other witness alone, and all of them together.
#[test]
fn whatever_is_lost_it_keeps_all_that_survives_and_refuses_if_anything_shows_more() -> Result<(), Violation> {
    let (mut wreck, mut wrong) = (Wreck::new()?, Vec::new());
    let (first, others) = WITNESSES.split_at(5);
    for witnesses in subsets(first).chain(others.iter().map(|&it| vec![it])).chain([WITNESSES.into()]) {
        for holders in subsets(&HOLDERS) {
            let expected = match (holders.is_empty(), witnesses.is_empty()) {
                (false, _) => Some(wreck.late.0),
                (true, false) => None,
                (true, true) => Some(wreck.early.0),
            };
            let traces = [holders, witnesses.clone()].concat();
            let report = wreck.rehearse_with(&traces);
            if kept(&report) != expected {
                wrong.push(format!("{traces:?}: {:?} {:?}, not {expected:?}", kept(&report), report.refusal));
            }
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
    Ok(())
}

#[test]
fn it_says_when_nothing_shows_where_the_log_ended() -> Result<(), Violation> {
    let mut wreck = Wreck::new()?;
    let doubts =
        HOLDERS.map(|it| wreck.rehearse_with(&[it]).to_string().contains("may have been acknowledged"));
    assert_eq!(doubts, [true, true, true, false]);
    Ok(())
}

#[test]
fn a_later_generation_that_only_its_backup_or_its_lineage_shows_is_not_dropped() -> Result<(), Violation> {
    let mut wreck = Wreck::new()?;
    wreck.run.recover_in_store(&[]);
    let recovered = wreck.run.stock();
    for sign in ["backup/1", "generations/1"] {
        let later = recovered.iter().filter(|(key, _)| key.starts_with("owner") || key.starts_with(sign));
        wreck.run.restock(wreck.early.1.iter().chain(later));
        assert!(wreck.run.rehearse(&[]).refusal.unwrap().contains(sign));
    }
    Ok(())
}

#[test]
fn what_a_recovery_takes_out_of_the_tables_is_set_aside() -> Result<(), Violation> {
    let mut wreck = Wreck::new()?;
    wreck.lose_late_objects(|key| !key.starts_with("transactions"));
    let before = wreck.run.stock();
    assert_eq!(kept(&wreck.run.recover_in_store(&[])), Some(wreck.late.0));
    let after = wreck.run.stock();
    assert!(!after.contains_key(&wreck.last_key("legs")));
    for (key, bytes) in &before {
        assert_eq!(after.get(key).or(after.get(&format!("set-aside/1/{key}"))), Some(bytes), "{key}");
    }
    Ok(())
}

#[test]
fn an_unreadable_object_is_passed_over_unless_it_may_be_the_only_copy_of_the_end() -> Result<(), Violation> {
    let mut wreck = Wreck::new()?;
    let everything = [vec![ARCHIVE], wreck.run.cluster.of(Role::Sequencer)].concat();
    let folders =
        ["backup/0/pieces", "backup/0/headers", "backup/0/snapshots", "backup/0/start", "backup/0/writes"];
    for folder in
        folders.into_iter().chain(["snapshots/manifests", "transactions", "legs", "index/manifests"])
    {
        wreck.lose_late_objects(|_| true);
        wreck.run.cluster.store.make_unreadable(&wreck.last_key(folder));
        assert_eq!(kept(&wreck.run.recover_in_store(&everything)), Some(wreck.late.0), "{folder}");
    }
    for folder in ["backup/0/pieces", "transactions", "legs", "index"] {
        wreck.lose_late_objects(|key| key.starts_with(folder));
        let late =
            wreck.late.1.keys().filter(|key| key.starts_with(folder) && !wreck.early.1.contains_key(*key));
        late.for_each(|key| wreck.run.cluster.store.make_unreadable(key));
        assert!(wreck.run.rehearse(&[]).refusal.unwrap().contains("cannot be read"));
    }
    Ok(())
}

#[test]
fn after_a_gap_the_logs_are_followed_from_a_later_checkpoint() -> Result<(), Violation> {
    let mut run = Run::forgetful()?;
    run.trade_until("pruned_seq", 1)?;
    // The archives keep all that the posters have yet to release, so their history begins before their checkpoints.
    run.stop_roles(|role| role == Role::Poster)?;
    run.trade_until("checkpoints_total", run.highest("checkpoints_total") + 3)?;
    run.stop_roles(|role| role == Role::Archive)?;
    let last = run.trade_until("executed_seq", run.highest("executed_seq") + 10)?;
    run.stop_roles(|role| role != Role::Ledger)?;
    let objects = run.stock();
    run.restock(objects.iter().filter(|(key, _)| key.starts_with("owner")));
    let everything = [vec![ARCHIVE], run.cluster.of(Role::Sequencer)].concat();
    let report = run.rehearse(&everything);
    assert_eq!(kept(&report), Some(last), "{report:?}");
    assert!(report.kept.unwrap().bridged[0].from_ledger);

    // A checkpoint needs no header but its own.
    run.cluster.drive(ARCHIVE).disk.remove("headers").unwrap();
    assert_eq!(kept(&run.rehearse(&everything)), Some(last));
    Ok(())
}

/// Objects that are named nearly as the true ones are, and hold nothing, rubbish, or another's bytes.
fn strays(objects: &Objects, rng: &mut SeededRng) -> Objects {
    let mut folders = BTreeMap::<_, Vec<_>>::new();
    let unused = ["generations/0", "leases/0/archive-0", "keys/0.added"];
    for key in objects.keys().map(String::as_str).chain(unused) {
        folders.entry(key.split_once(|it: char| it.is_ascii_digit()).map(|it| it.0)).or_default().push(key);
        folders
            .entry(key.rsplit_once('/').filter(|_| key.starts_with("backup")).map(|it| it.0))
            .or_default()
            .push(key);
    }
    let mut strays = Objects::new();
    for key in folders.values().flat_map(|keys| [keys[0], keys[keys.len() - 1], keys[keys.len() / 2]]) {
        let runs = key.as_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit());
        let mut runs: Vec<_> = runs.map(|run| String::from_utf8_lossy(run).into_owned()).collect();
        for run in runs.iter_mut().rev().filter(|run| run.parse::<u64>().is_ok()).take(3) {
            let (number, width) =
                (run.parse::<u64>().unwrap(), pick(rng, &[run.len(), run.len(), run.len(), 1]));
            let near = [
                number,
                number,
                number.wrapping_add(1),
                number.wrapping_sub(1),
                0,
                1 << 40,
                1 << 63,
                u64::MAX,
            ];
            *run = format!("{:0width$}", pick(rng, &near));
        }
        let (folder, name) =
            runs.concat().rsplit_once('/').map(|(a, b)| (a.to_owned(), b.to_owned())).unwrap();
        let stray = match rng.random_range(0..8) {
            0 => format!("{folder}/"),
            1 => format!("{folder}/copy/{name}"),
            2 => format!("{folder}/{name}/1"),
            _ => format!("{folder}/{name}"),
        };
        let bytes = pick(rng, &[&[][..], b"rubbish", objects.get(key).map_or(&[], Vec::as_slice)]);
        strays.extend((!objects.contains_key(&stray)).then(|| (stray, bytes.to_vec())));
    }
    strays
}

#[test]
fn no_stray_object_changes_what_is_kept() -> Result<(), Violation> {
    let mut wreck = Wreck::new()?;
    for seed in 0..60 {
        let strays = strays(&wreck.late.1, &mut SeededRng::seed_from_u64(seed));
        // In turn, the last transactions come from the backup and from the tables.
        let lost = if seed % 2 == 0 { "transactions" } else { "backup/0/pieces" };
        let late = wreck.late.1.iter().filter(|(key, _)| !key.starts_with(lost));
        wreck.run.restock(strays.iter().chain(&wreck.early.1).chain(late));
        println!("seed {seed}");
        assert_eq!(kept(&wreck.run.recover_in_store(&[])), Some(wreck.late.0));
    }
    Ok(())
}

#[test]
fn among_stray_objects_the_archives_store_and_refill() -> Result<(), Violation> {
    let mut run = Run::forgetful()?;
    for seed in 0..8 {
        run.trade_until("rooted_batch", run.highest("rooted_batch") + 16)?;
        for (key, bytes) in strays(&run.stock(), &mut SeededRng::seed_from_u64(seed)) {
            run.cluster.store.put(&key, bytes.into()).unwrap();
        }
        run.nemesis.inject(FaultKind::LostArchives, POLL_PERIOD, &mut run.cluster);
        run.heal()?;
        let end = run.await_finality()?;
        run.wait(|run| {
            (run.highest("history_stored_seq") < end.0).then(|| format!("storing stalls at {seed}"))
        })?;
    }
    Ok(())
}

#[test]
fn an_old_file_that_is_lost_with_the_index_is_reported_and_a_recovery_brings_it_back() -> Result<(), Violation>
{
    for is_deleted in [false, true] {
        let mut run = Run::forgetful()?;
        let stored = run.trade_until("history_files_total", 4)?;
        run.trade_until("pruned_seq", stored)?;
        run.pass(Duration::from_secs(8))?;
        let (objects, store) = (run.stock(), run.cluster.store.clone());
        let old = objects.keys().filter(|key| key.starts_with("transactions")).nth(1).unwrap();
        if is_deleted { store.delete(old) } else { store.put(old, "rubbish".into()) }.unwrap();
        objects.keys().filter(|key| key.starts_with("index")).for_each(|key| store.delete(key).unwrap());
        run.pass(Duration::from_secs(3))?;
        assert_eq!(run.highest("history_lost_files"), 1);

        run.stop_roles(|role| role != Role::Ledger)?;
        assert_eq!(condition(&run.rehearse(&[]), "tables"), Condition::Damaged);
        run.recover_from(&[])?;
        run.heal()?;
        let end = run.await_finality()?;
        run.wait(|run| (run.highest("history_stored_seq") < end.0).then(|| "storing stalls".into()))?;
        assert_eq!(condition(&run.rehearse(&[]), "tables"), Condition::Whole);
        let log = run.cluster.export(end)?;
        history::check(&mut run.cluster, &log, &mut run.rng)?;
    }
    Ok(())
}

#[test]
fn an_old_file_that_is_lost_under_a_whole_index_is_reported_and_a_recovery_brings_it_back()
-> Result<(), Violation> {
    for is_deleted in [false, true] {
        let mut run = Run::forgetful()?;
        let stored = run.trade_until("history_files_total", 40)?;
        run.trade_until("pruned_seq", stored)?;
        run.pass(Duration::from_secs(8))?;
        run.stop_roles(|role| role != Role::Ledger)?;
        let store = run.cluster.store.clone();
        // The archives would prune before their checks came this far.
        let old = store.list("transactions").unwrap().remove(35).key;
        if is_deleted { store.delete(&old) } else { store.put(&old, "rubbish".into()) }.unwrap();

        assert_eq!(condition(&run.rehearse(&[]), "tables"), Condition::Damaged);
        run.recover_from(&[])?;
        run.heal()?;
        let end = run.await_finality()?;
        run.wait(|run| (run.highest("history_stored_seq") < end.0).then(|| "storing stalls".into()))?;
        assert!(store.get(&old).is_ok_and(|file| file != "rubbish"));
        assert_eq!(condition(&run.rehearse(&[]), "tables"), Condition::Whole);
        let log = run.cluster.export(end)?;
        history::check(&mut run.cluster, &log, &mut run.rng)?;
    }
    Ok(())
}
