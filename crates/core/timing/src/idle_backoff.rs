//! Looking less often at what has long stayed the same.

use std::time::Duration;

use crate::Time;

/// So what goes wrong in a lull is noticed within a tenth of that lull.
const LULL_DIVISOR: u32 = 10;

/// Spaces out polls that cost money. The caller sums up what matters as a `State`, and any change of that ends the lull.
#[derive(Debug, Default)]
pub struct IdleBackoff<State> {
    last_change: Option<(State, Time)>,
}

impl<State: PartialEq> IdleBackoff<State> {
    /// How long may pass between two polls just now. It grows without end, so the caller bounds it.
    pub fn period(&mut self, state: State, now: Time) -> Duration {
        self.last_change.take_if(|(known, _)| *known != state);
        now.saturating_sub(self.last_change.get_or_insert((state, now)).1) / LULL_DIVISOR
    }
}

#[test]
fn the_period_grows_in_a_lull_and_ends_with_it() {
    let (mut backoff, seconds) = (IdleBackoff::default(), Duration::from_secs);
    let periods =
        [(1, 50), (1, 150), (1, 1_050), (2, 1_051)].map(|(state, at)| backoff.period(state, seconds(at)));
    assert_eq!(periods, [0, 10, 100, 0].map(seconds));
}
