//! Serving reads.
//!
//! Each begins between two transactions, and shows the exact state there, so it always shows a prefix. While the book is
//! split, workers serve the short reads that run no rule. The others need it whole, and wait to have it drained together.
//! Execution stands still for those, and its writes wait for all. So reads get only a short slice of each turn, and one that needs more takes
//! several. Each broker's reads get only a small part of the time, whichever gateways they come through. A stolen
//! gateway could ask in the name of every broker, so what each gateway has waiting, and its time, are bounded too.
//!
//! No read may show a request that could still be struck. So reads of the state wait until such a request is whole, and what
//! the registry says is *held* until the entries that it had taken in are finished.

mod answers;
mod balances;
mod extracts;
mod item_scan;
mod large_turns;
mod on_workers;
mod reader;
mod slice;
mod state_reads;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Bound::{Excluded, Unbounded},
    time::Duration,
};

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_engine::Scheduler;
use keelhaul_protocol::{
    Io, NodeId, Role, Time,
    keys::Keyring,
    log::LogIndex,
    results::{QueuedReads, Read, ReadResult, ResultMessage},
    timing::QUEUED_READS_PERIOD,
};
use keelhaul_rule_engine::Runner;

use self::{
    answers::Means,
    balances::Copying,
    large_turns::LargeTurns,
    on_workers::{Asked, OnWorkers, Served},
    reader::{BrokerReads, Lane, LongRead, time_divisor},
    slice::{GatewayLoad, Slice},
    state_reads::Cramped,
};
use super::{dry_run::Sideline, pipeline::Pipeline};

/// In one turn, no more of the brokers' reads are begun once they have taken this long. The venue's get as much again.
const SLICE_TIME: Duration = Duration::from_micros(400);
/// A book that is split is made whole for reads no more often than this, as that keeps the node's thread waiting.
const DRAIN_PERIOD: Duration = Duration::from_millis(10);
/// Such a turn stands for about so many, and gets their slices.
const SLICES_PER_DRAIN: u32 = 4;
/// Readers that wait for execution are looked at this often all the same, as their reads expire.
const WAKE_PERIOD: Duration = Duration::from_millis(100);
/// The most that one gateway may have waiting, in accounts and assets, and what a read counts for besides. That is
/// 80,000 small reads, in about 30 MB. Beyond it those of the broker who has most are dropped, and asked again.
const PENDING_SIZE_MAX: usize = 4 << 20;
const READ_SIZE: usize = 50;
/// A gateway is told of the queues of so many brokers, the longest first. In a stall there are thousands.
const ANNOUNCED_READERS_MAX: usize = 64;

pub(crate) struct PendingRead {
    pub min_seq: Seq,
    pub min_index: LogIndex,
    pub read: Read,
    pub asked_at: Time,
    /// For a read that has had too little room, how many balances it needs. Otherwise 0.
    needed: usize,
}

impl PendingRead {
    pub fn new(read: Read, min_seq: Seq, min_index: LogIndex, asked_at: Time) -> Self {
        Self { min_seq, min_index, read, asked_at, needed: 0 }
    }

    fn size(&self) -> usize {
        READ_SIZE + self.read.size().unwrap_or(PENDING_SIZE_MAX)
    }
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
    /// Those that may have something to do. Each of the others is `asleep` until a transaction is shown, so that a resolver
    /// which is behind spends no time on the reads that wait for it.
    awake: BTreeSet<BrokerId>,
    asleep: BTreeSet<(Seq, BrokerId)>,
    all_wake_at: Time,
    /// The last transaction that was shown when readers were last woken.
    woken_through: Seq,
    /// The brokers take turns in a circle, which goes on after this one.
    served_last: BrokerId,
    gateways: BTreeMap<NodeId, GatewayLoad>,
    means: Means,
    on_workers: OnWorkers,
    /// When a book that is split may next be made whole.
    drain_at: Time,
    /// When gateways are next told which reads are queued. There is no such time while none is.
    announce_at: Option<Time>,
}

impl ReadService {
    pub fn new(initial_keys: Keyring, scheduler: Scheduler) -> Self {
        let means = Means {
            runner: Runner::default(),
            sideline: None,
            listings_sideline: None,
            large_turns: LargeTurns::default(),
            initial_keys,
        };
        Self {
            held: VecDeque::new(),
            readers: BTreeMap::new(),
            awake: BTreeSet::new(),
            asleep: BTreeSet::new(),
            all_wake_at: Time::ZERO,
            woken_through: Seq(0),
            served_last: BrokerId::VENUE,
            gateways: BTreeMap::new(),
            means,
            on_workers: OnWorkers::new(scheduler),
            drain_at: Time::ZERO,
            announce_at: None,
        }
    }

