//! Serving reads.
//!
//! Each begins between two transactions, and shows the exact state there, so it always shows a prefix. While the book is
//! split, queries of balances and assets are left to the shards, and the rarer reads wait to have it drained together.
//! Execution stands still for the rest. So reads get only a short slice of each turn, and one that needs more takes
//! several. Each broker's reads get only a small part of the time, whichever gateways they come through. A stolen
//! gateway could ask in the name of every broker, so what each gateway has waiting, and its time, are bounded too.
//!
//! No read may show a request that could still be struck. So reads of the state wait until such a request is whole, and what
//! the registry says is *held* until the entries that it had taken in are finished.

mod answers;
mod balances;
mod extracts;
mod item_scan;
mod on_shards;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Bound::{Excluded, Unbounded},
    time::Duration,
};

use keelhaul_clearing::{BrokerId, Seq, Table};
use keelhaul_engine::Scheduler;
use keelhaul_protocol::{
    Io, NodeId, Role, Time,
    keys::Keyring,
    log::LogIndex,
    results::{QueuedReads, Read, ReadResult, ResultMessage, Standing},
    timing::{self, QUEUED_READS_PERIOD},
};
use keelhaul_rule_engine::Runner;

use self::{
    answers::{Means, READ_TIME},
    balances::Copying,
    item_scan::Listing,
    on_shards::{Asked, OnShards, Served},
};
use super::{
    dry_run::{DryRun, RuleWork, Sideline},
    pipeline::Pipeline,
};

/// In one turn, no more of the brokers' reads are begun once they have taken this long. The venue's get as much again.
const SLICE_TIME: Duration = Duration::from_micros(400);
/// A book that is split is made whole for reads no more often than this, as that stops the shards for a millisecond.
const DRAIN_PERIOD: Duration = Duration::from_millis(10);
/// Such a turn stands for about so many, and gets their slices.
const SLICES_PER_DRAIN: u32 = 4;
/// Of what the shards may spend on a read, one part in so many counts against the slice, as they work side by side.
const SHARD_TIME_DIVISOR: u32 = 16;
/// A query of more accounts than this, each counted once for every asset named, takes several turns.
const LONG_QUERY_LOOKUPS: usize = 10_000;
const MOVEMENT_BYTES_MAX: usize = 64;
/// A broker's reads take at most one part in so many of the time, and the venue's one in so many.
const BROKER_TIME_DIVISOR: u32 = 16;
const VENUE_TIME_DIVISOR: u32 = 2;
/// A reader that has been quiet may use up what it would have earned in this time at once.
const BURST: Duration = Duration::from_millis(30);
/// The most that one gateway may have waiting, in accounts and assets, and what a read counts for besides. That is
/// 80,000 small reads, in about 30 MB. Beyond it those of the broker who has most are dropped, and asked again.
const PENDING_SIZE_MAX: usize = 4 << 20;
const READ_SIZE: usize = 50;
/// Brokers' reads are dropped likewise while their gateway is this far ahead of two thirds of the time.
const GATEWAY_BURST: Duration = Duration::from_millis(250);
/// Their reads that try rules wait from this point on, so that those never use up the rest.
const GATEWAY_RULES_BURST: Duration = Duration::from_millis(125);
/// How soon a read that waits for that, or for the sideline, is looked at again.
const POLL_PERIOD: Duration = Duration::from_micros(500);

/// Beyond so many held answers, the next are dropped, and asked for again.
const HELD_MAX: usize = 32_768;

pub(crate) struct PendingRead {
    pub min_seq: Seq,
    pub min_index: LogIndex,
    pub read: Read,
    pub asked_at: Time,
    /// It is a query that found more than the shards give room for.
    is_oversized: bool,
}

impl PendingRead {
    pub fn new(read: Read, min_seq: Seq, min_index: LogIndex, asked_at: Time) -> Self {
        Self { min_seq, min_index, read, asked_at, is_oversized: false }
    }

    fn is_for_shards(&self, reader: BrokerId) -> bool {
        matches!(self.read, Read::Balances(_)) && !self.is_oversized && lane_of(reader, &self.read).is_none()
    }

    fn size(&self) -> usize {
        READ_SIZE + self.read.size().unwrap_or(PENDING_SIZE_MAX)
    }
}

