//! Queries to resolvers, archives and executors, hedged.
//!
//! A query goes to the node of its role that answered last, and soon after to the next, without waiting
//! to learn whether the first is dead. The first answer counts. A resolver that is only busy says which reads it has
//! queued, and those are not sent again while it keeps saying so: copies would add to the load that delays them. Likewise
//! a question that an archive must search its store for is left with it for longer while its heartbeats come.
//!
//! Once every node has been asked, another copy helps only if one was lost. Each query may have two such *repeats* a
//! second. Earlier ones all share one small rate, so that a node which is slow does not get much more to read for that.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use keelhaul_clearing::{AccountId, AssetId, BrokerId, Seq};
use keelhaul_protocol::{
    Io, Message, NodeId, Role, Time, Topology,
    archive::{ArchiveMessage, Lookup},
    log::LogIndex,
    results::{QueuedReads, Read, ResultMessage},
    timing::{ARCHIVE_HEARTBEAT_PERIOD, QUERY_SILENCE_MAX},
};

use crate::state_export::{StateCursor, state_request};

/// A read is sent again after this long even if it is said to be queued. Its id may only lie between two that are.
const HEDGE_QUEUED: Duration = Duration::from_millis(500);
/// A page comes from a disk, and is expensive to send twice.
const HEDGE_PAGE: Duration = Duration::from_millis(150);
const ARCHIVE_SILENCE_MAX: Duration = ARCHIVE_HEARTBEAT_PERIOD.saturating_mul(3);
/// The timers are looked through no more often than this.
const TIMER_RESOLUTION: Duration = Duration::from_millis(4);
/// Early repeats are sent this far apart on average, and this many may go at once.
const REPEAT_PERIOD: Duration = Duration::from_millis(2);
const REPEAT_BURST: u32 = 256;
const PENDING_MAX: usize = 65_536;
/// A resolver makes a broker's reads wait for its share of the time. So a broker may have open only an eighth of all
/// queries, or two of the largest dry runs.
const READ_SIZE: usize = 256;
const READER_SIZE_MAX: usize = READ_SIZE * PENDING_MAX / 8;

pub(crate) enum Query {
    Read { reader: BrokerId, read: Read, min_seq: Seq, min_index: LogIndex },
    Lookup(Lookup),
    Proof(AccountId, AssetId),
    State(Option<StateCursor>),
}

impl Query {
    fn role(&self) -> Role {
        match self {
            Self::Read { .. } => Role::Resolver,
            Self::Lookup(_) | Self::State(_) => Role::Archive,
            Self::Proof(..) => Role::Executor,
        }
    }

    /// The broker that it counts against, and for how much.
    fn charge(&self) -> Option<(BrokerId, usize)> {
        match self {
            Self::Read { reader, read, .. } if *reader != BrokerId::VENUE => {
                Some((*reader, READ_SIZE + read.size().unwrap_or(0)))
            }
            _ => None,
        }
    }

    fn hedge(&self) -> Duration {
        match self {
            Self::Lookup(
                Lookup::Entries { .. }
                | Lookup::Feed(_)
                | Lookup::Statement(_)
                | Lookup::ByReference(_)
                | Lookup::Steps(_)
                | Lookup::Skip { .. }
                | Lookup::Reference { .. }
                | Lookup::Recall { .. },
            )
            | Self::Proof(..) => HEDGE_PAGE,
            // Another archive may have another checkpoint, and then the reading starts over.
            Self::State(_) => 4 * HEDGE_PAGE,
            // An archive works on such a page for up to 300 ms.
            Self::Lookup(Lookup::Moment { .. }) => 4 * HEDGE_PAGE,
            Self::Read { .. } | Self::Lookup(_) => QUERY_SILENCE_MAX,
        }
    }

    fn is_search(&self) -> bool {
        matches!(self, Self::Lookup(lookup) if lookup.is_search())
    }

    /// Whether a resolver that says this has the query, and lacks only the time for it.
    fn is_among(&self, id: u64, queued: &QueuedReads) -> bool {
        let Self::Read { reader, min_seq, min_index, .. } = self else { return false };
        *min_seq <= queued.seq
            && *min_index <= queued.index
            && queued.ids.get(reader).is_some_and(|&(first, last)| (first..=last).contains(&id))
    }

    fn message(&self, id: u64) -> Message {
        Message::Archive(match *self {
            Self::Read { reader, ref read, min_seq, min_index } => {
                return Message::Results(ResultMessage::Read {
                    id,
                    reader,
                    min_seq,
                    min_index,
                    read: read.clone(),
                });
            }
            Self::Lookup(ref lookup) => ArchiveMessage::Lookup { id, lookup: lookup.clone() },
            Self::Proof(account, asset) => ArchiveMessage::GetProof { id, account, asset },
            Self::State(cursor) => state_request(cursor),
        })
    }
}

