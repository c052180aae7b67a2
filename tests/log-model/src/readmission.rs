//! Counting an excused replica again without a quorum. It follows `crates/platform/replicated-log/src/replica/readmission.rs`.
//!
//! A replica may try at any time, as safety must not depend on whether its counted peer is truly gone. The witnesses note the
//! epoch of the last readmission, for which the code has an era.

use crate::{
    Action, Check, Flaw, State,
    floor::{self, Promise},
    raft::{Entry, Replica, Role},
    roster::Roster,
};

pub fn actions(size: usize) -> impl Iterator<Item = Action> {
    (0..size).flat_map(|id| [Action::Readmit(id), Action::Floor(floor::Action::StandAgain(id))])
}

/// `None` unless the replica takes part, is in every quorum, and has an entry from since the last readmission.
pub fn readmit(state: &mut State, id: usize, check: &Check) -> Option<()> {
    let own = &state.replicas[id];
    let roster = own.roster(check);
    let excused = roster.voters & !roster.awaited;
    (own.has_joined() && excused != 0 && roster.is_covered_by(1 << id)).then_some(())?;
    let promise = Promise::take(state, id, check)?;
    promise.is_of_the_era(state.replicas[id].last().0).then_some(())?;
    promise.redeem(state, id, check)?;
    if !check.has(Flaw::ReadmissionIsUnrecorded) {
        state.witness.note_readmission();
    }
    let own = &mut state.replicas[id];
    (own.role, own.vouched) = (Role::Follower { has_voted: true }, excused);
    Some(())
}

/// Has a replica that has just won make its first entry, if it is readmitting.
pub fn on_win(own: &mut Replica, id: usize, check: &Check) -> Option<()> {
    let (before, Role::Leader(mut leadership)) = (own.roster(check), own.role) else { return None };
    if check.readmits && own.vouched != 0 && !check.has(Flaw::ReadmitsInALaterEntry) {
        (own.log.len() < check.entries()).then_some(())?;
        let roster =
            Roster { counted: before.counted | own.vouched, awaited: before.awaited | own.vouched, ..before };
        own.log.push(Entry { term: own.term, election: leadership.election, roster });
        leadership.matched[id] = own.log.len() as u8;
        (own.role, own.vouched) = (Role::Leader(leadership), 0);
    }
    Some(())
}