/// What one gateway has asked for, in whosever name.
#[derive(Default)]
struct GatewayLoad {
    pending_size: usize,
    /// Each reader's part of that, and the same in order of size.
    parts: BTreeMap<BrokerId, usize>,
    by_size: BTreeSet<(usize, BrokerId)>,
    paid_up_at: Time,
}

impl GatewayLoad {
    fn part(&self, reader: BrokerId) -> usize {
        self.parts.get(&reader).copied().unwrap_or(0)
    }

    fn set_part(&mut self, reader: BrokerId, size: usize) {
        let before = self.parts.remove(&reader).unwrap_or(0);
        self.by_size.remove(&(before, reader));
        self.pending_size = self.pending_size + size - before;
        if size > 0 {
            self.parts.insert(reader, size);
            self.by_size.insert((size, reader));
        }
    }
}

/// A read that takes several turns.
enum LongRead {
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
enum Lane {
    QueriesAndDryRuns,
    Listings,
}

struct UnderWay {
    asker: (NodeId, u64),
    /// It still counts for this much of its gateway's room.
    size: usize,
    read: LongRead,
    asked_at: Time,
}

#[derive(Default)]
struct BrokerReads {
    /// By gateway and id, so that a read which is asked again while it waits is served only once.
    pending: BTreeMap<(NodeId, u64), PendingRead>,
    /// One for each [`Lane`]. Its other long reads in that lane wait, and the short ones pass.
    under_way: [Option<UnderWay>; 2],
    /// When it will have earned the time that its reads have taken so far.
    paid_up_at: Time,
    /// The gateway at whose read its time ran out. The others come next, or a flood at one would starve those after it.
    stopped_at: Option<NodeId>,
    /// The state in which none of its pending reads was ready, so that they need not be checked again until that changes.
    none_ready_at: Option<(Seq, LogIndex, LogIndex, bool, bool)>,
}

/// An answer that is true only if nothing is struck from the entries `through` this one.
struct Held {
    through: LogIndex,
    asker: (NodeId, u64),
    found: ReadResult,
}

pub(crate) struct ReadService {
    held: VecDeque<Held>,
    readers: BTreeMap<BrokerId, BrokerReads>,
    /// The brokers take turns in a circle, which goes on after this one.
    served_last: BrokerId,
    gateways: BTreeMap<NodeId, GatewayLoad>,
    means: Means,
    on_shards: OnShards,
    /// When a book that is split may next be made whole.
    drain_at: Time,
    /// When gateways are next told which reads are queued. There is no such time while none is.
    announce_at: Option<Time>,
}

/// The time of one turn that the venue gets, or all brokers together.
struct Slice<'a> {
    pipeline: &'a Pipeline,
    gateways: &'a mut BTreeMap<NodeId, GatewayLoad>,
    means: &'a mut Means,
    on_shards: &'a mut OnShards,
    /// What reads of the whole state must wait for, if they must.
    drain_at: Option<Time>,
    has_drained: bool,
    held: &'a mut VecDeque<Held>,
    io: &'a mut dyn Io,
    now: Time,
    time_left: Duration,
}

impl ReadService {
    pub fn new(initial_keys: Keyring, scheduler: Scheduler) -> Self {
        let means =
            Means { runner: Runner::default(), sideline: None, listings_sideline: None, initial_keys };
        Self {
            held: VecDeque::new(),
            readers: BTreeMap::new(),
            served_last: BrokerId::VENUE,
            gateways: BTreeMap::new(),
            means,
            on_shards: OnShards::new(scheduler),
            drain_at: Time::ZERO,
            announce_at: None,
        }
    }

    pub fn push(&mut self, reader: BrokerId, gateway: NodeId, id: u64, pending: PendingRead) {
        if self.readers.get(&reader).is_some_and(|reads| reads.has((gateway, id))) {
            return;
        }
        let (load, size) = (self.gateways.entry(gateway).or_default(), pending.size());
        let part = load.part(reader) + size;
        while load.pending_size + size > PENDING_SIZE_MAX {
            let Some(&(most, holder)) = load.by_size.last().filter(|&&(most, _)| most > part) else { return };
            let freed = self.readers.get_mut(&holder).and_then(|reads| reads.drop_one(gateway));
            load.set_part(holder, most - freed.expect("its part is made of its reads"));
        }
        load.set_part(reader, part);
        let reads = self.readers.entry(reader).or_default();
        reads.pending.insert((gateway, id), pending);
        reads.none_ready_at = None;
    }

