//! Searches for the valid rule that takes longest for its cost, and holds each to `worst_case_time`.
//!
//!     cargo run --release -p keelhaul-rule-engine --example slowest_rule [ROUNDS OF RANDOM SEARCH]
//!
//! Every rule is timed in three ways: its first call, which prepares the module and interprets it; calls once it is
//! compiled; and its compilation, which happens in the background, and only after the rule has been busy for long.
//! journal/slowest-rule.md has the findings.

mod shapes;

use std::time::{Duration, Instant};

use keelhaul_rule_engine::Runner;
use keelhaul_rules::{Arguments, HostCall, Module, validate, worst_case_time};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use shapes::Recipe;

/// The `cost_max` of the rules that run until it is used up.
const LONG_CALL_COST: u32 = 2_000_000;
/// Compiled calls are timed until they have taken this long, so that the mean covers a fall back to the interpreter.
const COMPILED_PERIOD: Duration = Duration::from_millis(300);

struct Timing {
    cost: u32,
    first_call: Duration,
    /// `None` if the module is too heavy to compile.
    compiled: Option<Compiled>,
}

struct Compiled {
    mean_call: Duration,
    longest_call: Duration,
    compilation: Duration,
}

fn main() {
    let rounds = std::env::args().nth(1).map_or(100, |rounds| rounds.parse().expect("a number of rounds"));
    let plain = measure(&shapes::plain_loop(), LONG_CALL_COST);
    let plain_ns = plain.per_unit(plain.compiled.as_ref().expect("a plain loop is compiled").mean_call);
    println!(
        "{:40}{:>9}{:>24}{:>24}{:>12}{:>12}{:>8}{:>8}",
        "", "cost", "first call", "once compiled", "longest", "compiling", "x plain", "bound"
    );
    let show = |name: &str, timing: &Timing| println!("{name:40}{}", timing.row(plain_ns));
    show("plain loop", &plain);
    let honest = shapes::stress_charge();
    show("rules/stress-charge.wat", &measure(&honest, least_cost_max(&honest)));
    for (name, module) in shapes::slow_to_run().into_iter().chain(shapes::slow_once_compiled()) {
        show(name, &measure(&module, LONG_CALL_COST));
    }
    for (name, module) in shapes::slow_to_start() {
        show(name, &measure(&module, least_cost_max(&module)));
    }
    show("the slowest that random search found", &measure(&search(rounds), LONG_CALL_COST));
}

/// Climbs towards the mix of instructions that the interpreter is slowest at.
fn search(rounds: u32) -> Module {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let (mut recipe, mut slowest) = (Recipe::even(), (Duration::ZERO, shapes::plain_loop()));
    for _ in 0..rounds {
        let candidate = recipe.mutated(&mut random);
        let module = candidate.draw(&mut random);
        if validate(module.wasm()).is_ok() {
            let time = first_call(&module, LONG_CALL_COST);
            if time > slowest.0 {
                (recipe, slowest) = (candidate, (time, module));
            }
        }
    }
    slowest.1
}

fn arguments(cost_max: u32) -> Arguments {
    Arguments { op: 2, from: 2, to: 3, asset: 4, quantity: 5, price: 1_000_000, param: 250, cost_max }
}

/// A 4% bond with 16 years to run.
fn host(call: HostCall) -> Option<i64> {
    Some(match call {
        HostCall::CouponBps { .. } => 400,
        HostCall::Frequency { .. } => 2,
        HostCall::CouponsLeft { .. } => 32,
        _ => 0,
    })
}

/// What a rule that ends by itself costs, or if it fails, enough for it to get as far as failing.
fn least_cost_max(module: &Module) -> u32 {
    let ending = keelhaul_rule_engine::explain(module.wasm(), &arguments(LONG_CALL_COST), &mut host);
    ending
        .expect("the shapes are valid")
        .map_or(module.wasm().len() as u32 + 800, |returned| returned.cost as u32)
}

fn call(runner: &mut Runner, module: &Module, cost_max: u32) -> Duration {
    let start = Instant::now();
    runner.run(1, module, &arguments(cost_max), &mut host);
    start.elapsed()
}

/// The best of a few, as whatever else the machine does can only add to it.
fn first_call(module: &Module, cost_max: u32) -> Duration {
    // The process remembers each module, so each call gets a copy with another custom section.
    let copy = |number: u8| Module::new([&module.wasm()[..], b"\0\x02\0", &[number]].concat().into());
    (0..5).map(|number| call(&mut Runner::new(), &copy(number), cost_max + 4)).min().expect("there were five")
}

fn measure(module: &Module, cost: u32) -> Timing {
    // The first calls may have had the module compiled already, so a copy with one more custom section is timed.
    let copy = Module::new([&module.wasm()[..], b"\0\x01\0"].concat().into());
    let (mut runner, start) = (Runner::new(), Instant::now());
    let compiled = runner.compile(&copy).then(|| {
        let compilation = start.elapsed();
        let mut calls = Vec::new();
        while start.elapsed() < compilation + COMPILED_PERIOD {
            calls.push(call(&mut runner, &copy, cost + 3));
        }
        let mean_call = calls.iter().sum::<Duration>() / calls.len() as u32;
        Compiled { mean_call, longest_call: calls.into_iter().max().expect("there was a call"), compilation }
    });
    Timing { cost, first_call: first_call(module, cost), compiled }
}

impl Timing {
    fn per_unit(&self, time: Duration) -> f64 {
        time.as_secs_f64() * 1e9 / f64::from(self.cost)
    }

    fn row(&self, plain_ns: f64) -> String {
        let cell =
            |time: Duration| format!("{:.0} us {:6.2} ns/u", time.as_secs_f64() * 1e6, self.per_unit(time));
        let milliseconds = |time: Duration| format!("{:.1} ms", time.as_secs_f64() * 1e3);
        let [compiled, longest, compiling] =
            self.compiled.as_ref().map_or(["never", "", ""].map(String::from), |it| {
                [cell(it.mean_call), milliseconds(it.longest_call), milliseconds(it.compilation)]
            });
        let worst = self.first_call.max(self.compiled.as_ref().map_or(Duration::ZERO, |it| it.mean_call));
        format!(
            "{:>9}{:>24}{compiled:>24}{longest:>12}{compiling:>12}{:>8.0}{:>7.0}%",
            self.cost,
            cell(self.first_call),
            self.per_unit(worst) / plain_ns,
            100.0 * worst.div_duration_f64(worst_case_time(self.cost)),
        )
    }
}
