//! Following the log.

use std::time::Duration;

use keelhaul_protocol::{
    Io, NodeId, Time,
    log::{Command, LogIndex, LogMessage},
};

use super::pipeline::Pipeline;
use keelhaul_speculation::Rotation;

const FOLLOW_PERIOD: Duration = Duration::from_millis(100);
/// Entries that may be on their way at once.
const FOLLOW_WINDOW: u64 = 2048;
/// No more is asked for while this much waits.
const WAITING_TRANSACTIONS_MAX: u64 = 1_000_000;
const WAITING_ENTRIES_MAX: u64 = 50_000;
/// How long known entries may fail to come before they are asked for again, from the next sequencer.
const ENTRY_PATIENCE: Duration = Duration::from_millis(50);
/// Other sequencers learn of a commit later than the leader, so it is soon tried again.
const DETOUR: Duration = Duration::from_secs(2);
const REWIND_GAP: Duration = Duration::from_millis(10);
/// What a node said of itself is believed for this long.
const NEWS_LIFE: Duration = Duration::from_secs(1);

/// Follows the log on one sequencer, the leader if it can.
pub(crate) struct LogFollower {
    sequencers: Rotation,
    term: u64,
    /// The last entry said to be committed, and when that was said.
    committed: Option<(LogIndex, Time)>,
    /// What was last granted, and when.
    granted: (LogIndex, Time),
    rewind: bool,
    /// When an entry last came, or none was known to be due.
    content: Time,
    /// When to go back to the leader, after turning away from it.
    detour_until: Option<Time>,
}

impl LogFollower {
    pub fn new(sequencers: Rotation) -> Self {
        let granted = (LogIndex(0), Time::ZERO);
        Self {
            sequencers,
            term: 0,
            committed: None,
            granted,
            rewind: true,
            content: Time::ZERO,
            detour_until: None,
        }
    }

    /// The end of the log, if a leader has named it lately.
    pub fn committed(&self, now: Time) -> Option<LogIndex> {
        self.committed.filter(|&(_, heard)| now < heard + NEWS_LIFE).map(|(index, _)| index)
    }

    pub fn on_leading(&mut self, leader: NodeId, term: u64, committed: LogIndex, now: Time) {
        let lapsed = self.committed(now).is_none();
        let detoured = term == self.term && self.detour_until.is_some_and(|until| now > until);
        if term > self.term || lapsed || detoured {
            (self.term, self.detour_until) = (term, None);
            self.sequencers.choose(leader);
            self.rewind = true;
        }
        if term == self.term {
            self.committed = Some((committed, now));
        }
    }

    pub fn on_entries(
        &mut self,
        first: LogIndex,
        commands: Vec<Command>,
        pipeline: &mut Pipeline,
        now: Time,
    ) {
        if first > pipeline.taken().next() {
            self.rewind = true;
            return;
        }
        self.content = now;
        for (index, command) in (first.0..).zip(commands) {
            pipeline.push(LogIndex(index), command);
        }
    }

    pub fn poll(&mut self, pipeline: &Pipeline, io: &mut dyn Io) {
        let (now, have) = (io.now(), pipeline.taken());
        let full = pipeline.sequenced().0 - pipeline.executed().0 > WAITING_TRANSACTIONS_MAX
            || have.0 - pipeline.finished().0 > WAITING_ENTRIES_MAX;
        // With no word from a leader there is no telling what is due, so all are tried in turn, more slowly.
        let (due, patience) = match self.committed {
            Some((committed, heard)) if now < heard + ENTRY_PATIENCE * 4 => {
                (committed > have, ENTRY_PATIENCE)
            }
            _ => (true, ENTRY_PATIENCE * 2),
        };
        if full || !due {
            self.content = now;
        } else if now > self.content + patience {
            self.sequencers.turn();
            self.detour_until = Some(now + DETOUR);
            (self.rewind, self.content) = (true, now);
        }
        let (granted, granted_at) = self.granted;
        let running_out = !full && have.0 + FOLLOW_WINDOW / 2 > granted.0;
        if now >= granted_at + if self.rewind || running_out { REWIND_GAP } else { FOLLOW_PERIOD } {
            let limit = LogIndex(have.0 + if full { 0 } else { FOLLOW_WINDOW });
            let rewind = std::mem::take(&mut self.rewind);
            io.send(self.sequencers.current(), LogMessage::Follow { have, limit, rewind }.into());
            self.granted = (limit, now);
        }
    }
}
