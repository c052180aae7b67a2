//! Keeps a younger instruction from taking what an older one could use.
//!
//! Instructions are not always tried in order of age. So the order is enforced in one place, just before anything settles.

use std::collections::BTreeSet;

use foldhash::HashMap;
use keelhaul_clearing::{Amount, RuleId};

use super::queue::{Age, Entry, Queue};
use crate::facts::{Cell, Facts};

/// So many older ones are woken at once. A larger crowd of denied ones keeps its turns among the doubtful.
const WOKEN_MAX: usize = 32;
/// It gives way to denied ones only so often, and as often to those that were postponed during its wait.
/// Otherwise a rule that reads a busy balance, or a stream of backdated instructions, could keep it waiting for ever.
const YIELDS_MAX: u8 = 8;
/// No cash is enough for a sale whose rule has no `charge_max`. So only a few of an account's claim their charges.
const CHARGES_MAX: i128 = WOKEN_MAX as i128 * Amount::MAX.0 as i128;

/// The most that some instructions may take from each balance.
#[derive(Default)]
pub(super) struct Demands {
    amounts: HashMap<Age, Vec<(Cell, u64)>>,
    by_balance: BTreeSet<(Cell, Age)>,
    totals: HashMap<Cell, i128>,
    /// They are numbered from 1 as they come.
    numbers: HashMap<Age, u64>,
    count: u64,
}

impl Demands {
    pub fn insert(&mut self, age: Age, entry: &Entry, facts: &Facts) {
        self.count += 1;
        let number = self.numbers.get(&age).copied().unwrap_or(self.count);
        self.remove(age);
        let (id, deal) = (entry.id, entry.instruction().deal);
        let Some(record) = facts.asset(deal.asset) else { return };
        let Some(terms) = &record.listing.security else { return };
        let claims_charge = record.rule != RuleId::NONE
            && self.totals.get(&(id.seller, terms.cash)).is_none_or(|&total| total < CHARGES_MAX);
        let mut amounts = vec![
            ((id.seller, deal.asset), deal.quantity.0),
            ((id.buyer, terms.cash), deal.cash_amount.0),
            (
                (id.seller, terms.cash),
                entry.claim(facts) + if claims_charge { record.charge_max.0 } else { 0 },
            ),
        ];
        amounts.retain(|&(_, amount)| amount > 0);
        for &(cell, amount) in &amounts {
            self.by_balance.insert((cell, age));
            *self.totals.entry(cell).or_default() += i128::from(amount);
        }
        self.amounts.insert(age, amounts);
        self.numbers.insert(age, number);
    }

    pub fn remove(&mut self, age: Age) {
        self.numbers.remove(&age);
        for (cell, amount) in self.amounts.remove(&age).unwrap_or_default() {
            self.by_balance.remove(&(cell, age));
            let left = self.totals.remove(&cell).expect("it was counted") - i128::from(amount);
            self.totals.extend((left > 0).then_some((cell, left)));
        }
    }

    pub fn ages(&self) -> impl Iterator<Item = &Age> {
        self.amounts.keys()
    }

    pub fn contains(&self, age: Age) -> bool {
        self.amounts.contains_key(&age)
    }

    fn before(&self, cell: Cell, age: Age) -> impl DoubleEndedIterator<Item = Age> {
        self.by_balance.range((cell, Age::MIN)..(cell, age)).map(|it| it.1)
    }

    fn of_others(&self, cell: Cell, age: Age) -> i128 {
        let own = self.amounts.get(&age).into_iter().flatten().filter(|it| it.0 == cell);
        self.totals.get(&cell).unwrap_or(&0) - own.map(|it| i128::from(it.1)).sum::<i128>()
    }
}

/// A place in the circle of the doubtful: the lap, and the next to be tried in it.
pub(super) type Turn = (u64, Age);

/// How an instruction has given way since it was last tried to the end.
#[derive(Default)]
pub(super) struct Yields {
    count: u8,
    awaited: Option<Turn>,
    /// It waits for the postponed ones up to this number, which it has raised so often.
    horizon: u64,
    raises: u8,
}

impl Queue {
    /// Says whether `seed` must let older ones be tried before these nets settle. If so, it becomes ready when they have been.
    pub fn gives_way(&mut self, seed: Age, nets: &[(Cell, i64)], facts: &Facts) -> bool {
        let debits = || nets.iter().filter(|&&(_, net)| net < 0);
        let funded = debits().flat_map(|&(cell, _)| self.funded_debtors_before(cell, seed, WOKEN_MAX, facts));
        let funded = Vec::from_iter(funded.take(WOKEN_MAX));
        let is_scarce = |&&(cell, net): &&(Cell, i64)| {
            let demands =
                [&self.postponed, &self.denied, &self.sent_in_part].map(|it| it.of_others(cell, seed));
            facts.available(cell) + i128::from(net) < demands.iter().sum()
        };
        let scarce = Vec::from_iter(debits().filter(is_scarce).map(|it| it.0));

        if !funded.is_empty() {
            self.let_pass(funded, seed);
        } else if let Some(older) =
            scarce.iter().filter_map(|&cell| self.last_untried(cell, seed, facts)).max()
        {
            self.wait_behind(older, seed);
        } else if !self.yields_to_denied(seed, &scarce) {
            return false;
        }
        self.postpone(seed, facts);
        true
    }

