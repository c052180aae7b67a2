//! A resolver's subscription to the log.
//!
//! It subscribes to the leader, which pushes each entry *tentatively* as it appends it, and confirms it once it is
//! committed. Every sequencer says how far the log is committed. When entries that one of them has are overdue, the
//! resolver subscribes to that one as well, and takes each entry from whichever is first. This *backup* is kept for
//! as long as it brings anything new, so nothing has to decide whether the link to the leader is broken.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use keelhaul_protocol::{
    Io, NodeId, Role, Time, Topology,
    epochs::Epoch,
    log::{EncodedEntry, LogIndex, LogMessage, SequencerStatus},
    timing::{
        FAILOVER_MAX, LOG_HEDGE_DELAY, LOG_SUBSCRIPTION_PERIOD, LOG_SUBSCRIPTION_TIMEOUT, SEQUENCER_TIMEOUT,
    },
};

use crate::fence::Fence;

/// Entries that may be on their way at once.
const WINDOW_ENTRIES: u64 = 2048;
/// The least time between two requests to one sequencer, so that one gap does not bring many rewinds.
const REQUEST_GAP_MIN: Duration = Duration::from_millis(10);

/// A sequencer that is asked to push entries.
struct Source {
    sequencer: NodeId,
    /// The end of the window that it was last granted, and when that was.
    granted: Option<(LogIndex, Time)>,
    needs_rewind: bool,
}

impl Source {
    fn new(sequencer: NodeId) -> Self {
        Self { sequencer, granted: None, needs_rewind: true }
    }

    fn renew(&mut self, have: LogIndex, has_room: bool, io: &mut dyn Io) {
        let now = io.now();
        if let Some((limit, granted_at)) = self.granted {
            let is_running_out = has_room && have.0 + WINDOW_ENTRIES / 2 > limit.0;
            let gap =
                if self.needs_rewind || is_running_out { REQUEST_GAP_MIN } else { LOG_SUBSCRIPTION_PERIOD };
            if now < granted_at + gap {
                return;
            }
        }
        let limit = LogIndex(have.0 + if has_room { WINDOW_ENTRIES } else { 0 });
        let rewind = std::mem::take(&mut self.needs_rewind);
        io.send(self.sequencer, LogMessage::Subscribe { have, limit, rewind }.into());
        self.granted = Some((limit, now));
    }
}

/// Consecutive entries that the leader of one term has appended, and may or may not commit.
#[derive(Default)]
struct Tentative {
    term: u64,
    entries: VecDeque<(LogIndex, EncodedEntry)>,
}

#[derive(Default)]
pub(crate) struct Subscription {
    /// Those in this resolver's site first, and any that were added since it started last.
    sequencers: Vec<NodeId>,
    /// How far each has said that its own log is committed, and when it said so.
    committed: BTreeMap<NodeId, (LogIndex, Time)>,
    /// The latest term with a leader, and when that leader was last named.
    term: Option<(u64, Time)>,
    /// How far that leader has committed, and when that was last said.
    head: Option<(LogIndex, Time)>,
    leader: Option<Source>,
    /// With the time at which it is given up, unless it brings something new.
    backup: Option<(Source, Time)>,
    /// When an entry last came, or none was known to be due.
    up_to_date_at: Time,
    tentative: Tentative,
    pub hedges: u64,
}

impl Subscription {
    pub fn new(resolver: NodeId, topology: &Topology) -> Self {
        Self { sequencers: topology.nearest_first(Role::Sequencer, resolver), ..Self::default() }
    }

    pub fn sequencers(&self) -> impl Iterator<Item = NodeId> {
        self.sequencers.iter().copied()
    }

    /// The end of the log, if a sequencer has named it lately.
    pub fn committed(&self, now: Time) -> Option<LogIndex> {
        self.head.filter(|&(_, heard_at)| now < heard_at + FAILOVER_MAX).map(|(head, _)| head)
    }

    /// The entries after `have` that are likely to be committed next. Nothing may be decided by them.
    pub fn tentative(&self, have: LogIndex) -> impl Iterator<Item = (LogIndex, &EncodedEntry)> + Clone {
        let taken = self.tentative.entries.partition_point(|&(index, _)| index <= have);
        self.tentative.entries.range(taken..).map(|(index, entry)| (*index, entry))
    }

