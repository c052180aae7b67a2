//! A base ledger whose replicas have stopped, as that of a venue on one machine does with the venue.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use keelhaul_audit::{Error, LedgerSource};
use keelhaul_base_ledger::Ledger;
use keelhaul_disk::{Disk, OverlayDisk};
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Role, Time, Topology,
    ledger::{Author, Request, Response},
};
use keelhaul_replicated_log::StoppedLog;

use crate::BaseLedger;

/// The stopped replicas run on a clock of their own, in steps of this.
const STEP: Duration = Duration::from_millis(1);
/// A request that comes before they have a leader is dropped, so it is made again after this many steps.
const STEPS_PER_ATTEMPT: u32 = 200;
const ATTEMPTS_MAX: u32 = 3_000;
/// Nobody else is waiting for these slots, so they can be short.
const SLOT: Duration = Duration::from_millis(100);

/// The ledger's replicas, run in this process.
pub struct StoppedLedger {
    replicas: BTreeMap<NodeId, Ledger>,
    network: Network,
    /// When the recovery began, from which its uptime counts.
    began_at: Instant,
    is_writing: bool,
}

#[derive(Default)]
struct Network {
    now: Time,
    sent: VecDeque<(NodeId, Message)>,
}

impl Io for Network {
    fn now(&self) -> Time {
        self.now
    }

    fn send(&mut self, to: NodeId, message: Message) {
        self.sent.push_back((to, message));
    }

    fn random(&mut self) -> u64 {
        rand::random()
    }
}

impl StoppedLedger {
    /// Opens each replica on a view of its disk, which therefore does not change.
    pub fn open(
        topology: &Topology,
        disks: Vec<(NodeId, Box<dyn Disk>)>,
        began_at: Instant,
    ) -> Result<Self, Fatal> {
        // No slot may end, or entries would become final here that the real ledger can still rewrite.
        let topology = Topology {
            slot: 2 * STEP * STEPS_PER_ATTEMPT * ATTEMPTS_MAX * 1_000,
            ..without_archives(topology)
        };
        let views = Vec::from_iter(disks.into_iter().map(|(id, disk)| (id, OverlayDisk::new(disk))));
        // However few folders survive, the best log among them is all that can be known.
        StoppedLog::bootstrap_all(
            Role::Ledger,
            &topology,
            &Vec::from_iter(views.iter().map(|it| &it.1 as _)),
        )?;
        let open = |(id, view)| Ok((id, Ledger::new(id, &topology, Default::default(), Box::new(view))?));
        let replicas = views.into_iter().map(open).collect::<Result<_, Fatal>>()?;
        Ok(Self { replicas, network: Network::default(), began_at, is_writing: false })
    }

    /// Opens them on the disks themselves, so that what is appended stays.
    pub fn open_to_write(
        topology: &Topology,
        disks: Vec<(NodeId, Box<dyn Disk>)>,
        began_at: Instant,
    ) -> Result<Self, Fatal> {
        let topology = Topology { slot: SLOT, ..without_archives(topology) };
        let settings = keelhaul_base_ledger::Settings { rewrite_one_in: 0, ..Default::default() };
        let open = |(id, disk)| Ok((id, Ledger::new(id, &topology, settings.clone(), disk)?));
        let replicas = disks.into_iter().map(open).collect::<Result<_, Fatal>>()?;
        Ok(Self { replicas, network: Network::default(), began_at, is_writing: true })
    }

    fn step(&mut self) -> Result<(), Fatal> {
        if self.is_writing {
            // Their timeouts must leave real disks the time that they need.
            thread::sleep(STEP);
        }
        self.network.now += STEP;
        for id in self.replicas.keys().copied().collect::<Vec<_>>() {
            self.replicas.get_mut(&id).expect("it is listed").advance(&mut self.network)?;
            self.deliver(id)?;
        }
        Ok(())
    }

    /// Delivers what a replica has sent, and all that follows from it.
    fn deliver(&mut self, from: NodeId) -> Result<(), Fatal> {
        for (to, message) in std::mem::take(&mut self.network.sent) {
            if let Some(replica) = self.replicas.get_mut(&to) {
                replica.receive(from, message, &mut self.network)?;
                self.deliver(to)?;
            }
        }
        Ok(())
    }

    fn attempt(&mut self, request: Request) -> Result<Option<Response>, Fatal> {
        let (sender, response) = mpsc::channel();
        let (&id, replica) = self.replicas.iter_mut().next().expect("a ledger has a replica");
        replica.ask(Author::Archive, request, move |answer| drop(sender.send(answer)), &mut self.network);
        self.deliver(id)?;
        for _ in 0..STEPS_PER_ATTEMPT {
            self.step()?;
            if let Ok(response) = response.try_recv() {
                return Ok(Some(response));
            }
        }
        Ok(None)
    }
}

/// None runs here, so the replicas would only wait for them.
fn without_archives(topology: &Topology) -> Topology {
    let mut topology = topology.clone();
    topology.nodes.retain(|node| node.role != Role::Archive);
    topology
}

impl LedgerSource for StoppedLedger {
    fn ask(&mut self, request: Request) -> Result<Response, Error> {
        let answer = (0..ATTEMPTS_MAX).find_map(|_| self.attempt(request.clone()).transpose());
        let answer =
            answer.ok_or_else(|| Error::Unchecked("the base ledger's folders give no answer".into()))?;
        answer.map_err(|error| Error::Unchecked(format!("cannot read the base ledger's folders: {error}")))
    }
}

impl BaseLedger for StoppedLedger {
    /// At most one slot passes, as an audit takes many empty ones for a sign that bodies are withheld.
    fn pause(&mut self, duration: Duration) -> Time {
        let began = Instant::now();
        // A failure shows again at the next request.
        while self.is_writing && began.elapsed() < duration.min(SLOT) && self.step().is_ok() {}
        thread::sleep(duration.saturating_sub(began.elapsed()));
        self.began_at.elapsed()
    }

    fn is_stopped(&self) -> bool {
        true
    }
}
