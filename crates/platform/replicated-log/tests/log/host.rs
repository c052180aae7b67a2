//! A node that is only a replica, and checks all that it commits against what the others did.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

use bytes::Bytes;
use keelhaul_disk::SimulatedDisk;
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Report, Time, epochs::EpochMessage, log::LogIndex,
};
use keelhaul_replicated_log::Replica;

/// All that any replica has ever called committed, or has led.
#[derive(Default)]
pub struct History {
    pub entries: BTreeMap<LogIndex, Bytes>,
    pub leaders: BTreeMap<u64, NodeId>,
}

impl History {
    pub fn committed(&self) -> LogIndex {
        self.entries.last_key_value().map_or(LogIndex(0), |(&index, _)| index)
    }
}

pub struct Host {
    pub id: NodeId,
    pub replica: Replica,
    pub history: Rc<RefCell<History>>,
    /// This life has read back and compared everything up to here.
    pub checked: LogIndex,
    pub disk: SimulatedDisk,
    /// What an fsync takes by this node's clock, and what all of them have taken.
    pub sync_time: Duration,
    pub lag: Duration,
}

impl Host {
    fn check(&mut self) -> Result<(), Fatal> {
        let mut history = self.history.borrow_mut();
        if let Some(term) = self.replica.leading() {
            assert_eq!(
                *history.leaders.entry(term).or_insert(self.id),
                self.id,
                "term {term} has two leaders"
            );
        }
        self.checked = self.checked.max(self.replica.pruned());
        while let payloads = self.replica.read(self.checked.next(), usize::MAX)?
            && !payloads.is_empty()
        {
            for payload in payloads {
                self.checked = self.checked.next();
                let first_seen = history.entries.entry(self.checked).or_insert_with(|| payload.clone());
                assert!(*first_seen == payload, "{} changed committed entry {:?}", self.id, self.checked);
            }
        }
        Ok(())
    }
}

impl Node for Host {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        if let Message::Epoch(EpochMessage::Answer(answer)) = &message {
            self.replica.hear_archive(from, answer, &mut Lagging { io, lag: &|| self.lag });
        }
        let Message::Consensus(bytes) = message else { return Ok(()) };
        self.replica.receive(from, &bytes, &mut Lagging { io, lag: &|| self.lag })
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        self.check()?;
        let syncs = self.disk.syncs();
        let lag = || self.lag + self.sync_time * (self.disk.syncs() - syncs) as u32;
        let due = self.replica.advance(&mut Lagging { io, lag: &lag })?;
        self.lag = lag();
        self.check()?;
        Ok(due.saturating_sub(self.lag))
    }

    fn reconfigure(&mut self, topology: &keelhaul_protocol::Topology) {
        self.replica.reconfigure(topology);
    }

    fn report(&self) -> Report {
        self.replica.report()
    }
}

/// A clock that also moves with every fsync.
struct Lagging<'a> {
    io: &'a mut dyn Io,
    lag: &'a dyn Fn() -> Duration,
}

impl Io for Lagging<'_> {
    fn now(&self) -> Time {
        self.io.now() + (self.lag)()
    }

    fn send(&mut self, to: NodeId, message: Message) {
        self.io.send(to, message);
    }

    fn has_stopped(&self, node: NodeId) -> bool {
        self.io.has_stopped(node)
    }

    fn random(&mut self) -> u64 {
        self.io.random()
    }
}
