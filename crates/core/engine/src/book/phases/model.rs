//! The phases under a model checker, which gives each job a thread and decides at every lock who goes on.
//! An order that is never carried out shows as a deadlock.

pub use shuttle::sync::MutexGuard;
use shuttle::{
    Config, Runner,
    scheduler::{PctScheduler, RandomScheduler},
    sync::mpsc::channel,
    thread,
};

use keelhaul_clearing::{Account, Amount, AssetId, View, Write};

use super::*;

pub struct Mutex<T>(shuttle::sync::Mutex<T>);

impl<T> Mutex<T> {
    pub fn new(value: T) -> Self {
        Self(shuttle::sync::Mutex::new(value))
    }

    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.0.lock().unwrap()
    }
}

/// They are in the first shard, the second and the last.
const ACCOUNTS: [AccountId; 3] = [AccountId(1), AccountId(16), AccountId(255)];
const CASH: AssetId = AssetId(1);
const VERSIONS: u64 = 3;

/// Each version sets all three balances to its number. This checks that a reader sees one version, and says which.
fn number(state: &State) -> u64 {
    let [first, others @ ..] = ACCOUNTS.map(|account| state.balance(account, CASH).0);
    thread::yield_now();
    assert_eq!(others, [first; 2]);
    first
}

fn scene() {
    let mut state = State::genesis(Shard::WHOLE);
    state.apply(&Write::Accounts { first: AccountId(1), count: 255, record: Account::default() });
    let (phases, (done, results)) = (Phases::new(state, 1, |job| drop(thread::spawn(job))), channel());
    for written in 1..=VERSIONS {
        let mut changes = Changes::default();
        ACCOUNTS
            .into_iter()
            .for_each(|account| changes.of(account).balances.push((account, CASH, Amount(written))));
        phases.write(changes);

        let (at_least, ran, visited) = (phases.version().since(Version::FIRST), done.clone(), done.clone());
        phases.run(move |loan| {
            let version = loan.version.since(Version::FIRST);
            assert!(version >= at_least && number(&loan) == u64::from(version));
            ran.send(()).unwrap();
        });
        if written != 1 {
            phases.visit(move |loan| {
                assert_eq!(number(&loan), written);
                visited.send(()).unwrap();
            });
        }
        let far = phases.read(ACCOUNTS[2], |state| state.balance(ACCOUNTS[2], CASH).0);
        assert!((at_least.into()..=written).contains(&far));
    }
    (1..2 * VERSIONS).for_each(|_| results.recv().unwrap());

    let (ended, last) = channel();
    phases.write(Changes::default());
    phases.run(move |loan| {
        assert_eq!(number(&loan), VERSIONS);
        done.send(()).unwrap();
    });
    phases.end(move |state| ended.send(state).unwrap());
    assert_eq!(number(&last.recv().unwrap()), VERSIONS);
    results.try_recv().unwrap();
}

#[test]
fn every_reader_sees_one_version_and_every_order_is_carried_out() {
    let mut config = Config::new();
    config.stack_size = 1 << 20;
    Runner::new(RandomScheduler::new_from_seed(1, 1_500), config.clone()).run(scene);
    Runner::new(PctScheduler::new_from_seed(1, 4, 1_500), config).run(scene);
}