    fn wait_behind(&mut self, older: Age, seed: Age) {
        if self.deferred.contains(&older) && !self.is_awaited(older) {
            self.awaited.push_back(older);
        }
        self.behind.insert((older, seed));
        let yields = &mut self.entries.get_mut(&seed).expect("it is being tried").yields;
        if yields.raises < YIELDS_MAX && self.postponed.numbers.get(&older) > Some(&yields.horizon) {
            (yields.horizon, yields.raises) = (self.postponed.count, yields.raises + 1);
        }
    }

    fn is_awaited(&self, age: Age) -> bool {
        self.behind.range((age, Age::MIN)..=(age, Age::MAX)).next().is_some()
    }

    pub fn defer(&mut self, age: Age, facts: &Facts) {
        if self.deferred.insert(age) && self.is_awaited(age) {
            self.awaited.push_back(age);
        }
        self.postpone(age, facts);
    }

    /// The deferred one that may be tried ahead of its turn, so that those behind it need not wait for its asset's backlog.
    pub fn next_awaited(&mut self) -> Option<Age> {
        while self.awaited.pop_front_if(|age| !self.deferred.contains(age)).is_some() {}
        self.awaited.front().copied()
    }

    fn let_pass(&mut self, older: Vec<Age>, seed: Age) {
        older.into_iter().for_each(|age| self.wake(age));
        self.ready.insert(seed);
    }

    /// The youngest older one that was postponed, or of which more may settle once its part has.
    fn last_untried(&self, cell: Cell, seed: Age, facts: &Facts) -> Option<Age> {
        let may_go_on = |age: &Age| self.entries[age].ceiling(facts) > 0;
        let Yields { horizon, raises, .. } = self.entries[&seed].yields;
        let counts = |age: &Age| raises < YIELDS_MAX || self.postponed.numbers[age] <= horizon;
        let postponed = self.postponed.before(cell, seed).rfind(counts);
        postponed.or_else(|| self.sent_in_part.before(cell, seed).rfind(may_go_on))
    }

    fn yields_to_denied(&mut self, seed: Age, scarce: &[Cell]) -> bool {
        let older = scarce.iter().flat_map(|&cell| self.denied.before(cell, seed));
        let older = Vec::from_iter(older.take(WOKEN_MAX + 1));
        let last_before =
            |end| scarce.iter().filter_map(|&cell| self.denied.before(cell, end).next_back()).max();
        let Some(youngest) = last_before(seed) else { return false };
        let (lap, next) = self.turn;
        let last_turn = last_before(next.min(seed)).map_or((lap, youngest), |passed| (lap + 1, passed));

        let yields = &mut self.entries.get_mut(&seed).expect("it is being tried").yields;
        if older.len() > WOKEN_MAX {
            let turn = *yields.awaited.get_or_insert(last_turn);
            self.behind_crowds.extend((turn >= self.turn).then_some((turn, seed)));
            return turn >= self.turn;
        } else if yields.count == YIELDS_MAX {
            return false;
        }
        yields.count += 1;
        self.let_pass(older, seed);
        true
    }

    /// Keeps what it may need from younger ones, until it is [concluded](Self::conclude).
    pub fn postpone(&mut self, age: Age, facts: &Facts) {
        self.postponed.insert(age, &self.entries[&age], facts);
    }

    /// Takes in that it has been tried to the end, or is gone. Those behind it become ready.
    pub fn conclude(&mut self, age: Age) {
        self.postponed.remove(age);
        self.sent_in_part.remove(age);
        self.entries.entry(age).and_modify(|entry| (entry.yields, entry.part_search) = Default::default());
        let behind = Vec::from_iter(self.behind.extract_if((age, Age::MIN)..=(age, Age::MAX), |_| true));
        behind.into_iter().for_each(|(_, younger)| self.wake(younger));
    }

    /// Wakes those whose crowd has had its turns.
    pub fn end_waits_for_crowds(&mut self) {
        if self.doubtful.is_empty() {
            self.turn = (self.turn.0 + 2, Age::MIN);
        }
        while let Some(&(_, age)) = self.behind_crowds.first().filter(|it| it.0 < self.turn) {
            self.behind_crowds.pop_first();
            self.wake(age);
        }
    }
}
