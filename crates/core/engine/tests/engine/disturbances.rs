//! All that a resolver may do to its book between two steps, at random.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use keelhaul_clearing::{AccountId, AssetId, BrokerId, Seq, Transaction, View, Write};
use keelhaul_engine::{Book, Engine, Waiting};
use keelhaul_state::{Serial, State};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::swarm::pick;

type Partitions = Vec<(u16, Vec<Write>)>;

fn partitions(state: &State) -> impl Iterator<Item = (u16, Vec<Write>)> {
    state.shard().partitions().map(|partition| (partition, state.partition_writes(partition).collect()))
}

pub struct Disturbances<'a> {
    log: &'a [Transaction],
    random: SmallRng,
    batch_size: Option<usize>,
    /// The book is split once more than this waits, and until an eighth as much does.
    waiting_min: usize,
    /// How often each kind comes.
    odds: [f64; 6],
    /// It follows the engine, and has executed so many.
    serial: (Serial, usize),
    /// What each visit should see, and what it has seen.
    visits: Vec<(Partitions, Arc<Mutex<Partitions>>)>,
}

impl<'a> Disturbances<'a> {
    pub fn new(log: &'a [Transaction], seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let may_split = pick(&mut random, &[true, true, true, true, false]);
        let batch_size = may_split.then_some(pick(&mut random, &[1, 2, 3, 8, 40]));
        let waiting_min = pick(&mut random, &[0, 10, 300]);
        let mut odds = [(); _].map(|()| pick(&mut random, &[0.0, 0.0, 0.01, 0.1]));
        odds[1] = pick(&mut random, &[0.0, 0.0, 0.05, 0.5, 1.0]);
        Self { log, random, batch_size, waiting_min, odds, serial: (Serial::new(), 0), visits: Vec::new() }
    }

    fn comes(&mut self, kind: usize) -> bool {
        self.random.random_bool(self.odds[kind])
    }

    /// Says what waits. That may be a lie, as after a strike, so that the runners plan the wrong transactions.
    /// Returns how many transactions the step may be offered: a long one would soon ask for the true ones.
    pub fn before_step(&mut self, engine: &mut Engine, book: &mut Book, done: usize) -> usize {
        let end = self.log.len().min(done + pick(&mut self.random, &[30, 200, 700, 6000, 6000, 6000]));
        // The lie may begin in the middle of a batch.
        let (shift, true_count) = (if self.comes(1) { 1000 } else { 0 }, pick(&mut self.random, &[0, 0, 5]));
        let told = |place: usize| {
            self.log[(place + if place < done + true_count { 0 } else { shift }) % self.log.len()].clone()
        };
        let mut waiting = Waiting::after(Seq(done as u64));
        waiting.push((done..end).map(told).collect());
        let least = if book.is_split() { self.waiting_min / 8 } else { self.waiting_min };
        engine.batch_size = self.batch_size.filter(|_| end - done > least);
        engine.expect(book, &waiting, Seq(u64::MAX));
        let time = Duration::from_micros(self.random.random_range(0..2000));
        if self.comes(2) && !engine.workers.are_simulated() {
            book.visit(move |_| std::thread::sleep(time));
        }
        if self.comes(0) && !engine.workers.are_simulated() {
            engine.workers.scheduler().push(move || std::thread::sleep(time));
        }
        if shift > 0 { 12 } else { usize::MAX }
    }

    /// Follows a step that began after `before` transactions and ended after `done`. Returns how many it has left done.
    pub fn after_step(
        &mut self,
        engine: &mut Engine,
        book: &mut Book,
        before: usize,
        mut done: usize,
    ) -> usize {
        let kept = self.random.random_range(before..=done);
        if self.comes(3) && engine.can_undo_from(Seq(kept as u64 + 1)) {
            engine.undo(book, done - kept);
            done = kept;
        }
        let (is_visited, is_borrowed) = (self.comes(4), self.comes(5));
        let (serial, followed) = &mut self.serial;
        serial.execute_all(&self.log[std::mem::replace(followed, done)..done]);
        let exact = serial.state();
        for (account, _) in self.log[before..done].iter().flat_map(Transaction::named_accounts).take(4) {
            assert_eq!(facts(book, account), facts(exact, account), "{account:?} after {done}");
        }
        if is_visited {
            let seen = Arc::new(Mutex::new(Vec::new()));
            self.visits.push((partitions(exact).collect(), seen.clone()));
            book.visit(move |state| seen.lock().unwrap().extend(partitions(state)));
        }
        if is_borrowed {
            assert!(book.whole().writes().eq(exact.writes()), "the whole differs after {done}");
        }
        done
    }

    /// Checks the visits, once the book has been drained.
    pub fn finish(self) {
        for (expected, seen) in self.visits {
            assert!(*seen.lock().unwrap() == expected, "a visit saw another moment than its own");
        }
    }
}

fn facts(view: &dyn View, account: AccountId) -> impl PartialEq + std::fmt::Debug + use<> {
    let balances = [0, 1, 2].map(|asset| view.balance(account, AssetId(asset)));
    (view.account(account), view.authorized(account), view.authority(account, BrokerId(1)), balances)
}
