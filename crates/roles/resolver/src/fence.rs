//! Ignoring what the sequencers commit in an [epoch](keelhaul_protocol::epochs) that is over.
//!
//! The archives do the same with blocks, so each reply of blocks names the epoch in which their history is known to stand.

use keelhaul_protocol::{epochs::Epoch, log::LogIndex};

#[derive(Default)]
pub(crate) struct Fence {
    /// That in which all that it has taken since it loaded its state stands. There is none until it has taken anything.
    standing: Option<Epoch>,
    /// The first linked entry of a later one. Once that is admitted, its link has vouched for all before it.
    next: Option<(LogIndex, Epoch)>,
    /// The latest that the archives which can be heard have promised. A promise is forgotten with them, as no sequencer may know of it.
    pub promised: Epoch,
}

impl Fence {
    /// What is committed in an earlier epoch than this is ignored.
    pub fn epoch(&self) -> Epoch {
        self.next.map(|(_, epoch)| epoch).max(self.standing).unwrap_or_default().max(self.promised)
    }

    /// Forgets what it had taken, as its state is now an archive's.
    pub fn on_load(&mut self) {
        (self.standing, self.next) = (None, None);
    }

    /// Whether the archives refuse its blocks until it has taken another entry.
    pub fn awaits_entry(&self) -> bool {
        self.next.is_none() && self.standing.is_some_and(|epoch| epoch < self.promised)
    }

    /// Notes that it has taken some entries or blocks of an epoch, and the first of them that has a link.
    pub fn note(&mut self, epoch: Epoch, linked: Option<LogIndex>) {
        if epoch > *self.standing.get_or_insert(epoch) && self.next.is_none_or(|(_, next)| epoch > next) {
            self.next = linked.map(|index| (index, epoch)).or(self.next);
        }
    }

    /// The epoch of its blocks, given the last entry that it has admitted.
    pub fn of_blocks(&mut self, admitted: LogIndex) -> Epoch {
        self.standing =
            self.next.take_if(|(index, _)| *index <= admitted).map(|(_, epoch)| epoch).or(self.standing);
        self.standing.unwrap_or(self.promised)
    }
}
