//! Injects faults, and keeps them inside the fault model.
//!
//! A fault is a script of phases. While a phase lasts its *conditions* hold, whatever other faults overlap it,
//! and any node that no condition keeps down is started again. Anything may be down at once. The one limit
//! is on forgetting: of the sequencers, of the archives and of the ledger's replicas, only a minority may
//! have a disk that lost something, until it has caught up. The one exception is the loss of all archives at once,
//! which the backup in the store makes good, or else the log.

use std::{collections::VecDeque, time::Duration};

use keelhaul_disk::Disk;
use keelhaul_history_checker::{FaultKind, Incident};
use keelhaul_protocol::{
    NodeId, Role, Time,
    ledger::{Author, Request},
};
use keelhaul_sim_world::{NetworkConditions, twin_of};
use rand::{Rng, seq::IndexedRandom};

use crate::{
    SeededRng,
    cluster::Cluster,
    fault_model::{Action, Condition, Phase, UntrustedDisks},
    fault_scripts::ScriptBuilder,
    scenario::pick,
};

/// How often nodes that stopped by themselves are started again.
const REVIEW_PERIOD: Duration = Duration::from_millis(100);
/// The roles that a run may pick on.
const FOCUSES: [Role; 10] = {
    use Role::*;
    [Gateway, Sequencer, Sequencer, Resolver, Resolver, Executor, Archive, Archive, Poster, Ledger]
};

pub(crate) struct Nemesis {
    rng: SeededRng,
    /// When each running script's first phase ends, and the phases from that one on.
    scripts: Vec<(Time, VecDeque<Phase>)>,
    pub focus: Role,
    untrusted_disks: UntrustedDisks,
    withheld: Vec<NodeId>,
    hung: Option<NodeId>,
    review_at: Time,
    /// Whether the cluster may differ from what the conditions say.
    is_stale: bool,
    pub incidents: Vec<Incident>,
    pub damaged_ends: u64,
}

