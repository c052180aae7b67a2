//! What became of the load, in a form that loses nothing when lanes and machines are added together.

use std::{collections::BTreeMap, time::Duration};

use hdrhistogram::Histogram;
use keelhaul_clearing::{Outcome, Packed, Seq, Status, Transaction};
use keelhaul_client::{Code, Failure};
use serde::{Deserialize, Serialize};

use crate::{Host, Schedule};

/// The longest wait that is good enough.
pub(crate) const IN_TIME: Duration = Duration::from_millis(200);

/// The message of a failure that the load makes up for a call that it could not send, and the name of such a miss.
pub(crate) const UNSENT: &str = "unsent";

/// All that a trial saw.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Record {
    pub(crate) schedule: Schedule,
    pub(crate) traffic_seed: u64,
    /// Transactions, by the second in which they were due.
    pub(crate) seconds: Vec<Counts>,
    /// This, and all below but the receipts, leaves the warm-up out.
    pub(crate) reads: Counts,
    /// What is counted apart, by its name in the report.
    #[serde(default)]
    pub(crate) beside: BTreeMap<String, Counts>,
    /// How many transactions missed, by the error's code.
    pub(crate) misses: BTreeMap<String, u64>,
    /// The longest that the load itself took to send a transaction that was due.
    pub(crate) send_delay_max: Duration,
    /// How much the cluster had executed at the start.
    pub(crate) executed_before: Seq,
    pub(crate) executions_per_transaction: Option<f64>,
    pub(crate) hosts: Vec<Host>,
    /// Kept only if the trial is to be checked.
    pub(crate) receipts: Vec<Receipt>,
}

/// What became of some transactions or reads.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Counts {
    pub confirmed: LatencyHistogram,
    pub refused: LatencyHistogram,
    /// Those that no gateway saw, and whose waits so say nothing about its refusals.
    #[serde(default)]
    pub unsent: u64,
    pub unknown: u64,
    pub in_time: u64,
    /// Those confirmed with a status other than `ok`.
    pub not_ok: u64,
}

/// Proof of what one request was told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub first: Seq,
    pub count: u32,
    digest: u64,
}

impl Receipt {
    /// A request that the client had to split may lie in several stretches of the log, and each gets a receipt.
    pub fn of_request(transactions: &Packed<Transaction>, results: &[(Seq, Outcome)]) -> Vec<Self> {
        let stretches: Vec<_> = results.chunk_by(|before, after| before.0.0 + 1 == after.0.0).collect();
        if stretches.len() <= 1 || results.len() != transactions.len() {
            return vec![Self::new(transactions, results)];
        }
        let mut transactions = transactions.iter();
        let receipt = |results: &[_]| {
            let stretch: Vec<_> = transactions.by_ref().take(results.len()).collect();
            Self::new(&stretch.iter().collect(), results)
        };
        stretches.into_iter().map(receipt).collect()
    }

    pub fn new(transactions: &Packed<Transaction>, results: &[(Seq, Outcome)]) -> Self {
        let results_packed: Packed<(Seq, Outcome)> = results.iter().collect();
        let hash =
            blake3::Hasher::new().update(transactions.bytes()).update(results_packed.bytes()).finalize();
        Self {
            first: results.first().map_or(Seq(0), |&(seq, _)| seq),
            count: transactions.len() as u32,
            digest: u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")),
        }
    }
}

impl Record {
    /// An empty one.
    pub fn new(schedule: Schedule, traffic_seed: u64) -> Self {
        Self { schedule, traffic_seed, ..Self::default() }
    }

    /// Says what a machine did while the load was timed.
    pub fn add_host(&mut self, host: Option<Host>) {
        self.hosts.extend(host);
    }

    /// Adds the record of another part of the same load.
    pub fn merge(&mut self, other: Self) {
        self.seconds.resize_with(self.seconds.len().max(other.seconds.len()), Counts::default);
        self.seconds.iter_mut().zip(&other.seconds).for_each(|(second, other)| second.add(other));
        self.reads.add(&other.reads);
        other.beside.iter().for_each(|(kind, counts)| self.beside(kind).add(counts));
        for (code, count) in other.misses {
            *self.misses.entry(code).or_default() += count;
        }
        self.send_delay_max = self.send_delay_max.max(other.send_delay_max);
        self.hosts.extend(other.hosts);
        self.receipts.extend(other.receipts);
    }

