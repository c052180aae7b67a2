//! The rules that workloads install, assembled from the sources in rules/.

use keelhaul_clearing::RuleId;
use keelhaul_rules::{Module, limits::COST_MAX};

use crate::{
    Name,
    market::{CASH, MARKET_MAKER},
};

pub(crate) const STRESS_CHARGE: &str = include_str!("../../../../rules/stress-charge.wat");

pub(crate) fn assemble(text: &str) -> Box<Module> {
    Box::new(Module::new(wat::parse_str(text).expect("the rules in rules/ assemble").into()))
}

/// The one rule that a workload puts on every bond. Each has its own id, so that one venue can hold them all.
pub(crate) fn of(name: Name) -> Option<(RuleId, Box<Module>)> {
    Some(match name {
        Name::Plain
        | Name::Chain
        | Name::National
        | Name::Depository
        | Name::Market
        | Name::MarketHeavy
        | Name::Random => {
            return None;
        }
        Name::Close | Name::Heavy | Name::Flat => (RuleId(1), assemble(STRESS_CHARGE)),
        Name::Storm => (RuleId(2), assemble(&storm(&format!("(i64.const {CASH})")))),
        Name::StormGroups => (RuleId(3), assemble(&storm("(local.get $asset)"))),
    })
}

/// The `cost_max` that an issuer would declare for the stress charge: a quarter more than its costliest call, which
/// is a trade. The figures are counted from the rule's source, and a test holds them to the engine's.
pub(crate) fn cost_max(module: &Module, periods: u32, scenarios: u64) -> u32 {
    const FIXED_COST: u64 = 120;
    /// Finding the implied yield takes this many valuations, and each scenario one more.
    const BISECTIONS: u64 = 24;
    const VALUATION_COST: u64 = 42;
    const PERIOD_COST: u64 = 22;

    let valuations =
        if scenarios == 0 || periods == 0 { 0 } else { BISECTIONS + scenarios.min(COST_MAX.into()) };
    let valuation_cost = VALUATION_COST + PERIOD_COST * u64::from(periods);
    let costliest = module.wasm().len() as u64 + FIXED_COST + valuations * valuation_cost;
    (costliest + costliest / 4).min(COST_MAX.into()) as u32
}

/// The stress charge, with its scenarios drawn from the market maker's balance in an asset as well as from
/// the date. So none of the work can be done before that balance is known.
fn storm(asset: &str) -> String {
    let import = r#"(module (import "keelhaul" "balance" (func $balance (param i64 i64) (result i64)))"#;
    let seed = format!("(i64.add (call $date) (call $balance (i64.const {MARKET_MAKER}) {asset}))");
    STRESS_CHARGE.replace("(module", import).replace("(call $date)", &seed)
}
