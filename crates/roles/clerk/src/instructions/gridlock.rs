//! Finding parked instructions that can settle together, though none can alone.
//!
//! The search begins with one instruction. While some balance is overdrawn, it adds an instruction that supplies that
//! balance. If there is none, it cuts one that draws on it: by the shortfall if that may settle in part, and otherwise
//! altogether. It chooses the cut that does least harm for the relief that it brings. Nothing is added twice,
//! so it ends, and with no balance overdrawn.

use std::ops::Bound::{Excluded, Included};

use foldhash::{HashMap, HashSet};
use keelhaul_clearing::SETTLE_ITEMS_MAX;

use super::queue::{Age, Parked, Queue};
use crate::facts::{Cell, Facts};

/// A ring that leaks would be cut a little in each round for ever.
const CUTS_MAX: u8 = 8;
/// So many of a balance's latest debtors are considered for a cut.
const CANDIDATES: usize = 16;

/// What earlier searches got wrong, as they know nothing of rules, and take a part's legs to be in proportion.
#[derive(Default)]
pub(super) struct Lessons {
    pub barred: Vec<Age>,
    pub indivisible: Vec<Age>,
    /// So much less of these balances can be used.
    pub margins: Vec<(Cell, i128)>,
}

impl Lessons {
    pub fn margin(&self, cell: Cell) -> i128 {
        self.margins.iter().filter(|it| it.0 == cell).map(|it| it.1).sum()
    }
}

struct Member<'a> {
    age: Age,
    parked: &'a Parked,
    quantity: u64,
    cuts: u8,
}

impl Member<'_> {
    /// The part of one of its nets that goes with its present quantity.
    fn share(&self, net: i64) -> i128 {
        match self.quantity {
            0 => 0,
            all if all == self.parked.quantity => net.into(),
            part => i128::from(net) * i128::from(part) / i128::from(self.parked.quantity),
        }
    }
}

/// Drops the members that `seed` can do without, and all if it was cut itself. They would settle ahead of their turn.
pub(super) fn keep_needed(
    chosen: &mut Vec<(Age, u64)>,
    seed: Age,
    queue: &Queue,
    facts: &Facts,
    lessons: &Lessons,
) {
    let mut suppliers = HashMap::<Cell, Vec<(Age, u64)>>::default();
    for &member in &*chosen {
        let supplied = queue.parked[&member.0].nets.iter().filter(|it| it.1 > 0);
        supplied.for_each(|&(cell, _)| suppliers.entry(cell).or_default().push(member));
    }
    let (mut needed, mut nets, mut drawn) =
        (HashSet::default(), HashMap::<Cell, i128>::default(), Vec::new());
    let mut next = chosen.iter().copied().find(|it| it.0 == seed);
    loop {
        if let Some((age, quantity)) = next.filter(|it| needed.insert(it.0)) {
            let member = Member { age, parked: &queue.parked[&age], quantity, cuts: 0 };
            for &(cell, net) in &member.parked.nets {
                *nets.entry(cell).or_default() += member.share(net);
                drawn.extend((net < 0).then_some(cell));
            }
        }
        let Some(&cell) = drawn.last() else { break };
        let is_overdrawn = facts.available(cell) - lessons.margin(cell) + nets[&cell] < 0;
        next = suppliers.get_mut(&cell).filter(|_| is_overdrawn).and_then(Vec::pop);
        drawn.pop_if(|_| next.is_none());
    }
    chosen.retain(|it| needed.contains(&it.0));
}

struct Position {
    slack: i128,
    /// Its suppliers up to this one have been looked at.
    cursor: Age,
    /// The members that draw on it, each with its net.
    debtors: Vec<(usize, i64)>,
}

pub(super) struct Search<'a> {
    queue: &'a Queue,
    facts: &'a Facts,
    lessons: &'a Lessons,
    members: Vec<Member<'a>>,
    /// How many of them have any quantity.
    size: usize,
    /// How many instructions it has looked at.
    steps: usize,
    seen: HashSet<Age>,
    positions: HashMap<Cell, Position>,
    overdrawn: Vec<Cell>,
}

impl<'a> Search<'a> {
    /// The instructions to settle, suppliers first, each with its quantity. And how many were looked at, which is about `steps_max` at most.
    pub fn run(
        seed: Age,
        steps_max: usize,
        queue: &'a Queue,
        facts: &'a Facts,
        lessons: &'a Lessons,
    ) -> (Vec<(Age, u64)>, usize) {
        let (members, positions, overdrawn) = Default::default();
        let seen = lessons.barred.iter().copied().collect();
        let mut search =
            Self { queue, facts, lessons, members, size: 0, steps: 1, seen, positions, overdrawn };
        search.add(seed);
        while let Some(&cell) = search.overdrawn.last() {
            let may_grow =
                search.steps < steps_max && search.size < SETTLE_ITEMS_MAX && search.members[0].quantity > 0;
            if search.positions[&cell].slack >= 0 {
                search.overdrawn.pop();
            } else if may_grow && let Some(supplier) = search.next_supplier(cell) {
                search.steps += 1;
                if !search.is_hopeless(supplier) {
                    search.add(supplier);
                }
            } else {
                search.cut_a_debtor(cell);
            }
        }
        let chosen = search.members.iter().rev().filter(|member| member.quantity > 0);
        (chosen.map(|member| (member.age, member.quantity)).collect(), search.steps)
    }

