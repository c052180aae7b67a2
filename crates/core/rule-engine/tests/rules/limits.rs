//! Each limit holds to the last unit. The costs here were counted by hand.

use keelhaul_rule_engine::Runner;
use keelhaul_rules::{HostCall, Run, Verdict, limits::COST_MAX};

use crate::{Both, arguments, charge, module};

const DATE: &str = r#"(import "keelhaul" "date" (func $date (result i64)))"#;
/// Counts `$n` down to 0, at a cost of 7 a turn.
const AGAIN: &str = "(br_if 0 (i64.ne (local.tee $n (i64.sub (local.get $n) (i64.const 1))) (i64.const 0)))";

#[test]
fn the_sign_of_the_result_decides_between_a_charge_and_a_denial() {
    let mut rule = Both::new(module("", "(local.get $n)"));
    assert_eq!(rule.call(0), charge(0, 1));
    assert_eq!(rule.call(-1), Run { verdict: Verdict::Denied(-1), cost: 1 });
}

#[test]
fn a_call_may_cost_ten_million_and_no_more() {
    let mut rule = Both::new(module("", &format!("(loop (nop) {AGAIN}) (i64.const 5)")));
    let turns = (u64::from(COST_MAX) - rule.module.wasm().len() as u64 - 7 - 1) / 7;
    assert_eq!(rule.call(turns as i64), charge(5, 7 * turns + 1));
    assert_eq!(rule.call(turns as i64 + 1).verdict, crate::FAILED);
    assert_eq!(Both::new(module("", "(loop (br 0)) (i64.const 0)")).call(0).verdict, crate::FAILED);
}

#[test]
fn a_call_pays_for_the_pages_and_the_elements_that_it_starts_with() {
    let mut rule = Both::new(module("(memory 3) (table 100 funcref)", "(i64.const 5)"));
    assert_eq!(rule.call(0), charge(5, 3 * 16_384 + 4 * 100 + 1));
}

#[test]
fn what_a_called_function_costs_is_counted_once_with_its_locals() {
    let fields = format!("{DATE} (func $leaf (local i32 i64 i64) (drop (i32.const 0)))");
    let rule = |tail: &str| {
        let body =
            format!("(loop (call $leaf) {AGAIN}) (call $leaf) (call $date) (call $leaf) (call $leaf) {tail}");
        Both::new(module(&fields, &body))
    };
    assert_eq!(rule("").call(1000), charge(1, 13_019));
    assert_eq!(rule("(return)").call(1000), charge(1, 13_020));
}

#[test]
fn only_the_path_taken_is_paid_for() {
    let body = "(if (i64.eqz (local.get $n)) (then (nop)) (else (drop (i32.const 1))))
        (block (block (block (br_table 0 1 2 (i32.wrap_i64 (local.get $n))) (drop (i32.const 9)))
          (return (i64.const 10)) (drop (i32.const 9)))
          (drop (br_if 1 (i64.const 11) (i32.const 1))))
        (i64.const 12)";
    let mut rule = Both::new(module("", body));
    assert_eq!([0, 1, 7].map(|n| rule.call(n)), [charge(10, 8), charge(11, 11), charge(12, 9)]);
}

#[test]
fn every_bulk_instruction_costs_its_length_on_top() {
    let fields = r#"(memory 1) (table 8 funcref) (data $d "12345678") (elem $e func 0 0 0 0 0 0 0 0)"#;
    let start = 16_384 + 4 * 8;
    for instruction in ["memory.fill", "memory.copy", "memory.init $d", "table.copy", "table.init $e"] {
        let body = format!(
            "({instruction} (i32.const 0) (i32.const 0) (i32.wrap_i64 (local.get $n))) (i64.const 1)"
        );
        let mut rule = Both::new(module(fields, &body));
        assert_eq!(
            [0, 8].map(|n| rule.call(n)),
            [charge(1, start + 6), charge(1, start + 14)],
            "{instruction}"
        );
        assert_eq!(rule.call(-1).verdict, crate::FAILED);
    }
}

