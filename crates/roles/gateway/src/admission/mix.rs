//! How much more of the market's traffic calls rules than it did while the venue was calm.
//!
//! When everybody turns to an asset with a rule, each broker makes more calls than usual, and none is to blame. Each broker
//! has one vote in each review, however much it sends, so a few cannot make their own calls pass for the market's.
//! journal/what-holds-a-surge.md has the measurements.

use super::price::Size;

/// The latest votes keep this part of their weight at each review, of which there are ten a second.
const LATEST_KEPT: f64 = 0.25;
/// Three standard deviations of one vote, at most. A shift that chance or a few brokers could have made counts as none.
const NOISE: f64 = 1.5;

#[derive(Clone, Copy, Default)]
struct Votes {
    sum: f64,
    count: f64,
}

impl Votes {
    fn add(&mut self, value: f64) {
        (self.sum, self.count) = (self.sum + value, self.count + 1.0);
    }

    fn fade(&mut self, kept: f64) {
        (self.sum, self.count) = (self.sum * kept, self.count * kept);
    }
}

/// Calls for each movement.
#[derive(Default)]
pub(super) struct Mix {
    latest: Votes,
    usual: Votes,
    /// The largest shift since the last calm. What it brought may still wait after the market has turned back.
    peak: f64,
}

impl Mix {
    /// Takes a broker's vote, which is one of its requests.
    pub fn add(&mut self, size: Size, is_calm: bool) {
        let movements = size.movements.saturating_sub(Size::EMPTY_REQUEST.movements);
        let share = f64::from(size.calls) / f64::from(movements.max(size.calls).max(1));
        self.latest.add(share);
        if is_calm {
            self.usual.add(share);
        }
    }

    /// Keeps this part of what is usual.
    pub fn review(&mut self, kept: f64, is_calm: bool) {
        self.peak = if is_calm { 0.0 } else { self.shift() };
        self.latest.fade(LATEST_KEPT);
        self.usual.fade(kept);
    }

    /// How many more calls each movement brings than is usual.
    pub fn shift(&self) -> f64 {
        let Self { latest, usual, peak } = self;
        let shift = latest.sum / latest.count - usual.sum / usual.count;
        // Without votes it is not a number, and so passes no bound.
        let is_clear = shift > NOISE * (latest.count.recip() + usual.count.recip()).sqrt();
        if is_clear { peak.max(shift) } else { *peak }
    }

    /// The shift has brought too much to be waited out, so it excuses nobody until the venue has been calm again.
    pub fn forget(&mut self) {
        (self.usual, self.peak) = Default::default();
    }
}