    fn position(&mut self, cell: Cell) -> &mut Position {
        self.positions.entry(cell).or_insert_with(|| {
            let margin = self.lessons.margin(cell);
            Position { slack: self.facts.available(cell) - margin, cursor: Age::MIN, debtors: Vec::new() }
        })
    }

    fn next_supplier(&mut self, cell: Cell) -> Option<Age> {
        let after = Excluded((cell, self.positions[&cell].cursor));
        let mut later = self.queue.suppliers.range((after, Included((cell, Age::MAX))));
        let &(_, age) = later.find(|(_, age)| !self.seen.contains(age))?;
        self.position(cell).cursor = age;
        Some(age)
    }

    /// Whether it lacks something that no instruction supplies. That is so of most, and quicker to see than to add and cut it.
    fn is_hopeless(&self, age: Age) -> bool {
        let Parked { nets, quantity, least, .. } = &self.queue.parked[&age];
        nets.iter().any(|&(cell, net)| {
            net < 0
                && self.facts.available(cell) * i128::from(*quantity) < -i128::from(net) * i128::from(*least)
                && self.queue.suppliers.range((cell, Age::MIN)..=(cell, Age::MAX)).next().is_none()
        })
    }

    fn add(&mut self, age: Age) {
        let (parked, place) = (&self.queue.parked[&age], self.members.len());
        self.seen.insert(age);
        self.members.push(Member { age, parked, quantity: 0, cuts: 0 });
        for &(cell, net) in parked.nets.iter().filter(|&&(_, net)| net < 0) {
            self.position(cell).debtors.push((place, net));
        }
        self.size += 1;
        self.set_quantity(place, parked.quantity);
    }

    /// The first member is cut only if no other draws on the balance.
    fn cut_a_debtor(&mut self, cell: Cell) {
        let debtors = &mut self.positions.get_mut(&cell).expect("it is overdrawn").debtors;
        debtors.retain(|&(place, _)| self.members[place].quantity > 0);
        let Position { slack, debtors, .. } = &self.positions[&cell];
        let candidates = debtors.iter().rev().filter(|&&(place, _)| place > 0 || debtors.len() == 1);
        let cuts = candidates.take(CANDIDATES).map(|&(place, net)| {
            let after = self.after_cut(&self.members[place], net, *slack);
            let relief =
                (after.share(net) - self.members[place].share(net)).min(-slack) as f64 / -(net as f64);
            (self.harm(&self.members[place], &after) / relief.max(f64::MIN_POSITIVE), place, after.quantity)
        });
        let Some((_, place, quantity)) = cuts.min_by(|one, other| one.0.total_cmp(&other.0)) else {
            // Only its margin is missing.
            self.overdrawn.pop();
            return;
        };
        self.members[place].cuts += 1;
        self.size -= usize::from(quantity == 0);
        self.set_quantity(place, quantity);
    }

    /// What would be left of a member that draws `net` on a balance with this slack.
    fn after_cut(&self, member: &Member<'a>, net: i64, slack: i128) -> Member<'a> {
        let is_divisible = member.parked.least < member.quantity
            && member.cuts < CUTS_MAX
            && !self.lessons.indivisible.contains(&member.age);
        let affordable = || {
            ((slack - member.share(net)).max(0) * i128::from(member.parked.quantity) / -i128::from(net))
                as u64
        };
        let quantity = is_divisible.then(affordable).filter(|&part| part >= member.parked.least).unwrap_or(0);
        Member { quantity, ..*member }
    }

    /// By how much a cut would overdraw the balances that a member supplies. Like relief, that is counted in parts of the
    /// member's own nets, so that no prices are needed.
    fn harm(&self, before: &Member, after: &Member) -> f64 {
        let supplied = before.parked.nets.iter().filter(|&&(_, net)| net > 0).map(|&(cell, net)| {
            let lost = before.share(net) - after.share(net);
            (lost - self.positions[&cell].slack.max(0)).max(0) as f64 / net as f64
        });
        supplied.sum()
    }

    fn set_quantity(&mut self, place: usize, quantity: u64) {
        let after = Member { quantity, ..self.members[place] };
        for &(cell, net) in &after.parked.nets {
            let change = after.share(net) - self.members[place].share(net);
            let position = self.position(cell);
            position.slack += change;
            if change < 0 && position.slack < 0 {
                self.overdrawn.push(cell);
            }
        }
        self.members[place] = after;
    }
}
