//! The venue that a workload's set-up builds and its traffic deals in.
//!
//! Asset 1 is cash, the bonds follow from 2, and the funds after them. Every account from 3 on is a *client*.

use std::ops::Range;

use keelhaul_clearing::{AccountId, AssetId, BrokerId, Coupon, Date, Price, Security};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    Name, Params, Shape,
    market_rules::{self, Terms},
    national::{self, Register},
    shuffle::Shuffle,
    zipf::Zipf,
};

/// 2027-01-04.
pub(crate) const TODAY: Date = Date(20_822);
pub(crate) const CASH: AssetId = AssetId(1);
pub(crate) const FIRST_SECURITY: u32 = 2;
pub(crate) const MARKET_MAKER: AccountId = AccountId(1);
pub(crate) const ISSUER: AccountId = AccountId(2);
pub(crate) const FIRST_CLIENT: u32 = 3;

/// What each account of one run is issued, besides cash.
#[derive(Clone, Copy)]
pub(crate) struct Portfolio {
    pub bonds: [AssetId; 2],
    pub fund: AssetId,
}

pub(crate) struct Market {
    pub params: Params,
    pub shape: Shape,
    /// From [`FIRST_SECURITY`] on.
    pub securities: Vec<Security>,
    /// One for each run of accounts.
    pub portfolios: Vec<Portfolio>,
    /// One for each bond, in the markets.
    pub terms: Vec<Terms>,
    /// A bond that only the largest broker's clients hold. It is the first of each one's two.
    pub private_bond: Option<AssetId>,
    /// Only `national` has one.
    pub register: Option<Register>,
    /// It is empty unless coupons fall due.
    pub calendar: national::Calendar,
    /// The last account of each broker.
    range_ends: Vec<u32>,
    clients: Shuffle,
    activity: Zipf,
}