struct Pending<Continuation> {
    query: Query,
    continuation: Continuation,
    deadline: Time,
    sent_at: Time,
    again_at: Time,
    /// The index of the node that was asked first.
    start: u16,
    tries: usize,
    asked_last: Option<NodeId>,
    /// The archives that no longer have the answer.
    lacking: BTreeSet<NodeId>,
}

#[derive(smart_default::SmartDefault)]
pub(crate) struct HedgedRequests<Continuation> {
    open: BTreeMap<u64, Pending<Continuation>>,
    /// What each broker's open reads count for.
    charges: BTreeMap<BrokerId, usize>,
    /// Random at first, so that an answer to an earlier life of this gateway matches nothing.
    last_id: Option<u64>,
    answered_last: BTreeMap<Role, u16>,
    /// What each resolver last said of its queue, and when.
    queued: BTreeMap<NodeId, (QueuedReads, Time)>,
    /// When each archive last said that it keeps up, and whether it is in this gateway's site.
    current_at: BTreeMap<NodeId, (Time, bool)>,
    /// When the early repeats that were sent so far will have been earned.
    repeats_earned_at: Time,
    #[default(Time::MAX)]
    due: Time,
}

impl<Continuation> Pending<Continuation> {
    fn is_early_repeat(&self, topology: &Topology, now: Time) -> bool {
        self.tries >= topology.of(self.query.role()).count() && now < self.sent_at + HEDGE_QUEUED
    }

    fn send(&mut self, id: u64, topology: &Topology, io: &mut dyn Io) {
        let nodes = topology.of(self.query.role());
        let count = nodes.clone().count().max(1);
        // Which executors hold an account is their own affair, so all are asked.
        let at_once = if matches!(self.query, Query::Proof(..)) { count } else { 1 };
        for node in nodes.cycle().skip((usize::from(self.start) + self.tries) % count).take(at_once) {
            io.send(node, self.query.message(id));
            self.asked_last = Some(node);
        }
        self.tries += at_once;
        self.sent_at = io.now();
        self.again_at = self.sent_at + self.query.hedge() * (1 << (self.tries / count).min(4));
    }
}

impl<Continuation> HedgedRequests<Continuation> {
    pub fn continuations(&self) -> impl Iterator<Item = &Continuation> {
        self.open.values().map(|pending| &pending.continuation)
    }

    /// The venue's reads, which include the gateway's own of the keys, have room beyond everybody else's.
    pub fn is_full_for(&self, query: &Query) -> bool {
        let is_venues = matches!(query, Query::Read { reader: BrokerId::VENUE, .. });
        self.open.len() >= if is_venues { 2 * PENDING_MAX } else { PENDING_MAX }
    }

    pub fn is_over_share(&self, query: &Query) -> bool {
        query.charge().is_some_and(|(reader, _)| self.charges.get(&reader) >= Some(&READER_SIZE_MAX))
    }

    fn end(&mut self, pending: Pending<Continuation>) -> Continuation {
        if let Some((reader, size)) = pending.query.charge() {
            *self.charges.get_mut(&reader).expect("it was charged when it began") -= size;
        }
        pending.continuation
    }

    pub fn request(
        &mut self,
        query: Query,
        continuation: Continuation,
        deadline: Time,
        topology: &Topology,
        io: &mut dyn Io,
    ) {
        let id = self.last_id.unwrap_or_else(|| io.random()).wrapping_add(1);
        self.last_id = Some(id);
        let pinned_at = match query {
            Query::State(Some(cursor)) => Some(cursor.archive()),
            Query::Lookup(Lookup::Feed(_)) => self.feeds_archive(topology, io.now()),
            _ => None,
        };
        let start = pinned_at.unwrap_or(*self.answered_last.entry(query.role()).or_insert(id as u16));
        if let Some((reader, size)) = query.charge() {
            *self.charges.entry(reader).or_default() += size;
        }
        let (lacking, sent_at, again_at, asked_last) = Default::default();
        let mut pending = Pending {
            query,
            continuation,
            deadline,
            sent_at,
            again_at,
            start,
            tries: 0,
            asked_last,
            lacking,
        };
        pending.send(id, topology, io);
        self.due = self.due.min(pending.again_at).min(deadline);
        self.open.insert(id, pending);
    }

