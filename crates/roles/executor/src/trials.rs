//! Runs brokers' transactions before they are sequenced, so that a gateway can refuse those that take long.
//!
//! A call cannot be interrupted, so a slow one keeps this executor from its chunks, which the resolvers then send
//! elsewhere. Its broker is then *barred* for a while: its trials fail without being run, so that this stays rare.
//!
//! All of a broker's trials come to one executor, which can therefore also serve as a lock: only one gateway at a time
//! may send on a request of that broker's that would fill much of its window.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use keelhaul_clearing::{BrokerId, Packed, Seq, Transaction};
use keelhaul_protocol::{
    Io, NodeId, Time,
    speculation::{Chunk, ChunkHeader, SpeculationMessage, TRIAL_TRANSACTION_TIME_MAX, TrialResult},
};

use super::{
    job::{Job, JobContext},
    versioned_shard::VersionedShard,
};

/// A broker is barred for this many times as long as its slow transaction took.
const BAR_FACTOR: u32 = 100;
/// A broker has one trial at a time from each gateway, and the brokers are spread over the executors.
const TRIALS_MAX: usize = 1_024;

/// Who asked for a trial.
#[derive(Clone, Copy)]
pub(crate) struct Asker {
    pub gateway: NodeId,
    pub id: u64,
    pub broker: BrokerId,
    /// For how long after the trial the gateway wants the broker's turn, or zero if it needs none.
    pub hold: Duration,
}

#[derive(Default)]
pub(crate) struct Trials {
    pub open: VecDeque<(Asker, Job)>,
    barred_until: BTreeMap<BrokerId, Time>,
    /// The gateway whose turn it is to send a broker's largest requests, and until when.
    turns: BTreeMap<BrokerId, (NodeId, Time)>,
    /// When a trial last ended a slice.
    pub ran_at: Time,
    pub failed: u64,
}

impl Trials {
    /// Queues a trial. If too many are open it is dropped, and its gateway times out.
    pub fn start(
        &mut self,
        asker: Asker,
        (resolver, transactions): (NodeId, Packed<Transaction>),
        held: &VersionedShard,
        context: &mut JobContext,
        io: &mut dyn Io,
    ) {
        if self.open.len() < TRIALS_MAX {
            // They have no numbers yet, so all are run as if each came next.
            let next = Seq(held.head().seq.0 + 1);
            let header = ChunkHeader {
                resolver,
                number: 0,
                first: next,
                last: next,
                count: 0,
                cost: 0,
                is_leading: false,
                is_repair: false,
            };
            let transactions = transactions.iter().map(|transaction| (next, transaction)).collect();
            let chunk = Chunk { header, transactions, predictions: Packed::default(), sources: Vec::new() };
            self.open.push_back((asker, Job::start(chunk, Vec::new(), held, context, io)));
        }
    }

    /// Gives the next trial a slice of time, and says when there may be more to do.
    pub fn run(
        &mut self,
        slice: Duration,
        held: &VersionedShard,
        context: &mut JobContext,
        io: &mut dyn Io,
    ) -> Time {
        let now = io.now();
        self.open.retain(|(_, job)| !job.is_expired(now));
        self.turns.retain(|_, (_, until)| *until > now);
        // A gateway keeps its turn only while no other has asked before it.
        let mut waiting = BTreeSet::new();
        let place = self.open.iter().position(|(asker, job)| {
            let is_taken = self.turns.get(&asker.broker).is_some_and(|&(holder, _)| holder != asker.gateway);
            let must_wait = !asker.hold.is_zero() && (!waiting.insert(asker.broker) || is_taken);
            job.is_runnable() && !must_wait
        });
        let Some(place) = place else {
            return self.turns.values().map(|&(_, until)| until).min().unwrap_or(Time::MAX);
        };
        let (asker, mut job) = self.open.remove(place).expect("it was just found");
        self.barred_until.retain(|_, until| *until > now);
        let is_barred = self.barred_until.contains_key(&asker.broker);
        if !is_barred {
            io.flush();
            let is_done = job.run(slice, held, context, io);
            self.ran_at = io.now();
            if job.longest > TRIAL_TRANSACTION_TIME_MAX {
                tracing::warn!(broker = asker.broker.0, took = ?job.longest, "a transaction has failed its trial");
                self.barred_until.insert(asker.broker, now + job.longest * BAR_FACTOR);
                self.failed += 1;
            } else if !is_done {
                self.open.insert(place, (asker, job));
                return now;
            } else if !asker.hold.is_zero() {
                self.turns.insert(asker.broker, (asker.gateway, io.now() + asker.hold));
            }
        }
        let barred_ms =
            self.barred_until.get(&asker.broker).map_or(0, |&until| (until - now).as_millis() + 1);
        let result = TrialResult { busy_us: job.busy.as_micros() as u32, barred_ms: barred_ms as u32 };
        io.send(asker.gateway, SpeculationMessage::Tried { id: asker.id, result }.into());
        now
    }
}
