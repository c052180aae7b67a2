//! Checks that the replicated log never forks, in every state that three replicas can reach within some bounds.
//!
//!     cargo run --release --manifest-path tests/log-model/Cargo.toml [TERMS ENTRIES RESTARTS]
//!
//! `raft` has elections and commits, `recovery` has restarts, empty and old disks, `bootstrap` and `resume`, and
//! `lives` has two processes under one name. Each [`Check`] either must hold, or takes one protection away and must then fork, which shows that the bounds are wide
//! enough to matter. journal/checking-the-log-by-model.md says what the model leaves out.

mod lives;
mod raft;
mod recovery;

use std::process::ExitCode;

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::{
    lives::Lives,
    raft::{Log, REPLICAS, Replica, Role},
};

const SAFETY: &str = "no committed entry is replaced";
const PROGRESS: &str = "all take part again after every restart has been used";

#[derive(Clone, Copy, Debug)]
struct Bounds {
    terms: u8,
    entries: usize,
    restarts: u8,
}

impl Bounds {
    const ENTRIES_MAX: usize = 3;
}

/// Which disks may be old or empty together.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Forgetting {
    OneAtATime,
    AnyEmpty,
    Any,
}

/// A protection that is taken away.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    EmptyDisksCount,
    UncommittedMarker,
    VotesInTheTermOfJoining,
    ResumesOldDisks,
    OlderLivesCount,
    /// A replica knows only of the lives that have spoken to it.
    NoHearsay,
}

#[derive(Clone)]
struct Check {
    forgetting: Forgetting,
    /// Whether all that was committed reaches a witness at once. Without that, nobody runs `bootstrap` again.
    has_witnesses: bool,
    /// The replica of which a second process may start. The first leader is 0.
    doubled: Option<usize>,
    flaw: Option<Flaw>,
    bounds: Bounds,
    all_actions: Vec<Action>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    replicas: [Replica; REPLICAS],
    lives: Lives,
    /// The most that any leader has committed. It and the rest are the checker's, and no replica reads them.
    committed: Log,
    has_forked: bool,
    elections: u8,
    restarts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Raft(raft::Action),
    Recovery(recovery::Action),
    Lives(lives::Action),
}

impl Model for Check {
    type State = State;
    type Action = Action;

    /// A log that has just elected its first leader. Any later state of a new log is like one that follows this.
    fn init_states(&self) -> Vec<State> {
        let replica = |role| Replica { is_whole: true, term: 1, log: Log::new(), role };
        let (leader, follower) = (Role::Leader(Default::default()), Role::Follower { has_voted: true });
        let replicas = [leader, follower, follower].map(replica);
        vec![State {
            replicas,
            lives: Lives::default(),
            committed: Log::new(),
            has_forked: false,
            elections: 0,
            restarts: 0,
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend(&self.all_actions);
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        lives::admit(&mut state, action, self)?;
        match action {
            Action::Lives(action) => lives::act(&mut state, action, self),
            Action::Raft(action) => raft::act(&mut state, action, &self.bounds),
            Action::Recovery(action) => recovery::act(&mut state, action, self),
        }?;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SAFETY, |_, state| !state.has_forked),
            Property::<Self>::sometimes(PROGRESS, |check, state| {
                let have_joined = state.replicas.iter().all(Replica::has_joined);
                state.restarts == check.bounds.restarts && have_joined && !state.committed.is_empty()
            }),
        ]
    }
}

fn main() -> ExitCode {
    let numbers: Vec<u8> =
        std::env::args().skip(1).map(|it| it.parse().expect("a bound is a number")).collect();
    let [terms, entries, restarts] = numbers.try_into().unwrap_or([2, 1, 2]);
    let bounds = Bounds { terms, entries: Bounds::ENTRIES_MAX.min(entries.into()), restarts };
    let all_actions: Vec<_> = raft::actions()
        .map(Action::Raft)
        .chain(recovery::actions().map(Action::Recovery))
        .chain(lives::actions().map(Action::Lives))
        .collect();
    let mut outcome = ExitCode::SUCCESS;
    for (forgetting, has_witnesses, doubled, flaw, must_hold) in [
        (Forgetting::OneAtATime, false, None, None, true),
        (Forgetting::AnyEmpty, false, None, None, true),
        (Forgetting::Any, true, None, None, true),
        (Forgetting::Any, false, None, None, false),
        (Forgetting::AnyEmpty, false, None, Some(Flaw::EmptyDisksCount), false),
        (Forgetting::OneAtATime, false, None, Some(Flaw::UncommittedMarker), false),
        (Forgetting::OneAtATime, false, None, Some(Flaw::VotesInTheTermOfJoining), false),
        (Forgetting::Any, true, None, Some(Flaw::ResumesOldDisks), false),
        (Forgetting::OneAtATime, false, Some(0), Some(Flaw::OlderLivesCount), false),
        (Forgetting::OneAtATime, false, Some(0), Some(Flaw::NoHearsay), false),
        (Forgetting::OneAtATime, false, Some(0), None, true),
        (Forgetting::OneAtATime, false, Some(1), None, true),
    ] {
        let check =
            Check { forgetting, has_witnesses, doubled, flaw, bounds, all_actions: all_actions.clone() };
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        let checker =
            check.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        print!("{forgetting:?}, witnesses {has_witnesses}, doubled {doubled:?}, flaw {flaw:?}: ");
        let fork = checker.discovery(SAFETY).map(|path| path.into_actions());
        match &fork {
            None => println!("holds in all {} states", checker.unique_state_count()),
            Some(actions) if must_hold => println!("FORKS: {actions:?}"),
            Some(actions) => println!("forks, as it should, in {} steps", actions.len()),
        }
        if fork.is_none() != must_hold || (must_hold && checker.discovery(PROGRESS).is_none()) {
            println!("  That is not as it should be.");
            outcome = ExitCode::FAILURE;
        }
    }
    outcome
}
