//! The ways in which a real market departs from `close`: uneven brokers, uneven arrivals and compiled rules.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Name, Params, market_rules::INSTRUCTIONS};

/// The venue submits 15% itself, so a broker with this part of the accounts has half of all the traffic.
const LARGEST_BROKER_MAX: f64 = 0.58;

/// Flags that override what a workload's name, or for `random` its seed, would choose.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "The market (random draws whatever is not given)")]
pub struct ShapeFlags {
    /// The Zipf exponent of the brokers' sizes [default: 1.2 in the markets, 1.25 in national, and otherwise 0]
    #[arg(long)]
    pub broker_skew: Option<f64>,
    /// Whether arrivals are Poisson, and not evenly spaced [default: true in the markets]
    #[arg(long)]
    pub poisson: Option<bool>,
    /// How many of the transactions come in baskets [default: 5 in the markets]
    #[arg(long)]
    pub basket_percent: Option<f64>,
    /// The fewest and the most transactions in a basket [default: 20,500]
    #[arg(long, value_delimiter = ',')]
    pub basket: Option<Vec<u32>>,
    /// Each second ends with a burst of this many milliseconds [default: 0]
    #[arg(long)]
    pub burst_ms: Option<u32>,
    /// How many times as fast transactions come in a burst as between bursts [default: 2]
    #[arg(long)]
    pub burst_factor: Option<f64>,
    /// The most trades in a group [default: 2, or 4 in national]
    #[arg(long)]
    pub group_max: Option<u8>,
    /// The mean instructions of a call, in the markets [default: 200000, or 1900000 in market-heavy]
    #[arg(long)]
    pub instructions: Option<u32>,
    /// The weights of the markets' rules: margin, screening, tax lots and curve [default: 1,1,1,1]
    #[arg(long, value_delimiter = ',')]
    pub rule_mix: Option<Vec<f64>>,
    /// How many of the markets' bonds leave cost_max at its default [default: 50]
    #[arg(long)]
    pub default_cost_percent: Option<f64>,
    /// How many of the markets' bonds have a rule that reads the market maker's exact holding [default: 0]
    #[arg(long)]
    pub conflict_percent: Option<f64>,
    /// Whether the largest broker has a bond and a rule that nobody else uses [default: false]
    #[arg(long)]
    pub private_rule: Option<bool>,
    /// How many of the transactions open new accounts [default: 0]
    #[arg(long)]
    pub opening_percent: Option<f64>,
    /// How many of the transactions change a bond's rule [default: 0]
    #[arg(long)]
    pub rule_change_percent: Option<f64>,
}

/// What [`ShapeFlags`] leaves open, decided. Its fields are described there.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "each is described by its flag")]
pub struct Shape {
    pub brokers: u16,
    pub broker_skew: f64,
    pub poisson: bool,
    pub basket_percent: f64,
    pub basket: Vec<u32>,
    pub burst_ms: u32,
    pub burst_factor: f64,
    pub group_max: u8,
    pub instructions: u32,
    pub rule_mix: Vec<f64>,
    pub default_cost_percent: f64,
    pub conflict_percent: f64,
    pub private_rule: bool,
    pub opening_percent: f64,
    pub rule_change_percent: f64,
}

impl Shape {
    pub(crate) fn of(params: &Params) -> Self {
        let usual = if params.name == Name::Random { Self::drawn(params) } else { Self::named(params) };
        let flags = params.shape.clone();
        Self {
            brokers: usual.brokers,
            broker_skew: flags.broker_skew.unwrap_or(usual.broker_skew),
            poisson: flags.poisson.unwrap_or(usual.poisson),
            basket_percent: flags.basket_percent.unwrap_or(usual.basket_percent),
            basket: flags.basket.unwrap_or(usual.basket),
            burst_ms: flags.burst_ms.unwrap_or(usual.burst_ms),
            burst_factor: flags.burst_factor.unwrap_or(usual.burst_factor),
            group_max: flags.group_max.unwrap_or(usual.group_max),
            instructions: flags.instructions.unwrap_or(usual.instructions),
            rule_mix: flags.rule_mix.unwrap_or(usual.rule_mix),
            default_cost_percent: flags.default_cost_percent.unwrap_or(usual.default_cost_percent),
            conflict_percent: flags.conflict_percent.unwrap_or(usual.conflict_percent),
            private_rule: flags.private_rule.unwrap_or(usual.private_rule),
            opening_percent: flags.opening_percent.unwrap_or(usual.opening_percent),
            rule_change_percent: flags.rule_change_percent.unwrap_or(usual.rule_change_percent),
        }
    }

