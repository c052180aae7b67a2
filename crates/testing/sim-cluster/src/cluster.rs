//! The nodes, their disks, and the ways in to them.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    io::ErrorKind,
    rc::Rc,
    sync::Arc,
    sync::mpsc::{self, Receiver},
};

use keelhaul_archive::Archive;
use keelhaul_audit::{Referee, Speculator};
use keelhaul_base_ledger::Ledger;
use keelhaul_clerk::Clerk;
use keelhaul_executor::Executor;
use keelhaul_gateway::{Call, Gateway, Reply};
use keelhaul_history_checker::{Check, Violation};
use keelhaul_ledger_format::SigningKey;
use keelhaul_mirror::Mirror;
use keelhaul_poster::{Compression, Poster, Signer, Signing};
use keelhaul_protocol::{
    Fatal, NodeId, Report, Role,
    api::Failure,
    keys::{HaltKey, KeyGrant, KeyProof, Keyring},
    ledger::{Author, Request, Response},
};
use keelhaul_recovery::Leaseholder;
use keelhaul_replicated_log::StoppedLog;
use keelhaul_resolver::Resolver;
use keelhaul_sequencer::Sequencer;
use keelhaul_sim_world::{World, twin_of};
use keelhaul_store::{MemoryStore, Owner, VenueStore};

use crate::{
    Coverage, count,
    faulty_disk::FaultyDisk,
    gateway_host::{CallId, Connection, GatewayHost},
    scenario::Scenario,
};

/// The metrics that show whether a run reached the code that it is meant to test.
const COVERAGE_METRICS: [(Role, &str, &str); 25] = [
    (Role::Archive, "history_merges_total", "merges of history"),
    (Role::Archive, "history_store_failures_total", "failures of the store"),
    (Role::Gateway, "bundles_resent_total", "bundles resent"),
    (Role::Gateway, "duplicate_lookups_total", "results recalled"),
    (Role::Sequencer, "log_repairs_total", "log entries repaired"),
    (Role::Sequencer, "log_excused_voters", "sequencers excused"),
    (Role::Ledger, "log_excused_voters", "ledgers excused"),
    (Role::Sequencer, "log_pruned_index", "log entries pruned"),
    (Role::Resolver, "peer_chunks_total", "chunks shared between resolvers"),
    (Role::Resolver, "traces_validated_total", "traces validated"),
    (Role::Resolver, "reruns_balance_total", "traces that failed validation"),
    (Role::Resolver, "chunks_hedged_total", "chunks hedged"),
    (Role::Executor, "remote_reads_total", "reads of other shards"),
    (Role::Archive, "checkpoints_total", "checkpoints"),
    (Role::Archive, "pruned_seq", "transactions pruned"),
    (Role::Archive, "damaged_files_total", "damaged files found"),
    (Role::Archive, "backup_checks_total", "checks of the backup"),
    (Role::Archive, "backup_damage_total", "objects of the backup mended"),
    (Role::Archive, "history_damage_total", "files of the tables and the index mended"),
    (Role::Archive, "refills_total", "refills from the store"),
    (Role::Archive, "snapshots_total", "snapshots stored"),
    (Role::Referee, "referee_checkpoints_total", "checkpoints of the referee"),
    (Role::Poster, "appends_rejected_total", "appends rejected"),
    (Role::Ledger, "rewrites_total", "rewrites"),
    (Role::Referee, "verdicts_total", "verdicts"),
];

type Happening = Box<dyn FnMut(&mut Cluster)>;

pub(crate) struct Cluster {
    pub world: World,
    /// The object store, which all archives share.
    pub store: MemoryStore,
    /// Whether an object of it has been deleted or spoilt.
    pub is_store_harmed: bool,
    /// An archive that finds `empty_folder` in place of the store.
    pub unmounted: Option<NodeId>,
    pub empty_folder: MemoryStore,
    /// How many times the venue has been recovered.
    pub generation: u32,
    pub tables_kept: Vec<u64>,
    pub keys: keelhaul_recovery::NewKeys,
    pub scenario: Scenario,
    /// What happens at each step while a recovery waits.
    pub meanwhile: Vec<Happening>,
    drives: BTreeMap<NodeId, FaultyDisk>,
    connections: BTreeMap<NodeId, Rc<RefCell<Connection>>>,
    /// The gateways that were stopped or paused since the clients last looked.
    pub disturbed: Vec<NodeId>,
    /// The highest that each tallied metric has been, on any node.
    peaks: [u64; COVERAGE_METRICS.len()],
    failures: Vec<(NodeId, Fatal)>,
}

