//! A workload's endless traffic.
//!
//! Lanes take the places of the whole traffic in turn. Each draws its own movements, but all draw the same
//! price changes at the same places: every lane follows them all, and submits those that fall on its places.

use std::sync::Arc;

use keelhaul_clearing::{AccountId, Amount, AssetId, BrokerId, Movement, Operation, Price, Transaction};
use rand::{Rng, SeedableRng, distr::weighted::WeightedIndex};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Geometric, LogNormal};

use crate::{
    Name,
    arrivals::{Arrival, Arrivals},
    market::{CASH, FIRST_CLIENT, FIRST_SECURITY, Market},
    national::{Depository, Focus},
    setup::by_venue,
};

/// One of `count` equal parts of the traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lane {
    /// Which it is, from 0.
    pub index: u32,
    /// How many there are.
    pub count: u32,
}

impl Lane {
    /// All of the traffic.
    pub const WHOLE: Self = Self { index: 0, count: 1 };
}

/// In the order of [`Params::mix`](crate::Params::mix).
const KINDS: [fn(&mut Traffic, AccountId) -> Transaction; 8] = [
    Traffic::trade_with_market_maker,
    Traffic::trade_between_clients,
    Traffic::cash_transfer,
    Traffic::bond_transfer,
    Traffic::subscription,
    Traffic::redemption,
    Traffic::sweep,
    Traffic::switch,
];

/// The one of [`KINDS`] that the venue submits.
const VENUES_KIND: usize = 1;
/// Once accounts have been opened, one cash transfer in this many pays into them.
const TRANSFERS_PER_NEWCOMER: u32 = 50;

/// An iterator that never ends.
pub struct Traffic {
    market: Arc<Market>,
    random: ChaCha8Rng,
    /// The next transaction's place in the whole traffic.
    place: u64,
    lanes: u64,
    mix: WeightedIndex<f64>,
    cash: LogNormal<f64>,
    lots: LogNormal<f64>,
    marks: Marks,
    chain: Option<Chain>,
    arrivals: Arrivals,
    /// Who submits the latest basket.
    basket_by: BrokerId,
    depository: Option<Box<Depository>>,
}

/// A run of sweeps under way.
struct Chain {
    start: AccountId,
    holder: AccountId,
    sweeps_left: u32,
}

impl Iterator for Traffic {
    type Item = Transaction;

    fn next(&mut self) -> Option<Transaction> {
        let mut transaction = self.draw();
        if let Some(register) = &self.market.register {
            register.ids.apply(&mut transaction.operation);
        }
        Some(transaction)
    }
}

impl Traffic {
    fn draw(&mut self) -> Transaction {
        if let Some(depository) = &mut self.depository {
            self.arrivals.administration.extend(depository.administration(&self.market, self.place));
        }
        let arrival = self.arrivals.next(&self.market);
        if self.market.params.name == Name::Chain {
            return self.link();
        }
        let in_basket = match arrival {
            Arrival::Administration(transaction) => return transaction,
            Arrival::Single => false,
            Arrival::InBasket { is_first } => {
                if is_first {
                    self.basket_by = self.any_submitter();
                }
                true
            }
        };
        let change = self.marks.advance_to(self.place, &self.market);
        self.place += self.lanes;
        let transaction = match change {
            Some(change) => by_venue(change),
            None if in_basket => self.basket_member(),
            None if let Some(sequel) = self.depository.as_mut().and_then(|it| it.sequel(self.place)) => {
                return sequel;
            }
            None => self.of_phase().unwrap_or_else(|| {
                let client = self.market.client(&mut self.random);
                KINDS[self.random.sample(&self.mix)](self, client)
            }),
        };
        match &mut self.depository {
            Some(depository) => depository.replace(&self.market, self.place, transaction),
            None => transaction,
        }
    }

    /// Perhaps one of the transactions that mark the phase. Its client is drawn evenly, as all deal in one direction.
    fn of_phase(&mut self) -> Option<Transaction> {
        let (register, params) = (self.market.register.as_ref()?, &self.market.params);
        if !self.random.random_bool(params.national.phase_percent / 100.0) {
            return None;
        }
        let account = register.any_active(&mut self.random);
        let (sender, movement) = match register.focus(params, self.place) {
            Focus::Bond { dealer, bond } => (account, self.trade(account, dealer, bond)),
            Focus::Fund(asset) => {
                (account, Movement::Subscribe { account, asset, cash_amount: self.cash_amount() })
            }
            Focus::Payer(from) => {
                let to = AccountId(self.random.random_range(1..=params.accounts));
                (from, Movement::Transfer { from, to, asset: CASH, amount: self.cash_amount() })
            }
        };
        Some(self.by_carrier(sender, movement))
    }