    /// Whether an open query passes the test of whether `from`'s answer [fits it](crate::answers).
    pub fn awaits(&self, id: u64, from: NodeId, fits: impl FnOnce(&Query) -> bool) -> bool {
        let Some(pending) = self.open.get(&id) else { return false };
        let fits = fits(&pending.query);
        if !fits {
            keelhaul_protocol::timing::log_limited!(warn, %from, "dropped an answer that does not fit its query");
        }
        fits
    }

    pub fn on_queued(&mut self, resolver: NodeId, queued: QueuedReads, now: Time) {
        self.queued.insert(resolver, (queued, now));
    }

    pub fn on_archive_current(&mut self, archive: NodeId, is_near: bool, now: Time) {
        self.current_at.insert(archive, (now, is_near));
    }

    /// The place among the archives of the one that a site's gateways all ask for their feeds, so that the log is split only
    /// once. It is the last, as the first stores history.
    fn feeds_archive(&self, topology: &Topology, now: Time) -> Option<u16> {
        let is_fit = |archive| {
            self.current_at
                .get(archive)
                .is_some_and(|&(at, is_near)| is_near && now < at + ARCHIVE_SILENCE_MAX)
        };
        Vec::from_iter(topology.of(Role::Archive)).iter().rposition(is_fit).map(|place| place as u16)
    }

    /// Closes a query that `from` has answered.
    pub fn close(&mut self, id: u64, from: NodeId) -> Option<Continuation> {
        let pending = self.open.remove(&id)?;
        self.answered_last.insert(from.role, from.index);
        Some(self.end(pending))
    }

    /// Notes that an archive lacks the answer, and says whether to believe that all do. One that was rebuilt
    /// lacks what the others still have, so it takes a majority, after the rest have had their chance.
    pub fn is_lacking(&mut self, id: u64, from: NodeId, topology: &Topology, io: &mut dyn Io) -> bool {
        let Some(pending) = self.open.get_mut(&id) else { return false };
        let archives = topology.of(Role::Archive).count();
        let is_news = pending.lacking.insert(from);
        let is_believed = pending.lacking.len() == archives
            || (pending.lacking.len() > archives / 2 && pending.tries > 2 * archives);
        if is_news && !is_believed {
            pending.send(id, topology, io);
        }
        is_believed
    }

    /// The open queries about the state, whose answers carry no id.
    pub fn state_cursors(&self) -> Vec<(u64, Option<StateCursor>)> {
        let cursor = |(&id, pending): (&u64, &Pending<Continuation>)| match pending.query {
            Query::State(cursor) => Some((id, cursor)),
            _ => None,
        };
        self.open.iter().filter_map(cursor).collect()
    }

    /// Asks again where that is due. Gives back what has run out of time, and says when to be called next.
    pub fn advance(&mut self, topology: &Topology, io: &mut dyn Io) -> (Vec<Continuation>, Time) {
        let now = io.now();
        if now < self.due {
            return (Vec::new(), self.due);
        }
        let expired = Vec::from_iter(self.open.extract_if(.., |_, pending| pending.deadline <= now));
        let expired = expired.into_iter().map(|(_, pending)| self.end(pending)).collect();
        self.due = Time::MAX;
        for (&id, pending) in &mut self.open {
            if pending.again_at <= now && pending.query.is_search() {
                let heard_at = pending.asked_last.and_then(|archive| self.current_at.get(&archive));
                let silent_at = heard_at.map_or(now, |&(heard_at, _)| heard_at + ARCHIVE_SILENCE_MAX);
                pending.again_at = silent_at.min(pending.sent_at + Lookup::SEARCH_PATIENCE);
            } else if pending.again_at <= now {
                let holders = self.queued.values().filter(|(queued, _)| pending.query.is_among(id, queued));
                let silent_at = holders.map(|&(_, heard_at)| heard_at + QUERY_SILENCE_MAX).max();
                pending.again_at = silent_at.unwrap_or(now).min(pending.sent_at + HEDGE_QUEUED);
            }
            if pending.again_at <= now && pending.is_early_repeat(topology, now) {
                if self.repeats_earned_at < now + REPEAT_BURST * REPEAT_PERIOD {
                    self.repeats_earned_at = self.repeats_earned_at.max(now) + REPEAT_PERIOD;
                } else {
                    pending.again_at = (now + pending.query.hedge()).min(pending.sent_at + HEDGE_QUEUED);
                }
            }
            if pending.again_at <= now {
                pending.send(id, topology, io);
            }
            self.due = self.due.min(pending.again_at.min(pending.deadline).max(now + TIMER_RESOLUTION));
        }
        (expired, self.due)
    }
}
