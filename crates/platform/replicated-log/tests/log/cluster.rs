//! Replicas in a world, and the verbs that tests are written in.

use std::{cell::RefCell, rc::Rc, time::Duration};

use keelhaul_disk::{Disk, SimulatedDisk};
use keelhaul_protocol::{NodeId, Role, Topology, log::LogIndex};
use keelhaul_replicated_log::{Replica, Settings, StoppedLog};
use keelhaul_sim_world::{World, twin_of};
use rand::Rng;

use crate::host::{History, Host};

/// Simulated time, so it costs nothing unless a test fails.
const TIMEOUT: Duration = Duration::from_secs(60);
/// The time between two proposals of the load.
const PROPOSAL_GAP: Duration = Duration::from_millis(2);

pub fn node(index: usize) -> NodeId {
    NodeId { role: Role::Sequencer, index: index as u16 }
}

/// Files and caches are so small that every test crosses their edges.
fn small_settings() -> Settings {
    Settings {
        segment_bytes: 4096,
        tail_cache_bytes_max: 4096,
        uncommitted_bytes_max: 16384,
        scrub_ms: 50,
        ..Settings::default()
    }
}

pub struct Cluster {
    pub world: World,
    pub disks: Vec<SimulatedDisk>,
    pub history: Rc<RefCell<History>>,
    /// For replicas that start from now on.
    pub settings: Settings,
    topology: Topology,
    proposals: u64,
}

impl Cluster {
    /// A cluster that has started from empty disks and committed a little.
    pub fn new(size: usize, seed: u64) -> Self {
        Self::with_settings(size, seed, small_settings())
    }

    /// One that excuses nobody unless an operator says so.
    pub fn with_settings(size: usize, seed: u64, settings: Settings) -> Self {
        Self::begin(size, seed, Settings { excuse_ms: 1_000_000_000, ..settings })
    }

    /// One that excuses a replica after this much silence.
    pub fn with_roster(size: usize, seed: u64, excuse_ms: u64) -> Self {
        Self::begin(size, seed, Settings { excuse_ms, ..small_settings() })
    }

    fn begin(size: usize, seed: u64, settings: Settings) -> Self {
        let disks = (0..size).map(|_| SimulatedDisk::new()).collect();
        let nodes: Vec<_> = (0..size).map(node).collect();
        let topology = Topology { founders: nodes.clone(), nodes, shards: 1, ..Topology::default() };
        let mut cluster =
            Self { world: World::new(seed), disks, history: Rc::default(), settings, topology, proposals: 0 };
        cluster.disks.iter().for_each(|disk| StoppedLog::bootstrap(disk.share()).unwrap());
        cluster.all().for_each(|index| cluster.start(index));
        cluster.settle();
        cluster.load_for(60);
        cluster
    }

    /// Gives every replica a list of this many, and starts the new ones on whatever disks they last had.
    pub fn resize(&mut self, size: usize) {
        let before = self.listed().end;
        self.disks.resize_with(size.max(self.disks.len()), SimulatedDisk::new);
        (self.topology.nodes, self.topology.leaving) = self.all().map(node).partition(|id| *id < node(size));
        self.world.reconfigure(&self.topology);
        (before..size).for_each(|index| self.start(index));
    }

    /// Lists a node that is no replica.
    pub fn list(&mut self, id: NodeId) {
        self.topology.nodes.push(id);
        self.world.reconfigure(&self.topology);
    }

    /// Gives each replica a site of its own. The first is preferred.
    pub fn spread_over_sites(&mut self) {
        self.topology.sites =
            self.all().map(|index| (node(index), keelhaul_protocol::Site(index as u16))).collect();
        self.world.reconfigure(&self.topology);
    }

    pub fn listed(&self) -> std::ops::Range<usize> {
        0..self.topology.nodes.len()
    }

    pub fn all(&self) -> std::ops::Range<usize> {
        0..self.disks.len()
    }

    pub fn start(&mut self, index: usize) {
        self.start_through(index, Box::new(self.disks[index].clone()));
    }

    /// Starts a replica that reaches its disk through this handle.
    pub fn start_through(&mut self, index: usize, handle: Box<dyn Disk>) {
        let host = self.open(index, self.disks[index].clone(), handle);
        self.world.start(node(index), host);
    }

