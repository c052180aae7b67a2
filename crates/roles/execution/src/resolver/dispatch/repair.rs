//! The dispatcher's dealings with the scout. A repair is a chunk like any other, and is waited for and hedged.

use keelhaul_protocol::{Io, Time};

use super::{Cut, Dispatcher, Flight, FlightState, TRANSACTION_COST};
use crate::resolver::{Reruns, judge::Judge, pipeline::Pipeline, scout::Scout};

impl Dispatcher {
    /// Starts or stops scouting, and lets the scout see the traces that are back.
    pub(super) fn review_tactic(&mut self, judge: &mut Judge, now: Time) {
        let wanted = self.tactic.scouts(judge.costs, self.settings.chunk_cost_min, now);
        // One executor is no quicker than the resolver.
        if !wanted || self.settings.reruns == Reruns::Serial || self.roster.usable() < 2 {
            self.scout = None;
            return;
        }
        self.scout.get_or_insert_with(|| Scout::new(self.settings.speculation_cost_min));
        for flight in &mut self.flights {
            if let FlightState::Back(traces) = &mut flight.state {
                judge.file(&std::mem::take(traces));
            }
        }
    }

    /// Has the scout, if there is one, catch up with the cutting, and sends its repairs.
    /// False if it is not there yet.
    pub(super) fn scout(&mut self, pipeline: &Pipeline, judge: &Judge, io: &mut dyn Io) -> bool {
        let Some(scout) = &mut self.scout else { return true };
        let there = scout.advance(self.cursor, self.sent, pipeline, judge);
        while let Some(executor) = self.roster.pick_urgently(self.settings.chunk_cost_min, io.now())
            && let Some(cut) = self.cut_repair()
        {
            let state = self.send(executor, &cut, pipeline, judge, io);
            let (Ok(place) | Err(place)) = self.place(cut.first, cut.repair);
            self.flights.insert(place, Flight { cut, state, hedged: false });
            self.out += 1;
        }
        there
    }

    /// The first outdated transactions, as many as are one executor's share.
    fn cut_repair(&mut self) -> Option<Cut> {
        let outdated = &mut self.scout.as_mut()?.outdated;
        let (least, most) = (self.settings.chunk_cost_min, self.settings.chunk_cost_max);
        let total: u64 = outdated.values().sum();
        // Less than this is re-run in place sooner than it could come back.
        if total <= least {
            return None;
        }
        let share = (total / self.roster.usable() as u64).min(most).max(least);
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