impl Nemesis {
    pub fn new(mut rng: SeededRng) -> Self {
        let focus = pick(&mut rng, &FOCUSES);
        Self {
            rng,
            scripts: Vec::new(),
            focus,
            untrusted_disks: UntrustedDisks::default(),
            withheld: Vec::new(),
            hung: None,
            review_at: Time::ZERO,
            is_stale: false,
            incidents: Vec::new(),
            damaged_ends: 0,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.scripts.is_empty()
    }

    /// Begins a fault that will last about so long, unless the fault model has no room for it.
    pub fn inject(&mut self, kind: FaultKind, duration: Duration, cluster: &mut Cluster) {
        let builder = ScriptBuilder {
            rng: &mut self.rng,
            cluster,
            untrusted_disks: &self.untrusted_disks,
            focus: self.focus,
            duration,
        };
        let Some((nodes, phases)) = builder.build(kind) else { return };
        let began = cluster.world.now();
        let ended = began + phases.iter().map(|phase| phase.duration).sum::<Duration>();
        // A phase ends at the first step after its time, so the script may overrun a little.
        let actions = phases.iter().flat_map(|phase| &phase.actions);
        actions.for_each(|&action| self.untrusted_disks.note(action, ended + REVIEW_PERIOD));
        self.incidents.push(Incident { kind, nodes, began, ended });
        let empty_phase = Phase { duration: Duration::ZERO, conditions: Vec::new(), actions: Vec::new() };
        self.scripts.push((began, [empty_phase].into_iter().chain(phases).collect()));
    }

    pub fn step(&mut self, cluster: &mut Cluster) {
        let (now, mut actions) = (cluster.world.now(), Vec::new());
        for (ends, phases) in self.scripts.iter_mut().filter(|(ends, _)| *ends <= now) {
            phases.pop_front();
            if let Some(phase) = phases.front() {
                *ends = now + phase.duration;
                actions.extend(&phase.actions);
            }
            self.is_stale = true;
        }
        if now >= self.review_at {
            self.review_at = now + REVIEW_PERIOD;
            self.untrusted_disks.review(cluster);
            self.is_stale |= cluster
                .supervised()
                .into_iter()
                .any(|id| !cluster.world.is_up(id) && !self.withheld.contains(&id));
        }
        // Imposing wakes every node, which would hide one that oversleeps.
        if std::mem::take(&mut self.is_stale) {
            self.scripts.retain(|(_, phases)| !phases.is_empty());
            self.apply_conditions(cluster);
            actions.into_iter().for_each(|action| self.perform(action, cluster));
        }
    }

    /// Keeps down, until [`Self::release`], one node of some of the roles that can do without one.
    /// The logs are spared, since after a storm they may have to hear from every replica.
    pub fn withhold(&mut self, cluster: &Cluster) -> &[NodeId] {
        for role in [Role::Resolver, Role::Executor, Role::Archive, Role::Poster] {
            let nodes = cluster.of(role);
            let node = pick(&mut self.rng, &nodes);
            let is_spare = match role {
                Role::Archive => self.untrusted_disks.has_room_for(node, cluster),
                Role::Executor => nodes.len() > cluster.scenario.topology.shards.into(),
                _ => true,
            };
            self.withheld.extend((is_spare && (role == self.focus || self.rng.random())).then_some(node));
        }
        self.is_stale = true;
        &self.withheld
    }

    /// Stops these nodes now, and keeps them down until [`Self::release`].
    pub fn keep_down(&mut self, nodes: &[NodeId], cluster: &mut Cluster) {
        nodes.iter().for_each(|&id| cluster.kill(id));
        self.withheld.extend(nodes);
    }

    /// Pauses a node, and loses all that is sent to it, until another or none is named.
    pub fn hang(&mut self, node: Option<NodeId>) {
        (self.hung, self.is_stale) = (node, true);
    }

    pub fn release(&mut self) {
        self.withheld.clear();
        self.is_stale = true;
    }

    /// Makes the cluster be as the running phases say, and otherwise well.
    fn apply_conditions(&self, cluster: &mut Cluster) {
        let conditions: Vec<_> = self.scripts.iter().flat_map(|(_, phases)| &phases[0].conditions).collect();
        let holds = |condition| conditions.contains(&&condition);
        cluster.world.heal();
        cluster.store.set_condition(Default::default());
        cluster.world.set_network_conditions(NetworkConditions::RELIABLE);
        for id in cluster.supervised() {
            let disk = &cluster.drive(id).disk;
            disk.fail_syncs(holds(Condition::SyncFails(id)));
            disk.set_full(holds(Condition::Full(id)));
            match (cluster.world.is_up(id), holds(Condition::Down(id)) || self.withheld.contains(&id)) {
                (true, true) => cluster.kill(id),
                (false, false) => cluster.start(id),
                _ => {}
            }
            cluster.world.set_paused(id, holds(Condition::Paused(id)) || self.hung == Some(id));
            self.hung.into_iter().for_each(|hung| cluster.world.cut(id, hung));
            cluster.world.set_slow(id, None);
        }
        for &condition in conditions {
            match condition {
                Condition::Paused(id) => cluster.disturbed.push(id),
                Condition::Slow(id, turn) => cluster.world.set_slow(id, Some(turn)),
                Condition::Cut(from, to) => cluster.world.cut(from, to),
                Condition::TwinLink(id, peer) => cluster.world.lead_to_twin(id, peer),
                Condition::Network(network) => cluster.world.set_network_conditions(network),
                Condition::Store(condition) => cluster.store.set_condition(condition),
                Condition::Down(_) | Condition::SyncFails(_) | Condition::Full(_) => {}
            }
        }
    }

    fn perform(&mut self, action: Action, cluster: &mut Cluster) {
        match action {
            Action::FailDiskAfter(id, changes) => cluster.drive(id).fail_after(changes),
            Action::LosePower(id) => {
                cluster.drive(id).disk.lose_power(self.rng.random());
                cluster.drive(id).fail_after(u64::MAX);
            }
            Action::Wipe(id) => cluster.drive(id).disk.wipe(),
            Action::BackUp(id) => cluster.drive(id).backup = cluster.drive(id).disk.snapshot(),
            Action::Restore(id) => {
                let drive = cluster.drive(id);
                drive.disk.restore(&drive.backup);
            }
            Action::StartTwin(id) => cluster.start_twin(id),
            Action::EndTwin(id) => cluster.world.kill(twin_of(id)),
            Action::FlipBit(id) => flip_bit(id, &mut self.rng, cluster),
            Action::DamageEnd(id) => {
                self.damaged_ends += u64::from(damage_end(id, 400, &mut self.rng, cluster).is_some())
            }
            Action::JumpClock(id, by) => cluster.world.jump_clock(id, by),
            Action::Rewrite(id, rewrite) => {
                drop(cluster.ask_ledger(id, Author::Venue, Request::Rewrite(rewrite)))
            }
            Action::Join(id) | Action::Leave(id) => {
                let nodes = &mut cluster.scenario.topology.nodes;
                nodes.retain(|&node| node != id);
                nodes.extend(matches!(action, Action::Join(_)).then_some(id));
                nodes.sort_unstable();
                cluster.world.reconfigure(&cluster.scenario.topology);
                cluster.kill(id);
            }
        }
    }
}

/// Every file is as likely as any other, or the small ones that say what the rest mean would never be hit.
fn flip_bit(id: NodeId, rng: &mut SeededRng, cluster: &mut Cluster) {
    let disk = &cluster.drive(id).disk;
    if let Some(name) = disk.list().unwrap_or_default().choose(rng) {
        let bits = 8 * disk.filled_bytes(name);
        disk.flip_bit_in(name, rng.random_range(0..=bits));
    }
}

/// Spoils, zeroes or cuts off the last bytes of a log, though they were synced.
pub(crate) fn damage_end(
    id: NodeId,
    bytes_max: u64,
    rng: &mut SeededRng,
    cluster: &mut Cluster,
) -> Option<()> {
    let disk = &mut cluster.drive(id).disk;
    let is_segment = |name: &String| name.starts_with("log-") && disk.filled_bytes(name) > 0;
    let name = disk.list().ok()?.into_iter().filter(is_segment).max()?;
    let end = disk.filled_bytes(&name);
    let from = end - rng.random_range(1..=end.min(bytes_max));
    match rng.random_range(0..3) {
        0 => disk.flip_bit_in(&name, 8 * from),
        1 => disk.write(&name, from, &vec![0; (end - from) as usize]).ok()?,
        _ => disk.truncate(&name, from).ok()?,
    }
    disk.sync(&name).ok()
}
