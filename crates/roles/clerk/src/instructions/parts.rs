//! Settling a part of one instruction alone. What a rule allows or charges need not be in proportion, so each part is tried.

use std::collections::BTreeSet;

use keelhaul_clearing::{AccountId, RuleId, WHOLE_BPS};
use keelhaul_protocol::clerical::Fact;

use super::{
    Instructions, TURN_STEPS,
    queue::{Age, Entry, Queue},
    shortfalls,
};
use crate::{draft::Draft, facts::Facts, probe::Trial};

/// A search pauses after so many steps, and ends the turn.
const SLICE_STEPS: usize = TURN_STEPS / 4;

impl Entry {
    /// The most of it that the seller can deliver, and the buyer pay for if the whole has this `cost`, and any part this `refund`.
    pub fn most_funded(&self, cost: u64, refund: u64, facts: &Facts) -> u64 {
        let deal = self.instruction().deal;
        let Some(terms) = facts.asset(deal.asset).and_then(|it| it.listing.security.as_ref()) else {
            return 0;
        };
        let cash = facts.available((self.id.buyer, terms.cash)) + i128::from(refund);
        let paid = (cash * i128::from(deal.quantity.0)).checked_div(cost.into()).unwrap_or(i128::MAX);
        paid.min(facts.available((self.id.seller, deal.asset))).min(deal.quantity.0.into()) as u64
    }

    /// Whether its buyer gets the charge or the fee, and so may need less than the price.
    pub fn pays_its_buyer(&self, facts: &Facts) -> bool {
        let terms = facts.asset(self.instruction().deal.asset).and_then(|it| it.listing.security.as_ref());
        self.id.buyer == AccountId::FEES || terms.is_some_and(|it| it.issuer == self.id.buyer)
    }

    /// What its buyer pays for the whole, less the claim.
    fn price(&self, facts: &Facts) -> u64 {
        self.instruction().deal.cash_amount.0.saturating_sub(self.claim(facts))
    }

    /// The most of it whose claim the seller can pay, if that and the fee are more than it gets.
    fn most_claimable(&self, facts: &Facts) -> Option<u64> {
        let deal = self.instruction().deal;
        let terms = facts.asset(deal.asset)?.listing.security.as_ref()?;
        let proceeds =
            i128::from(deal.cash_amount.0) * i128::from(WHOLE_BPS - terms.fee_bps) / i128::from(WHOLE_BPS);
        let cost = Some(i128::from(self.claim(facts)) - proceeds).filter(|&cost| cost > 0)?;
        (facts.available((self.id.seller, terms.cash)) * i128::from(deal.quantity.0) / cost).try_into().ok()
    }

    /// No more of it is funded, whatever its rule says.
    pub fn ceiling(&self, facts: &Facts) -> u64 {
        self.most_funded(if self.pays_its_buyer(facts) { 0 } else { self.price(facts) }, 0, facts)
    }

    /// The balance that must grow first, if its [ceiling](Self::ceiling) is below the least that may settle.
    pub fn lacking(&self, facts: &Facts) -> Option<Fact> {
        let asset = self.instruction().deal.asset;
        if facts.available((self.id.seller, asset)) < self.least().into() {
            return Some(Fact::Balance(self.id.seller, asset));
        }
        Some(Fact::Balance(self.id.buyer, facts.asset(asset)?.listing.security.as_ref()?.cash))
    }
}

/// Tries its guesses from the largest down, and raises the first that works by bisection.
pub(super) struct PartSearch {
    guesses: Vec<u64>,
    good: Option<u64>,
    bad: u64,
    balances: [Fact; 3],
    read: BTreeSet<Fact>,
    /// Whether facts may have changed since it began. It goes on even so, or a busy balance would never let it end.
    is_stale: bool,
}

impl PartSearch {
    fn next(&self) -> Option<u64> {
        match self.good {
            Some(good) => (good + 1 < self.bad).then(|| good.midpoint(self.bad)),
            None => self.guesses.last().copied(),
        }
    }

    fn record(&mut self, quantity: u64, works: bool) {
        self.guesses.pop();
        if works {
            self.good = Some(quantity);
        } else {
            self.bad = quantity;
        }
    }
}

