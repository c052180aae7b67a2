//! Settling a part of one instruction alone. What a rule allows or charges need not be in proportion, so each part is tried.

use keelhaul_clearing::{AccountId, RuleId};
use keelhaul_protocol::clerical::Fact;

use super::{
    Instructions,
    queue::{Age, Entry},
    shortfalls,
};
use crate::{draft::Draft, facts::Facts};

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

    /// No more of it is funded, whatever its rule says.
    pub fn ceiling(&self, facts: &Facts) -> u64 {
        let cost = if self.pays_its_buyer(facts) { 0 } else { self.instruction().deal.cash_amount.0 };
        self.most_funded(cost, 0, facts)
    }
}

impl Instructions {
    /// Settles the largest part that it finds of a parked instruction. If there is none, it watches what stood in their way.
    pub(super) fn settle_part(&mut self, age: Age, draft: &mut Draft, facts: &mut Facts) {
        let entry = &self.queue.entries[&age];
        let (id, deal, least) = (entry.id, entry.instruction().deal, entry.least());
        let Some(record) = facts.asset(deal.asset).filter(|_| least < deal.quantity.0) else { return };
        let Some(cash) = record.listing.security.as_ref().map(|it| it.cash) else { return };
        let (ceiling, priced) = (entry.ceiling(facts), entry.most_funded(deal.cash_amount.0, 0, facts));
        let [ceiling, priced] = [ceiling, priced].map(|it| it.min(deal.quantity.0 - 1));

        let nets = &self.queue.parked[&age].nets;
        let net_cost =
            nets.iter().find(|it| it.0 == (id.buyer, cash)).map_or(0, |it| it.1.min(0).unsigned_abs());
        let round_lots = (1..=priced.max(1).ilog10()).map(|power| priced - priced % 10_u64.pow(power));
        // What a buyer gets back of the whole may be in proportion, or flat.
        let flat = entry.most_funded(deal.cash_amount.0, deal.cash_amount.0.saturating_sub(net_cost), facts);
        let mut guesses = vec![ceiling, flat, entry.most_funded(net_cost, 0, facts), priced, least];
        guesses.extend(round_lots.filter(|_| record.rule != RuleId::NONE));
        guesses.retain(|it| (least..=ceiling).contains(it));
        guesses.sort_unstable();
        guesses.dedup();
        if guesses.is_empty() && !nets.is_empty() {
            return;
        }

        let balances = [(id.seller, deal.asset), (id.seller, cash), (id.buyer, cash)];
        let mut read = Vec::from(balances.map(|(account, asset)| Fact::Balance(account, asset)));
        let mut works = |quantity| {
            let (_, trial) = self.trial(&[(age, quantity)], facts);
            read.extend(&trial.read);
            trial.result.is_ok_and(|nets| shortfalls(&nets, facts).next().is_none())
        };
        let found = guesses.iter().rposition(|&it| works(it)).map(|place| {
            let (mut good, mut bad) = (guesses[place], *guesses.get(place + 1).unwrap_or(&ceiling));
            while good + 1 < bad {
                let middle = good.midpoint(bad);
                *if works(middle) { &mut good } else { &mut bad } = middle;
            }
            [(age, good)]
        });

        if read.iter().any(|&fact| !facts.knows(fact)) {
            self.wanted.extend(read.into_iter().filter(|&fact| !facts.knows(fact)));
            self.await_facts(age);
        } else if let Some(chosen) = found {
            if let Some((items, trial)) = self.try_out(age, &chosen, facts) {
                self.commit(&chosen, items, trial, draft, facts);
            }
        } else {
            self.queue.watch(age, read);
        }
    }
}
