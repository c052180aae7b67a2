//! One thread of the load.
//!
//! At each *tick* it sends all that has come due: one request for each broker that has any, and some reads.
//! Its client runs on the same thread, and so finds the whole tick's requests waiting, and writes them to
//! each gateway at once.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use keelhaul_clearing::{AccountId, BrokerId, Packer, Transaction};
use keelhaul_client::{Client, Options, Stream};
use keelhaul_workload::Lane;
use tokio::sync::mpsc;

use crate::{Record, Schedule, Trial, record::Receipt, report::MISS_LATENCY};

/// A lane that has fallen behind catches up in ticks of this many, which any request may hold.
const TICK_TRANSACTIONS_MAX: usize = 8_000;

/// What a lane shares with the answers that it awaits, and with whoever shows progress.
pub(crate) struct Log {
    pub start: Instant,
    pub record: Mutex<Record>,
}

impl Log {
    pub fn record(&self) -> MutexGuard<'_, Record> {
        self.record.lock().expect("no lane panics")
    }
}

/// One broker, and its next request.
struct BrokerSession {
    client: Client,
    stream: Stream,
    transactions: Packer<Transaction>,
    due: Vec<Duration>,
}

/// The places of a schedule that fall to one lane.
struct DueTimes<'a> {
    schedule: &'a Schedule,
    place: u64,
    lanes: u32,
}

impl<'a> DueTimes<'a> {
    fn new(schedule: &'a Schedule, lane: Lane) -> Self {
        Self { schedule, place: lane.index.into(), lanes: lane.count }
    }

    fn next_due(&self) -> Option<Duration> {
        self.schedule.due(self.place)
    }

    fn take_if_due(&mut self, now: Duration) -> Option<Duration> {
        self.next_due().filter(|&due| due <= now).inspect(|_| self.place += u64::from(self.lanes))
    }
}

struct Sender<'a> {
    trial: &'a Trial<'a>,
    log: Arc<Log>,
    sessions: Vec<BrokerSession>,
    /// For each broker, the place of its session. The venue submits for any that has no key.
    session_places: Vec<u16>,
    /// Every request holds a clone, so the channel closes once all are answered.
    awaited: mpsc::Sender<()>,
}

/// Offers one lane's share of the trial, and waits for every answer.
pub(crate) async fn run(trial: &Trial<'_>, lane: Lane, log: Arc<Log>) -> anyhow::Result<()> {
    let client = Client::new(Options {
        timeout: MISS_LATENCY,
        linger: Duration::ZERO,
        ..Options::of(trial.manifest)
    })?;
    let session = |key: &str| {
        let client = client.with_key(key);
        BrokerSession {
            stream: client.new_stream(),
            client,
            transactions: Packer::default(),
            due: Vec::new(),
        }
    };
    let sessions = trial.manifest.keys.values().map(|key| session(key)).collect();
    // The venue is the first of the brokers, and the set-up needed its key.
    let mut session_places = vec![0; usize::from(u16::MAX) + 1];
    for (&broker, place) in trial.manifest.keys.keys().zip(0..=u16::MAX) {
        session_places[usize::from(broker)] = place;
    }
    let (awaited, mut all_answered) = mpsc::channel(1);
    let mut sender = Sender { trial, log, sessions, session_places, awaited };
    sender.offer(lane).await;
    drop(sender.awaited);
    all_answered.recv().await;
    Ok(())
}

impl Sender<'_> {
    async fn offer(&mut self, lane: Lane) {
        let Trial { source, schedule, traffic_seed, read_rate, .. } = self.trial;
        let read_schedule = Schedule { rates: vec![*read_rate; schedule.rates.len()], ..schedule.clone() };
        let (mut writes, mut reads) = (DueTimes::new(schedule, lane), DueTimes::new(&read_schedule, lane));
        let mut traffic = source.lane(lane, *traffic_seed).peekable();
        // The lanes take turns, as brokers would, rather than all send in the same instant.
        let (mut tick, mut accounts) = (self.trial.tick * lane.index / lane.count, vec![]);
        while traffic.peek().is_some() && writes.next_due().or(reads.next_due()).is_some() {
            self.wait_until(tick).await;
            let (now, oldest) = (self.log.start.elapsed(), writes.next_due());
            let due = std::iter::from_fn(|| writes.take_if_due(now)).take(TICK_TRANSACTIONS_MAX);
            let read_times: Vec<_> = std::iter::from_fn(|| reads.take_if_due(now)).collect();
            for (due, transaction) in due.zip(&mut traffic) {
                if accounts.len() <= read_times.len() {
                    accounts.extend(transaction.movements().iter().flat_map(|each| each.accounts()).max());
                }
                let session = self.session(transaction.by);
                session.transactions.push(&transaction);
                session.due.push(due);
            }
            self.submit(oldest);
            // Reads are of accounts that were just dealt in. One is kept for ticks that have no transaction.
            read_times
                .into_iter()
                .zip(accounts.iter().cycle())
                .for_each(|(due, &account)| self.read(account, due));
            accounts.drain(..accounts.len().saturating_sub(1));

            let caught_up = writes.next_due().is_none_or(|due| due > now);
            tick = if caught_up { (tick + self.trial.tick).max(now) } else { now };
        }
    }

    /// Even when it is late, it lets the client work.
    async fn wait_until(&self, time: Duration) {
        if self.log.start + time > Instant::now() {
            tokio::time::sleep_until((self.log.start + time).into()).await;
        } else {
            tokio::task::yield_now().await;
        }
    }

    fn session(&mut self, broker: BrokerId) -> &mut BrokerSession {
        &mut self.sessions[usize::from(self.session_places[usize::from(broker.0)])]
    }

    fn submit(&mut self, oldest_due: Option<Duration>) {
        for session in self.sessions.iter_mut().filter(|session| !session.due.is_empty()) {
            let transactions = session.transactions.take_copy();
            let due: Vec<_> = session.due.drain(..).collect();
            let to_check = self.trial.keeps_receipts.then(|| transactions.clone());
            let (log, awaited) = (self.log.clone(), self.awaited.clone());
            session.stream.submit_then(transactions, move |answer| {
                let mut record = log.record();
                record.answer(&due, log.start.elapsed(), answer.as_deref());
                if let (Some(transactions), Ok(results)) = (to_check, answer) {
                    record.receipts.push(Receipt::new(&transactions, &results));
                }
                drop(awaited);
            });
        }
        let delay = oldest_due.map_or(Duration::ZERO, |due| self.log.start.elapsed().saturating_sub(due));
        let mut record = self.log.record();
        record.send_delay_max = record.send_delay_max.max(delay);
    }

    fn read(&mut self, account: AccountId, due: Duration) {
        let client = self.session(self.trial.source.reader(account)).client.clone();
        let min_seq = (!self.trial.reads_latest).then(|| client.seen());
        let (log, awaited) = (self.log.clone(), self.awaited.clone());
        tokio::spawn(async move {
            let answer = client.query_at(&[account], min_seq).await;
            log.record().reads.count(log.start.elapsed().saturating_sub(due), answer.as_ref().err());
            drop(awaited);
        });
    }
}
