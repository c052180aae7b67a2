//! Valid rules that are written to take as long as they can for what they cost.

use keelhaul_rules::Module;
use rand::{Rng, seq::IndexedRandom};

/// A module with these fields, whose `check` has two spare locals and runs this body.
pub fn module(fields: &str, body: &str) -> Module {
    let check = r#"func $check (export "check") (param i64 i64 i64 i64 i64 i64) (param $x i64) (result i64)"#;
    let text = format!("(module {fields} ({check} (local $a i64) (local $p i32) {body} (i64.const 0)))");
    Module::new(wat::parse_str(text).expect("the shapes assemble").into())
}

/// A rule that repeats `turn` until it has used up its `cost_max`.
pub fn endless(fields: &str, turn: &str) -> Module {
    module(fields, &format!("(loop {turn} (br 0))"))
}

const STIR: &str =
    "(local.set $x (i64.add (i64.mul (local.get $x) (i64.const 6364136223846793005)) (i64.const 1)))";
const NEVER: &str = "(i64.eqz (local.get 0))";

/// The yardstick: a multiplication and an addition, over and over.
pub fn plain_loop() -> Module {
    endless("", &format!("{STIR} (br_if 1 (i64.const 0) (i64.eqz (local.get $x))) (drop)"))
}

/// An honest rule, to show what the defences cost.
pub fn stress_charge() -> Module {
    Module::new(
        wat::parse_str(include_str!("../../../../../rules/stress-charge.wat")).expect("it assembles").into(),
    )
}

/// Rules that spend their cost on instructions that the processor or the interpreter is slow at.
pub fn slow_to_run() -> Vec<(&'static str, Module)> {
    let (values, push) = ("i64 ".repeat(16), "(local.get $x)".repeat(16));
    let divide = format!("(i64.const -1) {} (local.set $a)", "(i64.div_u (local.get 0))".repeat(50));

    let random_byte = "(i32.wrap_i64 (i64.shr_u (local.get $x) (i64.const 56)))";
    let targets: String = (0..256).map(|depth| format!("{depth} ")).collect();
    let arms: String = (0..256).rev().map(|depth| format!("end (br {depth}) ")).collect();
    let switch = format!("{STIR} {} (br_table {targets} {random_byte}) {arms}", "block ".repeat(256));
    let callees: String = (0..256).map(|n| format!("(func (result i32) (i32.const {n}))")).collect();
    let table = format!("(table funcref (elem {targets})) {callees}");
    let dispatch = format!("{STIR} (drop (call_indirect (result i32) {random_byte}))");

    // This links every cache line of the memory into one cycle, in an order that cannot be prefetched.
    let scatter = "(loop (i32.store (local.get $p) (local.tee $p (i32.and (i32.const 0xfffc0)
        (i32.add (i32.mul (local.get $p) (i32.const 1664525)) (i32.const 64))))) (br_if 0 (local.get $p)))";
    let chase = format!("{scatter} (loop (local.set $p (local.get $p) {}) (br 0))", "(i32.load)".repeat(200));

    let wide = format!("(func $f (param {values}) (result {values}) {})", "(local.get 1)".repeat(16));
    let wide_calls = format!("{push} {} (br 0)", "(call $f)".repeat(100));
    let chain: String =
        (1..=60).map(|n| format!("(func (result {values}) (local i32) (call {n}))")).collect();
    let chain = format!("{chain} (func (result {values}) {})", "(i64.const 1)".repeat(16));
    let blocks = format!("(i32.const 0) block (result {values}) ").repeat(300);
    let wide_branches = format!("{blocks} {push} {} (br 0)", "(br 0) end ".repeat(300));

    let bulk = |name: &str, length: u32| format!("({name} (i32.const 1) (i32.const 0) (i32.const {length}))");
    let full_table = "(table 65536 funcref) (elem (i32.const 0) 0)";
    let segment = format!("(table 5000 funcref) (elem $e func {})", "0 ".repeat(4000));
    vec![
        ("divisions", endless("", &divide)),
        ("unpredictable br_table", endless("", &switch)),
        ("unpredictable call_indirect", endless(&table, &dispatch)),
        ("chasing pointers through 1 MiB", module("(memory 16)", &chase)),
        ("empty calls", endless("(func $f)", &"(call $f)".repeat(200))),
        ("calls that pass 16 values", endless(&wide, &wide_calls)),
        ("returns of 16 values through 60 frames", endless(&chain, "(call 0) (br 0)")),
        ("branches that carry 16 values", endless("", &wide_branches)),
        ("bulk copies of one byte", endless("(memory 1)", &bulk("memory.copy", 1).repeat(50))),
        ("copies of the table", endless(full_table, &bulk("table.copy", 65_535))),
        ("table.init", endless(&segment, &bulk("table.init $e", 4000))),
        ("memory.grow by nothing", endless("(memory 1)", "(drop (memory.grow (i32.const 0)))")),
        ("dropping a segment again", endless("(elem $e func 0)", &"(elem.drop $e)".repeat(100))),
    ]
}

