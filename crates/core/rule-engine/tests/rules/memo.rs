//! A call that skips a loop gives just what the interpreter does, which never skips one.

use keelhaul_rule_engine::Runner;
use keelhaul_rules::{Arguments, Module, Verdict};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{Both, arguments, differential::rounds, module};

const CLASS: &str = r#"(import "keelhaul" "class" (func $class (param i64) (result i64)))"#;

/// Writes small rules with so few states that their loops often meet one again, while something else differs.
struct Writer {
    random: ChaCha8Rng,
    /// For each open block, the operand that a branch to it takes. `None` is for a loop, which only its own end repeats.
    labels: Vec<Option<&'static str>>,
    /// How many of the functions the one under way may call.
    callable: usize,
}

impl Writer {
    const FUNCTIONS: usize = 4;

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.random).unwrap()
    }

    /// Stores at these straddle cards.
    fn address(&mut self) -> String {
        let (value, start) = (self.value(1), self.pick(&[0, 3, 127]));
        format!(
            "(i32.add (i32.const {start}) (i32.mul (i32.const 125) (i32.wrap_i64 (i64.and {value} (i64.const 3)))))"
        )
    }

    fn value(&mut self, depth: u32) -> String {
        match self.random.random_range(0..if depth == 0 { 7 } else { 11 }) {
            0..3 => format!("(local.get {})", self.random.random_range(0..7)),
            3 => "(i64.extend_i32_s (local.get $narrow))".into(),
            4 => self.pick(&["(global.get 0)", "(i64.extend_i32_s (global.get 1))"]).into(),
            5 | 6 => format!("(i64.const {})", self.pick(&[0, 1, 2, -1, 0x0102_0304_0506_0708_i64])),
            7 if depth > 1 => format!("(i64.load offset={} {})", self.pick(&[0, 4]), self.address()),
            _ => {
                let operation = self.pick(&["add", "sub", "xor", "mul"]);
                format!("(i64.{operation} {} {})", self.value(depth - 1), self.value(depth - 1))
            }
        }
    }

    fn condition(&mut self) -> String {
        format!("(i32.wrap_i64 (i64.and {} (i64.const 1)))", self.value(1))
    }

    fn within(&mut self, label: Option<&'static str>) -> String {
        self.labels.push(label);
        let count = self.random.random_range(1..if self.labels.len() == 1 { 9 } else { 4 });
        let body = String::from_iter((0..count).map(|_| self.statement()));
        self.labels.pop();
        body
    }

    fn label(&mut self, fits: impl Fn(&str) -> bool) -> Option<(usize, &'static str)> {
        let labels = self.labels.iter().rev().enumerate().filter_map(|(depth, it)| Some((depth, (*it)?)));
        Vec::from_iter(labels.filter(|(_, operand)| fits(operand))).choose(&mut self.random).copied()
    }

    fn statement(&mut self) -> String {
        let (value, local, depth) = (self.value(2), self.random.random_range(0..7), self.labels.len());
        let narrowed = format!("(i32.wrap_i64 {value})");
        match self.random.random_range(0..if depth < 5 { 36 } else { 22 }) {
            0..5 => format!("(local.set {local} {value})"),
            5 => format!("(drop (local.tee $narrow {narrowed}))"),
            6 => format!("(global.set 0 {value})"),
            7 => format!("(global.set 1 {narrowed})"),
            8 | 9 => {
                let store = self.pick(&["store", "store8", "store16", "store32"]);
                format!("(i64.{store} offset={} {} {value})", self.pick(&[0, 2, 126]), self.address())
            }
            10 => {
                format!("(i32.{} {} {narrowed})", self.pick(&["store", "store8", "store16"]), self.address())
            }
            11 => {
                let (bulk, length) = (self.pick(&["fill", "copy", "init $bytes"]), self.pick(&[0, 2, 140]));
                format!("(memory.{bulk} {} {} (i32.const {length}))", self.address(), self.condition())
            }
            12..16 => {
                let (target, operand) = self.label(|_| true).unwrap();
                format!("(if {} (then (br {} {operand})))", self.condition(), target + 1)
            }
            16 if let Some((target, _)) = self.label(str::is_empty) => {
                format!("(br_if {target} {})", self.condition())
            }
            17 if let Some((target, _)) = self.label(str::is_empty) => {
                format!("(block (br_table 0 {0} 0 {0} (i32.and {narrowed} (i32.const 3))))", target + 1)
            }
            18 | 19 if self.callable > 0 => {
                let function = self.random.random_range(0..self.callable);
                format!("(local.set {local} (call $f{function} {}))", self.operands())
            }
            20 if self.callable > 0 => {
                format!("(local.set {local} (call_indirect (type $same) {} (i32.const 1)))", self.operands())
            }
            21 => match self.random.random_range(0..6) {
                0 => format!("(drop (i64.div_u (i64.const 1) {value}))"),
                1 => format!("(drop (memory.grow {}))", self.condition()),
                2 => format!("(local.set {local} (i64.extend_i32_u (memory.size)))"),
                _ => format!("(local.set {local} (call $class {value}))"),
            },
            22..26 => format!("(block {})", self.within(Some(""))),
            26 => format!(
                "(local.set {local} (block (result i64) {} {value}))",
                self.within(Some("(local.get 2)"))
            ),
            27..29 => format!(
                "(if {} (then {}) (else {}))",
                self.condition(),
                self.within(Some("")),
                self.within(Some(""))
            ),
            29.. => format!(
                "(local.set $round{depth} (i32.const 3)) (loop {} {})",
                self.within(None),
                format_args!(
                    "(br_if 0 (local.tee $round{depth} (i32.sub (local.get $round{depth}) (i32.const 1))))"
                ),
            ),
            _ => String::new(),
        }
    }

    fn operands(&mut self) -> String {
        String::from_iter((0..7).map(|_| self.value(0)))
    }

    /// It returns a digest of some of its locals, so that the rest are dead.
    fn body(&mut self) -> String {
        let counters = String::from_iter((1..5).map(|depth| format!("(local $round{depth} i32)")));
        let statements = self.within(Some("(local.get 1)"));
        let mix = |_| format!("(i64.mul (i64.const 1000003)) (i64.add {})", self.value(0));
        let digest = String::from_iter((0..4).map(mix));
        format!("(local $narrow i32) {counters} (block (result i64) {statements} (i64.const 1) {digest})")
    }

    /// The host is shown what the call came to, its globals, and a digest of all the memory that can be written.
    fn module(&mut self) -> Module {
        let mut functions = String::new();
        for function in 0..Self::FUNCTIONS {
            self.callable = function;
            functions += &format!("(func $f{function} (type $same) {})", self.body());
        }
        let fields = format!(
            r#"{CLASS} (type $same (func (param i64 i64 i64 i64 i64 i64 i64) (result i64)))
            (memory 1 2) (data (i32.const 120) "some first contents") (data $bytes "{}")
            (global (mut i64) (i64.const 5)) (global (mut i32) (i32.const -2))
            (table 2 funcref) (elem (i32.const 1) $f0) {functions}"#,
            "bytes".repeat(30),
        );
        let operands = String::from_iter((0..7).map(|local| format!("(local.get {local})")));
        let mix =
            |word| format!("(i64.mul (i64.const 1000003)) (i64.add (i64.load (i32.const {})))", 8 * word);
        let body = format!(
            "(drop (call $class (call $f{} {operands})))
            (drop (call $class (global.get 0))) (drop (call $class (i64.extend_i32_u (global.get 1))))
            (call $class (i64.const 1) {})",
            Self::FUNCTIONS - 1,
            String::from_iter((0..82).map(mix)),
        );
        module(&fields, &body)
    }
}