impl Market {
    pub fn new(params: Params) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(params.seed);
        let clients = Shuffle::new(params.accounts - FIRST_CLIENT + 1, random);
        let activity = Zipf::new(clients.count, params.client_skew);
        let runs = params.accounts.div_ceil(params.run_accounts());
        let shape = Shape::of(&params);
        let range_ends = range_ends(params.accounts, &shape);
        let common_bonds = params.bonds() - u32::from(shape.private_rule && params.bonds() > 2);
        let private_bond = (common_bonds < params.bonds()).then_some(AssetId(FIRST_SECURITY + common_bonds));
        let register = (params.name.is_national()).then(|| Register::new(&params, shape.brokers, random));
        let traded = [common_bonds, params.funds()].map(|count| traded(&params, count));
        let mut portfolios: Vec<_> = (0..runs).map(|_| portfolio(&params, traded, random)).collect();
        for portfolio in &mut portfolios[..(range_ends[0] / params.run_accounts()) as usize] {
            portfolio.bonds[0] = private_bond.unwrap_or(portfolio.bonds[0]);
        }
        let (securities, terms, calendar) = Default::default();
        let mut market = Self {
            params,
            shape,
            securities,
            portfolios,
            terms,
            private_bond,
            register,
            calendar,
            range_ends,
            clients,
            activity,
        };
        let securities = market.params.bonds() + market.params.funds();
        market.securities = (0..securities).map(|index| market.security(index, random)).collect();
        if market.params.name.is_market() {
            market.terms = market_rules::draw_terms(&market, random);
        }
        if market.params.tracks_coupons() {
            market.calendar = national::calendar(&market);
        }
        market
    }

    fn security(&self, index: u32, random: &mut impl Rng) -> Security {
        let params = &self.params;
        let days = |years: u32| years * 1461 / 4;
        let rate_bps = random.random_range(params.coupon_bps[0]..=params.coupon_bps[1]);
        let days_to_run = random.random_range(days(params.term_years[0])..=days(params.term_years[1]));
        let coupon = Coupon::new(rate_bps, params.frequency, Date(TODAY.0 + days_to_run));
        // In `flat` each security has an issuer of its own, from among the least active clients.
        let own_issuer = self.client_of_rank(self.clients.count - 1 - index % self.clients.count);
        Security {
            cash: CASH,
            issuer: match &self.register {
                Some(register) => register.omnibus_account(index),
                None if params.name == Name::Flat => own_issuer,
                None => ISSUER,
            },
            price: Price(random.random_range(params.prices[0]..=params.prices[1])),
            band_bps: params.band_bps,
            fee_bps: params.fee_bps(),
            coupon: (index < params.bonds()).then_some(coupon),
        }
    }

    pub fn bonds(&self) -> impl Iterator<Item = (AssetId, &Security)> {
        (FIRST_SECURITY..).map(AssetId).zip(&self.securities[..self.params.bonds() as usize])
    }

    pub fn carrier(&self, account: AccountId) -> BrokerId {
        let of_client = || BrokerId(self.range_ends.partition_point(|&end| end < account.0) as u16 + 1);
        self.register
            .as_ref()
            .and_then(|register| register.omnibus_carrier(account))
            .unwrap_or_else(of_client)
    }

    /// One of the clients of a broker that trades, drawn evenly.
    pub fn client_of(&self, broker: BrokerId, random: &mut impl Rng) -> AccountId {
        let clients = self.clients_of(broker);
        match &self.register {
            None => AccountId(random.random_range(clients)),
            Some(register) => register.active_among(clients, random).unwrap_or(register.omnibus_of(broker)),
        }
    }

    /// Whom a client's broker may trade with.
    pub fn dealer_for(&self, client: AccountId, random: &mut impl Rng) -> AccountId {
        self.register
            .as_ref()
            .map_or(MARKET_MAKER, |register| register.dealer(self.carrier(client), client, random))
    }

    pub fn is_omnibus(&self, account: AccountId) -> bool {
        account.0 > self.params.accounts
    }

    pub fn clients_of(&self, broker: BrokerId) -> Range<u32> {
        let index = usize::from(broker.0) - 1;
        let before = index.checked_sub(1).map_or(0, |previous| self.range_ends[previous]);
        (before + 1).max(FIRST_CLIENT)..self.range_ends[index] + 1
    }

    /// One of the two bonds that a client was issued.
    pub fn bond_of(&self, client: AccountId, random: &mut impl Rng) -> AssetId {
        self.portfolio(client, random).bonds[usize::from(random.random::<bool>())]
    }

    /// What a client deals in. An omnibus account deals for any of the others.
    pub fn portfolio(&self, account: AccountId, random: &mut impl Rng) -> Portfolio {
        let register = self.register.as_ref().filter(|_| self.is_omnibus(account));
        let account = register.map_or(account, |register| register.any_active(random));
        self.portfolios[((account.0 - 1) / self.params.run_accounts()) as usize]
    }

    /// A client, drawn by how active it is.
    pub fn client(&self, random: &mut impl Rng) -> AccountId {
        match &self.register {
            Some(register) => register.client(random),
            None => self.client_of_rank(random.sample(self.activity).min(self.clients.count) - 1),
        }
    }

    fn client_of_rank(&self, rank: u32) -> AccountId {
        AccountId(FIRST_CLIENT + self.clients.at(rank))
    }
}

/// Every broker has one account, and the rest are dealt out by size.
fn range_ends(accounts: u32, shape: &Shape) -> Vec<u32> {
    let (brokers, size) = (u32::from(shape.brokers), |rank| f64::from(rank).powf(-shape.broker_skew));
    let (whole, mut so_far) = ((1..=brokers).map(size).sum::<f64>(), 0.0);
    let end = |rank| {
        so_far += size(rank);
        (rank + (so_far * f64::from(accounts - brokers) / whole).ceil() as u32).min(accounts)
    };
    (1..=brokers).map(end).collect()
}

/// How many of so many bonds, or funds, are traded. They are the first ones.
pub(crate) fn traded(params: &Params, count: u32) -> u32 {
    let percent = if params.name.is_national() { params.national.traded_percent } else { 100.0 };
    ((f64::from(count) * percent / 100.0) as u32).max(2).min(count)
}

fn portfolio(params: &Params, [bonds, funds]: [u32; 2], random: &mut impl Rng) -> Portfolio {
    let mut draw = |first: u32, count: u32| {
        AssetId(first + random.sample(Zipf::new(count, params.asset_skew)).min(count) - 1)
    };
    let fund = draw(FIRST_SECURITY + params.bonds(), funds);
    let first = draw(FIRST_SECURITY, bonds);
    loop {
        let second = draw(FIRST_SECURITY, bonds);
        if second != first {
            return Portfolio { bonds: [first, second], fund };
        }
    }
}
