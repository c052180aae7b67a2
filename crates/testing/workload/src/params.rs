//! Everything that shapes a workload. Each parameter is also a flag of the commands that make one.

use clap::{Parser, ValueEnum};

use crate::{DepositoryFlags, NationalFlags, Shape, ShapeFlags};

/// Which workload it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum Name {
    /// `market` on a country's register: scattered ids, a million assets, omnibus accounts and 3,000 brokers
    National,
    /// `national` at feature level 2: instructions, pledges, orders, coupons and fund cycles, which clerks complete
    Depository,
    /// `close` as brokers really send it: uneven brokers, Poisson arrivals, baskets and compiled rules
    Market,
    /// `market` with rules of 1,900,000 instructions on average
    MarketHeavy,
    /// A whole honest market, drawn from the seed
    Random,
    /// The market close: every bond has a rule of about 200,000 instructions a trade
    #[default]
    Close,
    /// `close` with rules ten times as costly
    Heavy,
    /// `close` with no rules
    Plain,
    /// `close` with no hot account
    Flat,
    /// Runs of sweeps, each moving what the one before brought
    Chain,
    /// `heavy`, and every rule depends on the market maker's exact cash balance
    Storm,
    /// `heavy`, and every rule depends on the market maker's exact balance in the bond traded
    StormGroups,
}

impl Name {
    /// Whether its bonds have the rules of rules/market/.
    pub(crate) fn is_market(self) -> bool {
        self.is_national() || matches!(self, Self::Market | Self::MarketHeavy | Self::Random)
    }

    /// Whether its book is a country's register.
    pub(crate) fn is_national(self) -> bool {
        matches!(self, Self::National | Self::Depository)
    }
}

