//! One thread of the load.
//!
//! At each *tick* it hands all that has come due to the brokers' connections, which run on other threads. So it never
//! waits for the cluster, or for a socket. On a session, what a broker has in one tick is one request. With plain
//! calls, each transaction or basket is a request of its own.

use std::{
    iter::Peekable,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use keelhaul_clearing::{AccountId, BrokerId, Note, Noted, NotesPacker, Operation, Packer, Transaction};
use keelhaul_client::Code;
use keelhaul_workload::Lane;

use crate::{
    Protocol, Record, Trial,
    broker::{Broker, Connections},
    record::{Counts, Receipt},
    source::{Arrivals, Readers},
};

/// A lane that has fallen behind catches up in ticks of this many, which any request may hold.
const TICK_TRANSACTIONS_MAX: usize = 8_000;

/// What a lane shares with the answers that it awaits, and with whoever shows progress.
pub(crate) struct Log {
    pub start: Instant,
    pub record: Mutex<Record>,
    /// The transactions and the reads that have no answer yet.
    pub writes_awaited: AtomicUsize,
    pub reads_awaited: AtomicUsize,
    pub back_office_awaited: AtomicUsize,
}

impl Log {
    pub fn record(&self) -> MutexGuard<'_, Record> {
        self.record.lock().expect("no lane panics")
    }

    pub fn awaits_answers(&self) -> bool {
        let counts = [&self.writes_awaited, &self.reads_awaited, &self.back_office_awaited];
        counts.iter().any(|count| count.load(Relaxed) > 0)
    }

    /// Whatever still has no answer counts as unknown, in the last second.
    pub fn take_record(&self) -> Record {
        let mut shared = self.record();
        let mut record = std::mem::take(&mut *shared);
        record.reads.unknown += self.reads_awaited.load(Relaxed) as u64;
        if let unanswered @ 1.. = self.writes_awaited.load(Relaxed) as u64 {
            let last = record.seconds.pop().unwrap_or_default();
            record.seconds.push(Counts { unknown: last.unknown + unanswered, ..last });
            *record.misses.entry(Code::OutcomeUnknown.name().to_owned()).or_default() += unanswered;
        }
        record
    }
}

/// A request, from its first attempt to its last.
struct Request {
    broker: Arc<Broker>,
    log: Arc<Log>,
    transactions: Noted,
    due: Vec<Duration>,
    retries_left: u32,
    keeps_receipt: bool,
    is_small_brokers: bool,
    /// How long its last attempt began after its first was due, and the longest that a refusal has taken.
    retried_after: Duration,
    slowest_refusal: Duration,
}

impl Request {
    fn attempt(mut self) {
        self.broker.clone().submit(self.transactions.clone(), move |answer| {
            let now = self.log.start.elapsed();
            let wait = now.saturating_sub(self.due[0]);
            self.slowest_refusal = self.slowest_refusal.max(wait - self.retried_after);
            let will_pass = |code| matches!(code, Code::Overloaded | Code::Unavailable);
            if self.retries_left > 0 && answer.as_ref().is_err_and(|failure| will_pass(failure.code)) {
                (self.retries_left, self.retried_after) = (self.retries_left - 1, wait);
                return self.attempt();
            }
            let results = answer.as_ref().ok().filter(|_| self.keeps_receipt);
            let receipts =
                results.map(|results| Receipt::of_request(&self.transactions.transactions, results));
            let mut record = self.log.record();
            // Each attempt is to be refused promptly, and that is what the time of a refusal says.
            let answered_at = if answer.is_ok() { now } else { self.due[0] + self.slowest_refusal };
            record.answer(&self.due, answered_at, answer.as_deref());
            let timed_from = record.schedule.timed_from();
            for &due in self.due.iter().filter(|&&due| self.is_small_brokers && due >= timed_from) {
                record.beside("small_brokers").count(answered_at.saturating_sub(due), answer.as_ref().err());
            }
            record.receipts.extend(receipts.into_iter().flatten());
            self.log.writes_awaited.fetch_sub(self.due.len(), Relaxed);
        });
    }
}

/// One broker, and its next request.
struct Desk {
    broker: Arc<Broker>,
    transactions: Packer<Transaction>,
    notes: NotesPacker,
    due: Vec<Duration>,
}

struct Sender<'a> {
    trial: &'a Trial<'a>,
    log: Arc<Log>,
    desks: Vec<Desk>,
    /// For each broker, the place of its desk. The venue submits for any that has no key.
    desk_places: Vec<u16>,
    /// The places of the desks that have something to send.
    ready: Vec<u16>,
    /// Accounts that were just dealt in, which the reads ask about.
    accounts: Vec<AccountId>,
    /// They ask about these instead, where the source cannot tell who carries an account.
    readers: Readers,
    /// The desks from this place on are the smaller half of the brokers.
    first_small: u16,
}

/// Offers one lane's share of the trial. Its answers may come after this has returned.
pub(crate) fn run(trial: &Trial<'_>, lane: Lane, connections: Vec<Connections>, log: Arc<Log>) {
    let desk = |connections| Desk {
        broker: Arc::new(Broker::new(connections, trial.protocol)),
        transactions: Packer::default(),
        notes: NotesPacker::default(),
        due: Vec::new(),
    };
    // The venue is the first of the brokers, and the set-up needed its key.
    let mut desk_places = vec![0; usize::from(u16::MAX) + 1];
    for (&broker, place) in trial.manifest.keys.keys().zip(0..=u16::MAX).take(connections.len()) {
        desk_places[usize::from(broker)] = place;
    }
    let desks = connections.into_iter().map(desk).collect();
    let readers = trial.source.readers(trial.traffic_seed.wrapping_add(1 + u64::from(lane.index)));
    let first_small = trial.source.last_broker() / 2 + 1;
    Sender { trial, log, desks, desk_places, ready: Vec::new(), accounts: Vec::new(), readers, first_small }
        .offer(lane);
}

