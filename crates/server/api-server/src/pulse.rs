//! Tells a gateway that is behind because it stood still from one that is sent too much.
//!
//! What piles up in the sockets while a process is paused can be more than it can read in time. It is shed like any
//! late request, but its broker must be told to use another gateway, and not to send less.

use std::time::{Duration, Instant};

use keelhaul_protocol::{
    api::{Code, Failure},
    timing::REQUEST_DEADLINE,
};
use parking_lot::Mutex;

/// A gateway's timers give it several turns in this time, even when it is idle. Yet so short a pause can leave a busy one
/// behind for seconds, as pools open connections meanwhile.
const PAUSE_MIN: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Pulse(Mutex<Times>);

#[derive(Default)]
struct Times {
    last_turn: Option<Instant>,
    /// When the last standstill ended.
    woke_at: Option<Instant>,
}

impl Times {
    fn is_silent_for(&self, time: Duration, now: Instant) -> bool {
        self.last_turn.is_some_and(|turn| now >= turn + time)
    }
}

impl Pulse {
    /// Notes a turn of the gateway.
    pub fn beat(&self, now: Instant) {
        let mut times = self.0.lock();
        if times.is_silent_for(PAUSE_MIN, now) {
            times.woke_at = Some(now);
        }
        times.last_turn = Some(now);
    }

    /// The answer to a request that is shed. The port may shed some before the gateway has had its first turn again.
    pub fn refusal(&self, now: Instant) -> Failure {
        let times = self.0.lock();
        if times.is_silent_for(PAUSE_MIN, now)
            || times.woke_at.is_some_and(|time| now < time + REQUEST_DEADLINE)
        {
            Code::Unavailable.because("this gateway has stood still: use another")
        } else {
            Code::Overloaded.because("this broker sends more than this gateway can read in time")
        }
    }
}

#[test]
fn what_is_shed_after_a_short_pause_is_not_called_overload_either() {
    let (pulse, start) = (Pulse::default(), Instant::now());
    pulse.beat(start);
    assert_eq!(pulse.refusal(start + Duration::from_millis(300)).code, Code::Unavailable);
    [300, 400].into_iter().for_each(|millis| pulse.beat(start + Duration::from_millis(millis)));
    assert_eq!(pulse.refusal(start + Duration::from_millis(450)).code, Code::Unavailable);
}

#[test]
fn only_what_is_shed_soon_after_a_standstill_is_not_called_overload() {
    let (pulse, start) = (Pulse::default(), Instant::now());
    let at = |tenths: u32| start + Duration::from_millis(100) * tenths;
    (0..=10).for_each(|tenths| pulse.beat(at(tenths)));
    assert_eq!(pulse.refusal(at(12)).code, Code::Overloaded);
    assert_eq!(pulse.refusal(at(50)).code, Code::Unavailable);
    (50..100).for_each(|tenths| pulse.beat(at(tenths)));
    assert_eq!(pulse.refusal(at(99)).code, Code::Unavailable);
    assert_eq!(pulse.refusal(at(100)).code, Code::Overloaded);
}
