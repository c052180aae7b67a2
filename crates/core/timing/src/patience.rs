//! How long to wait for a large reply.

use std::time::Duration;

/// An archive keeps what was asked for a little longer than this.
const WAIT_MAX: Duration = Duration::from_secs(4);
/// A reply may take so many times as long as the last.
const WAIT_FACTOR: u32 = 3;

/// The timeout of a node that is behind, and asks for one large reply after another.
///
/// Such a reply is far more often slow than lost, and asking again puts another on the same link. With a fixed timeout,
/// a link that is too slow for it once would be ever slower from then on.
///
/// ```
/// # use {keelhaul_timing::Patience, std::time::Duration};
/// let (mut patience, ms) = (Patience::default(), Duration::from_millis);
/// (0..3).for_each(|_| patience.on_timeout(ms(100)));
/// assert_eq!(patience.timeout(ms(100)), ms(800));
/// patience.on_reply(ms(200));
/// assert_eq!(patience.timeout(ms(100)), ms(600));
/// patience.on_reply(ms(5));
/// assert_eq!(patience.timeout(ms(100)), ms(100));
/// ```
#[derive(Clone, Copy, Debug, Default)]
pub struct Patience {
    wait: Duration,
}

impl Patience {
    /// How long to wait, where a node that keeps up would wait for the `usual` time.
    pub fn timeout(&self, usual: Duration) -> Duration {
        self.wait.max(usual)
    }

    /// Has it wait at least this long, until a reply comes much sooner.
    pub fn raise_to(&mut self, wait: Duration) {
        self.wait = self.wait.max(wait);
    }

    /// Notes that something which is known to exist has not come in time.
    pub fn on_timeout(&mut self, usual: Duration) {
        self.wait = (self.timeout(usual) * 2).min(WAIT_MAX);
    }

    /// Notes that something new has come, so long after the last.
    pub fn on_reply(&mut self, took: Duration) {
        self.wait = self.wait.min(took.saturating_mul(WAIT_FACTOR));
    }
}
