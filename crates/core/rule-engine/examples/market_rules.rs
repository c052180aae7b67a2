//! Times the market's four rules at about 200,000 instructions a call: each alone, each on a hot bond, and then as many
//! modules called at random.
//!
//!     cargo run --release -p keelhaul-rule-engine --example market_rules [MODULES]

use std::time::Duration;

use keelhaul_rule_engine::Runner;
use keelhaul_rules::{Arguments, Module, limits::COST_MAX};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};

/// Each with the number of steps that costs so much.
const RULES: [(&str, &[u8], i64); 4] = [
    ("margin", include_bytes!("../../../../rules/market/margin.wasm"), 251),
    ("screening", include_bytes!("../../../../rules/market/screening.wasm"), 621),
    ("tax-lots", include_bytes!("../../../../rules/market/tax-lots.wasm"), 822),
    ("curve", include_bytes!("../../../../rules/market/curve.wasm"), 309),
];
/// What one of four executors sees of a close's hot bond.
const HOT_CALLS: u32 = 33_750;

/// No two have the same price, so that no loop can be skipped and branches cannot be learnt.
fn new_deal(random: &mut impl Rng, param: i64) -> Arguments {
    let (from, to, asset) =
        (random.random_range(1..1 << 24), random.random_range(1..1 << 24), random.random_range(2..2000));
    let price = random.random_range(0..1 << 40);
    Arguments { op: 2, from, to, asset, quantity: 500_000, price, param, cost_max: COST_MAX }
}

/// A dealer sells one bond to anybody, at one of 64 prices, in lots that are about log-normal with a sigma of 1.2.
fn hot_deal(random: &mut impl Rng, param: i64) -> Arguments {
    let normal = (0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0;
    let quantity = 100_000 * (1 + (5.0 * (1.2 * normal).exp()) as i64);
    let price = 950_000 + 100 * random.random_range(0..64);
    Arguments { from: 7, asset: 65, quantity, price, ..new_deal(random, param) }
}

/// Microseconds of the thread's time for a call.
fn mean(runner: &mut Runner, calls: &[(&Module, Arguments)]) -> f64 {
    let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is not negative");
    let began = used();
    calls.iter().for_each(|(module, deal)| _ = runner.run(0, module, deal, &mut |_| Some(0)));
    (used() - began).as_secs_f64() * 1e6 / calls.len() as f64
}

/// The same in the best of many rounds of so many calls. Short ones find the moments when a shared core is quiet.
fn best<'a>(runner: &mut Runner, calls: usize, mut call: impl FnMut() -> (&'a Module, Arguments)) -> f64 {
    (0..40_000 / calls)
        .map(|_| mean(runner, &Vec::from_iter((0..calls).map(|_| call()))))
        .fold(f64::MAX, f64::min)
}

fn main() {
    let count = std::env::args().nth(1).map_or(2000, |count| count.parse().expect("a number of modules"));
    let (mut runner, random) = (Runner::new(), &mut ChaCha8Rng::seed_from_u64(1));
    for (name, wasm, steps) in RULES {
        let module = Module::new(wasm.into());
        assert!(runner.compile(&module));
        let [start, whole] =
            [0, steps].map(|steps| best(&mut runner, 40, || (&module, new_deal(random, steps))));
        let hot =
            mean(&mut runner, &Vec::from_iter((0..HOT_CALLS).map(|_| (&module, hot_deal(random, steps)))));
        println!("{name}: {whole:.1} us, {start:.2} with no steps, {hot:.1} on a hot bond");
    }
    for count in [4, count] {
        let edition = |number: usize| {
            let (_, wasm, steps) = RULES[number % RULES.len()];
            (Module::new([wasm, b"\0\x09\0", &number.to_le_bytes()].concat().into()), steps)
        };
        let (modules, began) = (Vec::from_iter((0..count).map(edition)), std::time::Instant::now());
        assert!(modules.iter().all(|(module, _)| runner.compile(module)));
        let compiling = began.elapsed();
        let each = best(&mut runner, 1000, || {
            let (module, steps) = &modules[random.random_range(0..count)];
            (module, new_deal(random, *steps))
        });
        println!("{count} modules: {each:.1} us, compiled in {compiling:.1?}");
    }
}