    pub(crate) fn new(market: Arc<Market>, lane: Lane, seed: u64) -> Self {
        // The set-up draws from stream 0.
        let stream = |number: u64| {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            random.set_stream(number);
            random
        };
        let params = &market.params;
        let log_normal = |median: f64, sigma| LogNormal::new(median.ln(), sigma).expect("sigma was checked");
        Self {
            random: stream(2 + u64::from(lane.index)),
            place: lane.index.into(),
            lanes: lane.count.into(),
            mix: WeightedIndex::new(params.mix()).expect("the mix was checked"),
            cash: log_normal(params.cash_median, params.cash_sigma),
            lots: log_normal(params.lots_median, params.lots_sigma),
            marks: Marks::new(&market, stream(1)),
            chain: None,
            arrivals: Arrivals::new(&market, lane, seed, stream((1 << 32) + u64::from(lane.index))),
            basket_by: BrokerId::VENUE,
            depository: (params.name == Name::Depository).then(|| {
                Box::new(Depository::new(&market, lane, seed, stream((2 << 32) + u64::from(lane.index))))
            }),
            market,
        }
    }

    /// When the latest transaction is due, as the number of transactions that all lanes together have sent by then
    /// on average. It never decreases, and the members of a basket share one.
    pub fn position(&self) -> f64 {
        self.arrivals.position
    }

    /// Each is drawn as often as it submits, so that baskets leave the brokers' sizes and the mix as they are.
    fn any_submitter(&mut self) -> BrokerId {
        match self.random.sample(&self.mix) {
            VENUES_KIND => BrokerId::VENUE,
            _ => self.market.carrier(self.market.client(&mut self.random)),
        }
    }

    /// A broker's basket is spread evenly over its clients.
    fn basket_member(&mut self) -> Transaction {
        if self.basket_by == BrokerId::VENUE {
            let seller = self.market.client(&mut self.random);
            return self.trade_between_clients(seller);
        }
        let client = self.market.client_of(self.basket_by, &mut self.random);
        loop {
            let kind = self.random.sample(&self.mix);
            if kind != VENUES_KIND {
                return KINDS[kind](self, client);
            }
        }
    }

    fn trade_with_market_maker(&mut self, client: AccountId) -> Transaction {
        if self.market.params.name == Name::Flat {
            return self.trade_between_clients(client);
        }
        let (bond, dealer) = (self.bond_of(client), self.market.dealer_for(client, &mut self.random));
        let (buyer, seller) = if self.random.random() { (client, dealer) } else { (dealer, client) };
        let trade = self.trade(buyer, seller, bond);
        self.by_carrier(client, trade)
    }

    fn trade_between_clients(&mut self, seller: AccountId) -> Transaction {
        let (buyer, mut bond) = (self.other_than(seller), self.bond_of(seller));
        if Some(bond) == self.market.private_bond {
            bond = self.market.portfolio(seller, &mut self.random).bonds[1];
        }
        by_venue(Operation::Move(self.trade(buyer, seller, bond)))
    }

    fn cash_transfer(&mut self, from: AccountId) -> Transaction {
        let (mut to, amount) = (self.other_than(from), self.cash_amount());
        if !self.arrivals.newcomers.is_empty() && self.random.random_ratio(1, TRANSFERS_PER_NEWCOMER) {
            to = AccountId(self.random.random_range(self.arrivals.newcomers.clone()));
        }
        self.by_carrier(from, Movement::Transfer { from, to, asset: CASH, amount })
    }

    fn bond_transfer(&mut self, from: AccountId) -> Transaction {
        let (to, asset, amount) = (self.other_than(from), self.bond_of(from), self.quantity());
        self.by_carrier(from, Movement::Transfer { from, to, asset, amount })
    }

    fn subscription(&mut self, account: AccountId) -> Transaction {
        let (asset, cash_amount) =
            (self.market.portfolio(account, &mut self.random).fund, self.cash_amount());
        self.by_carrier(account, Movement::Subscribe { account, asset, cash_amount })
    }

    fn redemption(&mut self, account: AccountId) -> Transaction {
        let (asset, units) = (self.market.portfolio(account, &mut self.random).fund, self.quantity());
        self.by_carrier(account, Movement::Redeem { account, asset, units })
    }

    fn sweep(&mut self, from: AccountId) -> Transaction {
        let params = &self.market.params;
        let keep = Amount(if self.market.is_omnibus(from) { params.house_holding } else { params.issued });
        let to = self.other_than(from);
        self.by_carrier(from, Movement::Sweep { from, to, asset: CASH, keep })
    }

    fn switch(&mut self, client: AccountId) -> Transaction {
        let (bonds, sold) = (
            self.market.portfolio(client, &mut self.random).bonds,
            usize::from(self.random.random::<bool>()),
        );
        let (by, dealer) = match self.market.params.name {
            Name::Flat => (BrokerId::VENUE, self.neighbour(client)),
            _ => (self.market.carrier(client), self.market.dealer_for(client, &mut self.random)),
        };
        let count = match self.market.shape.group_max {
            2 => 2,
            most => self.random.random_range(2..=most),
        };
        let trades = (0..count).map(|member| match member % 2 {
            0 => self.trade(dealer, client, bonds[sold]),
            _ => self.trade(client, dealer, bonds[1 - sold]),
        });
        Transaction { by, operation: Operation::Atomic(trades.collect()) }
    }