/// Rules whose native code does work that the rule never pays for.
pub fn slow_once_compiled() -> Vec<(&'static str, Module)> {
    let hoisted_beside = |paid: String, code: String| {
        let skipped = format!("(if {NEVER} (then (global.set 0 (local.get $x) {code})))");
        let turn = format!("{STIR} (loop {paid} {skipped} (br_if 0 (i64.eqz (local.get 1))))");
        endless("(global (mut i64) (i64.const 0))", &turn)
    };
    let hoisted = |code| hoisted_beside(String::new(), code);
    // These are paid for, and take no time.
    let ballast = |cost: usize| "(drop (local.get $x))".repeat(cost / 2);
    let leaf = format!(
        "(global (mut i64) (i64.const 0)) (func $f (param i64 i64) (if {NEVER} (then (global.set 0 (local.get 1) {}))))",
        "(i64.clz) (i64.popcnt)".repeat(110)
    );
    let inlined: String =
        (0..7).map(|n| format!("(call $f (local.get 0) (i64.add (local.get $x) (i64.const {n})))")).collect();
    let fill: String =
        (9..=400).map(|n| format!("(local.set {n} (i64.rotl (local.get $x) (i64.const {n})))")).collect();
    let rotate: String = (9..400).map(|n| format!("(local.set {n} (local.get {}))", n + 1)).collect();
    let shuffle = format!(
        "(local {}) {fill}
         (loop (if {NEVER} (then (local.set 400 (local.get 9)) {rotate} (i64.store (i32.const 0) (local.get 9))))
               (br 0))",
        "i64 ".repeat(400)
    );
    let sunk = format!(
        "(local.set $a (local.get $x) {})
         (drop (loop (result i64) (if (i64.ne (global.get 0) (i64.const -77))
           (then (global.set 0 (i64.add (global.get 0) (local.get $a)))) (else (return (i64.const 1)))) (br 0)))",
        "(i64.popcnt) (i64.mul (local.get 5))".repeat(1500)
    );
    vec![
        ("code that the compiler sinks into a loop", module("(global (mut i64) (i64.const 0))", &sunk)),
        ("free loops in a row", endless("", &"(loop)".repeat(5000))),
        ("as much hoisting as goes unwatched", hoisted("(i64.clz) (i64.popcnt)".repeat(30))),
        (
            "as much hoisting as is paid for",
            hoisted_beside(ballast(400), "(i64.clz) (i64.popcnt)".repeat(1150)),
        ),
        (
            "paid hoisting of divisions",
            hoisted_beside(ballast(400), "(i64.rem_s (i64.const 1000003))".repeat(700)),
        ),
        (
            "hoisting from inlined calls",
            endless(
                &leaf,
                &format!("{STIR} (loop {} {inlined} (br_if 0 (i64.eqz (local.get 1))))", "(nop)".repeat(99)),
            ),
        ),
        ("code that the compiler hoists", hoisted("(i64.popcnt (i64.mul (local.get $x)))".repeat(5000))),
        ("locals that the compiler shuffles", module("(memory 1)", &shuffle)),
    ]
}

