//! Sending one chunk, and what is done when it does not come back.

use std::time::Duration;

use keelhaul_clearing::{Packed, Packer, RuleId, Seq, Transaction, View};
use keelhaul_protocol::{
    Io, NodeId, Time,
    speculation::{Cell, Chunk, Key, SpeculationMessage},
};

use super::{Cut, Dispatcher, Flight, FlightState};
use crate::{Reads, cells, pipeline::Pipeline, validator::Validator};

/// The least allowance for the network and the fetch.
const SLACK_MIN: Duration = Duration::from_millis(12);
const SLACK_MAX: Duration = Duration::from_millis(300);
/// How much later than usual a small chunk may be, while the resolver has nothing to do but wait for it.
const IDLE_PATIENCE: Duration = Duration::from_millis(5);

impl Dispatcher {
    pub(super) fn send(
        &mut self,
        executor: NodeId,
        cut: &Cut,
        pipeline: &Pipeline,
        validator: &Validator,
        io: &mut dyn Io,
    ) -> FlightState {
        let (predictions, sources) = self.reads(executor, cut, pipeline, validator, io.now());
        let chunk = Chunk {
            first: cut.first,
            repair: cut.repair,
            transactions: self.with_news(cut, self.executor_pool.head(executor), pipeline),
            predictions,
            sources,
        };
        io.send(executor, SpeculationMessage::Chunk(chunk).into());
        let now = io.now();
        let expected = self.executor_pool.book(executor, cut.cost, now);
        self.sent_at = now;
        self.counts.chunks += 1;
        let slack = (SLACK_MIN + self.lateness * 2).min(SLACK_MAX);
        FlightState::Out { executor, expected, overdue: expected + (expected - now) / 2 + slack }
    }

    /// A chunk's transactions, among the changes to the catalog since `seen`.
    fn with_news(&self, cut: &Cut, seen: Seq, pipeline: &Pipeline) -> Packed<(Seq, Transaction)> {
        let mut news = self.news.range(self.news.partition_point(|(seq, _)| *seq <= seen)..).peekable();
        let mut transactions = Packer::default();
        for &seq in &cut.seqs {
            while let Some(earlier) = news.next_if(|(news_seq, _)| *news_seq < seq) {
                transactions.push(earlier);
            }
            transactions.push_alike(&(seq, pipeline.unpacked(seq)));
        }
        transactions.take()
    }

    /// What goes with a chunk of the balances that it will read, and whom it is to ask for the rest.
    fn reads(
        &mut self,
        executor: NodeId,
        cut: &Cut,
        pipeline: &Pipeline,
        validator: &Validator,
        now: Time,
    ) -> (Packed<(Seq, Key, Cell)>, Vec<NodeId>) {
        let shards = self.executor_pool.sources(executor, self.id);
        if let Some(read_predictor) = &self.read_predictor {
            let predicted =
                |&seq| read_predictor.predictions(seq).iter().map(move |&(key, cell)| (seq, key, cell));
            return (cut.seqs.iter().flat_map(predicted).collect(), shards);
        }
        match (self.settings.reads, self.pressure.stand_in(now)) {
            (Reads::Fetched, _) => (Packed::default(), shards),
            (Reads::Adaptive, Some(spare)) => (Packed::default(), vec![spare]),
            _ => (self.enclosure(cut, pipeline, validator), shards),
        }
    }

    /// The present values of all that a chunk is expected to read.
    fn enclosure(
        &mut self,
        cut: &Cut,
        pipeline: &Pipeline,
        validator: &Validator,
    ) -> Packed<(Seq, Key, Cell)> {
        let (state, mut keys) = (&pipeline.state, Vec::new());
        for movement in cut.seqs.iter().flat_map(|&seq| pipeline.unpacked(seq).movements()) {
            let rule = state.asset(movement.asset()).map_or(RuleId::NONE, |asset| asset.rule);
            validator.access_patterns.predict(rule, movement, |key| keys.push(key));
        }
        self.counts.enclosed += keys.len() as u64;
        cells(state, &keys).map(|(key, cell)| (pipeline.executed(), key, cell)).collect()
    }

    /// Deals with overdue chunks, and says when the next will be.
    pub(super) fn hedge(&mut self, pipeline: &Pipeline, validator: &Validator, io: &mut dyn Io) -> Time {
        let (now, mut next) = (io.now(), Time::MAX);
        let mut flights = std::mem::take(&mut self.flights);
        for flight in &mut flights {
            let FlightState::Out { executor, expected, overdue } = flight.state else { continue };
            let in_place = self.is_sooner_run_in_place(flight, pipeline);
            let overdue =
                if in_place { overdue.min(expected + self.lateness + IDLE_PATIENCE) } else { overdue };
            if now < overdue {
                next = next.min(overdue);
                continue;
            }
            next = now;
            self.counts.speculated_again += flight.cut.seqs.len() as u64;
            self.executor_pool.failed(executor, now);
            self.note_lateness(now - expected);
            if let Some(second) =
                self.executor_pool.pick_urgently(flight.cut.cost, now).filter(|_| !flight.hedged && !in_place)
            {
                flight.state = self.send(second, &flight.cut, pipeline, validator, io);
                flight.hedged = true;
                self.counts.hedged += 1;
            } else {
                flight.state = FlightState::Back(Packed::default());
                self.out -= 1;
                self.counts.abandoned += 1;
            }
        }
        self.flights = flights;
        next
    }

    /// Whether everything waits for this chunk, and it takes less to run than to send again.
    fn is_sooner_run_in_place(&self, flight: &Flight, pipeline: &Pipeline) -> bool {
        flight.cut.first.0 == pipeline.executed().0 + 1 && flight.cut.cost <= self.settings.chunk_cost_min * 2
    }

    pub(super) fn note_lateness(&mut self, lateness: Duration) {
        self.lateness = (self.lateness * 31 + lateness.min(SLACK_MAX)) / 32;
    }
}
