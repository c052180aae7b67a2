//! Changes of the roster. It follows `crates/platform/replicated-log/src/roster.rs`.
//!
//! A leader may take any step at any time, as safety must not depend on whether a replica is truly gone.

use crate::{
    Check, Flaw, State,
    raft::{Entry, Role},
};

/// A set of replicas, with a bit for each.
pub type Set = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Roster {
    pub voters: Set,
    pub counted: Set,
    pub awaited: Set,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Standing {
    Outside,
    Learner,
    Counted,
    Suspended,
    Excused,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Change {
    pub leader: usize,
    peer: usize,
    to: Standing,
}

impl Roster {
    pub fn of_first(count: usize) -> Self {
        let all = (1 << count) - 1;
        Self { voters: all, counted: all, awaited: all }
    }

    /// Whether a set has a majority of the voters.
    pub fn has_majority(self, set: Set) -> bool {
        2 * (set & self.voters).count_ones() > self.voters.count_ones()
    }

    pub fn with(self, peer: usize, standing: Standing) -> Self {
        use Standing::*;
        let put = |set: Set, is_in: bool| set & !(1 << peer) | Set::from(is_in) << peer;
        Self {
            voters: put(self.voters, matches!(standing, Counted | Suspended | Excused)),
            counted: put(self.counted, standing == Counted),
            awaited: put(self.awaited, matches!(standing, Learner | Counted | Suspended)),
        }
    }
}

pub fn actions(size: usize) -> impl Iterator<Item = Change> {
    use Standing::*;
    let pairs = (0..size).flat_map(move |leader| (0..size).map(move |peer| (leader, peer)));
    pairs.flat_map(|(leader, peer)| {
        [Outside, Learner, Counted, Suspended, Excused].map(|to| Change { leader, peer, to })
    })
}

/// `None` if the change is not possible in this state.
pub fn act(state: &mut State, Change { leader, peer, to }: Change, check: &Check) -> Option<()> {
    use Standing::*;
    let own = &mut state.replicas[leader];
    let (roster, Role::Leader(mut leadership)) = (own.roster(check), own.role) else { return None };
    let is = |standing| roster.with(peer, standing) == roster;
    let is_step = match to {
        Counted if own.vouched & 1 << peer != 0 => true,
        _ if peer == leader => false,
        Outside => is(Learner) || is(Excused) || is(Counted) && check.has(Flaw::RemovesAtOnce),
        Learner => is(Outside) || is(Counted),
        Counted if is(Excused) => check.has(Flaw::ReadmitsAtOnce),
        Counted => is(Learner) || is(Suspended),
        Suspended => is(Counted) || is(Excused),
        Excused => is(Suspended) || is(Counted) && check.has(Flaw::ExcusesAtOnce),
    };
    // It counts only what it has committed in its own term.
    let is_settled = match usize::from(leadership.committed).checked_sub(1) {
        Some(last) => {
            own.log[last..].iter().all(|entry| entry.roster == roster) || check.has(Flaw::ChangesOverlap)
        }
        None => check.has(Flaw::ChangesBeforeCommitting) && state.committed.starts_with(&own.log),
    };
    let roster = roster.with(peer, to);
    let has_room = own.log.len() < check.entries();
    (is_step && is_settled && has_room && roster.has_majority(roster.counted)).then_some(())?;
    own.log.push(Entry { term: own.term, election: leadership.election, roster });
    leadership.matched[leader] = own.log.len() as u8;
    (own.role, own.vouched) = (Role::Leader(leadership), 0);
    Some(())
}
