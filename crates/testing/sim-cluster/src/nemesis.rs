//! Deals faults, and keeps them inside the fault model.
//!
//! A fault is a script of acts. While an act lasts its *conditions* hold, whatever other faults overlap it,
//! and any node that no condition keeps down is started again. Anything may be down at once. The one limit
//! is on forgetting: of the sequencers, of the archives and of the ledger's replicas, only a minority may
//! have a disk that lost something, until it has caught up.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use keelhaul_disk::Disk;
use keelhaul_history_checker::{FaultKind, Incident};
use keelhaul_protocol::{
    NodeId, Role, Time,
    ledger::{Author, Request, Rewrite},
};
use keelhaul_sim_world::Weather;
use rand::{Rng, seq::IndexedRandom};

use crate::{Dice, cluster::Cluster, repertoire::Playwright, shape::pick};

/// How often nodes that stopped by themselves are started again.
const REVIEW_PERIOD: Duration = Duration::from_millis(100);
/// The roles that a run may pick on.
const FOCUSES: [Role; 10] = {
    use Role::*;
    [Gateway, Sequencer, Sequencer, Resolver, Resolver, Executor, Archive, Archive, Poster, Ledger]
};

/// Holds while an act lasts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Condition {
    Down(NodeId),
    Paused(NodeId),
    /// Each of its turns takes this long.
    Slow(NodeId, Duration),
    /// From the first to the second.
    Cut(NodeId, NodeId),
    Weather(Weather),
    SyncFails(NodeId),
    Full(NodeId),
}

/// Happens as an act begins, after its conditions are set.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Deed {
    /// The disk takes so many more changes.
    Fuse(NodeId, u64),
    LosePower(NodeId),
    Wipe(NodeId),
    BackUp(NodeId),
    Restore(NodeId),
    FlipBit(NodeId),
    JumpClock(NodeId, Duration),
    Rewrite(NodeId, Rewrite),
    Join(NodeId),
    Leave(NodeId),
}

pub(crate) struct Act {
    pub lasts: Duration,
    pub conditions: Vec<Condition>,
    pub deeds: Vec<Deed>,
}

/// The disks that may lack something that they had synced.
#[derive(Default)]
pub(crate) struct Suspects {
    /// When each has done its forgetting, and for an archive the entry that it must then reach.
    forgetful: BTreeMap<NodeId, (Time, Option<u64>)>,
    /// Nothing tells when a flipped bit has been found, so these stay suspect.
    flipped: BTreeSet<NodeId>,
}

impl Suspects {
    pub fn has_room_for(&self, node: NodeId, cluster: &Cluster) -> bool {
        let is_suspect =
            |id: &&NodeId| **id == node || self.forgetful.contains_key(id) || self.flipped.contains(id);
        let replicas = cluster.of(node.role);
        replicas.iter().filter(is_suspect).count() <= replicas.len() / 2
    }

    fn note(&mut self, deed: Deed, ends: Time) {
        match deed {
            Deed::Wipe(id) | Deed::Restore(id) => {
                let forgetting = self.forgetful.entry(id).or_default();
                *forgetting = (forgetting.0.max(ends), None);
            }
            Deed::FlipBit(id) => _ = self.flipped.insert(id),
            _ => {}
        }
    }

    fn review(&mut self, cluster: &Cluster) {
        let stored = |id| cluster.report(id).metric("stored_index");
        self.forgetful.retain(|&id, (forgotten_at, goal)| {
            let report = cluster.report(id);
            if cluster.world.now() <= *forgotten_at || !report.is_ready() {
                return true;
            }
            if id.role != Role::Archive {
                return false;
            }
            // An archive that hears no peer thinks itself ready.
            let archives = cluster.of(Role::Archive);
            if archives.iter().all(|&archive| cluster.world.is_up(archive)) {
                *goal = goal.or(archives.into_iter().map(stored).max());
            }
            report.metric("files_lacking") > 0
                || goal.is_none_or(|goal| report.metric("durable_index") < goal)
        });
    }
}

pub(crate) struct Nemesis {
    dice: Dice,
    /// When each running script's first act ends, and the acts from that one on.
    scripts: Vec<(Time, VecDeque<Act>)>,
    focus: Role,
    suspects: Suspects,
    withheld: Vec<NodeId>,
    review_at: Time,
    /// Whether the cluster may differ from what the conditions say.
    is_stale: bool,
    pub incidents: Vec<Incident>,
}

impl Nemesis {
    pub fn new(mut dice: Dice) -> Self {
        let focus = pick(&mut dice, &FOCUSES);
        let (scripts, suspects, withheld, review_at, is_stale, incidents) = Default::default();
        Self { dice, scripts, focus, suspects, withheld, review_at, is_stale, incidents }
    }

    pub fn is_idle(&self) -> bool {
        self.scripts.is_empty()
    }

    /// Begins a fault that will last about so long, unless the fault model has no room for it.
    pub fn deal(&mut self, kind: FaultKind, lasts: Duration, cluster: &mut Cluster) {
        let playwright =
            Playwright { dice: &mut self.dice, cluster, suspects: &self.suspects, focus: self.focus, lasts };
        let Some((nodes, acts)) = playwright.write(kind) else { return };
        let began = cluster.world.now();
        let ended = began + acts.iter().map(|act| act.lasts).sum();
        // An act ends at the first step after its time, so the script may overrun a little.
        let deeds = acts.iter().flat_map(|act| &act.deeds);
        deeds.for_each(|&deed| self.suspects.note(deed, ended + REVIEW_PERIOD));
        self.incidents.push(Incident { kind, nodes, began, ended });
        let prologue = Act { lasts: Duration::ZERO, conditions: Vec::new(), deeds: Vec::new() };
        self.scripts.push((began, [prologue].into_iter().chain(acts).collect()));
    }