/// A workload's parameters.
#[derive(Clone, Debug, Parser)]
#[command(about = None, long_about = None, next_help_heading = "Workload")]
pub struct Params {
    /// Which workload it is.
    #[arg(skip)]
    pub name: Name,
    /// How many accounts there are; in national, 200,000,000 unless given
    #[arg(long, default_value_t = 3_000_000)]
    #[arg(default_value_ifs(["name", "workload"].map(|flag| (flag, "national", "200000000"))))]
    #[arg(default_value_ifs(["name", "workload"].map(|flag| (flag, "depository", "200000000"))))]
    pub accounts: u32,
    /// The same seed gives the same transactions
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How many brokers carry the accounts [default: 200, or one for every 10 accounts if that is fewer; up to 3000 in national]
    #[arg(long)]
    pub brokers: Option<u16>,
    /// How many bonds there are [default: 2000, or one for every 5 accounts if that is fewer; up to 950000 in national]
    #[arg(long)]
    pub bonds: Option<u32>,
    /// How many funds there are [default: 200, or one for every 50 accounts if that is fewer; up to 50000 in national]
    #[arg(long)]
    pub funds: Option<u32>,
    /// How many accounts in a row are issued the same assets [default: 1000, 200 in national, or a tenth if that is fewer]
    #[arg(long)]
    pub run_accounts: Option<u32>,
    /// What each client is issued of each of its assets, and keeps in a sweep
    #[arg(long, default_value_t = 100_000_000)]
    pub issued: u64,
    /// What the market maker and the issuer hold of every asset
    #[arg(long, default_value_t = 1_000_000_000_000_000)]
    pub house_holding: u64,
    /// The least and the greatest coupon
    #[arg(long, value_delimiter = ',', default_value = "100,800")]
    pub coupon_bps: Vec<u16>,
    /// Coupons a year
    #[arg(long, default_value_t = 2)]
    pub frequency: u8,
    /// The least and the most years that a bond has to run
    #[arg(long, value_delimiter = ',', default_value = "2,30")]
    pub term_years: Vec<u32>,
    /// The lowest and the highest first price
    #[arg(long, value_delimiter = ',', default_value = "900000,1100000")]
    pub prices: Vec<u64>,
    /// How far from the mark a trade may be
    #[arg(long, default_value_t = 200)]
    pub band_bps: u16,
    /// The venue's fee [default: 1, or 0 in flat]
    #[arg(long)]
    pub fee_bps: Option<u16>,
    /// The rule's scenarios [default: 250, or 2500 in heavy and the storms]
    #[arg(long)]
    pub param: Option<u64>,
    /// The Zipf exponent of the assets' popularity
    #[arg(long, default_value_t = 1.0)]
    pub asset_skew: f64,
    /// The Zipf exponent of the clients' activity
    #[arg(long, default_value_t = 0.9)]
    pub client_skew: f64,
    /// The median cash amount
    #[arg(long, default_value_t = 250_000.0)]
    pub cash_median: f64,
    /// The sigma of the log-normal cash amounts
    #[arg(long, default_value_t = 1.5)]
    pub cash_sigma: f64,
    /// How many cash amounts are rounded to hundreds
    #[arg(long, default_value_t = 70.0)]
    pub rounded_percent: f64,
    /// Quantities are multiples of this
    #[arg(long, default_value_t = 100_000)]
    pub lot: u32,
    /// The median number of lots beyond the first
    #[arg(long, default_value_t = 5.0)]
    pub lots_median: f64,
    /// The sigma of the log-normal number of lots
    #[arg(long, default_value_t = 1.2)]
    pub lots_sigma: f64,
    /// Trade prices differ from the mark by multiples of this
    #[arg(long, default_value_t = 100)]
    pub tick: u16,
    /// The most ticks that a trade is below the mark; above, it is one fewer
    #[arg(long, default_value_t = 32)]
    pub ticks: u16,
    /// The largest step of a mark
    #[arg(long, default_value_t = 200)]
    pub price_step: u32,
    /// How many of the transactions set a price
    #[arg(long, default_value_t = 0.1)]
    pub set_price_percent: f64,
    /// The weights of the rest: trades with the market maker, trades between clients, cash transfers, bond
    /// transfers, subscriptions, redemptions, sweeps and switches [default: 30,15,40,5,6,2.4,1,0.5, with 16.2 last in national]
    #[arg(long, value_delimiter = ',')]
    pub mix: Option<Vec<f64>>,
    /// The sweeps in each run of chain
    #[arg(long, default_value_t = 500)]
    pub chain_length: u32,
    /// How the market departs from `close`.
    #[command(flatten)]
    pub shape: ShapeFlags,
    /// How `national` departs from `market`.
    #[command(flatten)]
    pub national: NationalFlags,
    /// How `depository` departs from `national`.
    #[command(flatten)]
    pub depository: DepositoryFlags,
}

/// A parameter that makes no sense.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("--{flag} must be {demand}")]
pub struct BadParams {
    flag: &'static str,
    demand: &'static str,
}

impl Params {
    /// A workload by its name, with every other parameter at its default.
    ///
    /// # Panics
    /// If there is none of that name.
    pub fn named(name: &str, accounts: u32, seed: u64) -> Self {
        let name = Name::from_str(name, false).expect("a workload's name");
        Self { name, accounts, seed, ..Self::parse_from([""]) }
    }

