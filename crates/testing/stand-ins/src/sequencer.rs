//! A log with one replica and no disk, in which an entry is committed as soon as it is appended.

use std::{collections::VecDeque, time::Duration};

use keelhaul_protocol::{
    Io, Message, NodeId, Time, Timestamp,
    log::{Bundle, Command, EncodedEntry, LogEntry, LogIndex, LogMessage, SequencerStatus},
    timing::Periodic,
};

use crate::{RESOLVER, host::StandIn};

const TERM: u64 = 1;
const STATUS_PERIOD: Duration = Duration::from_millis(20);
/// A backlog goes out in turns of so many entries, which a link's queue holds.
const PUSH_ENTRIES_MAX: u64 = 16;

pub struct Sequencer {
    id: NodeId,
    /// Those that the resolver has not said it has, which follow `pruned`.
    entries: VecDeque<EncodedEntry>,
    pruned: u64,
    pushed: u64,
    limit: u64,
    last_ruling: u64,
    status: Periodic,
}

impl Sequencer {
    pub fn new(id: NodeId) -> Self {
        let entries = [LogEntry { link: None, command: Command::SwitchBlocks }.into()].into();
        Self {
            id,
            entries,
            pruned: 0,
            pushed: 0,
            limit: 0,
            last_ruling: 0,
            status: Periodic::new(STATUS_PERIOD),
        }
    }

    pub fn append(&mut self, bundle: Bundle) {
        let command = Command::Bundle(Bundle { time: Timestamp::now(), ..bundle });
        self.entries.push_back(LogEntry { link: None, command }.into());
    }

    pub fn end(&self) -> u64 {
        self.pruned + self.entries.len() as u64
    }
}

impl StandIn for Sequencer {
    fn receive(&mut self, _: NodeId, message: Message, _: &mut dyn Io) {
        match message {
            Message::Log(LogMessage::Subscribe { have, limit, rewind }) => {
                assert!(have.0 >= self.pruned, "the resolver has started again, and the log is not kept");
                self.entries.drain(..(have.0 - self.pruned) as usize);
                (self.pruned, self.limit) = (have.0, limit.0);
                self.pushed = if rewind { have.0 } else { self.pushed.max(have.0) };
            }
            Message::Log(LogMessage::ProposeRuling(seen, ruling)) if seen.0 >= self.last_ruling => {
                self.entries.push_back(LogEntry { link: None, command: Command::Ruling(ruling) }.into());
                self.last_ruling = self.end();
            }
            _ => {}
        }
    }

    fn advance(&mut self, io: &mut dyn Io) -> Time {
        let wanted = self.end().min(self.limit);
        let through = wanted.min(self.pushed + PUSH_ENTRIES_MAX);
        if through > self.pushed {
            let places = (self.pushed - self.pruned) as usize..(through - self.pruned) as usize;
            let (first, entries) = (LogIndex(self.pushed + 1), self.entries.range(places).cloned().collect());
            io.send(RESOLVER, LogMessage::Tentative { term: TERM, first, entries }.into());
            io.send(RESOLVER, LogMessage::Confirm { term: TERM, through: LogIndex(through) }.into());
            self.pushed = through;
        }
        if self.status.due(io.now()) {
            let (committed, leader) = (LogIndex(self.end()), Some(self.id));
            let status = SequencerStatus {
                term: TERM,
                leader,
                committed,
                head: Some(committed),
                ..Default::default()
            };
            io.send(RESOLVER, LogMessage::Status(status).into());
        }
        if self.pushed < wanted { io.now() } else { self.status.next() }
    }
}
