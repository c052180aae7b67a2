//! What valid but hostile modules cost: compiled whatever they are, and as Keelhaul treats them.

use std::time::Instant;

use keelhaul_rule_engine::Runner;
use keelhaul_rules::{Module, validate};
use wasmtime::Engine;

use crate::module;

/// Compiling everything stops growing a shape once it takes this long.
const PATIENCE_MS: u128 = 1000;
const SHAPES: [&str; 11] = [
    "wide calls",
    "wide loops",
    "wide branches",
    "nested loops",
    "nested ifs",
    "serial loops",
    "many branches",
    "many functions",
    "many callers",
    "long chain",
    "many bulk",
];

/// The shape at a size, which is about its bytes divided by 4.
fn shape(name: &str, size: usize) -> Module {
    let (values, zeros) = ("i64 ".repeat(1000), "(local.get 0)".repeat(1000));
    let mix =
        |local: usize| format!("(local.set {local} (i64.add (local.get {local}) (local.get {})))", local + 1);
    let (mix_all, test) = ((0..1000).map(mix).collect::<String>(), "(i64.eqz (local.get 0))");
    let (fields, body) = match name {
        "wide calls" => (
            format!("(func $f (param {values}) (result {values}) {zeros})"),
            format!("{zeros} {} return", "(call $f)".repeat(2 * size)),
        ),
        "wide loops" => {
            let loops = format!("(loop (br_if 0 {test}))").repeat(size / 2);
            (String::new(), format!("(local {values}) (loop {loops} {mix_all} (br_if 0 {test}))"))
        }
        "wide branches" => (
            String::new(),
            format!(
                "(block (result {values}) {zeros} {}) return",
                format!("(br_if 0 {test})").repeat(size * 3 / 4)
            ),
        ),
        "nested loops" => (
            String::new(),
            "loop ".repeat(size / 4) + &format!("{} (br_if 0 {test}) end ", mix(0)).repeat(size / 4),
        ),
        "nested ifs" => {
            (String::new(), format!("{test} if {} ", mix(0)).repeat(size / 4) + &"end ".repeat(size / 4))
        }
        "serial loops" => (String::new(), format!("(loop {} (br_if 0 {test}))", mix(0)).repeat(size / 4)),
        "many branches" => (String::new(), format!("(if {test} (then {}))", mix(0)).repeat(size / 4)),
        "many functions" => ("(func)".repeat(size), String::new()),
        "many callers" => {
            let ty = "(param i64) (result i64) (local.get 0)";
            let callee = format!("(func $f {ty} {})", "(i64.mul (local.get 0)) (i64.popcnt)".repeat(800));
            (callee + &format!("(func {ty} (call $f))").repeat(size / 2), String::new())
        }
        "long chain" => (
            String::new(),
            "(local.get 0)".to_owned() + &"(i64.mul (i64.popcnt (local.get 1)))".repeat(size) + "return",
        ),
        _ => ("(memory 1)".into(), format!("(memory.copy {test} {test} {test})").repeat(size / 4)),
    };
    module(&fields, &(body + " (local.get 0)"))
}

pub fn run() {
    let engine = Engine::default();
    println!("milliseconds     bytes  validate  compile as written  Keelhaul");
    for name in SHAPES {
        let mut slowest_ms = 0;
        for size in [16, 64, 256, 512, 1024, 2048, 4096, 8192, 12_000] {
            let module = shape(name, size);
            let (valid, validate_ms) = timed(|| validate(module.wasm()));
            if valid.is_err() {
                break;
            }
            let (compiled, ours_ms) = timed(|| Runner::new().compile(&module));
            let as_written = if slowest_ms < PATIENCE_MS {
                slowest_ms = timed(|| wasmtime::Module::new(&engine, module.wasm())).1;
                slowest_ms.to_string()
            } else {
                "not tried".to_owned()
            };
            let tier = if compiled { "compiled" } else { "interpreted" };
            println!("{name:<15}{:>7}{validate_ms:>10}{as_written:>20}{ours_ms:>10} {tier}", module.wasm().len());
        }
    }
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, u128) {
    let start = Instant::now();
    (work(), start.elapsed().as_millis())
}
