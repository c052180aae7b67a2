//! Elections and commits. A change to either belongs here.
//!
//! There is no network. A message is an action of its receiver, on the sender's present state. What matters about delay
//! is kept all the same: a vote or an acknowledgement is remembered by whoever got it, and may be counted at any later
//! time, when its sender has long forgotten it.

use crate::{Bounds, State, recovery::Recovery};

pub const REPLICAS: usize = 3;
pub const QUORUM: usize = REPLICAS / 2 + 1;

/// Raft compares only terms. Once disks forget, a term can be led twice, so the model tells the leaderships apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Entry {
    pub term: u8,
    pub election: u8,
}

pub type Log = tinyvec::ArrayVec<[Entry; Bounds::ENTRIES_MAX]>;

/// The term and the index of a log's last entry.
pub type Position = (u8, u8);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica {
    pub is_whole: bool,
    pub term: u8,
    pub log: Log,
    pub role: Role,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    Recovering(Recovery),
    Follower { has_voted: bool },
    Candidate { votes: [bool; REPLICAS] },
    Leader(Leadership),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Leadership {
    pub election: u8,
    /// How much each replica has acknowledged.
    pub matched: [u8; REPLICAS],
    pub committed: u8,
    /// How long the log was when each replica last started. Any later entry can be its marker.
    pub length_at_start: [u8; REPLICAS],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Campaign(usize),
    Vote { voter: usize, candidate: usize },
    Win(usize),
    Append(usize),
    Replicate { leader: usize, follower: usize, length: usize },
    Commit(usize),
}

impl Replica {
    pub fn last(&self) -> Position {
        (self.log.last().map_or(0, |entry| entry.term), self.log.len() as u8)
    }

    pub fn has_joined(&self) -> bool {
        !matches!(self.role, Role::Recovering(_))
    }

    /// Keeps its own entries as far as their terms match, as Raft does, and takes the rest.
    pub fn copy(&mut self, entries: &[Entry]) {
        let matching = self.log.iter().zip(entries).take_while(|(own, other)| own.term == other.term).count();
        if matching < entries.len() {
            self.log.truncate(matching);
            self.log.extend_from_slice(&entries[matching..]);
        }
    }
}

pub fn actions() -> impl Iterator<Item = Action> {
    (0..REPLICAS).flat_map(|one| {
        let pairs = (0..REPLICAS).filter(move |&other| other != one).flat_map(move |other| {
            let replicate = move |length| Action::Replicate { leader: one, follower: other, length };
            (1..=Bounds::ENTRIES_MAX).map(replicate).chain([Action::Vote { voter: one, candidate: other }])
        });
        pairs.chain([Action::Campaign(one), Action::Win(one), Action::Append(one), Action::Commit(one)])
    })
}

/// `None` if the action is not possible in this state.
pub fn act(state: &mut State, action: Action, bounds: &Bounds) -> Option<()> {
    let replicas = &mut state.replicas;
    match action {
        Action::Campaign(id) => {
            let replica = &mut replicas[id];
            let may_stand = matches!(replica.role, Role::Follower { .. } | Role::Candidate { .. });
            (may_stand && replica.term < bounds.terms).then_some(())?;
            replica.term += 1;
            replica.role = Role::Candidate { votes: std::array::from_fn(|voter| voter == id) };
        }
        Action::Vote { voter, candidate } => {
            let [own, asker] = replicas.get_disjoint_mut([voter, candidate]).ok()?;
            let is_free = asker.term > own.term
                || (asker.term == own.term && own.role == Role::Follower { has_voted: false });
            (own.has_joined() && is_free && asker.last() >= own.last()).then_some(())?;
            let Role::Candidate { votes } = &mut asker.role else { return None };
            votes[voter] = true;
            (own.term, own.role) = (asker.term, Role::Follower { has_voted: true });
        }
        Action::Win(id) => {
            let Role::Candidate { votes } = replicas[id].role else { return None };
            (votes.iter().filter(|&&vote| vote).count() >= QUORUM).then_some(())?;
            state.elections += 1;
            replicas[id].role =
                Role::Leader(Leadership { election: state.elections, ..Leadership::default() });
        }
        Action::Append(id) => {
            let Replica { term, log, role: Role::Leader(leadership), .. } = &mut replicas[id] else {
                return None;
            };
            (log.len() < bounds.entries).then_some(())?;
            log.push(Entry { term: *term, election: leadership.election });
            leadership.matched[id] = log.len() as u8;
        }
        Action::Replicate { leader, follower, length } => {
            let [sender, own] = replicas.get_disjoint_mut([leader, follower]).ok()?;
            let Role::Leader(leadership) = &mut sender.role else { return None };
            (own.has_joined() && own.term <= sender.term).then_some(())?;
            own.copy(sender.log.get(..length)?);
            let has_voted = own.term == sender.term && own.role != Role::Follower { has_voted: false };
            (own.term, own.role) = (sender.term, Role::Follower { has_voted });
            leadership.matched[follower] = leadership.matched[follower].max(length as u8);
        }
        Action::Commit(id) => {
            let Replica { term, log, role: Role::Leader(leadership), .. } = &mut replicas[id] else {
                return None;
            };
            let mut matched = leadership.matched;
            matched.sort_unstable();
            let length = matched[REPLICAS - QUORUM];
            let entries = &log[..length.into()];
            (length > leadership.committed && entries.last()?.term == *term).then_some(())?;
            leadership.committed = length;
            if entries.starts_with(&state.committed) {
                state.committed = entries.iter().copied().collect();
            }
            state.has_forked |= !state.committed.starts_with(entries);
        }
    }
    Some(())
}
