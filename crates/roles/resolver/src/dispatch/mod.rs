//! Cutting the log into chunks, sending them out, and gathering their traces in order.
//!
//! Speculation is only ever an offer of help. A chunk that is out is a `flight`. If it is overdue it is *hedged*,
//! which is to send it to a second executor. If that is overdue too, the resolver *abandons* it and runs its
//! rules itself. So no executor can hold up the log for long. journal/dispatching-chunks.md has the reasons.
//!
//! The `executor_pool` says which executor gets a chunk, and the `pressure` who reads the balances for it. The `speculation_policy`
//! says when to use the read predictor, and when to speculate on a sample only. A `repair` is a chunk that is sent again
//! because the read predictor's predictions for it have changed.

mod executor_pool;
mod flight;
mod pressure;
mod repair;
mod speculation_policy;

use std::{collections::VecDeque, time::Duration};

use keelhaul_clearing::{BrokerId, Operation, Packed, Seq, Transaction};
use keelhaul_protocol::{
    Io, NodeId, Report, Time,
    speculation::{Trace, Traces},
};

use self::{executor_pool::ExecutorPool, pressure::Pressure, speculation_policy::SpeculationPolicy};
use super::{
    Settings,
    pipeline::Pipeline,
    read_predictor::{self, ReadPredictor},
    validator::Validator,
};

/// Transactions looked at in one turn.
const CUT_SLICE: usize = 4096;
/// How far cutting may run ahead of executing.
const LOOKAHEAD_MAX: u64 = 200_000;
/// What speculating on a transaction costs besides its rule, in instructions.
const TRANSACTION_COST: u64 = 5_000;
/// A chunk that is not full waits this long after the last, for more to join it.
const CHUNK_GAP: Duration = Duration::from_millis(1);
/// Changes to the catalog that are remembered for executors that have not seen them.
const NEWS_MAX: usize = 4096;

/// A chunk that is being cut, or is out.
#[derive(Default)]
struct Cut {
    first: Seq,
    last: Seq,
    /// 0 unless it is a repair.
    repair: u32,
    seqs: Vec<Seq>,
    cost: u64,
}

struct Flight {
    cut: Cut,
    state: FlightState,
    hedged: bool,
}

enum FlightState {
    Out { executor: NodeId, expected: Time, overdue: Time },
    Back(Packed<Trace>),
}

pub(super) struct Dispatcher {
    id: NodeId,
    settings: Settings,
    pub executor_pool: ExecutorPool,
    pub pressure: Pressure,
    /// The last transaction that was looked at.
    cursor: Seq,
    open: Cut,
    /// The last transaction of the last chunk, repairs aside.
    sent: Seq,
    sent_at: Time,
    /// In the order of their first transactions.
    flights: VecDeque<Flight>,
    /// How many of them are not back.
    out: usize,
    /// The latest changes of prices, dates and rules.
    news: VecDeque<(Seq, Transaction)>,
    /// A running mean of how much later than their work alone chunks come back.
    lateness: Duration,
    speculation_policy: SpeculationPolicy,
    /// There is one while predicting pays.
    read_predictor: Option<ReadPredictor>,
    counts: Counts,
}

#[derive(Default)]
struct Counts {
    chunks: u64,
    hedged: u64,
    abandoned: u64,
    speculated: u64,
    speculated_again: u64,
    enclosed: u64,
    repairs: u64,
    repaired: u64,
}

impl Dispatcher {
    pub fn new(id: NodeId, shards: u16, settings: Settings) -> Self {
        Self {
            id,
            settings,
            executor_pool: ExecutorPool::new(shards),
            pressure: Pressure::default(),
            cursor: Seq(0),
            open: Cut::default(),
            sent: Seq(0),
            sent_at: Time::ZERO,
            flights: VecDeque::new(),
            out: 0,
            news: VecDeque::new(),
            lateness: Duration::ZERO,
            speculation_policy: SpeculationPolicy::default(),
            read_predictor: None,
            counts: Counts::default(),
        }
    }

    /// Forgets every chunk, and will go on from whatever is executed by then.
    pub fn forget(&mut self) {
        (self.cursor, self.open, self.out) = (Seq(0), Cut::default(), 0);
        (self.sent, self.read_predictor) = (Seq(0), None);
        self.flights.clear();
        self.news.clear();
        self.executor_pool.forget_chunks();
    }

    /// Hands the validator the traces that are next, and says through which transaction it may now execute.
    pub fn release(&mut self, executed: Seq, validator: &mut Validator) -> Seq {
        while let Some(flight) = self.flights.front() {
            match &flight.state {
                FlightState::Back(traces) if flight.cut.repair > 0 => validator.file(traces),
                FlightState::Back(traces) if flight.cut.first.0 <= executed.0 + 1 => validator.admit(traces),
                _ => return Seq(flight.cut.first.0 - 1),
            }
            self.flights.pop_front();
        }
        if self.open.seqs.is_empty() { self.cursor } else { Seq(self.open.first.0 - 1) }
    }

