//! One broker's reads, or the venue's: which is next, and what it is charged.

use std::{
    collections::BTreeMap,
    ops::Bound::{Excluded, Unbounded},
    time::Duration,
};

use keelhaul_clearing::{BrokerId, Seq, Table};
use keelhaul_protocol::{
    NodeId, Time,
    log::LogIndex,
    results::{Read, ReadResult},
    timing,
};

use super::{
    PendingRead, SLICE_TIME,
    answers::{self, Means, READ_TIME},
    balances::Copying,
    item_scan::Listing,
    on_workers::Asked,
    slice::Slice,
    state_reads::StateRead,
};
use crate::dry_run::{DryRun, RuleWork};

/// A query seldom needs its first room, so one part in so many of its deposit counts against the turn and the gateway.
const ROOMY_DIVISOR: u32 = 16;
/// A query of more accounts than this, each counted once for every asset named, takes several turns.
const LONG_QUERY_LOOKUPS: usize = 10_000;
const MOVEMENT_BYTES_MAX: usize = 64;
/// A broker's reads take at most one part in so many of the time, and the venue's one in so many.
const BROKER_TIME_DIVISOR: u32 = 16;
const VENUE_TIME_DIVISOR: u32 = 2;
/// A reader that has been quiet may use up what it would have earned in this time at once.
const BURST: Duration = Duration::from_millis(30);
/// Brokers' reads are dropped while their gateway is this far ahead of two thirds of the time.
const GATEWAY_BURST: Duration = Duration::from_millis(250);
/// How soon a read that waits for its gateway's time, or for the sideline, is looked at again.
const POLL_PERIOD: Duration = Duration::from_micros(500);
/// A gateway asks again while a long turn keeps this node silent. What comes so soon after the answer has crossed that.
const CROSSING_TIME: Duration = Duration::from_millis(100);

/// A read that takes several turns.
pub(super) enum LongRead {
    Query(Copying),
    DryRun(Box<DryRun>),
    Listing(Box<Listing>),
}

impl LongRead {
    fn rules(&mut self) -> Option<&mut RuleWork> {
        match self {
            Self::Query(_) => None,
            Self::DryRun(run) => Some(&mut run.rules),
            Self::Listing(listing) => Some(&mut listing.rules),
        }
    }
}

#[derive(Clone, Copy)]
pub(super) enum Lane {
    QueriesAndDryRuns,
    Listings,
}

pub(super) struct UnderWay {
    asker: (NodeId, u64),
    /// It still counts for this much of its gateway's room.
    size: usize,
    pub read: LongRead,
    asked_at: Time,
}

#[derive(Default)]
pub(super) struct BrokerReads {
    /// By gateway and id, so that a read which is asked again while it waits is served only once.
    pub pending: BTreeMap<(NodeId, u64), PendingRead>,
    /// One for each [`Lane`]. Its other long reads in that lane wait, and the short ones pass.
    pub under_way: [Option<UnderWay>; 2],
    /// Its last large dry run, and when that was answered.
    answered: Option<((NodeId, u64), Time)>,
    /// When it will have earned the time that its reads have taken so far.
    pub paid_up_at: Time,
    /// The gateway at whose read its time ran out. The others come next, or a flood at one would starve those after it.
    stopped_at: Option<NodeId>,
    /// The state in which none of its pending reads was ready, so that they need not be checked again until that changes.
    pub none_ready_at: Option<(Seq, LogIndex, LogIndex, bool, bool)>,
}

impl BrokerReads {
    /// Whether a read that comes at this time is one that it has, or has only just answered.
    pub fn has(&self, asker: (NodeId, u64), now: Time) -> bool {
        self.answered.is_some_and(|(last, at)| last == asker && now < at + CROSSING_TIME)
            || self.pending.contains_key(&asker)
            || self.under_way.iter().flatten().any(|it| it.asker == asker)
    }

    /// The transaction before which none of its reads can begin, if it has nothing else to do.
    pub fn awaited_seq(&self) -> Option<Seq> {
        let is_idle = self.none_ready_at.is_some() && self.under_way.iter().all(Option::is_none);
        is_idle.then(|| self.pending.values().map(|it| it.min_seq).min())?
    }

    /// The lowest and the highest id of a gateway's reads.
    pub fn ids(&self, gateway: NodeId) -> Option<(u64, u64)> {
        let mut waiting = self.pending.range((gateway, 0)..=(gateway, u64::MAX)).map(|(&asker, _)| asker);
        let ends = [waiting.next(), waiting.next_back()].into_iter().flatten();
        let askers = ends.chain(self.under_way.iter().flatten().map(|it| it.asker));
        let ids = askers.filter(|asker| asker.0 == gateway).map(|asker| asker.1);
        ids.clone().min().zip(ids.max())
    }