    pub fn on_status(&mut self, from: NodeId, status: &SequencerStatus, now: Time) {
        if !self.sequencers.contains(&from) {
            self.sequencers.push(from);
        }
        self.committed.insert(from, (status.committed, now));
        let Some(leader) = status.leader else { return };
        // Terms go back only if the whole log was restored, and then the later leader is no longer named.
        if self.term.is_some_and(|(term, named_at)| status.term < term && now < named_at + FAILOVER_MAX) {
            return;
        }
        // A restored log may also come to the same term again, under another leader.
        let is_other = self.leader.as_ref().is_none_or(|source| source.sequencer != leader);
        if self.term.replace((status.term, now)).is_none_or(|(term, _)| term != status.term) || is_other {
            self.leader = Some(Source::new(leader));
            self.backup.take_if(|(backup, _)| backup.sequencer == leader);
        }
        if let Some(head) = status.head {
            self.head = Some((self.committed(now).map_or(head, |known| known.max(head)), now));
        }
    }

    /// Takes in what a sequencer pushed, and returns the committed entries that follow `have`.
    pub fn on_push(
        &mut self,
        from: NodeId,
        push: LogMessage,
        have: LogIndex,
        fence: &mut Fence,
        now: Time,
    ) -> Vec<(LogIndex, EncodedEntry)> {
        let epoch = match push {
            LogMessage::Entries { epoch, .. } => epoch,
            LogMessage::Tentative { term, .. } | LogMessage::Confirm { term, .. } => Epoch::of(term),
            _ => return Vec::new(),
        };
        let entries = match push {
            _ if epoch < fence.epoch() => None,
            LogMessage::Entries { first, entries, .. } => following(first, entries, have),
            // A leader that wakes from a stall does not know yet that it has been replaced.
            LogMessage::Tentative { term, .. } if self.term.is_some_and(|(latest, _)| term < latest) => {
                return Vec::new();
            }
            LogMessage::Tentative { term, first, entries } => {
                self.hold(term, first, entries, have).map(|()| Vec::new())
            }
            LogMessage::Confirm { term, through } => self.confirm(term, through, have),
            _ => return Vec::new(),
        };
        let Some(entries) = entries else {
            // Something that it pushed before this did not arrive.
            self.sources()
                .filter(|source| source.sequencer == from)
                .for_each(|source| source.needs_rewind = true);
            return Vec::new();
        };
        if let Some(&(first, _)) = entries.first() {
            assert_eq!(first, have.next(), "entries are taken without a gap");
            fence.note(epoch, entries.iter().find(|(_, entry)| entry.is_linked()).map(|&(index, _)| index));
            self.up_to_date_at = now;
            if let Some((backup, expires_at)) = &mut self.backup
                && backup.sequencer == from
            {
                *expires_at = now + LOG_SUBSCRIPTION_TIMEOUT;
            }
        }
        entries
    }

    /// Renews the subscriptions, and hedges if entries are overdue. Without room, it asks for no more entries.
    pub fn poll(&mut self, have: LogIndex, has_room: bool, io: &mut dyn Io) {
        let now = io.now();
        self.backup.take_if(|(_, expires_at)| now >= *expires_at);
        let is_ahead = |sequencer: &&NodeId| {
            self.committed
                .get(sequencer)
                .is_some_and(|&(committed, heard_at)| committed > have && now < heard_at + SEQUENCER_TIMEOUT)
        };
        let mut ahead = self.sequencers.iter().filter(is_ahead).copied();
        if !has_room || ahead.clone().next().is_none() {
            self.up_to_date_at = now;
        } else if now >= self.up_to_date_at + self.hedge_delay() {
            let leader = self.leader.as_ref().map(|source| source.sequencer);
            let failed = self.backup.as_ref().map(|(source, _)| source.sequencer);
            // The one after the backup that brought nothing, or else the nearest.
            let is_follower = |&sequencer: &NodeId| Some(sequencer) != leader;
            let next =
                ahead.clone().skip_while(|&sequencer| Some(sequencer) != failed).skip(1).find(is_follower);
            let backup = next.or_else(|| ahead.find(is_follower));
            self.backup = backup.map(|sequencer| (Source::new(sequencer), now + LOG_SUBSCRIPTION_TIMEOUT));
            self.leader.iter_mut().for_each(|source| source.needs_rewind = true);
            self.up_to_date_at = now;
            self.hedges += 1;
        }
        self.sources().for_each(|source| source.renew(have, has_room, io));
    }