    /// Serves a slice of what is ready and paid for, and says when more may be.
    pub fn serve(&mut self, pipeline: &Pipeline, io: &mut dyn Io) -> Time {
        let mut wake = self.serve_slice(pipeline, io);
        self.on_shards.begin_queries(&pipeline.book);
        while let Some(served) = self.on_shards.take_served() {
            for served in served {
                wake = wake.min(self.end_on_shards(served, io));
            }
        }
        wake.min(self.announce_queued(pipeline, io))
    }

    /// Sends what the shards found, and sets what that took against its reader's deposit. Says when to serve again.
    fn end_on_shards(&mut self, Served { asked, found, time }: Served, io: &mut dyn Io) -> Time {
        let Asked { reader, asker: (gateway, id), asked_at, seq, deposit } = asked;
        let (reads, load) =
            (self.readers.entry(reader).or_default(), self.gateways.entry(gateway).or_default());
        let divisor = time_divisor(reader);
        reads.paid_up_at = (reads.paid_up_at + time * divisor).saturating_sub(deposit * divisor);
        load.paid_up_at += time.saturating_sub(deposit / SHARD_TIME_DIVISOR) * 3 / 2;
        let is_waiting = !reads.pending.is_empty() || found.is_err();
        match found {
            Ok(found) => io.send(gateway, ResultMessage::ReadResult { id, seq, found }.into()),
            Err(query) => {
                let again = PendingRead::new(Read::Balances(query), seq, LogIndex(0), asked_at);
                self.push(reader, gateway, id, PendingRead { is_oversized: true, ..again });
            }
        }
        if is_waiting && !deposit.is_zero() { io.now() } else { Time::MAX }
    }

    /// Tells the gateways which reads wait here, if that is due, and says when it next will be.
    fn announce_queued(&mut self, pipeline: &Pipeline, io: &mut dyn Io) -> Time {
        // Behind a request that is not whole, reads wait for its rules, which the other resolver may be through with.
        if pipeline.hidden > 0 {
            return Time::MAX;
        }
        // A clerk has one read open at a time, and repeats it seldom.
        let waiting =
            self.gateways.iter().filter(|(asker, load)| asker.role == Role::Gateway && load.pending_size > 0);
        if waiting.clone().next().is_none() {
            self.announce_at = None;
            return Time::MAX;
        }
        let now = io.now();
        if self.announce_at.take_if(|due| *due <= now).is_some() {
            for (&gateway, load) in waiting {
                let ids_of = |reader: &BrokerId| Some((*reader, self.readers.get(reader)?.ids(gateway)?));
                let ids = load.parts.keys().filter_map(ids_of).collect();
                let queued = QueuedReads { seq: pipeline.shown(), index: pipeline.finished(), ids };
                io.send(gateway, ResultMessage::QueuedReads(queued).into());
            }
        }
        *self.announce_at.get_or_insert(now + QUEUED_READS_PERIOD)
    }

    fn serve_slice(&mut self, pipeline: &Pipeline, io: &mut dyn Io) -> Time {
        if self.readers.is_empty() {
            return Time::MAX;
        }
        let Self { held, readers, served_last, gateways, means, on_shards, drain_at, .. } = self;
        let now = io.now();
        let mut slice = Slice {
            pipeline,
            gateways,
            means,
            on_shards,
            held,
            io,
            now,
            drain_at: Some(*drain_at).filter(|&at| now < at && pipeline.book.is_split()),
            has_drained: false,
            time_left: SLICE_TIME,
        };
        let visit = |readers: &mut BTreeMap<_, BrokerReads>, broker, slice: &mut Slice| {
            let Some(reads) = readers.get_mut(&broker) else { return Time::MAX };
            let wake = reads.serve(broker, slice);
            if reads.pending.is_empty()
                && reads.under_way.iter().all(Option::is_none)
                && reads.paid_up_at <= now
            {
                readers.remove(&broker);
            }
            wake
        };
        let mut wake = visit(readers, BrokerId::VENUE, &mut slice);
        slice.time_left = SLICE_TIME * if slice.has_drained { SLICES_PER_DRAIN } else { 1 };
        for _ in 0..readers.len() - usize::from(readers.contains_key(&BrokerId::VENUE)) {
            if slice.time_left.is_zero() {
                wake = now;
                break;
            }
            let after = |broker| readers.range((Excluded(broker), Unbounded)).next().map(|(&next, _)| next);
            *served_last = after(*served_last).or_else(|| after(BrokerId::VENUE)).expect("they were counted");
            wake = wake.min(visit(readers, *served_last, &mut slice));
        }
        if slice.has_drained {
            *drain_at = now + DRAIN_PERIOD;
        }
        wake
    }

