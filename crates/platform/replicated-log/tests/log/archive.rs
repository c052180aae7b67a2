//! A stand-in for the archives.

use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Report, Role, Time, Topology,
    epochs::{Answer, Claim, EpochMessage},
};

use crate::cluster::Cluster;

pub fn archive(index: u16) -> NodeId {
    NodeId { role: Role::Archive, index }
}

impl Cluster {
    pub fn add_archives(&mut self, count: u16) {
        for id in (0..count).map(archive) {
            self.list(id);
            self.world.start(id, LaggingArchive::default());
        }
    }
}

/// An archive that promises epochs, and has yet to hear of any commit.
#[derive(Default)]
struct LaggingArchive {
    answer: Answer,
    promised: Vec<Claim>,
}

impl Node for LaggingArchive {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        let Message::Epoch(EpochMessage::Ask { claim, .. }) = message else { return Ok(()) };
        if let Some(claim) = claim.filter(|claim| claim.epoch > self.answer.floors.epoch) {
            self.answer.floors.epoch = claim.epoch;
            self.answer.claimants.note(from, claim.life);
            self.promised.push(claim);
        }
        let verdict = claim.map(|claim| (claim, self.promised.contains(&claim)));
        let answer = Answer { verdict, has_read_store: true, ..self.answer.clone() };
        io.send(from, EpochMessage::Answer(answer).into());
        Ok(())
    }

    fn advance(&mut self, _: &mut dyn Io) -> Result<Time, Fatal> {
        Ok(Time::MAX)
    }

    fn reconfigure(&mut self, _: &Topology) {}

    fn report(&self) -> Report {
        Report::healthy()
    }
}
