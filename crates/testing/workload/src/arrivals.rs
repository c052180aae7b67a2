//! When a lane's transactions arrive, and which of them arrive together.

use std::{collections::VecDeque, ops::Range};

use keelhaul_clearing::{AccountId, Operation, Transaction};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;

use crate::{
    Lane,
    market::{CASH, Market},
    market_rules,
    setup::{by_venue, issue},
};

/// How many accounts are opened at a time.
const OPENED_ACCOUNTS: u32 = 20;

/// What comes next.
pub(crate) enum Arrival {
    Single,
    /// One of a basket. The first one decides who submits them all.
    InBasket {
        is_first: bool,
    },
    Administration(Transaction),
}

/// A basket arrives at one instant, and so does an operation of the venue's with those that complete it.
pub(crate) struct Arrivals {
    random: ChaCha8Rng,
    lanes: u32,
    /// When the latest arrival came, in transactions of all lanes together.
    pub position: f64,
    /// The mean distance between arrivals, and the chance that one is a basket.
    gap: f64,
    basket_chance: f64,
    basket_left: u32,
    pub administration: VecDeque<Operation>,
    /// The accounts that this lane opened last, and where it will open the next.
    pub newcomers: Range<u32>,
    next_account: u32,
}

impl Arrivals {
    pub fn new(market: &Market, lane: Lane, seed: u64, random: ChaCha8Rng) -> Self {
        let shape = &market.shape;
        let in_baskets = shape.basket_percent / 100.0;
        let baskets = in_baskets / (f64::from(shape.basket[0] + shape.basket[1]) / 2.0);
        let arrivals = baskets + (1.0 - in_baskets);
        let gap = f64::from(lane.count) / arrivals;
        Self {
            random,
            lanes: lane.count,
            position: if shape.poisson { 0.0 } else { f64::from(lane.index) - gap },
            gap,
            basket_chance: baskets / arrivals,
            basket_left: 0,
            administration: VecDeque::new(),
            newcomers: 0..0,
            // Runs with other seeds may have used the same venue, so each takes its own million of accounts.
            next_account: market.params.accounts
                + 1
                + (seed % 997) as u32 * 1_000_000
                + lane.index * OPENED_ACCOUNTS,
        }
    }

    pub fn next(&mut self, market: &Market) -> Arrival {
        let shape = &market.shape;
        if self.basket_left > 0 {
            self.basket_left -= 1;
            return Arrival::InBasket { is_first: false };
        }
        if self.administration.is_empty() {
            self.position += self.gap * if shape.poisson { self.random.sample(Exp1) } else { 1.0 };
            if self.happens(self.basket_chance) {
                self.basket_left = self.random.random_range(shape.basket[0]..=shape.basket[1]) - 1;
                return Arrival::InBasket { is_first: true };
            }
            if self.happens(shape.opening_percent / 100.0) {
                self.open_accounts(market);
            } else if !market.terms.is_empty() && self.happens(shape.rule_change_percent / 100.0) {
                let bond = market.bond_of(market.client(&mut self.random), &mut self.random);
                self.administration.extend(market_rules::change(market, bond, &mut self.random));
            }
        }
        self.administration
            .pop_front()
            .map_or(Arrival::Single, |each| Arrival::Administration(by_venue(each)))
    }

    fn happens(&mut self, chance: f64) -> bool {
        chance > 0.0 && self.random.random_bool(chance)
    }

    fn open_accounts(&mut self, market: &Market) {
        let (first, count) = (AccountId(self.next_account), OPENED_ACCOUNTS);
        let broker = market.carrier(market.client(&mut self.random));
        self.administration.push_back(Operation::OpenAccounts { first, count, broker, class: 0 });
        self.administration.push_back(issue(CASH, first, count, market.params.issued));
        self.newcomers = first.0..first.0 + count;
        self.next_account += count * self.lanes;
    }
}