    pub fn push(&mut self, reader: BrokerId, gateway: NodeId, id: u64, pending: PendingRead) {
        if self.readers.get(&reader).is_some_and(|reads| reads.has((gateway, id), pending.asked_at)) {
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
        // To wake its reader would have all its reads looked through, for each one that comes.
        if pending.min_seq > self.woken_through {
            self.asleep.insert((pending.min_seq, reader));
        } else {
            self.awake.insert(reader);
        }
        reads.pending.insert((gateway, id), pending);
        reads.none_ready_at = None;
    }

    /// Serves a slice of what is ready and paid for, and says when more may be.
    pub fn serve(&mut self, pipeline: &Pipeline, io: &mut dyn Io) -> Time {
        let mut wake = self.serve_slice(pipeline, io);
        self.on_workers.begin(&pipeline.book);
        while let Some(served) = self.on_workers.take_served() {
            for served in served {
                wake = wake.min(self.end_on_workers(served, io));
            }
        }
        wake.min(self.announce_queued(pipeline, io))
    }

    /// Sends what a worker found, and sets what that took against its reader's deposit. Says when to serve again.
    fn end_on_workers(&mut self, Served { asked, found, time }: Served, io: &mut dyn Io) -> Time {
        let Asked { reader, asker: (gateway, id), asked_at, seq, deposit, counted } = asked;
        let (reads, load) =
            (self.readers.entry(reader).or_default(), self.gateways.entry(gateway).or_default());
        let divisor = time_divisor(reader);
        reads.paid_up_at = (reads.paid_up_at + time * divisor).saturating_sub(deposit * divisor);
        load.paid_up_at = (load.paid_up_at + time * 3 / 2).saturating_sub(counted * 3 / 2);
        let is_waiting = !reads.pending.is_empty() || found.is_err();
        self.awake.insert(reader);
        match found {
            Ok(found) => io.send(gateway, ResultMessage::ReadResult { id, seq, found }.into()),
            Err(Cramped(read, needed)) => {
                let again = PendingRead::new(read, seq, LogIndex(0), asked_at);
                self.push(reader, gateway, id, PendingRead { needed, ..again });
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
                let longest = load.by_size.iter().rev().take(ANNOUNCED_READERS_MAX);
                let ids = longest.map(|(_, reader)| reader).filter_map(ids_of).collect();
                let queued = QueuedReads { seq: pipeline.shown(), index: pipeline.finished(), ids };
                io.send(gateway, ResultMessage::QueuedReads(queued).into());
            }
        }
        *self.announce_at.get_or_insert(now + QUEUED_READS_PERIOD)
    }

    fn wake_readers(&mut self, shown: Seq, now: Time) {
        self.woken_through = shown;
        let through = if now >= self.all_wake_at { Seq(u64::MAX) } else { shown };
        if now >= self.all_wake_at {
            self.all_wake_at = now + WAKE_PERIOD;
        }
        let due = self.asleep.extract_if(..=(through, BrokerId(u16::MAX)), |_| true);
        self.awake.extend(due.map(|(_, reader)| reader));
    }

    fn serve_slice(&mut self, pipeline: &Pipeline, io: &mut dyn Io) -> Time {
        if self.readers.is_empty() {
            return Time::MAX;
        }
        let now = io.now();
        self.wake_readers(pipeline.shown(), now);
        let Self { held, readers, awake, asleep, served_last, gateways, means, on_workers, drain_at, .. } =
            self;
        let mut slice = Slice {
            pipeline,
            gateways,
            means,
            on_workers,
            held,
            io,
            now,
            drain_at: Some(*drain_at).filter(|&at| now < at && pipeline.book.is_split()),
            has_drained: false,
            time_left: SLICE_TIME,
        };
        let mut visit = |awake: &mut BTreeSet<_>, broker, slice: &mut Slice| {
            let Some(reads) = readers.get_mut(&broker) else {
                awake.remove(&broker);
                return Time::MAX;
            };
            let wake = reads.serve(broker, slice);
            if reads.pending.is_empty()
                && reads.under_way.iter().all(Option::is_none)
                && reads.paid_up_at <= now
            {
                readers.remove(&broker);
                awake.remove(&broker);
            } else if let Some(seq) = reads.awaited_seq().filter(|&seq| seq > pipeline.shown()) {
                asleep.insert((seq, broker));
                awake.remove(&broker);
            }
            wake
        };
        let mut wake = visit(awake, BrokerId::VENUE, &mut slice);
        slice.time_left = SLICE_TIME * if slice.has_drained { SLICES_PER_DRAIN } else { 1 };
        for _ in 0..awake.len() - usize::from(awake.contains(&BrokerId::VENUE)) {
            if slice.time_left.is_zero() {
                wake = now;
                break;
            }
            let after = |broker| awake.range((Excluded(broker), Unbounded)).next().copied();
            *served_last = after(*served_last).or_else(|| after(BrokerId::VENUE)).expect("they were counted");
            wake = wake.min(visit(awake, *served_last, &mut slice));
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
        self.on_workers.forget();
        self.readers.clear();
        self.awake.clear();
        self.asleep.clear();
        self.woken_through = Seq(0);
        self.gateways.clear();
    }
}

#[cfg(test)]
pub(crate) mod tests;
