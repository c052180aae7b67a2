//! Whether the resolver's one thread is what holds the cluster back.
//!
//! Enclosing a chunk's reads saves an executor a round trip, but is work for that thread. The resolver is
//! *pressed* while turns that used their whole slice fill over a third of its time. With [`Reads::Adaptive`], it
//! then encloses nothing, and has executors fetch from the spare, which holds the whole state too. If no spare is
//! level with it, it goes on enclosing.
//!
//! [`Reads::Adaptive`]: crate::Reads::Adaptive

use std::time::Duration;

use keelhaul_protocol::{NodeId, Time};

/// Much longer than it takes to catch up after a hiccup.
const PERIOD: Duration = Duration::from_millis(250);
/// Two of a spare's beats.
const SILENCE_MAX: Duration = Duration::from_millis(30);

#[derive(Default)]
pub(crate) struct Pressure {
    since: Time,
    /// The time spent since then in turns that used their whole slice.
    full: Duration,
    is_high: bool,
    spare: Option<(NodeId, Time)>,
}

impl Pressure {
    /// Notes a turn that took from `began` to `now`, and whether it used up its whole slice.
    pub fn note(&mut self, began: Time, now: Time, was_full: bool) {
        if was_full {
            self.full += now - began;
        }
        if now >= self.since + PERIOD {
            let is_high = self.full > (now - self.since) / 3;
            *self = Self { since: now, full: Duration::ZERO, is_high, ..*self };
        }
    }

    /// Notes the beat of a spare that is level.
    pub fn hear_spare(&mut self, spare: NodeId, now: Time) {
        self.spare = Some((spare, now));
    }

    /// Who should serve the reads instead, if anyone.
    pub fn stand_in(&self, now: Time) -> Option<NodeId> {
        self.spare.filter(|&(_, heard)| self.is_high && now < heard + SILENCE_MAX).map(|(spare, _)| spare)
    }
}