    /// A backup that was just asked needs a round trip, perhaps to another site, before it can bring anything.
    fn hedge_delay(&self) -> Duration {
        if self.backup.is_some() { SEQUENCER_TIMEOUT } else { LOG_HEDGE_DELAY }
    }

    fn sources(&mut self) -> impl Iterator<Item = &mut Source> {
        self.leader.iter_mut().chain(self.backup.iter_mut().map(|(source, _)| source))
    }

    /// `None` if there is a gap before them.
    fn hold(&mut self, term: u64, first: LogIndex, entries: Vec<EncodedEntry>, have: LogIndex) -> Option<()> {
        if term != self.tentative.term {
            self.tentative = Tentative { term, entries: VecDeque::new() };
        }
        let end = self.trim(have);
        let new = following(first, entries, end)?;
        self.tentative.entries.extend(new);
        Some(())
    }

    /// `None` if not all of the confirmed entries are here.
    fn confirm(
        &mut self,
        term: u64,
        through: LogIndex,
        have: LogIndex,
    ) -> Option<Vec<(LogIndex, EncodedEntry)>> {
        if through <= have {
            return Some(Vec::new());
        }
        // A term and an index name one entry, but an index alone does not.
        if term != self.tentative.term || self.trim(have) < through {
            return None;
        }
        Some(self.tentative.entries.drain(..(through.0 - have.0) as usize).collect())
    }

    /// Keeps only tentative entries that follow on from `have`, and returns where they end.
    fn trim(&mut self, have: LogIndex) -> LogIndex {
        let entries = &mut self.tentative.entries;
        while entries.pop_front_if(|(index, _)| *index <= have).is_some() {}
        // A resolver that has loaded a checkpoint may be further back than it was.
        if entries.front().is_some_and(|&(index, _)| index != have.next()) {
            entries.clear();
        }
        LogIndex(have.0 + entries.len() as u64)
    }
}

/// Those of the entries that come after `have`, with their indexes, or `None` if there is a gap before them.
fn following(
    first: LogIndex,
    entries: Vec<EncodedEntry>,
    have: LogIndex,
) -> Option<Vec<(LogIndex, EncodedEntry)>> {
    let numbered = (first.0..).map(LogIndex).zip(entries);
    (first <= have.next()).then(|| numbered.filter(|&(index, _)| index > have).collect())
}

#[cfg(test)]
mod tests {
    use keelhaul_protocol::log::{Command, LogEntry};

    use super::*;

    const LEADER: NodeId = NodeId { role: Role::Sequencer, index: 0 };

    fn tentative(term: u64, first: u64, command: Command) -> LogMessage {
        LogMessage::Tentative {
            term,
            first: LogIndex(first),
            entries: vec![LogEntry { link: None, command }.into()],
        }
    }

    fn confirm(term: u64, through: u64) -> LogMessage {
        LogMessage::Confirm { term, through: LogIndex(through) }
    }

    /// What a resolver with an empty log takes as committed, when these are all that arrive.
    fn committed(pushes: impl IntoIterator<Item = LogMessage>) -> Vec<Command> {
        let mut subscription = Subscription::new(LEADER, &Topology::default());
        let taken = pushes.into_iter().flat_map(|push| {
            subscription.on_push(LEADER, push, LogIndex(0), &mut Fence::default(), Time::ZERO)
        });
        taken.map(|(_, entry)| entry.decode().unwrap().command).collect()
    }

    #[test]
    fn a_confirmation_commits_only_the_tentative_entries_of_its_own_term() {
        let (overruled, chosen) = (tentative(1, 1, Command::Seal), tentative(2, 1, Command::Nothing));
        assert_eq!(committed([overruled.clone(), chosen.clone(), confirm(2, 1)]), [Command::Nothing]);
        // The new leader's entry is lost on the way, or is overtaken by the old one's.
        assert_eq!(committed([overruled.clone(), confirm(2, 1)]), []);
        assert_eq!(committed([chosen, overruled.clone(), confirm(2, 1)]), []);
        assert_eq!(committed([overruled, tentative(2, 2, Command::Nothing), confirm(2, 2)]), []);
    }
}