    /// Checks that these parameters give well-formed transactions.
    pub fn check(&self) -> Result<(), BadParams> {
        let within = |value: f64, max: f64| (0.0..=max).contains(&value);
        let is_national = self.name.is_national();
        let houses = if is_national { self.omnibus() } else { self.funds() };
        let supply = u128::from(self.issued) * u128::from(self.accounts)
            + u128::from(self.house_holding) * (u128::from(houses) + 2);
        let holdings_fit = self.issued > 0 && self.house_holding > 0 && supply <= i64::MAX as u128;
        let mix_adds_up =
            self.mix().iter().all(|&weight| within(weight, 1e9)) && self.mix().iter().sum::<f64>() > 0.0;
        let shape = Shape::of(self);
        let demands = [
            ("accounts", "from 10 to 1,000,000,000", (10..=1_000_000_000).contains(&self.accounts)),
            (
                "brokers",
                "from 1 to the number of accounts",
                (1..=self.accounts).contains(&shape.brokers.into()),
            ),
            ("bonds", "from 2 to 1,000,000", (2..=1_000_000).contains(&self.bonds())),
            ("funds", "from 1 to 1,000,000", (1..=1_000_000).contains(&self.funds())),
            ("run-accounts", "from 1 to 1,000", (1..=1000).contains(&self.run_accounts())),
            ("issued and --house-holding", "above 0, with every supply below 2^63", holdings_fit),
            ("coupon-bps", "LOW,HIGH within 0 to 10,000", is_range(&self.coupon_bps, 0, 10_000)),
            ("frequency", "1, 2, 4 or 12", [1, 2, 4, 12].contains(&self.frequency)),
            ("term-years", "LOW,HIGH within 1 to 170", is_range(&self.term_years, 1, 170)),
            ("prices", "LOW,HIGH within 1 to 10^15", is_range(&self.prices, 1, 10u64.pow(15))),
            ("band-bps and --fee-bps", "at most 10,000", self.band_bps.max(self.fee_bps()) <= 10_000),
            ("param", "below 2^63", self.param() <= i64::MAX as u64),
            (
                "asset-skew and --client-skew",
                "from 0 to 5",
                within(self.asset_skew, 5.0) && within(self.client_skew, 5.0),
            ),
            ("cash-median and --lots-median", "above 0", self.cash_median > 0.0 && self.lots_median > 0.0),
            (
                "cash-sigma and --lots-sigma",
                "from 0 to 10",
                within(self.cash_sigma, 10.0) && within(self.lots_sigma, 10.0),
            ),
            ("rounded-percent", "from 0 to 100", within(self.rounded_percent, 100.0)),
            ("set-price-percent", "from 0 to 100", within(self.set_price_percent, 100.0)),
            ("lot and --ticks", "above 0", self.lot > 0 && self.ticks > 0),
            ("mix", "8 weights, not all 0", self.mix().len() == 8 && mix_adds_up),
            ("chain-length", "at least 2", self.chain_length >= 2),
        ];
        demands
            .into_iter()
            .chain(shape.demands())
            .chain(self.depository.demands())
            .chain(is_national.then(|| self.national_demands()).into_iter().flatten())
            .try_for_each(|(flag, demand, met)| met.then_some(()).ok_or(BadParams { flag, demand }))
    }

    pub(crate) fn bonds(&self) -> u32 {
        let (each, most) = if self.name.is_national() { (3, 950_000) } else { (5, 2000) };
        self.bonds.unwrap_or((self.accounts / each).clamp(2, most))
    }

    pub(crate) fn funds(&self) -> u32 {
        self.funds
            .unwrap_or((self.accounts / 50).clamp(1, if self.name.is_national() { 50_000 } else { 200 }))
    }

    pub(crate) fn run_accounts(&self) -> u32 {
        self.run_accounts
            .unwrap_or((self.accounts / 10).clamp(1, if self.name.is_national() { 200 } else { 1000 }))
    }

    pub(crate) fn mix(&self) -> Vec<f64> {
        // The phases have no groups, and this makes those a tenth of all.
        let switches = if self.name.is_national() { 16.2 } else { 0.5 };
        self.mix.clone().unwrap_or(vec![30.0, 15.0, 40.0, 5.0, 6.0, 2.4, 1.0, switches])
    }

    pub(crate) fn fee_bps(&self) -> u16 {
        self.fee_bps.unwrap_or((self.name != Name::Flat).into())
    }

    /// The rule's parameter, given or usual.
    pub fn param(&self) -> u64 {
        let heavy = matches!(self.name, Name::Heavy | Name::Storm | Name::StormGroups);
        self.param.unwrap_or(if heavy { 2500 } else { 250 })
    }
}

pub(crate) fn is_range<T: Copy + Ord>(ends: &[T], least: T, greatest: T) -> bool {
    matches!(*ends, [low, high] if least <= low && low <= high && high <= greatest)
}