    /// Sends the held answers that rest on no entry after this one, which is finished or stands.
    pub fn release_held(&mut self, settled: LogIndex, seq: Seq, io: &mut dyn Io) {
        while let Some(Held { asker: (gateway, id), found, .. }) =
            self.held.pop_front_if(|it| it.through <= settled)
        {
            io.send(gateway, ResultMessage::ReadResult { id, seq, found }.into());
        }
    }

    /// Drops the held answers, as the entries were numbered anew. Gateways ask again.
    pub fn forget_held(&mut self) {
        self.held.clear();
    }

    /// Has the dear calls of dry runs and listings made on threads of their own, if any may be started.
    pub fn with_sideline(mut self, may_start_thread: bool) -> Self {
        self.means.sideline = may_start_thread.then(Sideline::default);
        self.means.listings_sideline = may_start_thread.then(Sideline::default);
        self
    }

    fn long_query(&mut self) -> Option<&mut Copying> {
        match &mut self.readers.get_mut(&BrokerId::VENUE)?.under_way[Lane::QueriesAndDryRuns as usize]
            .as_mut()?
            .read
        {
            LongRead::Query(copying) => Some(copying),
            LongRead::DryRun(_) | LongRead::Listing(_) => None,
        }
    }

    /// Must be shown the writes of every block as it is finished.
    pub fn on_writes(&mut self, writes: &keelhaul_clearing::Packed<keelhaul_clearing::Write>) {
        self.long_query().into_iter().for_each(|query| query.note(writes));
    }

    /// The last transaction that may be executed before the next [`Self::serve`]. A long query needs the end of an entry,
    /// and any other read the end of a request.
    pub fn pause_after(&mut self, pipeline: &Pipeline) -> Seq {
        if self.long_query().is_some_and(|query| query.is_copied()) {
            pipeline.entry_end()
        } else if pipeline.hidden > 0 && !self.readers.is_empty() {
            pipeline.begun().map_or(pipeline.executed(), |begun| begun.last)
        } else {
            Seq(u64::MAX)
        }
    }

    /// Drops every read, as the state is about to be replaced. Gateways ask again.
    pub fn forget(&mut self) {
        self.forget_held();
        self.on_shards.forget();
        self.readers.clear();
        self.gateways.clear();
    }
}

impl BrokerReads {
    fn has(&self, asker: (NodeId, u64)) -> bool {
        self.pending.contains_key(&asker) || self.under_way.iter().flatten().any(|it| it.asker == asker)
    }

    /// The lowest and the highest id of a gateway's reads.
    fn ids(&self, gateway: NodeId) -> Option<(u64, u64)> {
        let mut waiting = self.pending.range((gateway, 0)..=(gateway, u64::MAX)).map(|(&asker, _)| asker);
        let ends = [waiting.next(), waiting.next_back()].into_iter().flatten();
        let askers = ends.chain(self.under_way.iter().flatten().map(|it| it.asker));
        let ids = askers.filter(|asker| asker.0 == gateway).map(|asker| asker.1);
        ids.clone().min().zip(ids.max())
    }

    /// Drops a read of this gateway's that waits, or else the one under way, and gives its size.
    fn drop_one(&mut self, gateway: NodeId) -> Option<usize> {
        self.none_ready_at = None;
        let waiting = self.pending.extract_if((gateway, 0)..=(gateway, u64::MAX), |_, _| true).next();
        waiting.map(|(_, it)| it.size()).or_else(|| {
            self.under_way.iter_mut().find_map(|it| Some(it.take_if(|it| it.asker.0 == gateway)?.size))
        })
    }