#[test]
fn sixty_four_frames_fit_and_imports_are_not_frames() {
    for call in ["(call $down (local.get 0))", "(call_indirect (type $t) (local.get 0) (i32.const 0))"] {
        let fields = format!(
            "{DATE} (type $t (func (param i64) (result i64))) (table funcref (elem $down))
            (func $down (type $t)
              (if (result i64) (i64.eqz (local.tee 0 (i64.sub (local.get 0) (i64.const 1))))
                (then (call $date)) (else {call})))"
        );
        let mut rule =
            Both::new(module(&fields, "(drop (call $down (local.get $n))) (call $down (local.get $n))"));
        assert_eq!(
            [63, 64, 63].map(|n| rule.call(n).verdict),
            [Verdict::Charge(2), crate::FAILED, Verdict::Charge(2)]
        );
    }
}

#[test]
fn imports_may_be_called_256_times_directly_or_through_the_table() {
    let fields = format!("{DATE} (table funcref (elem $date))");
    let body = format!("(loop (drop (call_indirect (result i64) (i32.const 0))) {AGAIN}) (call $date)");
    let mut rule = Both::new(module(&fields, &body));
    assert_eq!(rule.call(255), charge(256, 4 + 2551));
    assert_eq!(rule.call(256).verdict, crate::FAILED);
    assert_eq!(
        rule.call_answering(&arguments(255), 2),
        (Run { verdict: crate::FAILED, cost: 0 }, vec![HostCall::Date; 3])
    );
}

#[test]
fn an_import_passes_on_its_operands_in_order() {
    let fields = r#"(import "keelhaul" "holds" (func $holds (param i64 i64 i64) (result i64)))"#;
    let mut rule = Both::new(module(fields, "(call $holds (local.get 2) (local.get 3) (local.get $n))"));
    assert_eq!(
        rule.call_answering(&arguments(-5), 1).1,
        [HostCall::Holds { account: 3, asset: 4, amount: -5 }]
    );
}

#[test]
fn memory_grows_to_sixteen_pages_or_its_own_maximum() {
    let body = "(i64.extend_i32_s (memory.grow (i32.wrap_i64 (local.get $n))))";
    for (memory, room) in [("(memory 1)", 15), ("(memory 1 100)", 15), ("(memory 1 3)", 2)] {
        let mut rule = Both::new(module(memory, body));
        assert_eq!([room, room].map(|n| rule.call(n)), [charge(1, (1 + room as u64) * 16_384 + 4); 2]);
        // The pages are paid for even if they are refused.
        let refused = Run { verdict: Verdict::Denied(-1), cost: (2 + room as u64) * 16_384 + 4 };
        assert_eq!(rule.call(room + 1), refused);
        assert_eq!(rule.call(-1).verdict, crate::FAILED);
    }
}

#[test]
fn a_segment_that_does_not_fit_fails_every_call() {
    for fields in [r#"(memory 1) (data (i32.const 65535) "ab")"#, "(table 1 funcref) (elem (i32.const 1) 0)"]
    {
        let mut rule = Both::new(module(fields, "(i64.const 0)"));
        assert_eq!([0, 1].map(|n| rule.call(n).verdict), [crate::FAILED; 2]);
    }
}

/// Recurses `$n` deep with 1,024 locals and 1,000 operands alive in every frame.
fn widest_frames() -> keelhaul_rules::Module {
    let fill: String = (1..1024)
        .map(|i| format!("(local.set {i} (i64.rotl (local.get {}) (local.get 0)))", i - 1))
        .collect();
    let push: String = (1..=1000).map(|i| format!("(i64.mul (local.get {i}) (local.get {i}))")).collect();
    let fold: String = (1..1024).map(|i| format!("(i64.add (local.get {i}))")).collect();
    let fields = format!(
        "{DATE} (func $down (param i64) (result i64) (local {locals})
          (if (i64.eqz (local.get 0)) (then (return (i64.const 0))))
          (drop (call $date)) {fill} {push} (call $down (i64.sub (local.get 0) (i64.const 1))) {adds} {fold})",
        locals = "i64 ".repeat(1023),
        adds = "(i64.add)".repeat(1000),
    );
    module(&fields, "(i64.shr_u (call $down (local.get $n)) (i64.const 1))")
}

#[test]
fn the_widest_frames_fit_whatever_the_thread() {
    let mut rule = Both::new(widest_frames());
    let calls = move || [1, 62, 63].map(|n| rule.call(n).verdict == crate::FAILED);
    let thread = std::thread::Builder::new().stack_size(64 << 10).spawn(calls).unwrap();
    assert_eq!(thread.join().unwrap(), [false, false, true]);
}

