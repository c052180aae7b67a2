//! Keeps a younger instruction from taking what an older one could use.
//!
//! Instructions are not always tried in order of age. So the order is enforced in one place, just before anything settles.

use std::collections::BTreeSet;

use foldhash::HashMap;
use keelhaul_clearing::{Amount, AssetId, RuleId};

use super::queue::{Age, Entry, Queue};
use crate::{
    facts::{Cell, Facts},
    probe::Trial,
};

/// So many older ones are woken at once. A larger crowd of denied ones keeps its turns among the doubtful.
const WOKEN_MAX: usize = 32;
/// It gives way to denied ones only so often, and as often to those that were postponed during its wait.
/// Otherwise a rule that reads a busy balance, or a stream of backdated instructions, could keep it waiting for ever.
const YIELDS_MAX: u8 = 8;
/// No cash is enough for a sale whose rule has no `charge_max`. So only a few of an account's claim their charges.
const CHARGES_MAX: i128 = WOKEN_MAX as i128 * Amount::MAX.0 as i128;

/// What two instructions may compete for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stake {
    Funds(Cell),
    /// Whatever an asset's rule allows, such as room under a cap. Only a call tells how much that is, so it is always scarce.
    Room(AssetId),
}

/// The most that some instructions may take of each stake.
#[derive(Default)]
pub(super) struct Demands {
    amounts: HashMap<Age, Vec<(Stake, u64)>>,
    by_stake: BTreeSet<(Stake, Age)>,
    totals: HashMap<Stake, i128>,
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
        let (has_rule, sellers_cash) = (record.rule != RuleId::NONE, Stake::Funds((id.seller, terms.cash)));
        let claims_charge =
            has_rule && self.totals.get(&sellers_cash).is_none_or(|&total| total < CHARGES_MAX);
        let mut amounts = vec![
            (Stake::Funds((id.seller, deal.asset)), deal.quantity.0),
            (Stake::Funds((id.buyer, terms.cash)), deal.cash_amount.0),
            (sellers_cash, entry.claim(facts) + if claims_charge { record.charge_max.0 } else { 0 }),
            (Stake::Room(deal.asset), has_rule.into()),
        ];
        amounts.retain(|&(_, amount)| amount > 0);
        for &(stake, amount) in &amounts {
            self.by_stake.insert((stake, age));
            *self.totals.entry(stake).or_default() += i128::from(amount);
        }
        self.amounts.insert(age, amounts);
        self.numbers.insert(age, number);
    }

    pub fn remove(&mut self, age: Age) {
        self.numbers.remove(&age);
        for (stake, amount) in self.amounts.remove(&age).unwrap_or_default() {
            self.by_stake.remove(&(stake, age));
            let left = self.totals.remove(&stake).expect("it was counted") - i128::from(amount);
            self.totals.extend((left > 0).then_some((stake, left)));
        }
    }

    pub fn ages(&self) -> impl Iterator<Item = &Age> {
        self.amounts.keys()
    }

    pub fn contains(&self, age: Age) -> bool {
        self.amounts.contains_key(&age)
    }

    fn before(&self, stake: Stake, age: Age) -> impl DoubleEndedIterator<Item = Age> {
        self.by_stake.range((stake, Age::MIN)..(stake, age)).map(|it| it.1)
    }

    fn of_others(&self, stake: Stake, age: Age) -> i128 {
        let own = self.amounts.get(&age).into_iter().flatten().filter(|it| it.0 == stake);
        self.totals.get(&stake).unwrap_or(&0) - own.map(|it| i128::from(it.1)).sum::<i128>()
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
    /// Says whether `seed` must let older ones be tried before this trial settles. If so, it becomes ready when they have been.
    pub fn gives_way(&mut self, seed: Age, trial: &Trial, facts: &Facts) -> bool {
        let Ok(nets) = &trial.result else { return false };
        let debits = || nets.iter().filter(|&&(_, net)| net < 0);
        let funded = debits().flat_map(|&(cell, _)| self.funded_debtors_before(cell, seed, WOKEN_MAX, facts));
        let rooms = if trial.changed_for_rules().next().is_some() { &trial.calls[..] } else { &[] };
        let in_rooms =
            rooms.iter().flat_map(|&asset| self.funded_in_asset_before(asset, seed, WOKEN_MAX, facts));
        let funded = Vec::from_iter(funded.chain(in_rooms).take(WOKEN_MAX));
        let is_scarce = |&&(cell, net): &&(Cell, i64)| {
            let demands = [&self.postponed, &self.denied, &self.sent_in_part]
                .map(|it| it.of_others(Stake::Funds(cell), seed));
            facts.available(cell) + i128::from(net) < demands.iter().sum()
        };
        let mut scarce = Vec::from_iter(debits().filter(is_scarce).map(|it| Stake::Funds(it.0)));
        scarce.extend(rooms.iter().map(|&asset| Stake::Room(asset)));
        scarce.sort_unstable();
        scarce.dedup();

        if !funded.is_empty() {
            self.let_pass(funded, seed);
        } else if let Some(older) =
            scarce.iter().filter_map(|&stake| self.last_untried(stake, seed, facts)).max()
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
    fn last_untried(&self, stake: Stake, seed: Age, facts: &Facts) -> Option<Age> {
        let may_go_on = |age: &Age| self.entries[age].ceiling(facts) > 0;
        let Yields { horizon, raises, .. } = self.entries[&seed].yields;
        let counts = |age: &Age| raises < YIELDS_MAX || self.postponed.numbers[age] <= horizon;
        let postponed = self.postponed.before(stake, seed).rfind(counts);
        postponed.or_else(|| self.sent_in_part.before(stake, seed).rfind(may_go_on))
    }

    fn yields_to_denied(&mut self, seed: Age, scarce: &[Stake]) -> bool {
        let older = scarce.iter().flat_map(|&stake| self.denied.before(stake, seed));
        let older = Vec::from_iter(older.take(WOKEN_MAX + 1));
        let last_before =
            |end| scarce.iter().filter_map(|&stake| self.denied.before(stake, end).next_back()).max();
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
