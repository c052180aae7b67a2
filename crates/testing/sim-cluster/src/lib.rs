//! The whole cluster under faults, in one thread, where one seed replays a failure.
//!
//! Every role runs its real code on a simulated network, disk and clock. The seed draws a `scenario` (the size
//! and settings of the `cluster`), what the `clients` do, and the faults that the `nemesis` injects. A `run` then
//! lets the cluster heal, and the history checker holds what the clients saw against the promises. Meanwhile the
//! `fork_detector` watches every message for two nodes that disagree about the past. See docs/internals/testing.md.
//!
//! [`partial_failures`] runs the same cluster through every single cut of the network, and times its answers.

mod clients;
mod clock_faults;
mod cluster;
mod export;
mod fault_model;
mod fault_scripts;
mod faulty_disk;
mod fork_detector;
mod gateway_host;
mod history;
mod ids;
mod mirrors;
mod nemesis;
pub mod partial_failures;
mod reading;
mod run;
mod scenario;
mod store_mistakes;
mod stream;

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Mutex, mpsc},
    thread,
};

use keelhaul_history_checker::{Incident, Violation};
use keelhaul_protocol::{NodeId, Report};

pub use self::run::Mistake;

/// The source of every choice.
type SeededRng = rand_chacha::ChaCha8Rng;

/// How often each thing of note happened, by name.
pub type Coverage = BTreeMap<String, u64>;

/// Why a seed failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// A check failed.
    #[error(transparent)]
    Violation(#[from] Violation),
    /// A node found one of its own invariants broken.
    #[error("a panic: {0}")]
    Panic(String),
}

/// What came of one seed. The same seed always gives the same.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Outcome {
    /// The seed.
    pub seed: u64,
    /// The cluster and its traffic, in words.
    pub scenario: String,
    /// The faults that were injected.
    pub incidents: Vec<Incident>,
    /// What happened.
    pub coverage: Coverage,
    /// What each node that was up said of itself at the end.
    pub reports: Vec<(NodeId, Report)>,
    /// A number that two runs share only if they went alike.
    pub fingerprint: u128,
    /// What went wrong, if anything did.
    pub failure: Option<Failure>,
}

/// From this seed on, the venue runs at feature level 2. A range of its own leaves every lower seed the run that it was.
pub const FIRST_LEVEL_2_SEED: u64 = 2_000_000_000;
/// From this one on it has clerks too.
pub const FIRST_CLERK_SEED: u64 = 2_500_000_000;
/// Up to the mixed seeds, each range that runs at level 2 runs at level 4 from this far in.
pub const LEVEL_4_OFFSET: u64 = 250_000_000;
/// From this seed up to those of level 2, it has mirrors, and certificates take the place of some bodies or all.
pub const FIRST_MIRROR_SEED: u64 = 1_500_000_000;

/// From this seed on, a few calls to any rule are slow enough to be struck, and faults come during objections. The odd
/// ones run at feature level 2.
pub const FIRST_STRIKE_SEED: u64 = 3_000_000_000;
/// From this one on they have clerks as well.
pub const FIRST_STRUCK_CLERK_SEED: u64 = 3_500_000_000;
/// From this one on, level 2, clerks and strikes meet mirrors, resizing and damaged ends of logs.
pub const FIRST_MIXED_SEED: u64 = 4_000_000_000;
/// From this one on they do so with every role's default settings, and slots of 12 s.
pub const FIRST_DEFAULTS_SEED: u64 = 4_500_000_000;

/// Runs one seed. Its thread is named after it, so that even a panic that aborts says which it was.
pub fn simulate(seed: u64) -> Outcome {
    let thread = thread::Builder::new().name(format!("seed {seed}")).spawn(move || run::run(seed));
    thread.expect("the process can start a thread").join().expect("a run catches its panics")
}

/// Runs seeds on `jobs` threads, and shows each outcome to `watch` until that returns false.
pub fn simulate_all(seeds: Range<u64>, jobs: usize, mut watch: impl FnMut(Outcome) -> bool) {
    let seeds = Mutex::new(seeds);
    let next = || seeds.lock().expect("taking a seed cannot panic").next();
    thread::scope(|scope| {
        let (sender, outcomes) = mpsc::sync_channel(jobs);
        for sender in vec![sender; jobs] {
            scope.spawn(move || {
                std::iter::from_fn(next).try_for_each(|seed| sender.send(simulate(seed)).ok())
            });
        }
        outcomes.into_iter().all(&mut watch);
    });
}

/// Adds to one of the coverage counts.
pub fn count(coverage: &mut Coverage, name: impl ToString, times: u64) {
    *coverage.entry(name.to_string()).or_default() += times;
}
