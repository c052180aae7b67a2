//! The venue's time, by which a gateway issues keys and ends them. Its own machine's time of day plays no part.

use std::time::Duration;

use keelhaul_protocol::{Time, Timestamp};

/// An answer that took longer says too little of the present. A time that is earlier by less has only been delayed.
const DELAY_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct VenueClock {
    /// A time of the venue's, and when it was heard.
    heard: Option<(Timestamp, Time)>,
    /// The log's time, which stands still while the venue is idle.
    logged: Timestamp,
}

impl VenueClock {
    /// It is not known until a sequencer has told it, since the log's time may be from before a long stop.
    pub fn now(&self, now: Time) -> Option<Timestamp> {
        Some(self.run_on(now)?.max(self.logged))
    }

    pub fn hear_sequencer(&mut self, time: Timestamp, asked_at: Time, now: Time) {
        let is_delayed = |known: Timestamp| time <= known && known.0 - time.0 < DELAY_MAX.as_millis() as u64;
        if now < asked_at + DELAY_MAX && !self.run_on(now).is_some_and(is_delayed) {
            self.heard = Some((time, now));
        }
    }

    pub fn hear_log(&mut self, time: Timestamp) {
        self.logged = self.logged.max(time);
    }

    fn run_on(&self, now: Time) -> Option<Timestamp> {
        self.heard.map(|(time, heard_at)| Timestamp(time.0 + now.saturating_sub(heard_at).as_millis() as u64))
    }
}
