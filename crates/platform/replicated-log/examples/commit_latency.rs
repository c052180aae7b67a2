//! Measures commits on real disks: five replicas on threads, with no network between them.
//!
//! `commit_latency FOLDER ENTRIES_A_SECOND ENTRY_BYTES SECONDS`. Halfway, a follower loses its disk and
//! must copy the whole log while the load goes on. A wait counts from when the entry was due.

use std::{
    collections::VecDeque,
    hash::{BuildHasher, RandomState},
    path::PathBuf,
    sync::mpsc::{self, Receiver, SyncSender},
    thread,
    time::{Duration, Instant},
};

use keelhaul_disk::FileDisk;
use keelhaul_protocol::{Fatal, Io, Message, NodeId, Role, Time, Topology};
use keelhaul_replicated_log::{Replica, Settings};

const REPLICAS: u16 = 5;
const INBOX_MAX: usize = 1024;
/// Time for the first election before the load, and for the last commits after it.
const MARGIN: Duration = Duration::from_secs(1);

#[derive(Clone)]
struct Plan {
    folder: PathBuf,
    gap: Duration,
    entry_bytes: usize,
    length: Duration,
}

struct Port {
    id: NodeId,
    began: Instant,
    inboxes: Vec<SyncSender<(NodeId, Message)>>,
}

impl Io for Port {
    fn now(&self) -> Time {
        self.began.elapsed()
    }

    fn send(&mut self, to: NodeId, message: Message) {
        let _dropped_if_full = self.inboxes[usize::from(to.index)].try_send((self.id, message));
    }

    fn random(&mut self) -> u64 {
        RandomState::new().hash_one(0)
    }
}

fn node(index: u16) -> NodeId {
    NodeId { role: Role::Sequencer, index }
}

fn open(id: NodeId, plan: &Plan, disk_name: &str) -> Result<Replica, Fatal> {
    let topology = Topology {
        nodes: (0..REPLICAS).map(node).collect(),
        shards: 1,
        slot: Duration::ZERO,
        ..Topology::default()
    };
    let disk = FileDisk::open(plan.folder.join(format!("{id}-{disk_name}")))?;
    if disk_name == "first" {
        keelhaul_replicated_log::StoppedLog::bootstrap(keelhaul_disk::Disk::share(&disk))?;
    }
    Replica::open(id, &topology, Settings::default(), Box::new(disk))
}

/// Runs one replica, and returns the waits of the entries that it committed as the leader.
fn run(plan: &Plan, mut port: Port, inbox: &Receiver<(NodeId, Message)>) -> Result<Vec<Duration>, Fatal> {
    let mut replica = open(port.id, plan, "first")?;
    let (mut next, mut pending, mut waits) = (MARGIN, VecDeque::new(), Vec::new());
    let mut wipe_at = (port.id.index == REPLICAS - 1).then_some(MARGIN + plan.length / 2);
    while port.now() < plan.length + 2 * MARGIN {
        if wipe_at.take_if(|at| *at <= port.now()).is_some() {
            replica = open(port.id, plan, "second")?;
        }
        while next <= port.now().min(MARGIN + plan.length) {
            if replica.leading().is_some() {
                pending.extend(replica.propose(vec![7; plan.entry_bytes].into()).map(|index| (index, next)));
            }
            next += plan.gap;
        }
        let wake = replica.advance(&mut port)?.min(next.max(port.now() + plan.gap / 8));
        let first = inbox.recv_timeout(wake.saturating_sub(port.now()));
        for (from, message) in first.into_iter().chain(inbox.try_iter()) {
            let Message::Consensus(bytes) = message else { continue };
            replica.receive(from, &bytes, &mut port)?;
        }
        while let Some((_, due)) = pending.pop_front_if(|(index, _)| *index <= replica.committed()) {
            waits.push(port.now() - due);
        }
    }
    println!("{}: {:?}", port.id, replica.report());
    Ok(waits)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, folder, rate, entry_bytes, seconds] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: commit_latency FOLDER ENTRIES_A_SECOND ENTRY_BYTES SECONDS".into());
    };
    let plan = Plan {
        folder: folder.into(),
        gap: Duration::from_secs(1) / rate.parse()?,
        entry_bytes: entry_bytes.parse()?,
        length: Duration::from_secs(seconds.parse()?),
    };
    let (senders, receivers): (Vec<_>, Vec<_>) = (0..REPLICAS).map(|_| mpsc::sync_channel(INBOX_MAX)).unzip();
    let (began, mut threads, mut waits) = (Instant::now(), Vec::new(), Vec::new());
    for (index, inbox) in (0..).zip(receivers) {
        let (plan, port) = (plan.clone(), Port { id: node(index), began, inboxes: senders.clone() });
        threads.push(thread::spawn(move || run(&plan, port, &inbox)));
    }
    for thread in threads {
        waits.extend(thread.join().map_err(|_| "a replica panicked")??);
    }
    waits.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    println!("{} committed: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}", waits.len());
    let reopening = Instant::now();
    open(node(0), &plan, "first")?;
    println!("reopening took {:.1?}", reopening.elapsed());
    Ok(())
}
