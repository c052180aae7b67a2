//! The sequencer: a replicated log of [`Command`]s, and nothing more.
//!
//! The leader appends what is proposed, seals a batch every period, and tells a gateway when its bundle is
//! committed. It does not look for repeats: whoever reads the log drops them. Any sequencer feeds committed
//! entries to those who follow it, and prunes what the archives have released.

mod feed;
mod leadership;

use std::collections::BTreeMap;

use keelhaul_disk::Disk;
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Report, Role, Time, Topology,
    log::{Command, LogIndex, LogMessage},
};
use keelhaul_replicated_log::Replica;
pub use keelhaul_replicated_log::Settings;

use crate::{feed::Feed, leadership::Leadership};

/// One of the nodes that keep the log.
pub struct Sequencer {
    topology: Topology,
    replica: Replica,
    /// Present while this node leads.
    leadership: Option<Leadership>,
    feed: Feed,
    /// What each archive has released.
    released: BTreeMap<NodeId, LogIndex>,
    proposals_taken: u64,
    proposals_ignored: u64,
}

impl Sequencer {
    /// Opens a sequencer on its disk, which may be empty, old or damaged.
    pub fn new(
        id: NodeId,
        topology: &Topology,
        settings: Settings,
        disk: Box<dyn Disk>,
    ) -> Result<Self, Fatal> {
        Ok(Self {
            topology: topology.clone(),
            replica: Replica::open(id, topology, settings, disk)?,
            leadership: None,
            feed: Feed::default(),
            released: BTreeMap::new(),
            proposals_taken: 0,
            proposals_ignored: 0,
        })
    }

    fn propose(&mut self, mut command: Command, io: &dyn Io) {
        self.notice_leadership(io.now());
        if let Command::Bundle(bundle) = &mut command {
            bundle.time = io.wall_clock();
        }
        if self.leadership.as_mut().is_some_and(|leadership| leadership.propose(&command, &mut self.replica))
        {
            self.proposals_taken += 1;
        } else {
            self.proposals_ignored += 1;
        }
    }

    /// Prunes what a majority of the archives has released.
    fn release(&mut self, archive: NodeId, through: LogIndex) -> Result<(), Fatal> {
        self.released.insert(archive, through);
        let archives = self.topology.of(Role::Archive);
        let mut released: Vec<_> =
            archives.map(|id| self.released.get(&id).copied().unwrap_or_default()).collect();
        released.sort_unstable();
        let by_majority = released.get(released.len().saturating_sub(1) / 2);
        by_majority.map_or(Ok(()), |&through| self.replica.prune(through))
    }

    fn notice_leadership(&mut self, now: Time) {
        let term = self.replica.leading();
        if term != self.leadership.as_ref().map(Leadership::term) {
            self.leadership = term.map(|term| Leadership::new(term, now, &self.topology));
        }
    }

    /// Tells gateways and followers what is committed.
    fn publish(&mut self, io: &mut dyn Io) -> Result<(), Fatal> {
        self.notice_leadership(io.now());
        if let Some(leadership) = &mut self.leadership {
            leadership.publish(self.replica.committed(), self.replica.pruned(), io);
        }
        if self.replica.is_ready() { self.feed.push(&mut self.replica, io) } else { Ok(()) }
    }
}

impl Node for Sequencer {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        match message {
            Message::Consensus(bytes) => self.replica.receive(from, &bytes, io)?,
            Message::Log(LogMessage::Propose(command)) => self.propose(command, io),
            Message::Log(LogMessage::Repropose(bundles)) => {
                bundles.into_iter().for_each(|bundle| self.propose(Command::Bundle(bundle), io));
            }
            Message::Log(LogMessage::Follow { have, limit, rewind })
                if self.topology.nodes.contains(&from) =>
            {
                self.feed.follow(from, have, limit, rewind, io.now());
            }
            Message::Log(LogMessage::Release(through)) if from.role == Role::Archive => {
                self.release(from, through)?;
            }
            echo @ Message::Log(LogMessage::Echo(_)) if from.role == Role::Gateway => io.send(from, echo),
            _ => {}
        }
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        // What this burst committed goes out first, so that it does not wait for the next entries' fsync.
        self.publish(io)?;
        if let Some(leadership) = &mut self.leadership {
            leadership.seal(&mut self.replica, io.now());
        }
        let committed = self.replica.committed();
        let due = self.replica.advance(io)?;
        self.notice_leadership(io.now());
        if self.feed.has_more() || self.replica.committed() != committed {
            return Ok(io.now());
        }
        Ok(self.leadership.as_ref().map_or(due, |leadership| leadership.due().min(due)))
    }

    fn reconfigure(&mut self, topology: &Topology) {
        self.topology = topology.clone();
    }

    fn report(&self) -> Report {
        self.replica
            .report()
            .counter("proposals_taken_total", "Proposals appended as leader.", self.proposals_taken)
            .counter(
                "proposals_ignored_total",
                "Proposals that could not be appended.",
                self.proposals_ignored,
            )
    }
}