    /// The next sweep of `chain`. A run ends where it began, so that balances stay as they were issued. The
    /// venue submits it, as only one stream can keep transactions in order.
    fn link(&mut self) -> Transaction {
        let mut keep = self.market.params.issued;
        let Chain { start, holder: from, sweeps_left } = self.chain.take().unwrap_or_else(|| {
            keep = keep.saturating_sub(self.cash_amount().0);
            let start = self.any_client_but([]);
            Chain { start, holder: start, sweeps_left: self.market.params.chain_length }
        });
        let to = if sweeps_left == 1 { start } else { self.any_client_but([start, from]) };
        self.chain = (sweeps_left > 1).then_some(Chain { start, holder: to, sweeps_left: sweeps_left - 1 });
        by_venue(Operation::Move(Movement::Sweep { from, to, asset: CASH, keep: Amount(keep) }))
    }

    fn by_carrier(&self, account: AccountId, movement: Movement) -> Transaction {
        Transaction { by: self.market.carrier(account), operation: Operation::Move(movement) }
    }

    fn trade(&mut self, buyer: AccountId, seller: AccountId, asset: AssetId) -> Movement {
        let (tick, ticks) = (i64::from(self.market.params.tick), i64::from(self.market.params.ticks));
        let price = moved(*self.marks.of(asset), tick * self.random.random_range(-ticks..ticks));
        Movement::Trade { buyer, seller, asset, quantity: self.quantity(), price }
    }

    fn other_than(&mut self, client: AccountId) -> AccountId {
        loop {
            let other = self.market.client(&mut self.random);
            if other != client {
                return other;
            }
        }
    }

    fn any_client_but<const N: usize>(&mut self, taken: [AccountId; N]) -> AccountId {
        loop {
            let client = AccountId(self.random.random_range(FIRST_CLIENT..=self.market.params.accounts));
            if !taken.contains(&client) {
                return client;
            }
        }
    }

    /// Another client that was issued the same bonds, if the next one was.
    fn neighbour(&self, client: AccountId) -> AccountId {
        let params = &self.market.params;
        let ends_run = client.0.is_multiple_of(params.run_accounts()) || client.0 == params.accounts;
        AccountId(if ends_run { client.0 - 1 } else { client.0 + 1 })
    }

    fn bond_of(&mut self, client: AccountId) -> AssetId {
        self.market.bond_of(client, &mut self.random)
    }

    fn cash_amount(&mut self) -> Amount {
        let drawn = (self.random.sample(self.cash) as u64).clamp(1, Amount::MAX.0 - 100);
        let rounded = self.random.random_bool(self.market.params.rounded_percent / 100.0);
        Amount(if rounded { ((drawn + 50) / 100).max(1) * 100 } else { drawn })
    }

    fn quantity(&mut self) -> Amount {
        let lots = (self.random.sample(self.lots) as u64).saturating_add(1);
        Amount(lots.saturating_mul(self.market.params.lot.into())).min(Amount::MAX)
    }
}

fn moved(price: Price, step: i64) -> Price {
    Price(price.0.saturating_add_signed(step).max(1))
}

/// Every security's mark, as the price changes so far have left it.
struct Marks {
    prices: Vec<Price>,
    random: ChaCha8Rng,
    gap: Geometric,
    next_change: u64,
}

impl Marks {
    fn new(market: &Market, mut random: ChaCha8Rng) -> Self {
        let gap = Geometric::new(market.params.set_price_percent / 100.0).expect("the share was checked");
        let prices = market.securities.iter().map(|security| security.price).collect();
        Self { prices, next_change: random.sample(gap), random, gap }
    }

    fn of(&mut self, asset: AssetId) -> &mut Price {
        &mut self.prices[(asset.0 - FIRST_SECURITY) as usize]
    }

    /// Follows the changes up to `place`, and returns the one that falls exactly there.
    fn advance_to(&mut self, place: u64, market: &Market) -> Option<Operation> {
        while self.next_change <= place {
            // A bond is drawn as for a trade, so that it changes as often as it is traded.
            let asset = market.bond_of(market.client(&mut self.random), &mut self.random);
            let step_max = i64::from(market.params.price_step);
            let price = moved(*self.of(asset), self.random.random_range(-step_max..=step_max));
            *self.of(asset) = price;
            let falls_here = self.next_change == place;
            self.next_change = (self.next_change + 1).saturating_add(self.random.sample(self.gap));
            if falls_here {
                return Some(Operation::SetPrice { asset, price });
            }
        }
        None
    }
}