#[test]
fn generated_rules_whose_loops_repeat_run_alike() {
    let (mut calls, mut skipping) = (0, 0);
    for seed in 0..rounds() / 2 {
        let mut writer = Writer { random: ChaCha8Rng::seed_from_u64(seed), labels: Vec::new(), callable: 0 };
        let mut rule = Both::new(writer.module());
        println!("seed {seed}");
        let mut last_cost = 0;
        for number in 0..96 {
            // A new runner has credit for the memo again.
            if number % 6 == 0 {
                rule.runner = Runner::new();
            }
            let [op, from, to, asset, quantity, price, param] = [(); 7].map(|()| writer.pick(&[0, 0, 1, -1]));
            let cost_max = if number % 4 == 3 { last_cost - writer.pick(&[0, 1, 300, 400]) } else { 200_000 };
            let arguments = Arguments { op, from, to, asset, quantity, price, param, cost_max };
            last_cost = rule.call_answering(&arguments, usize::MAX).0.cost as u32;
            calls += 1;
            skipping += u64::from(rule.runner.recalled_cost() > 0);
        }
    }
    println!("{skipping} of {calls} calls skipped a loop");
    assert!(skipping > calls / 8);
}

/// A loop of 1,000 rounds that adds `step` to `$sum`.
fn summing(step: &str) -> String {
    format!(
        "(loop (local.set $sum (i64.add (local.get $sum) {step}))
          (br_if 0 (i32.lt_u (local.tee $round (i32.add (local.get $round) (i32.const 1))) (i32.const 1000))))"
    )
}

const LOCALS: &str = "(local $sum i64) (local $round i32)";

#[test]
fn a_loop_is_skipped_though_the_arguments_that_it_does_not_read_differ() {
    let body = format!("{LOCALS} {} (i64.add (local.get $sum) (local.get $n))", summing("(local.get 5)"));
    let mut rule = Both::new(module("", &body));
    for (price, quantity, skips) in [(1, 1, false), (1, 2, true), (2, 2, false), (1, 3, true), (2, 4, true)] {
        let (run, _) = rule.call_answering(&Arguments { price, ..arguments(quantity) }, 0);
        assert_eq!(run.verdict, Verdict::Charge((1000 * price + quantity) as u64));
        assert_eq!(rule.runner.recalled_cost(), if skips { 11_000 } else { 0 });
    }
}