impl Sender<'_> {
    fn offer(&mut self, lane: Lane) {
        let Trial { source, schedule, traffic_seed, read_rate, tick, .. } = self.trial;
        let read_schedule = schedule.at_rate(*read_rate);
        let places = (lane.index..).step_by(lane.count as usize);
        let mut reads = places.map_while(|place| read_schedule.due(place.into())).peekable();
        let mut traffic = source.lane(lane, *traffic_seed).peekable();
        // The lanes take turns, as brokers would, rather than all send in the same instant.
        let mut tick_at = self.log.start + *tick * lane.index / lane.count;
        while traffic.peek().is_some() {
            thread::sleep(tick_at.saturating_duration_since(Instant::now()));
            let now = self.log.start.elapsed();
            let read_times = std::iter::from_fn(|| reads.next_if(|&due| due <= now.as_secs_f64()));
            let read_times: Vec<_> = read_times.map(Duration::from_secs_f64).collect();
            let next_due = self.send_what_is_due(&mut traffic, lane, now, read_times.len());
            for (due, &account) in read_times.into_iter().zip(self.accounts.iter().cycle()) {
                let known = source.reader(account).map(|reader| (reader, account));
                if let Some((reader, account)) = known.or_else(|| self.readers.next()) {
                    self.read(reader, account, due);
                }
            }
            // One account is kept for ticks that have no transaction.
            self.accounts.drain(..self.accounts.len().saturating_sub(1));
            match next_due {
                None if reads.peek().is_none() => return,
                Some(due) if due < now => {}
                _ => tick_at = (tick_at + *tick).max(self.log.start + now),
            }
        }
    }

    /// When the transaction at this position is due, unless the trial ends before.
    fn due(&self, position: f64, now: Duration) -> Option<Duration> {
        let Trial { schedule, source, in_flight, .. } = self.trial;
        match in_flight {
            Some(_) => (now.as_secs() < schedule.seconds()).then_some(now),
            None => schedule.due(position).map(|even| Duration::from_secs_f64(source.with_bursts(even))),
        }
    }

    /// Returns when the next transaction is due, if there is one.
    fn send_what_is_due(
        &mut self,
        traffic: &mut Peekable<Arrivals<'_>>,
        lane: Lane,
        now: Duration,
        reads: usize,
    ) -> Option<Duration> {
        let room = self.trial.in_flight.map_or(usize::MAX, |in_flight| {
            (in_flight.div_ceil(lane.count) as usize).saturating_sub(self.log.writes_awaited.load(Relaxed))
        });
        let (mut taken, mut last_position, mut oldest) = (0, None, None);
        let next_due = loop {
            let Some(&(position, _)) = traffic.peek() else { break None };
            let due = self.due(position, now);
            let is_new_arrival = last_position.replace(position) != Some(position);
            let is_full = taken == TICK_TRANSACTIONS_MAX || (taken >= room && is_new_arrival);
            let Some(due) = due.filter(|&due| due <= now && !is_full) else { break due };
            if is_new_arrival && matches!(self.trial.protocol, Protocol::Grpc | Protocol::Http) {
                self.submit();
            }
            let (_, transaction) = traffic.next().expect("it was just seen");
            if self.accounts.len() <= reads {
                self.accounts.extend(transaction.movements().iter().flat_map(|each| each.accounts()).max());
            }
            self.push(&transaction, due);
            oldest.get_or_insert(due);
            taken += 1;
        };
        self.submit();
        if let Some(oldest) = oldest {
            self.log.record().sent(oldest, self.log.start.elapsed());
        }
        next_due
    }

    fn place(&self, broker: BrokerId) -> u16 {
        self.desk_places[usize::from(broker.0)]
    }

    fn push(&mut self, transaction: &Transaction, due: Duration) {
        // Feature level 4 takes it only at the head of a request.
        if matches!(transaction.operation, Operation::SetDate { .. }) {
            self.submit();
        }
        let place = self.place(transaction.by);
        let desk = &mut self.desks[usize::from(place)];
        if desk.due.is_empty() {
            self.ready.push(place);
        }
        desk.transactions.push(transaction);
        if self.trial.sends_references {
            // No two are alike, and they come in no order, which is the worst for the index.
            desk.notes.push(Note::Reference(&format!("REF-{:016X}", rand::random::<u64>())));
        }
        desk.due.push(due);
    }

    fn submit(&mut self) {
        for place in self.ready.drain(..) {
            let desk = &mut self.desks[usize::from(place)];
            self.log.writes_awaited.fetch_add(desk.due.len(), Relaxed);
            let request = Request {
                broker: desk.broker.clone(),
                log: self.log.clone(),
                transactions: Noted { transactions: desk.transactions.take_copy(), notes: desk.notes.take() },
                due: desk.due.drain(..).collect(),
                retries_left: self.trial.retries,
                keeps_receipt: self.trial.keeps_receipts,
                is_small_brokers: place >= self.first_small,
                retried_after: Duration::ZERO,
                slowest_refusal: Duration::ZERO,
            };
            request.attempt();
        }
    }

    fn read(&self, reader: BrokerId, account: AccountId, due: Duration) {
        let broker = self.desks[usize::from(self.place(reader))].broker.clone();
        let (log, is_latest) = (self.log.clone(), self.trial.reads_latest);
        log.reads_awaited.fetch_add(1, Relaxed);
        tokio::spawn(async move {
            let answer = broker.read(account, is_latest).await;
            log.record().read(due, log.start.elapsed(), answer.as_ref().err());
            log.reads_awaited.fetch_sub(1, Relaxed);
        });
    }
}
