//! One read at a time, from either resolver.

use std::time::Duration;

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_protocol::{
    Io, ReplicaClient, Time,
    clerical::Inquiry,
    log::LogIndex,
    results::{Read, ResultMessage},
};

pub(crate) struct Asked {
    pub inquiry: Inquiry,
    /// The answer includes this entry.
    pub after: LogIndex,
    pub at: Time,
}

pub(crate) struct Reader {
    pub resolvers: ReplicaClient,
    pub asked: Option<Asked>,
    /// When the last read that was answered was made.
    pub answered_at: Option<Time>,
}

impl Reader {
    /// Whether a read may be made. One that is overdue is given up.
    pub fn is_free(&mut self, now: Time) -> bool {
        self.asked.take_if(|_| self.resolvers.is_idle(now));
        self.asked.is_none()
    }

    /// Asks for something, or else once in a `period` for nothing but where the stream stands.
    pub fn ask(&mut self, inquiry: Option<Inquiry>, period: Duration, after: LogIndex, io: &mut dyn Io) {
        let at = io.now();
        let is_due = self.answered_at.is_none_or(|last| at >= last + period);
        let Some(inquiry) = inquiry.or(is_due.then_some(Inquiry::Facts(Vec::new()))) else { return };
        let read = Read::Extract(inquiry.clone());
        self.resolvers.send(io, |id| ResultMessage::Read {
            id,
            reader: BrokerId::VENUE,
            min_seq: Seq(0),
            min_index: after,
            read,
        });
        self.asked = Some(Asked { inquiry, after, at });
    }

    pub fn on_answer(&mut self, id: u64) -> Option<Asked> {
        self.asked
            .take_if(|_| self.resolvers.on_response(id, true))
            .inspect(|asked| self.answered_at = Some(asked.at))
    }
}