    pub(crate) fn beside(&mut self, kind: &str) -> &mut Counts {
        if !self.beside.contains_key(kind) {
            self.beside.insert(kind.to_owned(), Counts::default());
        }
        self.beside.get_mut(kind).expect("it was just made")
    }

    pub(crate) fn is_timed(&self, due: Duration) -> bool {
        due >= self.schedule.timed_from()
    }

    /// Counts the answer to a read, at time `now`.
    pub fn read(&mut self, due: Duration, now: Duration, failure: Option<&Failure>) {
        if self.is_timed(due) {
            self.reads.count(now.saturating_sub(due), failure);
        }
    }

    /// Notes that the load sent something at time `now`.
    pub fn sent(&mut self, due: Duration, now: Duration) {
        if self.is_timed(due) {
            self.send_delay_max = self.send_delay_max.max(now.saturating_sub(due));
        }
    }

    /// Takes over the receipts of an earlier trial, so that one check covers both.
    pub fn adopt_receipts(&mut self, earlier: &mut Self) {
        self.receipts.append(&mut earlier.receipts);
        self.executed_before = self.executed_before.min(earlier.executed_before);
    }

    /// Whether the two were made on the same schedule and traffic.
    pub fn is_of_same_load(&self, other: &Self) -> bool {
        (&self.schedule, self.traffic_seed) == (&other.schedule, other.traffic_seed)
    }

    /// Counts the answer, at time `now`, to a request whose transactions were due at these times.
    pub fn answer(&mut self, due: &[Duration], now: Duration, answer: Result<&[(Seq, Outcome)], &Failure>) {
        for (index, &due) in due.iter().enumerate() {
            let second = due.as_secs() as usize;
            if self.seconds.len() <= second {
                self.seconds.resize_with(second + 1, Counts::default);
            }
            let status = answer.map(|results| results.get(index).map(|(_, outcome)| outcome.status));
            self.seconds[second].count(now.saturating_sub(due), answer.err());
            self.seconds[second].not_ok += u64::from(status.is_ok_and(|status| status != Some(Status::Ok)));
        }
        if let Err(failure) = answer
            && let timed @ 1.. = due.iter().filter(|&&due| self.is_timed(due)).count()
        {
            let name = if failure.message == UNSENT { UNSENT } else { failure.code.name() };
            *self.misses.entry(name.to_owned()).or_default() += timed as u64;
        }
    }
}

impl Counts {
    pub fn count(&mut self, wait: Duration, failure: Option<&Failure>) {
        match failure.map(|failure| failure.code) {
            None => {
                self.confirmed.record(wait, 1);
                self.in_time += u64::from(wait <= IN_TIME);
            }
            // A request that was applied, but whose results are gone, was not refused.
            Some(Code::OutcomeUnknown | Code::AlreadyApplied) => self.unknown += 1,
            Some(_) if failure.is_some_and(|failure| failure.message == UNSENT) => self.unsent += 1,
            Some(_) => self.refused.record(wait, 1),
        }
    }

    pub fn add(&mut self, other: &Self) {
        self.confirmed.add(&other.confirmed);
        self.refused.add(&other.refused);
        self.unsent += other.unsent;
        self.unknown += other.unknown;
        self.in_time += other.in_time;
        self.not_ok += other.not_ok;
    }

    pub fn sum<'a>(counts_by_second: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut sum = Self::default();
        counts_by_second.into_iter().for_each(|counts| sum.add(counts));
        sum
    }
}

/// A distribution of waits, in microseconds. Each reads back less than 1% too long, and never too short.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub(crate) struct LatencyHistogram(Histogram<u64>);

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self(Histogram::new(2).expect("two significant figures are supported"))
    }
}

impl LatencyHistogram {
    pub fn record(&mut self, wait: Duration, count: u64) {
        if count > 0 {
            self.0
                .record_n(wait.as_micros().min(u32::MAX.into()) as u64, count)
                .expect("the histogram grows");
        }
    }

    pub fn add(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1000.0
    }
}

impl From<LatencyHistogram> for Vec<(u64, u64)> {
    fn from(waits: LatencyHistogram) -> Self {
        waits.0.iter_recorded().map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
    }
}

impl From<Vec<(u64, u64)>> for LatencyHistogram {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut waits = Self::default();
        buckets.into_iter().for_each(|(wait_us, count)| waits.record(Duration::from_micros(wait_us), count));
        waits
    }
}
