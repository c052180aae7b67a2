//! Times the market's four rules at about 200,000 instructions a call, each alone and then as many modules called at random.
//!
//!     cargo run --release -p keelhaul-rule-engine --example market_rules [MODULES]

use std::time::{Duration, Instant};

use keelhaul_rule_engine::Runner;
use keelhaul_rules::{Arguments, Module, limits::COST_MAX};
use rustix::time::{ClockId, clock_gettime};

/// Each with the number of steps that costs so much.
const RULES: [(&str, &[u8], i64); 4] = [
    ("margin", include_bytes!("../../../../rules/market/margin.wasm"), 251),
    ("screening", include_bytes!("../../../../rules/market/screening.wasm"), 621),
    ("tax-lots", include_bytes!("../../../../rules/market/tax-lots.wasm"), 822),
    ("curve", include_bytes!("../../../../rules/market/curve.wasm"), 309),
];

/// No two calls have the same deal, so that branches cannot be learnt.
fn call(runner: &mut Runner, module: &Module, number: i64, param: i64) {
    let (from, asset, price) = (number, 2 + number % 2000, 950_000 + number);
    let deal = Arguments { op: 1, from, to: 7, asset, quantity: 500_000, price, param, cost_max: COST_MAX };
    runner.run(0, module, &deal, &mut |_| Some(0));
}

/// Microseconds of the thread's time for a call, in the best of several rounds.
fn best(mut call: impl FnMut(i64)) -> f64 {
    let round = |round: i64| {
        let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is not negative");
        let began = used();
        (0..1000).for_each(|each| call(round * 1000 + each));
        (used() - began).as_secs_f64() * 1e3
    };
    (0..40).map(round).fold(f64::MAX, f64::min)
}

fn main() {
    let count = std::env::args().nth(1).map_or(2000, |count| count.parse().expect("a number of modules"));
    let mut runner = Runner::new();
    for (name, wasm, steps) in RULES {
        let module = Module::new(wasm.into());
        assert!(runner.compile(&module));
        let [start, whole] = [0, steps].map(|steps| best(|number| call(&mut runner, &module, number, steps)));
        print!("{name} {whole:.1} us, or {start:.2} with no steps; ");
    }
    for count in [4, count] {
        let edition = |number: usize| {
            let (_, wasm, steps) = RULES[number % RULES.len()];
            (Module::new([wasm, b"\0\x09\0", &number.to_le_bytes()].concat().into()), steps)
        };
        let (modules, began) = (Vec::from_iter((0..count).map(edition)), Instant::now());
        assert!(modules.iter().all(|(module, _)| runner.compile(module)));
        let compiling = began.elapsed();
        let each = best(|number| {
            let (module, steps) =
                &modules[(number as usize).wrapping_mul(0x9e37_79b9_7f4a_7c15) / 65_536 % count];
            call(&mut runner, module, number, *steps);
        });
        print!("{count} modules {each:.1} us, compiled in {compiling:.1?}; ");
    }
    println!();
}
