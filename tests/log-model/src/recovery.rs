//! Restarts, and how a replica comes to take part again. It follows `crates/platform/replicated-log/src/recovery`.
//!
//! A census begins with the first answer of its second round. Each peer answers at a time of its own, and a peer that
//! restarts before it has answered spoils the census, as its new incarnation does in the code.

use crate::{
    Bounds, Check, Flaw, Forgetting, State,
    raft::{Position, QUORUM, REPLICAS, Replica, Role},
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Recovery {
    census: Option<Census>,
    warm: Option<Position>,
    cold: Option<Position>,
    /// The peer that `resume` has excused.
    absent: Option<usize>,
    pub memory: Memory,
}

/// What has really become of a disk. Only the operator and the limits on faults know.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Memory {
    #[default]
    True,
    Old,
    Emptied,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Census {
    awaited: [bool; REPLICAS],
    best: Position,
    whole_count: u8,
    joined_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Restart(usize),
    RestartEmpty(usize),
    /// The disk goes back to when its log had this length.
    RestartOld(usize, usize),
    HearAnswer {
        id: usize,
        peer: usize,
    },
    HearMarker {
        id: usize,
        leader: usize,
    },
    Copy {
        id: usize,
        peer: usize,
        length: usize,
    },
    Join(usize),
    Bootstrap,
    Resume {
        absent: usize,
    },
}

pub fn actions() -> impl Iterator<Item = Action> {
    let of_one = |id| {
        let pairs = (0..REPLICAS).filter(move |&peer| peer != id).flat_map(move |peer| {
            let copies = (1..=Bounds::ENTRIES_MAX).map(move |length| Action::Copy { id, peer, length });
            copies.chain([Action::HearAnswer { id, peer }, Action::HearMarker { id, leader: peer }])
        });
        let own = [Action::Restart, Action::RestartEmpty, Action::Join].map(|it| it(id));
        let old = (0..=Bounds::ENTRIES_MAX).map(move |length| Action::RestartOld(id, length));
        pairs.chain(own).chain(old).chain([Action::Resume { absent: id }])
    };
    (0..REPLICAS).flat_map(of_one).chain([Action::Bootstrap])
}

/// `None` if the action is not possible in this state.
pub fn act(state: &mut State, action: Action, check: &Check) -> Option<()> {
    let has = |flaw| check.flaw == Some(flaw);
    match action {
        Action::Restart(id) => restart(state, id, Memory::True, check)?,
        Action::RestartEmpty(id) => {
            restart(state, id, Memory::Emptied, check)?;
            let replica = &mut state.replicas[id];
            (replica.is_whole, replica.term, replica.log) =
                (has(Flaw::EmptyDisksCount), 0, Default::default());
        }
        Action::RestartOld(id, length) => {
            restart(state, id, Memory::Old, check)?;
            let replica = &mut state.replicas[id];
            (length <= replica.log.len()).then_some(())?;
            replica.log.truncate(length);
            replica.term = replica.last().0;
        }
        Action::HearAnswer { id, peer } => {
            let [own, peer_replica] = state.replicas.get_disjoint_mut([id, peer]).ok()?;
            own.term = own.term.max(peer_replica.term);
            let last = own.last();
            let recovery = recovery_of(own).filter(|it| it.warm.is_none_or(|target| last < target))?;
            let awaited = std::array::from_fn(|peer| peer != id && Some(peer) != recovery.absent);
            recovery.census.get_or_insert(Census { awaited, ..Census::default() });
            hear_answer(recovery, peer, peer_replica)?;
        }
        Action::HearMarker { id, leader } => {
            let [own, leader] = state.replicas.get_disjoint_mut([id, leader]).ok()?;
            let Role::Leader(leadership) = leader.role else { return None };
            let index = if has(Flaw::UncommittedMarker) { leader.last().1 } else { leadership.committed };
            let entry = leader.log.get(usize::from(index).checked_sub(1)?)?;
            (index > leadership.length_at_start[id] && entry.term == leader.term).then_some(())?;
            own.term = own.term.max(leader.term);
            prove(recovery_of(own)?, (leader.term, index));
        }
        Action::Copy { id, peer, length } => {
            let [own, source] = state.replicas.get_disjoint_mut([id, peer]).ok()?;
            let target = recovery_of(own).and_then(|it| it.warm.or(it.cold))?;
            (own.last() < target && source.last() >= target).then_some(())?;
            own.term = own.term.max(source.last().0);
            own.copy(source.log.get(..length)?);
        }
        Action::Join(id) => {
            let is_cleared = !check.has_witnesses || state.replicas[id].log.starts_with(&state.committed);
            let own = &mut state.replicas[id];
            let Recovery { warm, cold, .. } = *recovery_of(own)?;
            (own.last() >= warm.or(cold.filter(|_| own.is_whole && is_cleared))?).then_some(())?;
            (own.is_whole, own.role) =
                (true, Role::Follower { has_voted: !has(Flaw::VotesInTheTermOfJoining) });
            // States that differ only in what no longer matters are made equal.
            for replica in state.replicas.iter_mut().filter(|_| check.doubled != Some(id)) {
                if let Role::Leader(leadership) = &mut replica.role {
                    leadership.length_at_start[id] = 0;
                }
            }
        }
        Action::Bootstrap => {
            let is_blank = state.replicas.iter().all(|replica| replica.term == 0);
            (is_blank && check.has_witnesses && state.committed.is_empty()).then_some(())?;
            state.replicas.iter_mut().for_each(|replica| replica.is_whole = true);
        }
        Action::Resume { absent } => {
            for (_, replica) in state.replicas.iter_mut().enumerate().filter(|&(id, _)| id != absent) {
                replica.is_whole.then_some(())?;
                let Some(recovery) = recovery_of(replica) else { continue };
                (recovery.memory != Memory::Old || has(Flaw::ResumesOldDisks)).then_some(())?;
                (recovery.absent, recovery.census) = (Some(absent), None);
            }
        }
    }
    Some(())
}

pub fn is_in_census(replica: &Replica) -> bool {
    matches!(replica.role, Role::Recovering(Recovery { census: Some(_), .. }))
}

fn recovery_of(replica: &mut Replica) -> Option<&mut Recovery> {
    if let Role::Recovering(recovery) = &mut replica.role { Some(recovery) } else { None }
}

fn restart(state: &mut State, id: usize, memory: Memory, check: &Check) -> Option<()> {
    let memory_of = |replica: &Replica| match replica.role {
        Role::Recovering(recovery) => recovery.memory,
        _ => Memory::True,
    };
    let mut others =
        (0..REPLICAS).filter(|&other| other != id).map(|other| memory_of(&state.replicas[other]));
    let is_allowed = match check.forgetting {
        _ if memory == Memory::True => true,
        Forgetting::OneAtATime => others.all(|other| other == Memory::True),
        Forgetting::AnyEmpty => memory == Memory::Emptied,
        Forgetting::Any => true,
    };
    (is_allowed && state.restarts < check.bounds.restarts).then_some(())?;
    state.restarts += 1;
    let memory = if memory == Memory::True { memory_of(&state.replicas[id]) } else { memory };
    state.replicas[id].role = Role::Recovering(Recovery { memory, ..Recovery::default() });
    for replica in state.replicas.iter_mut().chain(state.lives.aside_mut()) {
        match &mut replica.role {
            Role::Leader(leadership) => leadership.length_at_start[id] = replica.log.len() as u8,
            Role::Recovering(recovery) => {
                recovery.census.take_if(|census| census.awaited[id]);
            }
            _ => {}
        }
    }
    Some(())
}

fn hear_answer(recovery: &mut Recovery, peer: usize, answer: &Replica) -> Option<()> {
    let census = recovery.census.as_mut().filter(|census| census.awaited[peer])?;
    census.awaited[peer] = false;
    census.best = census.best.max(answer.last());
    census.whole_count += u8::from(answer.is_whole);
    census.joined_count += u8::from(answer.has_joined());
    if let Some(census) = recovery.census.take_if(|census| !census.awaited.contains(&true)) {
        if usize::from(census.joined_count) >= QUORUM && recovery.absent.is_none() {
            prove(recovery, census.best);
        }
        recovery.cold =
            (usize::from(census.whole_count) + 1 >= QUORUM && recovery.warm.is_none()).then_some(census.best);
    }
    Some(())
}

fn prove(recovery: &mut Recovery, target: Position) {
    recovery.warm = Some(recovery.warm.map_or(target, |earlier| earlier.min(target)));
    recovery.cold = None;
}
