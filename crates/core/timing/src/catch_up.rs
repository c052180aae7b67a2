//! Whether a node is keeping up with something that moves, which is what its health rests on.

use crate::{HEALTHY_LAG_MAX, Time};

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
}

impl<Head> CatchUp<Head> {
    /// Learns where the head is. The goal stays until it is reached, or else it would never be under load.
    pub fn hear(&mut self, head: Head, now: Time) {
        self.goal.get_or_insert((head, now));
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

    /// Whether it knows of a head that it has yet to reach. If it is neither this nor current, it hears nothing.
    pub fn is_behind(&self) -> bool {
        self.goal.is_some()
    }
}