#[test]
fn a_module_too_heavy_to_compile_still_runs() {
    let body = format!("{} {} (i64.const 3)", "loop ".repeat(2000), "end ".repeat(2000));
    let (module, mut runner) = (module("", &body), Runner::new());
    assert!(!runner.compile(&module));
    assert_eq!(
        runner.run(1, &module, &arguments(0), &mut |_| None),
        charge(3, module.wasm().len() as u64 + 8)
    );
}

/// The compiler hoists the 10,000 instructions out of the inner loop, and so runs them on every turn of the outer one.
fn outruns_its_cost() -> Both {
    let body = format!(
        "(loop (loop (if (i64.eqz (local.get 0)) (then (global.set 0 (local.get $n) {})))
                     (br_if 0 (i64.eqz (local.get 1))))
               {AGAIN})
         (call $date)",
        "(i64.popcnt (i64.mul (local.get $n)))".repeat(5000)
    );
    let fields = format!("{DATE} (global (mut i64) (i64.const 0))");
    Both::new(module(&fields, &format!("(drop (call $date)) {body}")))
}

#[test]
fn a_rule_whose_native_code_outruns_its_cost_gives_the_same_result_and_goes_back_to_the_interpreter() {
    let mut rule = outruns_its_cost();
    assert_eq!(rule.call(700_000), charge(2, 13 * 700_000 + 3));
    assert!(!rule.runner.compile(&rule.module), "it is still native code");
}

#[test]
fn so_it_does_in_a_call_that_would_be_abandoned() {
    let mut rule = outruns_its_cost();
    assert_eq!(rule.call_answering(&arguments(700_000), 1).0, Run::ABANDONED);
    assert!(!rule.runner.compile(&rule.module), "it is still native code");
}

/// The compiler puts off the 3,000 instructions until their result is needed, and so runs them on every turn of the loop.
#[test]
fn a_rule_whose_work_sinks_into_a_loop_goes_back_to_the_interpreter() {
    let body = format!(
        "(local.set 6 (local.get 5) {})
         (loop (result i64)
           (if (i64.ne (global.get 0) (i64.const -77))
             (then (global.set 0 (i64.add (global.get 0) (local.get 6)))) (else (return (i64.const 1))))
           {AGAIN} (i64.const 0))",
        "(i64.popcnt) (i64.mul (local.get 5))".repeat(1500)
    );
    let mut rule = Both::new(module("(global (mut i64) (i64.const 0))", &body));
    assert_eq!(rule.call(600_000).verdict, Verdict::Charge(0));
    assert!(!rule.runner.compile(&rule.module), "it is still native code");
}

/// Speculation abandons the calls that read what is not yet known, and a broker can send thousands of those in a row.
#[test]
fn a_rule_stays_native_code_however_many_of_its_calls_are_abandoned() {
    let mut rule = Both::new(module(DATE, &format!("(loop {AGAIN}) (call $date)")));
    for _ in 0..300 {
        assert_eq!(rule.runner.run(1, &rule.module, &arguments(1_000_000), &mut |_| None), Run::ABANDONED);
    }
    assert!(rule.runner.compile(&rule.module), "it is now interpreted");
}

/// Native code pays for a basic block at once and the interpreter step by step, yet every resolver must give one reason.
#[test]
fn both_engines_name_the_same_cause_when_a_trap_is_close_to_the_last_of_the_fuel() {
    let filler = "(drop (i64.const 1))".repeat(10);
    let divide = "(drop (i64.div_u (i64.const 1) (i64.const 0)))";
    for body in [
        format!("(loop {filler} {divide} {filler} (br 0))"),
        format!("{filler} (memory.fill (i32.const -1) (i32.const 0) (i32.const 9)) {filler}"),
        format!("{divide} {filler} (call $idle)"),
        format!("(loop {filler} (unreachable))"),
    ] {
        let mut rule = Both::new(module("(memory 0) (func $idle)", &format!("{body} (i64.const 0)")));
        for cost_max in 0..rule.module.wasm().len() as u32 + 100 {
            let arguments = keelhaul_rules::Arguments { cost_max, ..crate::arguments(0) };
            assert_eq!(rule.call_answering(&arguments, 0).0.verdict, crate::FAILED);
        }
    }
}