    fn named(params: &Params) -> Self {
        let (is_market, is_national) = (params.name.is_market(), params.name.is_national());
        let brokers =
            if is_national { (params.accounts / 1000).min(3000) } else { (params.accounts / 10).min(200) };
        Self {
            brokers: params.brokers.unwrap_or(brokers.max(1) as u16),
            // Either gives the largest broker a quarter.
            broker_skew: if is_national {
                1.25
            } else if is_market {
                1.2
            } else {
                0.0
            },
            poisson: is_market,
            basket_percent: if is_market { 5.0 } else { 0.0 },
            basket: vec![20, 500],
            burst_ms: 0,
            burst_factor: 2.0,
            group_max: if is_national { 4 } else { 2 },
            instructions: if params.name == Name::MarketHeavy { 1_900_000 } else { 200_000 },
            rule_mix: vec![1.0; 4],
            default_cost_percent: 50.0,
            conflict_percent: 0.0,
            private_rule: false,
            opening_percent: 0.0,
            rule_change_percent: 0.0,
        }
    }

    /// Each trait is absent from some markets, so that a failure can be traced to the ones that are present.
    fn drawn(params: &Params) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(params.seed);
        random.set_stream(u64::MAX);
        let most_brokers = Self::named(params).brokers;
        let brokers = params.brokers.unwrap_or((log_uniform(3.0, 201.0, random) as u16).min(most_brokers));
        let largest = |skew: f64| 1.0 / (1..=brokers).map(|rank| f64::from(rank).powf(-skew)).sum::<f64>();
        let skews = std::iter::repeat_with(|| random.random_range(0.0..2.0));
        let broker_skew = skews.take(100).find(|&skew| largest(skew) <= LARGEST_BROKER_MAX).unwrap_or(0.0);
        let mut rule_mix: Vec<_> = (0..4).map(|_| perhaps(0.1, 1.0, random)).collect();
        rule_mix[random.random_range(0..4)] = 1.0;
        Self {
            brokers,
            broker_skew,
            poisson: true,
            basket_percent: perhaps(1.0, 25.0, random),
            basket: vec![20, log_uniform(50.0, 1000.0, random) as u32],
            burst_ms: perhaps(10.0, 50.0, random) as u32,
            burst_factor: random.random_range(1.5..3.0),
            group_max: random.random_range(2..=16),
            instructions: log_uniform(20_000.0, 2_000_000.0, random) as u32,
            rule_mix,
            default_cost_percent: random.random_range(0.0..=100.0),
            conflict_percent: perhaps(0.5, 20.0, random),
            private_rule: random.random(),
            opening_percent: perhaps(0.001, 0.1, random),
            rule_change_percent: perhaps(0.001, 0.02, random),
        }
    }

    /// Each flag, what it must be, and whether it is.
    pub(crate) fn demands(&self) -> [(&'static str, &'static str, bool); 8] {
        let within = |value: f64, max: f64| (0.0..=max).contains(&value);
        let percents = [self.basket_percent, self.default_cost_percent, self.conflict_percent];
        let (events, mix) = ([self.opening_percent, self.rule_change_percent], &self.rule_mix);
        let mix_adds_up = mix.iter().all(|&weight| within(weight, 1e9)) && mix.iter().sum::<f64>() > 0.0;
        [
            ("broker-skew", "from 0 to 5", within(self.broker_skew, 5.0)),
            (
                "basket-percent, --default-cost-percent and --conflict-percent",
                "from 0 to 100",
                percents.iter().all(|&percent| within(percent, 100.0)),
            ),
            ("basket", "LOW,HIGH within 1 to 8,000", crate::params::is_range(&self.basket, 1, 8000)),
            (
                "burst-ms and --burst-factor",
                "at most 1,000, and from 1 to 100",
                self.burst_ms <= 1000 && (1.0..=100.0).contains(&self.burst_factor),
            ),
            ("group-max", "from 2 to 16", (2..=16).contains(&self.group_max)),
            ("instructions", "from 10,000 to 4,000,000", INSTRUCTIONS.contains(&self.instructions)),
            ("rule-mix", "4 weights, not all 0", mix.len() == 4 && mix_adds_up),
            (
                "opening-percent and --rule-change-percent",
                "from 0 to 10",
                events.iter().all(|&percent| within(percent, 10.0)),
            ),
        ]
    }

    /// When a transaction is due that would be due after `seconds` if there were no bursts. Every whole second
    /// keeps its number of transactions.
    pub fn with_bursts(&self, seconds: f64) -> f64 {
        let burst = f64::from(self.burst_ms) / 1000.0;
        let calm = 1.0 - burst;
        let at_calm_pace = seconds.fract() * (calm + burst * self.burst_factor);
        seconds.trunc() + at_calm_pace.min(calm) + (at_calm_pace - calm).max(0.0) / self.burst_factor
    }
}

fn log_uniform(low: f64, high: f64, random: &mut impl Rng) -> f64 {
    random.random_range(low.ln()..high.ln()).exp()
}

/// 0 in one market of three.
fn perhaps(low: f64, high: f64, random: &mut impl Rng) -> f64 {
    if random.random_ratio(1, 3) { 0.0 } else { log_uniform(low, high, random) }
}