/// Rules that spend their cost on starting: they are large, and return at once.
pub fn slow_to_start() -> Vec<(&'static str, Module)> {
    let values = "i64 ".repeat(16);
    let date = r#"(import "keelhaul" "date" (func (result i64)))"#;
    let touch: String =
        (0..256).map(|page| format!("(i32.store8 (i32.const {}) (i32.const 1))", page * 4096)).collect();
    // A dropped segment cannot be put back, so native code needs a new instance for every call.
    let reinstantiated = |fields: String| module(&format!("{fields} (elem $e func 0)"), "(elem.drop $e)");
    let dead =
        |fields: &str, code: String| module(fields, &format!("(return (i64.const 0)) {code} (unreachable)"));
    vec![
        ("nothing", module("", "")),
        ("a trap", module("", "(unreachable)")),
        ("256 host calls", module(date, "(loop (drop (call 0)) (br 0))")),
        ("a new instance", reinstantiated(String::new())),
        ("16 pages, all touched", module("(memory 16)", &touch)),
        (
            "growing to 16 pages, all touched",
            module("(memory 0)", &format!("(drop (memory.grow (i32.const 16))) {touch}")),
        ),
        ("a full table", reinstantiated("(table 65536 funcref)".into())),
        ("1,000 imports", reinstantiated(date.repeat(1000))),
        (
            "1,000 data segments",
            reinstantiated(format!("(memory 1) {}", r#"(data (i32.const 0) "")"#.repeat(1000))),
        ),
        ("9,000 passive elements", reinstantiated(format!("(elem func {})", "0 ".repeat(9000)))),
        ("20,000 empty segments", module(&"(elem func)".repeat(20_000), "")),
        ("20,000 types", module(&"(type (func))".repeat(20_000), "")),
        ("15,000 functions", module(&"(func)".repeat(15_000), "")),
        (
            "9,000 functions of 1,024 locals",
            module(&format!("(func (local {}))", "i64 ".repeat(1024)).repeat(9000), ""),
        ),
        ("12,000 globals", module(&"(global (mut i32) (i32.const 0))".repeat(12_000), "")),
        (
            "wide calls in dead code",
            dead(
                &format!("(func (param {values}) (result {values}) (unreachable))"),
                "(call 0)".repeat(32_000),
            ),
        ),
        (
            "a wide br_table in dead code",
            dead(
                "",
                format!(
                    "(block (result {values}) {} (br_table {} (i32.const 0)))",
                    "(i64.const 0)".repeat(16),
                    "0 ".repeat(65_000)
                ),
            ),
        ),
        (
            "wide returns in dead code",
            module(&format!("(func (result {values}) (unreachable) {})", "(return)".repeat(65_000)), ""),
        ),
        (
            "wide blocks in dead code",
            dead("", format!("(block (param {values}) (result {values}))").repeat(21_000)),
        ),
    ]
}

/// Pieces of code that each take one i64 and leave one, for the random search to string together.
const PIECES: [&str; 22] = [
    "(i64.popcnt)",
    "(i64.clz)",
    "(i64.ctz)",
    "(i64.extend8_s)",
    "(i64.extend32_s)",
    "(local.tee $a)",
    "(i64.extend_i32_u (i64.eqz))",
    "(i64.load8_u (i32.popcnt (i32.wrap_i64)))",
    "(i64.rotl (local.get $x))",
    "(i64.mul (i64.const 3))",
    "(i64.div_u (local.get 0))",
    "(i64.rem_s (local.get 5))",
    "(i64.xor (global.get 0))",
    "(global.set 0) (local.get $x)",
    "(call $same)",
    "(call $empty)",
    "(call_indirect (i32.const 0))",
    "(block (br 0))",
    "(if (i32.popcnt (local.get $p)) (then) (else))",
    "(data.drop 0)",
    "(drop (memory.size))",
    "(memory.fill (local.get $p) (local.get $p) (local.get $p))",
];

/// How a random rule is drawn: how often each piece occurs, and how many pieces there are.
#[derive(Clone, Debug)]
pub struct Recipe {
    odds: [u8; PIECES.len()],
    length: usize,
}

impl Recipe {
    pub fn even() -> Self {
        Self { odds: [2; PIECES.len()], length: 4000 }
    }

    pub fn mutated(&self, random: &mut impl Rng) -> Self {
        let mut recipe = self.clone();
        for _ in 0..3 {
            recipe.odds[random.random_range(1..PIECES.len())] = [0, 0, 1, 4, 16][random.random_range(0..5)];
        }
        if random.random_ratio(1, 4) {
            recipe.length = random.random_range(100..10_000);
        }
        recipe
    }

    /// Long, irregular code defeats the processor's prediction of the interpreter's branches.
    pub fn draw(&self, random: &mut impl Rng) -> Module {
        let pieces: Vec<_> = PIECES.iter().zip(self.odds).collect();
        let piece =
            |_| *pieces.choose_weighted(random, |(_, odds)| u32::from(*odds)).expect("one has odds").0;
        let code: String = (0..self.length).map(piece).collect();
        let fields = r#"(memory 1) (data "") (global (mut i64) (i64.const 0)) (table funcref (elem $empty))
            (func $empty) (func $same (param i64) (result i64) (local.get 0))"#;
        endless(fields, &format!("(local.get $x) {code} (local.set $x)"))
    }
}