    fn serve(&mut self, broker: BrokerId, slice: &mut Slice) -> Time {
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
        let is_blocked = read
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
                let began = slice.io.now();
                let Means { runner, sideline, .. } = slice.means;
                let found = run.pass(slice.pipeline.book.whole(), runner, sideline.as_ref(), slice.io);
                (found.map(ReadResult::DryRun), slice.io.now() - began, false)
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
        let is_for_shards = |pending: &PendingRead| pipeline.book.is_split() && pending.is_for_shards(broker);
        let needs_whole =
            |pending: &PendingRead| answers::needs_whole(&pending.read) && !is_for_shards(pending);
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
            let asked =
                Asked { reader: broker, asker, asked_at: pending.asked_at, seq, deposit: Duration::ZERO };
            let (lane, is_for_shards) = (lane_of(broker, &pending.read), is_for_shards(&pending));
            let read = match (lane.is_some(), pending.read) {
                (_, Read::Balances(query)) if is_for_shards => {
                    let deposit = on_shards::deposit(broker, &query);
                    self.charge(broker, gateway, READ_TIME + deposit / SHARD_TIME_DIVISOR, slice);
                    self.paid_up_at += (deposit - deposit / SHARD_TIME_DIVISOR) * time_divisor(broker);
                    slice.on_shards.push_query(Asked { deposit, ..asked }, query);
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
                    let found = slice.on_shards.complete(asked, found, &pipeline.book);
                    slice.end(broker, asker, size, found);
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

fn time_divisor(reader: BrokerId) -> u32 {
    if reader == BrokerId::VENUE { VENUE_TIME_DIVISOR } else { BROKER_TIME_DIVISOR }
}

impl Slice<'_> {
    /// Makes the book whole, so that no single reader is timed while the shards finish their work.
    fn drain(&mut self) {
        if self.pipeline.book.is_split() && !std::mem::replace(&mut self.has_drained, true) {
            self.pipeline.book.whole();
            self.time_left += SLICE_TIME * (SLICES_PER_DRAIN - 1);
        }
    }

    fn load(&mut self, gateway: NodeId) -> &mut GatewayLoad {
        self.gateways.get_mut(&gateway).expect("it was noted when it asked")
    }

    fn has_time_for_rules(&mut self, broker: BrokerId, gateway: NodeId) -> bool {
        broker == BrokerId::VENUE || self.now + GATEWAY_RULES_BURST >= self.load(gateway).paid_up_at
    }

    /// Frees a read's room, and sends its answer if it has one.
    fn end(
        &mut self,
        broker: BrokerId,
        (gateway, id): (NodeId, u64),
        size: usize,
        found: Option<ReadResult>,
    ) {
        let load = self.load(gateway);
        load.set_part(broker, load.part(broker) - size);
        let admitted = || self.pipeline.registry().position().index;
        match found {
            Some(found) if shows_numbering(&found) && self.pipeline.finished() < admitted() => {
                let held = Held { through: admitted(), asker: (gateway, id), found };
                self.held.extend((self.held.len() < HELD_MAX).then_some(held));
            }
            Some(found) => self
                .io
                .send(gateway, ResultMessage::ReadResult { id, seq: self.pipeline.shown(), found }.into()),
            None => {}
        }
    }
}

/// Whether an answer may say that some request has its numbers. That one has none is true, as far as anybody has been told.
fn shows_numbering(found: &ReadResult) -> bool {
    match found {
        ReadResult::Stream(standing) => *standing != Standing::Known { next: 1.into(), is_in_doubt: false },
        ReadResult::Precedent(precedent, _) => precedent.is_some(),
        _ => false,
    }
}

/// The lane of a read that may take several turns. A broker's largest query fits in one.
fn lane_of(reader: BrokerId, read: &Read) -> Option<Lane> {
    let is_long = match read {
        Read::Balances(query) => {
            reader == BrokerId::VENUE && query.accounts.len() * query.assets.len().max(1) > LONG_QUERY_LOOKUPS
        }
        // Gateways learn the feature level by a dry run of one step, which must not wait for any other.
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

#[cfg(test)]
pub(crate) mod tests;
