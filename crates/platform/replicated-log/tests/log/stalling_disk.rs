//! A leader's disk that stalls. It is worked by a real thread, which is held until the test lets it go.

use std::{
    io,
    sync::{
        Arc, RwLock,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    thread::{self, ThreadId},
    time::{Duration, Instant},
};

use keelhaul_disk::{Disk, SimulatedDisk};
use keelhaul_protocol::timing::HEALTHY_LAG_MAX;
use keelhaul_replicated_log::Settings;

use crate::{
    cluster::{Cluster, node},
    host::Host,
};

#[derive(Clone)]
struct StallingDisk {
    disk: SimulatedDisk,
    /// The disk is stalled while this is locked for writing.
    gate: Arc<RwLock<()>>,
    replica_thread: ThreadId,
    /// How often each thread has read a file: the replica's own, and any other.
    reads: Arc<[AtomicU32; 2]>,
}

impl StallingDisk {
    fn change(&mut self) -> &mut SimulatedDisk {
        let may_wait = thread::current().id() != self.replica_thread;
        assert!(may_wait || self.gate.try_read().is_ok(), "the replica's own thread waits for its disk");
        drop(self.gate.read());
        &mut self.disk
    }
}

impl Disk for StallingDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn length(&mut self, name: &str) -> io::Result<u64> {
        self.disk.length(name)
    }

    fn read(&mut self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.reads[usize::from(thread::current().id() != self.replica_thread)].fetch_add(1, Relaxed);
        self.disk.read(name, offset, length)
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.change().write(name, offset, bytes)
    }

    fn truncate(&mut self, name: &str, length: u64) -> io::Result<()> {
        self.change().truncate(name, length)
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        self.change().sync(name)
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.change().rename(from, to)
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.change().remove(name)
    }

    fn share(&self) -> Box<dyn Disk> {
        Box::new(self.clone())
    }

    fn is_simulated(&self) -> bool {
        false
    }
}

/// A cluster, its leader and a follower, and the gate that stalls the leader's disk.
fn led_from_a_stalling_disk() -> (Cluster, [usize; 2], Arc<RwLock<()>>) {
    let settings = Settings { segment_bytes: 4096, scrub_ms: 3_600_000, ..Settings::default() };
    let mut cluster = Cluster::with_settings(3, 0, settings);
    let [old, leader, follower] = cluster.ranks();
    let gate = Arc::new(RwLock::new(()));
    let disk = cluster.disks[leader].clone();
    let replica_thread = thread::current().id();
    cluster.start_through(
        leader,
        Box::new(StallingDisk { disk, gate: gate.clone(), replica_thread, reads: Arc::default() }),
    );
    cluster.settle();
    cluster.world.set_paused(node(old), true);
    cluster.until("the next in turn leads", |cluster| {
        cluster.host(leader).unwrap().replica.leader() == Some(node(leader))
    });
    cluster.world.set_paused(node(old), false);
    cluster.settle();
    (cluster, [leader, follower], gate)
}

#[test]
fn a_leader_whose_disk_stalls_goes_on_committing_but_never_counts_its_own_copy() {
    let (mut cluster, [leader, follower], gate) = led_from_a_stalling_disk();
    let stall = gate.write().unwrap();
    let before = cluster.committed();
    assert!(cluster.load_for(500) < 10);
    // It begins new files and removes old ones meanwhile.
    cluster.prune(leader, before);
    assert!(cluster.load_for(500) < 10);
    assert_eq!(cluster.elections(), 2);

    cluster.world.run_for(Duration::from_millis(20));
    cluster.isolate(&[follower]);
    let before = cluster.committed();
    cluster.load_for(200);
    assert_eq!(cluster.committed(), before, "one follower's copy is no quorum");
    drop(stall);
    cluster.world.heal();
    cluster.settle();
}

/// Its followers are the only copies then, so neither may be touched.
#[test]
fn a_leader_whose_disk_hangs_is_not_healthy() {
    let (mut cluster, [leader, _], gate) = led_from_a_stalling_disk();
    let trouble = |cluster: &Cluster| cluster.host(leader).unwrap().replica.report().not_ready;

    let stall = gate.write().unwrap();
    cluster.load_for(100);
    cluster.world.run_for(HEALTHY_LAG_MAX);
    assert_eq!(trouble(&cluster).as_deref(), Some("its disk is behind its log"));
    assert_eq!(cluster.elections(), 2);

    drop(stall);
    let began = Instant::now();
    while let Some(trouble) = trouble(&cluster) {
        assert!(began.elapsed() < Duration::from_secs(60), "{trouble}");
        cluster.world.run_for(Duration::from_millis(10));
    }
}

