//! Whether a node is keeping up with something that moves, which is what its health rests on.

use crate::{BACKLOG_TIME, HEALTHY_LAG_MAX, Time};

/// Follows how recently a node had all that there was.
///
/// A node cannot tell from its own disk or memory whether it is current. It must hear where the head is, and then
/// get there. So it is *current* only if, in this life, it has reached a head that it heard of within
/// [`HEALTHY_LAG_MAX`]. One that hears nothing is not current, however much it holds.
///
/// ```
/// # use {keelhaul_timing::{CatchUp, HEALTHY_LAG_MAX}, std::time::Duration};
/// let (mut catch_up, now) = (CatchUp::default(), Duration::ZERO);
/// catch_up.hear(7, now);
/// catch_up.review(now, |&head| head <= 6);
/// assert!(!catch_up.is_current());
/// catch_up.review(now, |&head| head <= 7);
/// assert!(catch_up.is_current());
/// catch_up.review(now + HEALTHY_LAG_MAX, |_| true);
/// assert!(!catch_up.is_current());
/// ```
#[derive(Clone, Debug, smart_default::SmartDefault)]
pub struct CatchUp<Head> {
    /// The head that the node is making for, and when it was heard of.
    goal: Option<(Head, Time)>,
    /// When the last goal that it reached was heard of.
    current_as_of: Option<Time>,
    is_current: bool,
    /// The last head that another node told of, and when that was read.
    last_told: Option<(Head, Time)>,
    /// Until then, what it reads may have been said at any time during the last silence.
    backlog_until: Time,
}

impl<Head> CatchUp<Head> {
    /// Learns where the head is. The goal stays until it is reached, or else it would never be under load.
    pub fn hear(&mut self, head: Head, now: Time) {
        self.goal.get_or_insert((head, now));
    }

    /// The same for a head that another node has told of, which may be old news.
    ///
    /// What was sent during a pause or a partition waits in the sockets, and is read afterwards. So after a silence, no
    /// head counts until the node has listened for [`BACKLOG_TIME`] without another. Nor does one that is lower than
    /// another which it has just heard, as one link may be slower than the rest.
    pub fn hear_told(&mut self, head: Head, now: Time)
    where
        Head: Copy + Ord,
    {
        match self.last_told {
            Some((_, read_at)) if now > read_at + BACKLOG_TIME => self.backlog_until = now + BACKLOG_TIME,
            Some((last, _)) if head < last => return,
            _ => {}
        }
        self.last_told = Some((head, now));
        if now >= self.backlog_until {
            self.hear(head, now);
        }
    }

    /// Notes that the node has spent this long on its own disk since it was last told, which is then no silence. A wait that
    /// alone would make it unhealthy may have been a pause.
    pub fn note_sync(&mut self, took: Time) {
        if let Some((_, read_at)) = self.last_told.as_mut().filter(|_| took < HEALTHY_LAG_MAX) {
            *read_at += took;
        }
    }

    /// Forgets what it had reached, as the node may now hold less.
    pub fn start_over(&mut self) {
        (self.goal, self.current_as_of, self.is_current) = (None, None, false);
    }

    /// Works out again whether the node is current, and says whether that has changed.
    pub fn review(&mut self, now: Time, has_reached: impl FnOnce(&Head) -> bool) -> bool {
        if let Some((_, heard_at)) = self.goal.take_if(|(head, _)| has_reached(head)) {
            self.current_as_of = Some(heard_at);
        }
        let is_current = self.current_as_of.is_some_and(|time| now < time + HEALTHY_LAG_MAX);
        std::mem::replace(&mut self.is_current, is_current) != is_current
    }

    /// As of the last review.
    pub fn is_current(&self) -> bool {
        self.is_current
    }

    /// Whether it has yet to reach a head, or to read up to one. If it is neither this nor current, it hears nothing.
    pub fn is_behind(&self) -> bool {
        self.goal.is_some()
            || self.last_told.as_ref().is_some_and(|&(_, read_at)| read_at < self.backlog_until)
    }
}

#[test]
fn heads_that_waited_in_a_socket_make_no_node_current() {
    let mut catch_up = CatchUp::default();
    let mut tell = |head: u64, held: u64, now_ms| {
        let now = Time::from_millis(now_ms);
        catch_up.hear_told(head, now);
        catch_up.review(now, |&goal| held >= goal);
        catch_up.is_current()
    };
    assert!(tell(10, 10, 0));
    // It wakes, and is held up again before it has read all that waits.
    assert_eq!([tell(10, 10, 30_000), tell(11, 11, 30_900), tell(12, 12, 33_000)], [false; 3]);
    // A second link comes back late.
    assert_eq!([tell(90, 12, 33_900), tell(12, 12, 34_000), tell(91, 12, 34_100)], [false; 3]);
    assert!(tell(92, 91, 34_200));
    // A log that was restored has a lower head for good.
    assert!((35_000..45_000).step_by(500).all(|now_ms| tell(50, 91, now_ms)));
}

#[test]
fn a_slow_sync_is_no_silence_but_a_pause_during_one_is() {
    let (mut catch_up, mut now) = (CatchUp::default(), Time::ZERO);
    let turns = [1_100, 1_100, 1_100, 1_100, 1_100, 1_100, 6_000, 10, 1_100, 1_100].map(|sync_ms| {
        catch_up.hear_told(1, now);
        catch_up.note_sync(Time::from_millis(sync_ms));
        now += Time::from_millis(sync_ms);
        catch_up.review(now, |_| true);
        catch_up.is_current()
    });
    assert_eq!(turns, [true, true, true, true, true, true, false, false, false, true]);
}
