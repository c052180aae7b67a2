//! Finding the shortest chain or ring in which each whole instruction covers what those before it lack.
//!
//! The [greedy search](super::gridlock) never takes back a cut. So larger instructions that cannot settle can hide one from it.

use std::collections::VecDeque;

use foldhash::HashSet;
use keelhaul_clearing::SETTLE_ITEMS_MAX;

use super::{
    gridlock::Lessons,
    queue::{Age, Queue},
};
use crate::facts::{Cell, Facts};

/// To copy and check so many balances or members takes one step.
const ITEMS_PER_STEP: usize = 64;

#[derive(Clone, Default)]
struct Chain {
    members: Vec<Age>,
    /// Those that do not cancel out.
    nets: Vec<(Cell, i128)>,
}

impl Chain {
    fn with(mut self, age: Age, queue: &Queue) -> Self {
        self.members.push(age);
        for &(cell, net) in &queue.parked[&age].nets {
            match self.nets.iter_mut().find(|it| it.0 == cell) {
                Some((_, sum)) => *sum += i128::from(net),
                None => self.nets.push((cell, net.into())),
            }
        }
        self.nets.retain(|&(_, sum)| sum != 0);
        self
    }
}

/// It takes and gives the same as [`Search::run`](super::gridlock::Search::run).
pub(super) fn search(
    seed: Age,
    steps_max: usize,
    queue: &Queue,
    facts: &Facts,
    lessons: &Lessons,
) -> (Vec<(Age, u64)>, usize) {
    let mut seen = HashSet::from_iter(lessons.barred.iter().copied().chain([seed]));
    let (mut chains, mut steps) = (VecDeque::from([Chain::default().with(seed, queue)]), 0);
    while let Some(chain) = chains.pop_front() {
        let debits = chain.nets.iter().filter(|&&(_, net)| net < 0);
        let mut lacks =
            debits.map(|&(cell, net)| (cell, -net - facts.available(cell) + lessons.margin(cell)));
        let Some((cell, lack)) = lacks.rfind(|&(_, lack)| lack > 0) else {
            return (
                chain.members.iter().rev().map(|age| (*age, queue.parked[age].quantity)).collect(),
                steps,
            );
        };
        for &(_, age) in queue.suppliers.range((cell, Age::MIN)..=(cell, Age::MAX)) {
            if steps >= steps_max || chain.members.len() == SETTLE_ITEMS_MAX {
                break;
            }
            steps += 1;
            let covers =
                queue.parked[&age].nets.iter().any(|&(its, net)| its == cell && i128::from(net) >= lack);
            if covers && seen.insert(age) {
                steps += (chain.nets.len() + chain.members.len()) / ITEMS_PER_STEP;
                chains.push_back(chain.clone().with(age, queue));
            }
        }
    }
    (Vec::new(), steps)
}