    /// Drops a read of this gateway's that waits, or else the one under way, and gives its size.
    pub fn drop_one(&mut self, gateway: NodeId) -> Option<usize> {
        self.none_ready_at = None;
        let waiting = self.pending.extract_if((gateway, 0)..=(gateway, u64::MAX), |_, _| true).next();
        waiting.map(|(_, it)| it.size()).or_else(|| {
            self.under_way.iter_mut().find_map(|it| Some(it.take_if(|it| it.asker.0 == gateway)?.size))
        })
    }

    pub fn serve(&mut self, broker: BrokerId, slice: &mut Slice) -> Time {
        let wake = self.begin_reads(broker, slice);
        if slice.pipeline.hidden > 0 {
            return wake;
        }
        [Lane::QueriesAndDryRuns, Lane::Listings]
            .map(|lane| self.advance(lane, broker, slice))
            .into_iter()
            .fold(wake, Time::min)
    }

    /// Gives a long read its turn, and says when it wants the next.
    fn advance(&mut self, lane: Lane, broker: BrokerId, slice: &mut Slice) -> Time {
        let Some(UnderWay { asker, size, ref mut read, asked_at }) = self.under_way[lane as usize] else {
            return Time::MAX;
        };
        let is_in_time = slice.now < asked_at + timing::REQUEST_DEADLINE;
        let is_idle = slice.pipeline.finished() == slice.pipeline.taken();
        let is_resting = matches!(read, LongRead::DryRun(run) if run.is_large())
            && slice.now < slice.means.large_turns.due(broker, is_idle);
        let is_blocked = is_resting
            || read
                .rules()
                .is_some_and(|rules| rules.is_blocked() || !slice.has_time_for_rules(broker, asker.0));
        if is_blocked && is_in_time {
            return slice.now + POLL_PERIOD;
        }
        // Execution pauses for a query that is copied, so that one must not wait.
        let pauses = matches!(read, LongRead::Query(copying) if copying.is_copied());
        match slice.drain_at {
            Some(drain_at) if !pauses => return drain_at,
            _ => slice.drain(),
        }
        let (found, time, is_waiting) = match read {
            _ if is_blocked => (None, Duration::ZERO, true),
            LongRead::Query(copying) => {
                let was_copied = copying.is_copied();
                let (found, time) = copying.advance(SLICE_TIME, slice.pipeline);
                (found, time, was_copied)
            }
            LongRead::DryRun(run) => {
                let (began, ran) = (slice.io.now(), slice.io.processor_time());
                let Means { runner, sideline, large_turns, .. } = slice.means;
                let state = (slice.pipeline.book.whole(), slice.pipeline.executed());
                let (was_large, found) =
                    (run.is_large(), run.advance(state, runner, sideline.as_ref(), slice.io));
                let time = slice.io.now() - began;
                if was_large {
                    let goes_on = found.is_none() && !run.rules.is_waiting();
                    large_turns.note(began, time, goes_on.then_some(broker));
                    self.answered = found.is_some().then_some((asker, began + time));
                }
                // A starved machine would otherwise make its reader wait for seconds.
                let own_time = slice.io.processor_time() - ran + run.rules.waited;
                (found.map(ReadResult::DryRun), time.min(own_time), false)
            }
            LongRead::Listing(listing) => {
                let began = slice.io.now();
                let Means { runner, listings_sideline: sideline, .. } = slice.means;
                let found =
                    listing.pass(broker, slice.pipeline.book.whole(), runner, sideline.as_ref(), slice.io);
                (found.map(ReadResult::OpenItems), READ_TIME + (slice.io.now() - began), false)
            }
        };
        self.charge(broker, asker.0, time, slice);
        if found.is_none() && is_in_time {
            return if is_waiting { Time::MAX } else { slice.now };
        }
        (self.under_way[lane as usize], self.none_ready_at) = (None, None);
        slice.end(broker, asker, size, found);
        if self.pending.is_empty() { Time::MAX } else { slice.now }
    }