    pub fn step(&mut self, cluster: &mut Cluster) {
        let (now, mut deeds) = (cluster.world.now(), Vec::new());
        for (ends, acts) in self.scripts.iter_mut().filter(|(ends, _)| *ends <= now) {
            acts.pop_front();
            if let Some(act) = acts.front() {
                *ends = now + act.lasts;
                deeds.extend(&act.deeds);
            }
            self.is_stale = true;
        }
        if now >= self.review_at {
            self.review_at = now + REVIEW_PERIOD;
            self.suspects.review(cluster);
            self.is_stale |= cluster
                .nodes()
                .into_iter()
                .any(|id| !cluster.world.is_up(id) && !self.withheld.contains(&id));
        }
        // Imposing wakes every node, which would hide one that oversleeps.
        if std::mem::take(&mut self.is_stale) {
            self.scripts.retain(|(_, acts)| !acts.is_empty());
            self.impose(cluster);
            deeds.into_iter().for_each(|deed| self.commit(deed, cluster));
        }
    }

    /// Keeps down, until [`Self::release`], one node of some of the roles that can do without one.
    /// The logs are spared, since after a storm they may have to hear from every replica.
    pub fn withhold(&mut self, cluster: &Cluster) -> &[NodeId] {
        for role in [Role::Resolver, Role::Executor, Role::Archive, Role::Poster] {
            let nodes = cluster.of(role);
            let node = pick(&mut self.dice, &nodes);
            let is_spare = match role {
                Role::Archive => self.suspects.has_room_for(node, cluster),
                Role::Executor => nodes.len() > cluster.shape.topology.shards.into(),
                _ => true,
            };
            self.withheld.extend((is_spare && (role == self.focus || self.dice.random())).then_some(node));
        }
        self.is_stale = true;
        &self.withheld
    }

    pub fn release(&mut self) {
        self.withheld.clear();
        self.is_stale = true;
    }

    /// Makes the cluster be as the running acts say, and otherwise well.
    fn impose(&self, cluster: &mut Cluster) {
        let conditions: Vec<_> = self.scripts.iter().flat_map(|(_, acts)| &acts[0].conditions).collect();
        let holds = |condition| conditions.contains(&&condition);
        cluster.world.heal();
        cluster.world.set_weather(Weather::CALM);
        for id in cluster.nodes() {
            let disk = &cluster.drive(id).disk;
            disk.fail_syncs(holds(Condition::SyncFails(id)));
            disk.set_full(holds(Condition::Full(id)));
            match (cluster.world.is_up(id), holds(Condition::Down(id)) || self.withheld.contains(&id)) {
                (true, true) => cluster.kill(id),
                (false, false) => cluster.start(id),
                _ => {}
            }
            cluster.world.set_paused(id, holds(Condition::Paused(id)));
            cluster.world.set_slow(id, None);
        }
        for &condition in conditions {
            match condition {
                Condition::Paused(id) => cluster.disturbed.push(id),
                Condition::Slow(id, turn) => cluster.world.set_slow(id, Some(turn)),
                Condition::Cut(from, to) => cluster.world.cut(from, to),
                Condition::Weather(weather) => cluster.world.set_weather(weather),
                Condition::Down(_) | Condition::SyncFails(_) | Condition::Full(_) => {}
            }
        }
    }

    fn commit(&mut self, deed: Deed, cluster: &mut Cluster) {
        match deed {
            Deed::Fuse(id, changes) => cluster.drive(id).set_fuse(changes),
            Deed::LosePower(id) => {
                cluster.drive(id).disk.lose_power(self.dice.random());
                cluster.drive(id).set_fuse(u64::MAX);
            }
            Deed::Wipe(id) => cluster.drive(id).disk.wipe(),
            Deed::BackUp(id) => cluster.drive(id).backup = cluster.drive(id).disk.snapshot(),
            Deed::Restore(id) => {
                let drive = cluster.drive(id);
                drive.disk.restore(&drive.backup);
            }
            Deed::FlipBit(id) => flip_bit(id, &mut self.dice, cluster),
            Deed::JumpClock(id, by) => cluster.world.jump_clock(id, by),
            Deed::Rewrite(id, rewrite) => {
                drop(cluster.ask_ledger(id, Author::Venue, Request::Rewrite(rewrite)))
            }
            Deed::Join(id) | Deed::Leave(id) => {
                let nodes = &mut cluster.shape.topology.nodes;
                nodes.retain(|&node| node != id);
                nodes.extend(matches!(deed, Deed::Join(_)).then_some(id));
                nodes.sort_unstable();
                cluster.world.reconfigure(&cluster.shape.topology);
                cluster.kill(id);
            }
        }
    }
}

/// Every file is as likely as any other, or the small ones that say what the rest mean would never be hit.
fn flip_bit(id: NodeId, dice: &mut Dice, cluster: &mut Cluster) {
    let disk = &cluster.drive(id).disk;
    if let Some(name) = disk.list().unwrap_or_default().choose(dice) {
        let bits = 8 * disk.filled_bytes(name);
        disk.flip_bit_in(name, dice.random_range(0..=bits));
    }
}