impl Instructions {
    fn begin_part_search(&self, age: Age, facts: &Facts) -> Option<Box<PartSearch>> {
        let entry = &self.queue.entries[&age];
        let (id, deal, least) = (entry.id, entry.instruction().deal, entry.least());
        let record = facts.asset(deal.asset).filter(|_| least < deal.quantity.0)?;
        let cash = record.listing.security.as_ref()?.cash;
        let price = entry.price(facts);
        let (ceiling, priced) = (entry.ceiling(facts), entry.most_funded(price, 0, facts));
        let [ceiling, priced] = [ceiling, priced].map(|it| it.min(deal.quantity.0 - 1));

        let nets = &self.queue.parked[&age].nets;
        let net_cost =
            nets.iter().find(|it| it.0 == (id.buyer, cash)).map_or(0, |it| it.1.min(0).unsigned_abs());
        let round_lots = (1..=priced.max(1).ilog10()).map(|power| priced - priced % 10_u64.pow(power));
        // What a buyer gets back of the whole may be in proportion, or flat.
        let flat = entry.most_funded(price, price.saturating_sub(net_cost), facts);
        let mut guesses = vec![ceiling, flat, entry.most_funded(net_cost, 0, facts), priced, least];
        guesses.extend(entry.most_claimable(facts));
        guesses.extend(round_lots.filter(|_| record.rule != RuleId::NONE));
        // Rounded coupons can make the smallest part or the largest too dear, and the rule may deny the other.
        if record.rule != RuleId::NONE && entry.claim(facts) > 0 {
            let top = priced.min(entry.most_claimable(facts).unwrap_or(priced));
            let steps = (0..top.max(1).ilog2() + 1).map(|power| 1 << power);
            guesses.extend(steps.flat_map(|step| [least + step, top.saturating_sub(step)]));
        }
        guesses.retain(|it| (least..=ceiling).contains(it));
        guesses.sort_unstable();
        guesses.dedup();
        if guesses.is_empty() && !nets.is_empty() {
            return None;
        }

        let balances = [(id.seller, deal.asset), (id.seller, cash), (id.buyer, cash)]
            .map(|(account, asset)| Fact::Balance(account, asset));
        let read = balances.into();
        Some(Box::new(PartSearch { guesses, good: None, bad: ceiling, balances, read, is_stale: false }))
    }

    /// Settles the largest part that it finds of a parked instruction. If there is none, it watches what stood in their way.
    /// If its rule is costly, it does only some of that, and the instruction becomes ready for the rest.
    pub(super) fn settle_part(&mut self, age: Age, draft: &mut Draft, facts: &mut Facts) {
        let paused = self.queue.part_search(age).take();
        let mut has_paused = paused.is_some();
        if has_paused {
            self.queue.ready.remove(&age);
            self.queue.deferred.remove(&age);
        }
        let Some(mut search) = paused.or_else(|| self.begin_part_search(age, facts)) else { return };
        let end = self.steps + SLICE_STEPS;
        self.await_unknown(age, &search.balances, facts);
        while !self.is_set_aside
            && let Some(quantity) = search.next()
        {
            if self.steps >= end {
                self.queue.postpone(age, facts);
                self.queue.ready.insert(age);
                (has_paused, self.is_set_aside, self.steps) = (true, true, self.steps.max(TURN_STEPS));
                break;
            }
            let (_, trial) = self.trial(&[(age, quantity)], facts);
            if !self.await_unknown(age, &trial.read, facts) {
                search.record(quantity, works(&trial, facts));
                search.read.extend(trial.read);
            }
        }
        if let Some(good) = search.good.filter(|_| !self.is_set_aside)
            && let Some((items, trial)) = self.try_out(age, &[(age, good)], facts)
        {
            if works(&trial, facts) {
                return self.commit(&[(age, good)], items, trial, draft, facts);
            }
            search.is_stale = true;
        }

        self.queue.watch(age, search.read.iter().copied());
        if self.is_set_aside {
            *self.queue.part_search(age) = has_paused.then_some(search);
        } else if search.is_stale {
            self.queue.doubtful.insert(age);
            self.queue.denied.insert(age, &self.queue.entries[&age], facts);
        }
    }

    /// Sets it aside if any of these is unknown, and says so.
    fn await_unknown(&mut self, age: Age, read: &[Fact], facts: &Facts) -> bool {
        let before = self.wanted.len();
        self.wanted.extend(read.iter().filter(|&&fact| !facts.knows(fact)));
        if self.wanted.len() > before {
            self.await_facts(age);
        }
        self.is_set_aside
    }
}

impl Queue {
    fn part_search(&mut self, age: Age) -> &mut Option<Box<PartSearch>> {
        &mut self.entries.get_mut(&age).expect("it is being tried").part_search
    }

    /// Whether it has come up only to go on with its search. If something else has woken it, that search is stale.
    pub fn only_resumes(&mut self, age: Age, was_ready: bool) -> bool {
        let is_undisturbed = was_ready && self.parked.get(&age).is_some_and(|it| it.is_patient);
        let Some(search) = self.part_search(age) else { return false };
        search.is_stale |= !is_undisturbed;
        is_undisturbed
    }
}

fn works(trial: &Trial, facts: &Facts) -> bool {
    trial.result.as_ref().is_ok_and(|nets| shortfalls(nets, facts).next().is_none())
}
