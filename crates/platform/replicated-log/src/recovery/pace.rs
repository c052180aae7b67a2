//! When a range of the log may be asked for again. On a slow link, each needless copy delays all that follows it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::{member::Member, wire::Peer};

/// A source that took longer for a range was more likely paused than slow.
const RANGE_TIME_MAX: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub struct Pace {
    /// When each source was asked for a range that has not come.
    asked_at: BTreeMap<Peer, Duration>,
    /// Those whose range may still be on its way.
    awaited: BTreeSet<Peer>,
    /// How long the last range took to come, if it was a full one.
    range_time: Duration,
}

impl Pace {
    pub fn may_ask(&self, source: Peer) -> bool {
        !self.awaited.contains(&source)
    }

    /// Says when to try another source, if this one has not answered.
    pub fn on_asked(&mut self, source: Peer, member: &Member) -> Duration {
        self.asked_at.insert(source, member.now());
        self.awaited.insert(source);
        member.now() + member.timers.timeout().max(3 * self.range_time)
    }

    pub fn on_range(&mut self, source: Peer, is_full: bool, member: &Member) {
        self.awaited.remove(&source);
        let asked_at = self.asked_at.remove(&source).filter(|_| is_full);
        self.range_time = asked_at.map_or(Duration::ZERO, |at| (member.now() - at).min(RANGE_TIME_MAX));
    }

    /// A link keeps its order, so a range that a much later word has overtaken is lost.
    pub fn on_other_word(&mut self, source: Peer, member: &Member) {
        if self.asked_at.get(&source).is_some_and(|&at| member.now() >= at + member.timers.timeout()) {
            self.awaited.remove(&source);
        }
    }
}