/// Only a follower can be excused, and until it is, no other replica can restart.
#[test]
fn a_leader_whose_disk_hangs_resigns_though_both_followers_answer() {
    let (mut cluster, [leader, _], gate) = led_from_a_stalling_disk();
    let stall = gate.write().unwrap();
    cluster.load_for(100);
    cluster.world.run_for(HEALTHY_LAG_MAX);
    // In its next turn it would wait for its disk, and with it the test's thread.
    let has_resigned = (0..1_000_000).any(|_| {
        cluster.world.run_for(Duration::from_micros(5));
        cluster.host(leader).unwrap().replica.leading().is_none()
    });
    assert!(has_resigned, "it leads on");
    cluster.world.set_paused(node(leader), true);
    assert!(cluster.load_for(1_000) < 100);
    drop(stall);
}

/// On shared machines, reading one file took long enough for the followers to replace their leader.
#[test]
fn the_search_for_damage_does_not_read_on_the_replicas_thread() {
    let mut cluster = Cluster::new(3, 0);
    let [_, follower] = cluster.ranks();
    let (disk, reads) = (cluster.disks[follower].clone(), Arc::<[AtomicU32; 2]>::default());
    let handle = StallingDisk {
        disk,
        gate: Arc::default(),
        replica_thread: thread::current().id(),
        reads: reads.clone(),
    };
    cluster.start_through(follower, Box::new(handle));
    cluster.settle();
    let [own, other] = &*reads;
    let before = own.load(Relaxed);
    while other.load(Relaxed) < 5 {
        cluster.world.run_for(Duration::from_millis(50));
        assert_eq!(own.load(Relaxed), before);
    }
}

#[test]
fn a_leader_whose_disk_hangs_gives_way_if_it_reaches_only_one_of_its_followers() {
    let (mut cluster, [leader, follower], gate) = led_from_a_stalling_disk();
    let stall = gate.write().unwrap();
    cluster.load_for(100);
    cluster.world.run_for(HEALTHY_LAG_MAX);
    cluster.world.cut(node(leader), node(follower));
    cluster.world.cut(node(follower), node(leader));
    // In its next turn it would wait for its disk, and with it the test's thread.
    let has_resigned = (0..100_000).any(|_| {
        cluster.world.run_for(Duration::from_micros(5));
        cluster.host(leader).unwrap().replica.leading().is_none()
    });
    assert!(has_resigned, "it leads on, and can commit nothing");
    cluster.world.set_paused(node(leader), true);
    assert!(cluster.load_for(1_000) < 500);
    drop(stall);
}

/// A follower says nothing during a sync, while its leader writes on another thread and stays awake.
#[test]
fn a_leader_waits_for_followers_whose_disks_are_as_slow_as_its_own() {
    const SYNC_MS: u64 = 400;
    let mut cluster = Cluster::with_settings(3, 0, Settings { scrub_ms: 3_600_000, ..Settings::default() });
    let [old, leader, follower] = cluster.ranks();
    cluster.world.call(node(leader), |host: &mut Host, _| host.sync_time = Duration::from_millis(SYNC_MS));
    cluster.world.kill(node(old));
    cluster.settle();
    assert_eq!(cluster.ranks(), [leader]);
    cluster.load_for(1_000);
    let elections = cluster.elections();
    for _ in 0..20 {
        cluster.world.set_paused(node(follower), true);
        cluster.propose();
        cluster.world.run_for(Duration::from_millis(SYNC_MS));
        cluster.world.set_paused(node(follower), false);
        cluster.world.run_for(Duration::from_millis(10));
    }
    cluster.settle();
    assert_eq!(cluster.elections(), elections);
}

#[test]
fn a_candidate_and_then_a_leader_wait_for_a_follower_whose_disk_is_slower_than_theirs() {
    const SYNC: Duration = Duration::from_millis(400);
    let mut cluster = Cluster::with_settings(3, 0, Settings { scrub_ms: 3_600_000, ..Settings::default() });
    let [old, heir, slow] = cluster.ranks();
    cluster.world.call(node(slow), |host: &mut Host, _| host.sync_time = SYNC);
    cluster.load_for(200);
    // With the shorter log, it cannot be elected itself.
    cluster.isolate(&[slow]);
    cluster.load_for(20);
    cluster.world.kill(node(old));
    cluster.world.heal();
    let term = |cluster: &Cluster, index| cluster.host(index).unwrap().replica.term();
    let before = term(&cluster, heir);
    while cluster.host(heir).unwrap().replica.leading().is_none() {
        assert!(term(&cluster, heir) <= before + 2, "it gives up each round of votes too soon");
        if term(&cluster, heir) > term(&cluster, slow) {
            cluster.world.set_paused(node(slow), true);
            cluster.world.run_for(SYNC);
            cluster.world.set_paused(node(slow), false);
        }
        cluster.world.run_for(Duration::from_micros(10));
    }
    cluster.load_for(1_000);
    let elections = cluster.elections();
    for _ in 0..20 {
        cluster.world.set_paused(node(slow), true);
        cluster.propose();
        cluster.world.run_for(SYNC);
        cluster.world.set_paused(node(slow), false);
        cluster.world.run_for(Duration::from_millis(10));
    }
    assert_eq!(cluster.elections(), elections);
}