impl Cluster {
    /// A cluster of which no node runs yet, and whose logs have been bootstrapped.
    pub fn new(world: World, scenario: Scenario) -> Self {
        let (connections, disturbed, peaks, failures) = Default::default();
        let bootstrapped = |id: NodeId| {
            let drive = FaultyDisk::default();
            StoppedLog::bootstrap(Box::new(drive.clone())).expect("the disk does not fail yet");
            if id.role == Role::Sequencer {
                // A venue must begin with right clocks, and in a storm it may never see them before they jump.
                keelhaul_sequencer::save_reckoning(&mut drive.clone(), world.wall_clock()).expect("nor here");
            }
            (id, drive)
        };
        let replicas =
            [Role::Sequencer, Role::Ledger].into_iter().flat_map(|role| scenario.topology.of(role));
        let drives = replicas.map(bootstrapped).collect();
        Self {
            world,
            store: MemoryStore::default(),
            is_store_harmed: false,
            unmounted: None,
            empty_folder: MemoryStore::default(),
            generation: 0,
            tables_kept: Vec::new(),
            keys: Default::default(),
            scenario,
            meanwhile: Vec::new(),
            drives,
            connections,
            disturbed,
            peaks,
            failures,
        }
    }

    pub fn of(&self, role: Role) -> Vec<NodeId> {
        self.scenario.topology.of(role).collect()
    }

    /// The store, as the running generation sees it.
    pub fn venue_store(&self) -> VenueStore {
        VenueStore::simulated(&self.store)
            .of_generation(self.generation)
            .named(self.scenario.topology.generation_name.0)
            .keeping(&self.tables_kept)
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        self.scenario.topology.nodes.clone()
    }

    /// The nodes that are started again when they stop. In a mixed seed, so are the replicas that are leaving.
    pub fn supervised(&self) -> Vec<NodeId> {
        let topology = &self.scenario.topology;
        let leaving =
            topology.leaving.iter().filter(|id| self.scenario.is_mixed && topology.founders.contains(id));
        topology.nodes.iter().chain(leaving).copied().collect()
    }

    pub fn drive(&mut self, id: NodeId) -> &mut FaultyDisk {
        self.drives.entry(id).or_default()
    }

    /// A node's report, or that of one that is neither ready nor a leader.
    pub fn report(&self, id: NodeId) -> Report {
        self.world.report(id).unwrap_or_default()
    }

    /// The nodes that are down, or would fail their health check.
    pub fn unhealthy(&self) -> Vec<NodeId> {
        self.nodes().into_iter().filter(|&id| !self.report(id).is_ready()).collect()
    }

    pub fn start(&mut self, id: NodeId) {
        let disk = self.drive(id).clone();
        if let Err(failure) = self.try_start(id, id, Box::new(disk)) {
            self.failures.push((id, failure));
        }
    }

    /// Starts a second process of a sequencer or a ledger, on the backup of its disk.
    pub fn start_twin(&mut self, id: NodeId) {
        let copy = FaultyDisk::default();
        copy.disk.restore(&self.drive(id).backup);
        if let Err(failure) = self.try_start(id, twin_of(id), Box::new(copy)) {
            self.failures.push((id, failure));
        }
    }

    fn try_start(&mut self, id: NodeId, process: NodeId, disk: Box<FaultyDisk>) -> Result<(), Fatal> {
        let store = self.venue_store();
        let Self { world, scenario, .. } = self;
        let topology = &scenario.topology;
        let halt_key = HALT_KEY.of_generation(topology.generation_name);
        let compression = Compression { has_thread: false, segment_bytes: scenario.poster_segment_bytes };
        match id.role {
            Role::Gateway => {
                let gateway = Gateway::new(
                    id,
                    topology,
                    scenario.gateway.clone(),
                    self.keys.recoveries.initial_keys(original_keys()),
                );
                world.start(
                    id,
                    GatewayHost { gateway, connection: self.connections.entry(id).or_default().clone() },
                );
            }
            Role::Sequencer => {
                let sequencer =
                    Sequencer::new(id, topology, scenario.sequencer, "venue", halt_key, disk.clone())?;
                world.start(process, Leaseholder::sequencer(sequencer, id, topology, store, disk));
            }
            Role::Resolver => world.start(
                id,
                Resolver::new(
                    id,
                    topology,
                    scenario.resolver,
                    self.keys.recoveries.initial_keys(original_keys()),
                    scenario.workers(id),
                ),
            ),
            Role::Executor => world.start(id, Executor::new(id, topology)),
            Role::Archive => {
                let mut destination = store;
                if self.unmounted == Some(id) {
                    let owner = Owner { venue: "simulated".to_owned(), generation: 0, key: [0; 32] };
                    destination = VenueStore::new(Arc::new(self.empty_folder.clone()), owner);
                }
                let archive = Archive::new(id, topology, scenario.archive, disk, destination.clone())?;
                let key = SigningKey::derive(&[0; 32]);
                let signer = Signer { key, has_unsigned_past: false, compression };
                let signing = Signing::new(archive, id, topology, signer)
                    .with_postscripts(keelhaul_archive::annex_keys(&destination), Archive::registry)
                    .with_floor(Archive::admits_head)
                    .with_claims(Archive::hear_claims)
                    .with_settlement(Archive::settlement)
                    .with_auditors(Archive::registry);
                world.start(
                    id,
                    Leaseholder::archive(signing, Signing::is_superseded, id, topology, destination),
                );
            }
            Role::Clerk => world.start(id, Clerk::new(id, topology, move || halt_key.clerk_proof().into())),
            Role::Poster => world.start(id, Poster::new(id, topology)),
            Role::Ledger => world.start(process, Ledger::new(id, topology, scenario.ledger.clone(), disk)?),
            Role::Mirror => {
                let (epoch, seed) = (self.keys.recoveries.key_epoch(), rand::Rng::random(world.rng()));
                world.start(id, Mirror::new(id, topology, epoch, seed, disk)?);
            }
            Role::Referee => world.start(
                id,
                Referee::new(id, topology, halt_key, disk)
                    .with_speculator(Some(Speculator::new(scenario.workers(id)))),
            ),
        }
        Ok(())
    }