    /// Hedges, cuts and sends what it can, and says when there may be more to do.
    pub fn poll(&mut self, pipeline: &mut Pipeline, validator: &mut Validator, io: &mut dyn Io) -> Time {
        // Blocks from another resolver may have overtaken what is out.
        let unreleased = self.flights.front().map(|flight| &flight.cut).or(Some(&self.open));
        if unreleased.is_some_and(|cut| !cut.seqs.is_empty() && cut.first <= pipeline.executed()) {
            self.forget();
            validator.forget();
        }
        self.cursor = self.cursor.max(pipeline.executed());
        validator.cost_estimator.catch_up(pipeline.executed());
        let now = io.now();
        let hedge_at = self.hedge(pipeline, validator, io);
        self.review_policy(validator, now);
        let mut budget = CUT_SLICE;
        loop {
            let full = self.cut(pipeline, validator, &mut budget);
            if !self.read_predictor(pipeline, validator, io) || (budget == 0 && !full) {
                return now;
            }
            if self.open.seqs.is_empty() {
                return hedge_at;
            }
            if !full && now < self.sent_at + CHUNK_GAP {
                return hedge_at.min(self.sent_at + CHUNK_GAP);
            }
            match self.executor_pool.pick(self.open.cost, now) {
                Some(executor) => {
                    let cut = std::mem::take(&mut self.open);
                    let state = self.send(executor, &cut, pipeline, validator, io);
                    self.counts.speculated += cut.seqs.len() as u64;
                    self.sent = cut.last;
                    self.flights.push_back(Flight { cut, state, hedged: false });
                    self.out += 1;
                }
                // Nobody will come free, so the resolver does the work itself.
                None if self.out == 0 && self.open.first.0 == pipeline.executed().0 + 1 => {
                    self.open = Cut::default();
                    return now;
                }
                None => return hedge_at,
            }
        }
    }

    /// Small chunks are done soonest, and large ones cost the fewest messages, so they grow with the load.
    fn chunk_cost(&self) -> u64 {
        let (least, most) = (self.settings.chunk_cost_min, self.settings.chunk_cost_max);
        let usable = self.executor_pool.usable().max(1) as u64;
        least + most.saturating_sub(least) * (self.out as u64).min(usable * 2) / (usable * 2)
    }

    /// Adds to the open chunk, and says whether it is full.
    fn cut(&mut self, pipeline: &mut Pipeline, validator: &mut Validator, budget: &mut usize) -> bool {
        let full_cost = self.chunk_cost();
        let lookahead = if self.read_predictor.is_some() { read_predictor::RANGE_MAX } else { LOOKAHEAD_MAX };
        while self.open.cost < full_cost && *budget > 0 && self.cursor.0 < pipeline.executed().0 + lookahead {
            let seq = Seq(self.cursor.0 + 1);
            if pipeline.transaction(seq).is_none() {
                break;
            }
            (self.cursor, *budget) = (seq, *budget - 1);
            let transaction = pipeline.unpacked(seq);
            match validator.cost_estimator.cost(transaction, &pipeline.state) {
                Some(cost)
                    if cost >= self.settings.speculation_cost_min
                        && self.speculation_policy.speculates_on(seq) =>
                {
                    self.open.seqs.push(seq);
                    (self.open.first, self.open.last) = (self.open.seqs[0], seq);
                    self.open.cost += cost + TRANSACTION_COST;
                }
                _ => self.note_news(seq, transaction, validator),
            }
        }
        self.open.cost >= full_cost
    }

    /// A new price is in the log before anyone executes it, so speculation can be shown it.
    fn note_news(&mut self, seq: Seq, transaction: &Transaction, validator: &mut Validator) {
        match transaction.operation {
            _ if transaction.by != BrokerId::VENUE => return,
            Operation::SetRule { asset, rule, .. } => validator.cost_estimator.expect_rule(seq, asset, rule),
            Operation::SetPrice { .. } | Operation::SetDate { .. } => {}
            _ => return,
        }
        if self.news.len() == NEWS_MAX {
            self.news.pop_front();
        }
        self.news.push_back((seq, transaction.clone()));
    }

    /// Where the flight of this name is, or belongs.
    fn place(&self, first: Seq, repair: u32) -> Result<usize, usize> {
        self.flights.binary_search_by_key(&(first, repair), |flight| (flight.cut.first, flight.cut.repair))
    }

    pub fn on_traces(&mut self, from: NodeId, returned: Traces, now: Time) {
        let Traces { first, repair, traces, busy_us, repeated } = returned;
        let busy = Duration::from_micros(busy_us.into());
        self.executor_pool.pardon(from);
        self.counts.speculated_again += u64::from(repeated);
        let Ok(place) = self.place(first, repair) else { return };
        let flight = &mut self.flights[place];
        let cost = flight.cut.cost;
        if let FlightState::Out { executor, expected, .. } =
            std::mem::replace(&mut flight.state, FlightState::Back(traces))
        {
            self.out -= 1;
            self.executor_pool.returned(executor, (executor == from).then_some((cost, busy)));
            self.note_lateness(now.saturating_sub(expected));
        }
    }

    /// Executions beyond one a transaction that happened on executors.
    pub fn speculated_again(&self) -> u64 {
        self.counts.speculated_again + self.counts.repaired
    }

    /// Adds its metrics to a report.
    pub fn report(&self, report: Report) -> Report {
        report
            .gauge("executors_usable", "Executors that can be given work.", self.executor_pool.usable())
            .gauge("chunks_out", "Chunks that executors are working on.", self.out)
            .gauge("chunk_lateness_seconds", "How late chunks usually come back.", self.lateness)
            .counter("chunks_total", "Chunks sent to executors.", self.counts.chunks)
            .counter("chunks_hedged_total", "Late chunks sent to a second executor.", self.counts.hedged)
            .counter("chunks_abandoned_total", "Chunks that the resolver ran itself.", self.counts.abandoned)
            .gauge("scouting", "Whether reads are being predicted.", self.read_predictor.is_some())
            .counter("repairs_total", "Rounds of sending conflicts out again.", self.counts.repairs)
            .counter("repaired_total", "Transactions sent out again after a conflict.", self.counts.repaired)
            .counter("reads_enclosed_total", "Balances sent along with chunks.", self.counts.enclosed)
            .counter("dispatched_total", "Transactions sent to executors.", self.counts.speculated)
    }
}
