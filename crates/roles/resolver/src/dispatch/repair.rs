//! The dispatcher's dealings with the read predictor. A repair is a chunk like any other, and is waited for and hedged.

use keelhaul_protocol::{Io, Time};

use super::{Cut, Dispatcher, Flight, FlightState, TRANSACTION_COST};
use crate::{Reruns, pipeline::Pipeline, read_predictor::ReadPredictor, validator::Validator};

impl Dispatcher {
    /// Starts or stops predicting, and lets the read predictor see the traces that are back.
    pub(super) fn review_policy(&mut self, validator: &mut Validator, now: Time) {
        let wanted =
            self.speculation_policy.should_predict(validator.costs, self.settings.chunk_cost_min, now);
        // One executor is no quicker than the resolver.
        if !wanted || self.settings.reruns == Reruns::Serial || self.executor_pool.usable() < 2 {
            self.read_predictor = None;
            return;
        }
        self.read_predictor.get_or_insert_with(|| ReadPredictor::new(self.settings.speculation_cost_min));
        for flight in &mut self.flights {
            if let FlightState::Back(traces) = &mut flight.state {
                validator.file(&std::mem::take(traces));
            }
        }
    }

    /// Has the read predictor, if there is one, catch up with the cutting, and sends its repairs.
    /// False if it is not there yet.
    pub(super) fn read_predictor(
        &mut self,
        pipeline: &Pipeline,
        validator: &Validator,
        io: &mut dyn Io,
    ) -> bool {
        let Some(read_predictor) = &mut self.read_predictor else { return true };
        let there = read_predictor.advance(self.cursor, self.sent, pipeline, validator);
        while let Some(executor) = self.executor_pool.pick_urgently(self.settings.chunk_cost_min, io.now())
            && let Some(cut) = self.cut_repair()
        {
            let state = self.send(executor, &cut, pipeline, validator, io);
            let (Ok(place) | Err(place)) = self.place(cut.first, cut.repair);
            self.flights.insert(place, Flight { cut, state, hedged: false });
            self.out += 1;
        }
        there
    }

    /// The first outdated transactions, as many as are one executor's share.
    fn cut_repair(&mut self) -> Option<Cut> {
        let outdated = &mut self.read_predictor.as_mut()?.outdated;
        let (least, most) = (self.settings.chunk_cost_min, self.settings.chunk_cost_max);
        let total: u64 = outdated.values().sum();
        // Less than this is re-run in place sooner than it could come back.
        if total <= least {
            return None;
        }
        let share = (total / self.executor_pool.usable() as u64).min(most).max(least);
        self.counts.repairs += 1;
        let mut cut = Cut { repair: (self.counts.repairs as u32).max(1), ..Cut::default() };
        while (cut.cost <= share || total <= cut.cost + least)
            && let Some((seq, cost)) = outdated.pop_first()
        {
            cut.seqs.push(seq);
            (cut.first, cut.last, cut.cost) = (cut.seqs[0], seq, cut.cost + cost + TRANSACTION_COST);
        }
        self.counts.repaired += cut.seqs.len() as u64;
        Some(cut)
    }
}
