//! How much of the sequence clients had seen, at any moment.

use keelhaul_clearing::Seq;
use keelhaul_protocol::Time;

use crate::{Observation, Record};

/// When each answer came, and the highest sequence number that any had shown by then.
pub(crate) struct Frontier(Vec<(Time, Seq)>);

impl Frontier {
    pub fn of(record: &Record) -> Self {
        let acknowledged = record
            .submits
            .iter()
            .filter_map(|submit| Some((submit.returned, submit.answer.as_ref().ok()?.last()?.0)));
        let read = record.reads.iter().filter_map(|read| match read.answer {
            Ok(Observation::Accounts(seq, _) | Observation::Proof(seq, _)) => Some((read.returned, seq)),
            Ok(Observation::Status(stages)) => Some((read.returned, stages.sequenced)),
            _ => None,
        });
        let mut seen: Vec<_> = acknowledged.chain(read).collect();
        seen.sort_unstable();
        let mut highest = Seq(0);
        for (_, seq) in &mut seen {
            highest = highest.max(*seq);
            *seq = highest;
        }
        Self(seen)
    }

    /// The highest number seen strictly before a moment.
    pub fn before(&self, moment: Time) -> Seq {
        let earlier = &self.0[..self.0.partition_point(|&(returned, _)| returned < moment)];
        earlier.last().map_or(Seq(0), |&(_, seq)| seq)
    }
}
