//! How much work a gateway may have in flight, which is between its proposal to the log and its result.
//!
//! The log is executed in order. So if a request is answered after a delay `d`, and the work `w` was in flight when it
//! was sent, then the cluster gets through at least `w / d` of this gateway's work in a second. By Little's law, that
//! rate times the wait that we will bear is the window. A cluster with room to spare answers in a tenth of that wait,
//! so the window is ten times what is in use. A full one gives its true rate.

use std::time::Duration;

/// The rate is never taken to be lower than this. It gives an idle gateway its window, and keeps a delay that has
/// nothing to do with the load from closing it.
const RATE_MIN: f64 = 0.05;
/// A result widens the window by at most so many times its own price.
const GROWTH: f64 = 3.0;

/// Which part of the window a request takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Place {
    Anywhere,
    /// Restrained brokers together may hold only half of the window, and none of its last fifth. They then keep the
    /// log's queue short enough to leave room for the others, at every gateway.
    Half,
    /// One request at a time may go that does not fit. It takes no room from the others.
    Outside,
}

pub(super) struct Window {
    /// For how long work may wait in the log, once it is committed.
    wait: Duration,
    /// The price of what is in flight, by its place.
    pub in_flight: [Duration; 3],
    /// The seconds of this gateway's work that the cluster does in a second.
    rate: f64,
    /// What the log takes to commit a bundle when it has little to do.
    commit_floor: Duration,
}

impl Window {
    pub fn new(wait: Duration) -> Self {
        Self { wait, in_flight: [Duration::ZERO; 3], rate: RATE_MIN, commit_floor: Duration::ZERO }
    }

    pub fn total(&self) -> Duration {
        self.in_flight.iter().sum()
    }

    /// How much more may go in a place, unless that is overfull. The log is taken to be late by `delay`.
    pub fn room(&self, place: Place, delay: Duration) -> Option<Duration> {
        let [anywhere, half, _] = self.in_flight;
        let size = |wait: Duration| (wait + self.commit_floor).mul_f64(self.rate);
        if place == Place::Half {
            let room = size(self.wait * 4 / 5).checked_sub(anywhere + half)?;
            return Some(room.min(size(self.wait / 2).checked_sub(half)?));
        }
        size(self.wait + delay.saturating_sub(self.commit_floor)).checked_sub(anywhere + half)
    }

    /// A log that is far away, or has slow disks, needs more in flight to carry the same rate.
    pub fn on_commit(&mut self, delay: Duration) {
        if delay < self.commit_floor || self.rate == RATE_MIN {
            self.commit_floor = delay.min(self.wait);
        }
    }

    /// Notes that a request was answered, `delay` after it brought what was in flight to `work`.
    pub fn on_result(&mut self, price: Duration, work: Duration, delay: Duration) {
        // The gateway that is first into an idle log measures the rate of the whole cluster, and not its own part. So
        // the window grows only with what is answered, as in TCP's slow start.
        let most = self.rate + GROWTH * price.div_duration_f64(self.wait);
        self.rate = work.div_duration_f64(delay).min(most).max(RATE_MIN);
    }
}