    pub fn open(&self, index: usize, disk: SimulatedDisk, handle: Box<dyn Disk>) -> Host {
        let id = node(index);
        disk.fail_syncs(false);
        disk.set_full(false);
        let replica = Replica::open(id, &self.topology, self.settings, handle).unwrap();
        let (history, none) = (self.history.clone(), Duration::ZERO);
        Host { id, replica, history, checked: LogIndex(0), disk, sync_time: none, lag: none }
    }

    pub fn cut_power(&mut self, index: usize) {
        self.world.kill(node(index));
        self.disks[index].lose_power(self.world.rng().random());
    }

    /// Cuts, both ways, every link between this group and the rest.
    pub fn isolate(&mut self, group: &[usize]) {
        for outside in self.all().filter(|index| !group.contains(index)) {
            for &inside in group {
                self.world.cut(node(inside), node(outside));
                self.world.cut(node(outside), node(inside));
            }
        }
    }

    pub fn host(&self, index: usize) -> Option<&Host> {
        self.world.node(node(index))
    }

    pub fn is_ready(&self, index: usize) -> bool {
        self.host(index).is_some_and(|host| host.replica.is_ready())
    }

    pub fn metric(&self, index: usize, name: &str) -> u64 {
        self.world.report(node(index)).map_or(0, |report| report.metric(name))
    }

    /// The latest leader, and then the others in their turn to succeed it.
    pub fn ranks<const SIZE: usize>(&self) -> [usize; SIZE] {
        let leader = self.history.borrow().leaders.last_key_value().unwrap().1.index as usize;
        std::array::from_fn(|rank| (leader + rank) % self.disks.len())
    }

    pub fn elections(&self) -> usize {
        self.history.borrow().leaders.len()
    }

    pub fn committed(&self) -> LogIndex {
        self.history.borrow().committed()
    }

    pub fn prune(&mut self, index: usize, through: LogIndex) {
        // A failing disk may refuse, and then stops the node in its next turn.
        self.world.call(node(index), |host: &mut Host, _| host.replica.prune(through).is_ok());
    }

    /// Offers a new entry to every replica that believes it leads.
    pub fn propose(&mut self) {
        for id in self.all().flat_map(|index| [node(index), twin_of(node(index))]) {
            if self.world.node(id).is_some_and(|host: &Host| host.replica.leader() == Some(host.id)) {
                self.proposals += 1;
                let payload = self.proposals.to_le_bytes().repeat(1 + self.proposals as usize % 20);
                self.world.call(id, |host: &mut Host, _| host.replica.propose(payload.into()));
            }
        }
    }

    /// Runs under load, and returns the longest time in which nothing was committed, in milliseconds.
    pub fn load_for(&mut self, duration_ms: u64) -> u128 {
        let (mut committed, mut since, mut longest) = (self.committed(), self.world.now(), Duration::ZERO);
        let end = since + Duration::from_millis(duration_ms);
        while self.world.now() < end {
            self.propose();
            self.world.run_for(PROPOSAL_GAP);
            longest = longest.max(self.world.now() - since);
            if self.committed() > committed {
                (committed, since) = (self.committed(), self.world.now());
            }
        }
        longest.as_millis()
    }

    /// Runs without load until something holds.
    #[track_caller]
    pub fn until(&mut self, what: &str, done: impl Fn(&Self) -> bool) {
        let end = self.world.now() + TIMEOUT;
        while !done(self) {
            let reports = || self.all().map(|index| self.world.report(node(index))).collect::<Vec<_>>();
            assert!(self.world.now() < end, "it never happened that {what}: {:?}", reports());
            self.world.run_for(Duration::from_millis(1));
        }
    }

    /// Waits for a leader to commit anew, and for every running replica to read back the whole history.
    #[track_caller]
    pub fn settle(&mut self) {
        let before = self.committed();
        let leads = |cluster: &Self| {
            cluster
                .all()
                .any(|index| cluster.host(index).is_some_and(|host| host.replica.leading().is_some()))
        };
        for _ in 0..100 {
            self.until("a replica leads", leads);
            if self.load_for(20) < 20 && self.committed() > before {
                break;
            }
        }
        let goal = self.committed();
        assert!(goal > before, "nothing new was committed");
        self.until("all caught up", |cluster| {
            let mut hosts = cluster.all().filter_map(|index| cluster.host(index));
            hosts.all(|host| host.replica.is_ready() && host.checked >= goal)
        });
    }
}
