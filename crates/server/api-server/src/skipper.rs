//! Passing over the history in which a broker has no entry, by asking the store's index.
//!
//! Without it, a broker that joined last week and opens its feed at 1 would wait while years were read. It is only a
//! short cut: if the index does not answer, the log is read as usual.

use std::time::Duration;

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_protocol::archive::{Lookup, LookupResult};
use tokio::time::{Instant, timeout};

use crate::{
    entries::{STRETCH_ENTRIES_MAX, Stretch},
    service::Service,
};

/// Less than this is read in about the time that the index takes to answer.
const DISTANCE_MIN: u64 = 4 * STRETCH_ENTRIES_MAX;
const WAIT_MAX: Duration = Duration::from_secs(1);
/// A store that is slow then takes no more than a tenth of a reader's time.
const PAUSE_AFTER_FAILURE: Duration = WAIT_MAX.saturating_mul(10);

/// One reader's use of the index.
#[derive(Clone, Copy)]
pub struct Skipper {
    broker: BrokerId,
    /// Whether the end of the last stretch had nothing for the broker. One that finds something in each never asks.
    found_nothing: bool,
    paused_until: Instant,
}

impl Skipper {
    pub fn new(broker: BrokerId) -> Self {
        Self { broker, found_nothing: false, paused_until: Instant::now() }
    }

    /// Takes note of the stretch that the reader is given.
    pub fn note(&mut self, stretch: &Stretch) {
        // A feed's page can cover 190,000 transactions, so one without any entry would be a costly hint.
        let last_part = Seq(stretch.end().0.saturating_sub(STRETCH_ENTRIES_MAX));
        self.found_nothing = stretch.next_visible(self.broker, last_part).is_none();
    }

    /// Where to read on: at `from`, or later, but not after `end`, which is executed.
    pub async fn skip(&mut self, service: &Service, from: Seq, end: Seq) -> Seq {
        if !self.found_nothing || end.0 < from.0 + DISTANCE_MIN || Instant::now() < self.paused_until {
            return from;
        }
        match timeout(WAIT_MAX, service.look_up(Lookup::Skip { broker: self.broker, from })).await {
            Ok(Ok(LookupResult::Skip(next))) => next.clamp(from, end),
            _ => {
                self.paused_until = Instant::now() + PAUSE_AFTER_FAILURE;
                from
            }
        }
    }
}
