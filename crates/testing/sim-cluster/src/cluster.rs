//! The nodes, their disks, and the ways in to them.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    io::ErrorKind,
    rc::Rc,
    sync::mpsc::{self, Receiver},
};

use keelhaul_archive::Archive;
use keelhaul_audit::Referee;
use keelhaul_base_ledger::Ledger;
use keelhaul_executor::Executor;
use keelhaul_gateway::{Call, Gateway, Reply};
use keelhaul_history_checker::{Check, Violation};
use keelhaul_protocol::{
    Fatal, NodeId, Report, Role,
    api::Failure,
    ledger::{Answer, Author, Request},
};
use keelhaul_resolver::Resolver;
use keelhaul_sequencer::Sequencer;
use keelhaul_settlement::Poster;
use keelhaul_sim_world::World;

use crate::{
    Tally, count,
    door::{Connection, Door, Ticket},
    drive::Drive,
    shape::Shape,
};

/// The metrics that show whether a run reached the code that it is meant to test.
const TALLIED: [(Role, &str, &str); 16] = [
    (Role::Gateway, "bundles_resent_total", "bundles resent"),
    (Role::Gateway, "recalls_total", "results recalled"),
    (Role::Sequencer, "log_repairs_total", "log entries repaired"),
    (Role::Sequencer, "log_pruned_index", "log entries pruned"),
    (Role::Resolver, "takeovers_total", "resolver takeovers"),
    (Role::Resolver, "traces_upheld_total", "traces upheld"),
    (Role::Resolver, "reruns_balance_total", "traces that failed validation"),
    (Role::Resolver, "chunks_hedged_total", "chunks hedged"),
    (Role::Executor, "remote_reads_total", "reads of other shards"),
    (Role::Archive, "checkpoints_total", "checkpoints"),
    (Role::Archive, "pruned_seq", "transactions pruned"),
    (Role::Archive, "damaged_files_total", "damaged files found"),
    (Role::Archive, "repair_bytes_total", "bytes copied between archives"),
    (Role::Poster, "appends_rejected_total", "appends rejected"),
    (Role::Ledger, "rewrites_total", "rewrites"),
    (Role::Referee, "verdicts_total", "verdicts"),
];

pub(crate) struct Cluster {
    pub world: World,
    pub shape: Shape,
    drives: BTreeMap<NodeId, Drive>,
    connections: BTreeMap<NodeId, Rc<RefCell<Connection>>>,
    /// The gateways that were stopped or paused since the clients last looked.
    pub disturbed: Vec<NodeId>,
    /// The highest that each tallied metric has been, on any node.
    peaks: [u64; TALLIED.len()],
    failures: Vec<(NodeId, Fatal)>,
}

impl Cluster {
    /// A cluster of which no node runs yet.
    pub fn new(world: World, shape: Shape) -> Self {
        let (drives, connections, disturbed, peaks, failures) = Default::default();
        Self { world, shape, drives, connections, disturbed, peaks, failures }
    }

    pub fn of(&self, role: Role) -> Vec<NodeId> {
        self.shape.topology.of(role).collect()
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        self.shape.topology.nodes.clone()
    }

    pub fn drive(&mut self, id: NodeId) -> &mut Drive {
        self.drives.entry(id).or_default()
    }

    /// A node's report, or that of one that is neither ready nor a leader.
    pub fn report(&self, id: NodeId) -> Report {
        self.world.report(id).unwrap_or_default()
    }

    /// The nodes that are down, not ready, or mending.
    pub fn unwell(&self) -> Vec<NodeId> {
        let is_well = |report: Report| {
            let flaws = ["files_lacking", "log_damaged_entries", "stream_diverged"];
            let mut shown = flaws.iter().filter(|&flaw| report.metrics.iter().any(|it| it.name == *flaw));
            report.is_ready() && shown.all(|flaw| report.metric(flaw) == 0)
        };
        self.nodes().into_iter().filter(|&id| !is_well(self.report(id))).collect()
    }

    pub fn start(&mut self, id: NodeId) {
        if let Err(failure) = self.try_start(id) {
            self.failures.push((id, failure));
        }
    }

    fn try_start(&mut self, id: NodeId) -> Result<(), Fatal> {
        let disk = Box::new(self.drive(id).clone());
        let Self { world, shape, .. } = self;
        let topology = &shape.topology;
        match id.role {
            Role::Gateway => {
                let gateway = Gateway::new(id, topology, shape.gateway.clone(), []);
                world
                    .start(id, Door { gateway, connection: self.connections.entry(id).or_default().clone() });
            }
            Role::Sequencer => world.start(id, Sequencer::new(id, topology, shape.sequencer, disk)?),
            Role::Resolver => world.start(id, Resolver::new(id, topology, shape.resolver)),
            Role::Executor => world.start(id, Executor::new(id, topology)),
            Role::Archive => world.start(id, Archive::new(id, topology, shape.archive, disk)?),
            Role::Poster => {
                world.start(id, Poster::new(id, topology).with_segment_bytes(shape.poster_segment_bytes));
            }
            Role::Ledger => world.start(id, Ledger::new(id, topology, shape.ledger.clone(), disk)?),
            Role::Referee => world.start(id, Referee::new(id, topology)),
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
    pub fn call(&mut self, gateway: NodeId, ticket: Ticket, call: Call) -> Option<bool> {
        self.connections.get(&gateway)?.borrow_mut().calls.push((ticket, call));
        Some(self.world.call(gateway, |_: &mut Door, _| ()).is_some())
    }

    pub fn take_replies(&mut self) -> Vec<(Ticket, Result<Reply, Failure>)> {
        self.connections.values().flat_map(|it| std::mem::take(&mut it.borrow_mut().replies)).collect()
    }

    /// Asks a replica of the ledger. The answer may come later, or never.
    pub fn ask_ledger(&mut self, replica: NodeId, author: Author, request: Request) -> Receiver<Answer> {
        let (sender, answer) = mpsc::sync_channel(1);
        let deliver = move |answer| drop(sender.send(answer));
        self.world.call(replica, |ledger: &mut Ledger, io| ledger.ask(author, request, deliver, io));
        answer
    }

    fn sample(&mut self, id: NodeId) {
        let Some(report) = self.world.report(id) else { return };
        for (peak, (_, metric, _)) in self.peaks.iter_mut().zip(TALLIED).filter(|(_, it)| it.0 == id.role) {
            *peak = report.metric(metric).max(*peak);
        }
    }

    pub fn tally(&mut self, tally: &mut Tally) {
        self.nodes().into_iter().for_each(|id| self.sample(id));
        self.peaks.iter().zip(TALLIED).for_each(|(&peak, (_, _, name))| count(tally, name, peak));
    }
}