    /// Answers the short reads that are ready, and may begin a long one.
    fn begin_reads(&mut self, broker: BrokerId, slice: &mut Slice) -> Time {
        let (pipeline, now) = (slice.pipeline, slice.now);
        let position @ (seq, index, taken, _, may_drain) = (
            pipeline.shown(),
            pipeline.finished(),
            pipeline.taken(),
            pipeline.hidden > 0,
            slice.drain_at.is_none(),
        );
        let needs_whole = |pending: &PendingRead| {
            matches!(pending.read, Read::DryRun(..)) || lane_of(broker, &pending.read).is_some()
        };
        let is_expired = |pending: &PendingRead| now >= pending.asked_at + timing::REQUEST_DEADLINE;
        while !self.pending.is_empty() && self.none_ready_at != Some(position) {
            if self.paid_up_at > now + BURST || slice.time_left.is_zero() {
                return self.paid_up_at.saturating_sub(BURST).max(now);
            }
            let is_ready = |pending: &PendingRead| {
                // The keys wait for no execution, so a gateway that starts during a stall can still hear the venue.
                let is_of_keys = matches!(pending.read, Read::Keys | Read::KeyChanges(_));
                let known = if is_of_keys { taken } else { index };
                let is_of_registry =
                    is_of_keys || matches!(pending.read, Read::Stream(..) | Read::Precedent(_));
                (pipeline.hidden == 0 || is_of_registry)
                    && (may_drain || !needs_whole(pending))
                    && pending.min_seq <= seq
                    && pending.min_index <= known
                    && (self.under_way.iter().all(Option::is_none)
                        || lane_of(broker, &pending.read)
                            .is_none_or(|lane| self.under_way[lane as usize].is_none()))
            };
            let from = self.stopped_at.take().map_or(Unbounded, |gateway| Excluded((gateway, u64::MAX)));
            let due =
                self.pending.extract_if((from, Unbounded), |_, it| is_ready(it) || is_expired(it)).next();
            let Some((asker @ (gateway, _), pending)) = due else {
                self.none_ready_at = (from == Unbounded).then_some(position);
                continue;
            };
            self.stopped_at = Some(gateway);
            let size = pending.size();
            // The venue has its own limit, and must be able to revoke the keys that use up the gateway's.
            let is_overdrawn =
                broker != BrokerId::VENUE && slice.load(gateway).paid_up_at > now + GATEWAY_BURST;
            if is_expired(&pending) || is_overdrawn {
                slice.time_left = slice.time_left.saturating_sub(READ_TIME);
                slice.end(broker, asker, size, None);
                continue;
            }
            if needs_whole(&pending) {
                slice.drain();
            }
            let lane = lane_of(broker, &pending.read);
            let read = match (lane.is_some(), pending.read) {
                (false, read) if pipeline.book.is_split() && StateRead::can_be(&read) => {
                    let read = StateRead::new(broker, read, pending.needed, pipeline);
                    let deposit = read.time_max(pipeline.book.catalog());
                    let counted =
                        deposit / if read.is_roomy() && pending.needed == 0 { ROOMY_DIVISOR } else { 1 };
                    self.charge(broker, gateway, READ_TIME + counted, slice);
                    self.paid_up_at += (deposit - counted) * time_divisor(broker);
                    let asked =
                        Asked { reader: broker, asker, asked_at: pending.asked_at, seq, deposit, counted };
                    slice.on_workers.push(asked, read, &pipeline.book);
                    slice.end(broker, asker, size, None);
                    continue;
                }
                (true, Read::Balances(query)) => LongRead::Query(Copying::new(broker, query, pipeline)),
                (true, Read::DryRun(transactions, wants_legs)) => {
                    let began = slice.io.now();
                    let run = Box::new(DryRun::new(broker, &transactions, wants_legs));
                    self.charge(broker, gateway, READ_TIME + (slice.io.now() - began), slice);
                    LongRead::DryRun(run)
                }
                (true, Read::OpenItems(wanted)) => {
                    LongRead::Listing(Box::new(Listing { wanted, rules: RuleWork::of(broker) }))
                }
                (_, read) => {
                    let (found, time) = answers::find(broker, read, pipeline, slice.means, slice.io);
                    self.charge(broker, gateway, READ_TIME + time, slice);
                    slice.end(broker, asker, size, Some(found));
                    continue;
                }
            };
            self.under_way[lane.expect("it is long") as usize] =
                Some(UnderWay { asker, size, read, asked_at: pending.asked_at });
        }
        slice.drain_at.filter(|_| !self.pending.is_empty()).unwrap_or(Time::MAX)
    }

    fn charge(&mut self, broker: BrokerId, gateway: NodeId, time: Duration, slice: &mut Slice) {
        let now = slice.now;
        self.paid_up_at = self.paid_up_at.max(now) + time * time_divisor(broker);
        slice.time_left = slice.time_left.saturating_sub(time);
        let load = slice.load(gateway);
        load.paid_up_at = load.paid_up_at.max(now) + time * 3 / 2;
    }
}

pub(super) fn time_divisor(reader: BrokerId) -> u32 {
    if reader == BrokerId::VENUE { VENUE_TIME_DIVISOR } else { BROKER_TIME_DIVISOR }
}

/// The lane of a read that may take several turns. A broker's largest query fits in one.
pub(super) fn lane_of(reader: BrokerId, read: &Read) -> Option<Lane> {
    let is_long = match read {
        Read::Balances(query) => {
            reader == BrokerId::VENUE && query.accounts.len() * query.assets.len().max(1) > LONG_QUERY_LOOKUPS
        }
        // A dry run of one step without rules is quick, and need not wait for any other.
        Read::DryRun(transactions, _) => {
            transactions.len() > 1
                || transactions.bytes().len() > MOVEMENT_BYTES_MAX
                || !transactions.decodes_all(|it| !it.operation.may_call_rules())
        }
        Read::OpenItems(wanted) if wanted.table == Table::Instruction => return Some(Lane::Listings),
        _ => false,
    };
    is_long.then_some(Lane::QueriesAndDryRuns)
}