    pub fn kill(&mut self, id: NodeId) {
        self.sample(id);
        self.world.kill(id);
        if self.connections.remove(&id).is_some() {
            self.disturbed.push(id);
        }
    }

    /// A node may stop by itself only because its disk failed.
    pub fn check_failures(&mut self) -> Result<(), Violation> {
        let is_dealt = |failure: &Fatal| {
            failure.kind() == ErrorKind::StorageFull || failure.to_string().contains("simulated")
        };
        let mut failures = self.world.take_failures().into_iter().chain(self.failures.drain(..));
        match failures.find(|(_, failure)| !is_dealt(failure)) {
            Some((id, failure)) => Err(Check::Recovery.fails(format!("{id} gave up: {failure}"))),
            None => Ok(()),
        }
    }

    /// Hands a call to a gateway. `None` if it is down, and otherwise whether it is running.
    pub fn call(&mut self, gateway: NodeId, call_id: CallId, mut call: Call) -> Option<bool> {
        if let Call::Submit(keelhaul_gateway::Submission { key, .. }) | Call::SetKey { author: key, .. } =
            &mut call
            && *key == venue_key()
        {
            *key = self.keys.secrets.get(&0).map_or(*key, |secret| KeyProof::of(secret));
        }
        self.connections.get(&gateway)?.borrow_mut().calls.push((call_id, call));
        Some(self.world.call(gateway, |_: &mut GatewayHost, _| ()).is_some())
    }

    pub fn take_replies(&mut self) -> Vec<(CallId, Result<Reply, Failure>)> {
        self.connections.values().flat_map(|it| std::mem::take(&mut it.borrow_mut().replies)).collect()
    }

    /// Leaves the replies to other calls for those who made them.
    pub fn take_reply(&mut self, call_id: CallId) -> Option<Result<Reply, Failure>> {
        let take = |it: &Rc<RefCell<Connection>>| {
            it.borrow_mut().replies.extract_if(.., |reply| reply.0 == call_id).next()
        };
        self.connections.values().find_map(take).map(|(_, reply)| reply)
    }

    /// Asks a replica of the ledger. The answer may come later, or never.
    pub fn ask_ledger(&mut self, replica: NodeId, author: Author, request: Request) -> Receiver<Response> {
        let (sender, answer) = mpsc::sync_channel(1);
        let deliver = move |answer| drop(sender.send(answer));
        self.world.call(replica, |ledger: &mut Ledger, io| ledger.ask(author, request, deliver, io));
        answer
    }

    fn sample(&mut self, id: NodeId) {
        let Some(report) = self.world.report(id) else { return };
        for (peak, (role, metric, _)) in self.peaks.iter_mut().zip(COVERAGE_METRICS) {
            if role == id.role {
                *peak = report.metric(metric).max(*peak);
            }
        }
    }

    pub fn coverage(&mut self, coverage: &mut Coverage) {
        self.nodes().into_iter().for_each(|id| self.sample(id));
        self.peaks.iter().zip(COVERAGE_METRICS).for_each(|(&peak, (_, _, name))| count(coverage, name, peak));
    }
}

pub const HALT_KEY: HaltKey = HaltKey([9; 32]);

/// Every simulated client uses the venue's key, which may act for any broker. In a call it stands for whichever has
/// replaced it since.
pub fn venue_key() -> KeyProof {
    KeyProof::of("venue")
}

#[cfg(test)]
pub fn clerk_key() -> KeyProof {
    HALT_KEY.clerk_proof().into()
}

pub fn original_keys() -> Keyring {
    [(venue_key().key_id(), KeyGrant::full(keelhaul_clearing::BrokerId::VENUE))].into()
}