#[test]
fn a_loop_that_may_ask_the_host_or_be_entered_twice_is_never_skipped() {
    let asking = "(if (result i64) (local.get $round) (then (i64.const 1)) (else ASK))";
    let sum = format!("(func $sum (result i64) {LOCALS} {} (local.get $sum))", summing("(i64.const 1)"));
    let fields = format!("{CLASS} (table funcref (elem $class)) {sum}");
    for (body, skips) in [
        ("(drop (call $sum))".into(), true),
        ("(drop (call $sum)) (drop (call $sum))".into(), false),
        ("(loop (result i64) (call $sum)) (drop)".into(), false),
        (summing(&asking.replace("ASK", "(call $class (i64.const 0))")), false),
        (
            summing(
                &asking
                    .replace("ASK", "(call_indirect (param i64) (result i64) (i64.const 0) (i32.const 0))"),
            ),
            false,
        ),
    ] {
        let mut rule = Both::new(module(&fields, &format!("{LOCALS} {body} (local.get $sum)")));
        rule.call(0);
        assert_eq!(rule.runner.recalled_cost() > 0, skips, "{body}");
    }
}

#[test]
fn rules_that_differ_only_in_their_data_share_no_outcome() {
    let body = format!("{LOCALS} {} (local.get $sum)", summing("(i64.load8_u (i32.const 0))"));
    let rule_with = |byte| module(&format!(r#"(memory 1) (data (i32.const 0) "\0{byte}")"#), &body);
    let mut rule = Both::new(rule_with(0));
    for byte in [1, 2, 1, 2] {
        rule.module = rule_with(byte);
        assert!(rule.runner.compile(&rule.module));
        assert_eq!(rule.call(0).verdict, Verdict::Charge(1000 * byte));
    }
}

#[test]
fn a_loop_that_begins_or_ends_with_much_written_is_run_every_time() {
    let fill = "(memory.fill (i32.const 0) (i32.wrap_i64 (local.get $n)) (i32.const 9000))";
    let load = "(i64.load8_u (i32.const 8999))";
    for body in [format!("{fill} {}", summing(load)), summing(&format!("(block (result i64) {fill} {load})"))]
    {
        let mut rule =
            Both::new(module("(memory 1)", &format!("{LOCALS} {body} (i64.add (local.get $sum) {load})")));
        for quantity in [1, 2, 1] {
            assert_eq!(rule.call(quantity).verdict, Verdict::Charge(1001 * quantity as u64));
            assert_eq!(rule.runner.recalled_cost(), 0);
        }
    }
}

#[test]
fn a_loop_whose_states_begin_to_repeat_is_skipped_after_a_long_time_without() {
    let mut rule = Both::new(module("", &format!("{LOCALS} {} (local.get $sum)", summing("(local.get $n)"))));
    let mut skipped = |quantity| {
        rule.call_answering(&arguments(quantity), 0);
        rule.runner.recalled_cost() > 0
    };
    assert!(!(1..500).any(&mut skipped));
    // By now it looks up only a few of its states.
    assert!((400..500).filter(|&quantity| skipped(quantity)).count() < 50);
    assert!((0..100).any(|_| skipped(0)));
    assert!((0..100).all(|_| skipped(0)));
}

#[test]
fn a_skipped_loop_leaves_by_the_same_way_with_the_locals_that_are_read_there() {
    // `$n` chooses the way out, and each way reads another local.
    let body = "(local $a i64) (local $b i64) (local $c i64) (local $round i32)
        (block (block
          (loop (local.set $a (i64.const 10)) (local.set $b (i64.const 20)) (local.set $c (i64.const 30))
            (br_if 0 (i32.lt_u (local.tee $round (i32.add (local.get $round) (i32.const 1))) (i32.const 1000)))
            (block (br_table 0 2 3 (i32.wrap_i64 (local.get $n)))))
          (return (local.get $a)))
          (return (local.get $b)))
        (local.get $c)";
    let mut rule = Both::new(module("", body));
    for way in 0..3 {
        assert_eq!(rule.call(way).verdict, Verdict::Charge(10 * (way as u64 + 1)));
        assert!(rule.runner.recalled_cost() > 0);
    }
}

#[test]
fn a_loop_sees_how_the_memory_has_grown_and_one_that_grows_it_is_run() {
    let (grow, size) = ("(memory.grow (i32.wrap_i64 (local.get $n)))", "(i64.extend_i32_u (memory.size))");
    let growing = format!("(loop (drop {grow}) (br_if 0 (i32.const 0))) {size}");
    let measuring = format!("{LOCALS} (drop {grow}) {} (local.get $sum)", summing(size));
    for (body, factor) in [(growing, 1), (measuring, 1000)] {
        let mut rule = Both::new(module("(memory 1)", &body));
        for pages in [0, 1, 2, 1] {
            assert_eq!(rule.call(pages).verdict, Verdict::Charge(factor * (1 + pages as u64)));
        }
    }
}
