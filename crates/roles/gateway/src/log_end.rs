//! Where the log ends, on the word of most sequencers. Unlike a barrier, it costs no entry.
//!
//! If most voters are still in a leader's term after some moment, no later leader had committed anything by then. So that
//! leader's commit covers all that was acknowledged before the moment.

use std::time::Duration;

use keelhaul_clearing::Seq;
use keelhaul_protocol::{Time, log::LogIndex, results::Progress};

/// A confirmation counts for this long, and a round trip more. That leaves a busy resolver time to finish the commit.
const AGE_MAX: Duration = Duration::from_millis(250);
/// A longer round trip is that of answers which waited out a pause.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct LogEnd {
    /// A commit that no resolver has finished yet, and until when it counts.
    awaited: Option<(LogIndex, Time)>,
    known: Option<(Seq, Time)>,
}

impl LogEnd {
    /// Takes a commit that covers all that was acknowledged before `asked_at`.
    pub fn confirm(&mut self, commit: LogIndex, asked_at: Time, round_trip: Duration, now: Time) {
        // Under load the resolvers would never reach the newest.
        if self.awaited.is_none_or(|(_, until)| until < now) {
            self.awaited = Some((commit, asked_at + AGE_MAX + round_trip.min(ROUND_TRIP_MAX)));
        }
    }

    /// Learns which transaction the awaited commit ends with, or a later one.
    pub fn resolve(&mut self, progress: &Progress) {
        if let Some((_, until)) = self.awaited.take_if(|(commit, _)| *commit <= progress.index) {
            self.known = Some((progress.executed, until));
        }
    }

    /// The log's last transaction a moment ago, if that is known.
    pub fn get(&self, now: Time) -> Option<Seq> {
        self.known.filter(|&(_, until)| now <= until).map(|(seq, _)| seq)
    }
}
