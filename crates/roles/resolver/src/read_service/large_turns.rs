//! Which large dry run may take a turn, and when. Together they get a bounded share of the thread, whosever they are.
//!
//! One goes on until it ends or waits for a call. If they alternated, all would end late, and each would hold its memory.

use std::time::Duration;

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::Time;

use super::DRAIN_PERIOD;

/// After a turn that took longer than this, all of them rest for so many times the excess.
const SHORT_TURN: Duration = Duration::from_millis(2);
const REST_FACTOR: u32 = 2;
/// While no transaction waits, a quarter of that rest is enough for one to come in, unless the turn took longer than this.
const SHORT_IDLE_TURN: Duration = Duration::from_millis(30);
/// A pause of the process during a turn costs no longer a rest than this.
const REST_MAX: Duration = Duration::from_secs(1);
/// If the one that goes on has not taken its turn so long after the rest, another may.
const CLAIM_TIME: Duration = DRAIN_PERIOD.saturating_mul(2);

#[derive(Default)]
pub(super) struct LargeTurns {
    /// When the last turn ended, and how long it took.
    last: (Time, Duration),
    /// The reader whose dry run took it, if that is ready for the next.
    going_on: Option<BrokerId>,
}

impl LargeTurns {
    /// When this reader's may next take one.
    pub fn due(&self, reader: BrokerId, is_idle: bool) -> Time {
        let (ended_at, time) = self.last;
        let rest = |short_turn| REST_MAX.min(time.saturating_sub(short_turn) * REST_FACTOR);
        if self.going_on.is_some_and(|other| other != reader) {
            ended_at + rest(SHORT_TURN) + CLAIM_TIME
        } else {
            ended_at + rest(SHORT_IDLE_TURN).max(rest(SHORT_TURN) / if is_idle { 4 } else { 1 })
        }
    }

    pub fn note(&mut self, began: Time, time: Duration, going_on: Option<BrokerId>) {
        *self = Self { last: (began + time, time), going_on };
    }
}

#[test]
fn a_long_turn_is_followed_by_a_rest_and_the_dry_run_that_goes_on_is_first_after_it() {
    let (mut turns, ms) = (LargeTurns::default(), Duration::from_millis);
    let dues = |turns: &LargeTurns| {
        [(1, false), (1, true), (2, true)]
            .map(|(reader, is_idle)| turns.due(BrokerId(reader), is_idle).as_millis())
    };
    turns.note(ms(0), ms(12), Some(BrokerId(1)));
    assert_eq!(dues(&turns), [32, 17, 52]);
    turns.note(ms(100), ms(100), None);
    assert_eq!(dues(&turns), [396, 340, 340]);
    turns.note(ms(0), ms(60_000), None);
    assert_eq!(dues(&turns), [61_000; 3]);
}
