//! The rules of the markets, compiled from rules/market/, and how much work each bond asks of its own.

use std::ops::RangeInclusive;

use keelhaul_clearing::{Amount, AssetId, Operation, RuleId};
use keelhaul_rules::{Module, limits::COST_MAX};
use rand::{Rng, distr::weighted::WeightedIndex};
use rand_distr::LogNormal;

use crate::market::{FIRST_SECURITY, MARKET_MAKER, Market};

/// What a call may take, besides the cost of starting it.
pub(crate) const INSTRUCTIONS: RangeInclusive<u32> = 10_000..=4_000_000;
/// A call's instructions depend a little on its deal, so the bonds keep this far inside that range.
const MARGIN: f64 = 1.1;
/// The sigma of the bonds' log-normal costs.
const COST_SIGMA: f64 = 1.5;
/// Each module starts with two pages of memory.
const MEMORY_COST: u32 = 2 * 16_384;
/// The other workloads' rules come before this one.
const FIRST_RULE: u32 = 11;

/// A module, and the instructions that it takes. They were measured, and a test holds them to the engine's count.
struct Kind {
    wasm: &'static [u8],
    fixed: u32,
    each_step: u32,
}

const KINDS: [Kind; 4] = [
    Kind { wasm: include_bytes!("../../../../rules/market/margin.wasm"), fixed: 823, each_step: 794 },
    Kind { wasm: include_bytes!("../../../../rules/market/screening.wasm"), fixed: 122, each_step: 322 },
    Kind { wasm: include_bytes!("../../../../rules/market/tax-lots.wasm"), fixed: 290, each_step: 243 },
    Kind { wasm: include_bytes!("../../../../rules/market/curve.wasm"), fixed: 96, each_step: 648 },
];

/// What a bond's issuer has chosen.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    kind: usize,
    instructions: u32,
    declares_cost_max: bool,
    conflicts: bool,
}

/// Draws every bond's terms, so that a call takes the wanted instructions on average, as the bonds are traded.
pub(crate) fn draw_terms(market: &Market, random: &mut impl Rng) -> Vec<Terms> {
    const TRADES_SAMPLED: u32 = 50_000;
    let shape = &market.shape;
    let spread = LogNormal::new(0.0, COST_SIGMA).expect("sigma is above 0");
    let costs: Vec<f64> = market.bonds().map(|_| random.sample(spread)).collect();
    let mut popularity = vec![0.0; costs.len()];
    for _ in 0..TRADES_SAMPLED {
        let bond = market.bond_of(market.client(random), random);
        popularity[(bond.0 - FIRST_SECURITY) as usize] += 1.0 / f64::from(TRADES_SAMPLED);
    }

    let (least, most) = (f64::from(*INSTRUCTIONS.start()) * MARGIN, f64::from(*INSTRUCTIONS.end()) / MARGIN);
    let scaled = |cost: f64, scale: f64| (cost * scale).clamp(least, most);
    let mean = |scale| costs.iter().zip(&popularity).map(|(&cost, part)| part * scaled(cost, scale)).sum();
    let (mut low, mut high) = (1.0_f64, 1e12);
    while high / low > 1.001 {
        let middle = (low * high).sqrt();
        *(if f64::from(shape.instructions) > mean(middle) { &mut low } else { &mut high }) = middle;
    }

    let terms = |&cost| Terms {
        kind: draw_kind(market, random),
        instructions: scaled(cost, high) as u32,
        declares_cost_max: !random.random_bool(shape.default_cost_percent / 100.0),
        conflicts: random.random_bool(shape.conflict_percent / 100.0),
    };
    costs.iter().map(terms).collect()
}

fn draw_kind(market: &Market, random: &mut impl Rng) -> usize {
    random.sample(WeightedIndex::new(&market.shape.rule_mix).expect("the mix was checked"))
}

/// Installs the rules, and puts one on every bond.
pub(crate) fn set_up(market: &Market) -> Vec<Operation> {
    let module = |kind: usize| Box::new(Module::new(KINDS[kind].wasm.into()));
    let install = |kind| Operation::InstallRule { rule: usual_id(kind), module: module(kind) };
    let mut operations: Vec<_> = (0..KINDS.len()).map(install).collect();
    for ((asset, _), &terms) in market.bonds().zip(&market.terms) {
        if Some(asset) == market.private_bond {
            operations.extend(new_edition(asset, terms, usual_id(KINDS.len())));
        } else {
            operations.push(set(asset, terms, usual_id(terms.kind)));
        }
    }
    operations
}

/// Gives a bond another rule that costs as much. One time in four it is a module that the venue has never seen.
pub(crate) fn change(market: &Market, asset: AssetId, random: &mut impl Rng) -> Vec<Operation> {
    let terms =
        Terms { kind: draw_kind(market, random), ..market.terms[(asset.0 - FIRST_SECURITY) as usize] };
    if random.random_ratio(1, 4) || Some(asset) == market.private_bond {
        new_edition(asset, terms, RuleId(random.random_range(1 << 16..=u32::MAX))).into()
    } else {
        vec![set(asset, terms, usual_id(terms.kind))]
    }
}

fn usual_id(kind: usize) -> RuleId {
    RuleId(FIRST_RULE + kind as u32)
}

fn new_edition(asset: AssetId, terms: Terms, rule: RuleId) -> [Operation; 2] {
    [edition(terms.kind, rule), set(asset, terms, rule)]
}

/// Installs one of `national`'s modules, which take the kinds in turn.
pub(crate) fn install_edition(module: u32) -> Operation {
    edition(module as usize % KINDS.len(), usual_id(module as usize))
}

/// Puts such a module on a bond.
pub(crate) fn set_edition(asset: AssetId, terms: Terms, module: u32) -> Operation {
    set(asset, Terms { kind: module as usize % KINDS.len(), ..terms }, usual_id(module as usize))
}

/// A custom section holds the rule's id, so no two editions are the same module.
fn edition(kind: usize, rule: RuleId) -> Operation {
    let wasm = [KINDS[kind].wasm, b"\x00\x0c\x07edition", &rule.0.to_le_bytes()].concat();
    Operation::InstallRule { rule, module: Box::new(Module::new(wasm.into())) }
}

/// An issuer that declares a `cost_max` leaves half as much again.
fn set(asset: AssetId, terms: Terms, rule: RuleId) -> Operation {
    let Kind { wasm, fixed, each_step } = KINDS[terms.kind];
    let steps = (terms.instructions - fixed).div_ceil(each_step);
    let dealer = if terms.conflicts { MARKET_MAKER.0 } else { 0 };
    let cost = wasm.len() as u32 + MEMORY_COST + terms.instructions;
    Operation::SetRule {
        asset,
        rule,
        param: Amount(u64::from(dealer) << 32 | u64::from(steps)),
        cost_max: if terms.declares_cost_max { cost + cost / 2 } else { COST_MAX },
        charge_max: Amount::MAX,
    }
}
