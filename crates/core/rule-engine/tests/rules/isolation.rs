//! Nothing that one call does is seen by the next.

use keelhaul_rule_engine::Runner;
use keelhaul_rules::Verdict;

use crate::{Both, arguments, module};

/// `read` must give 1 before `change`, and goes on doing so, even after calls that trap.
fn assert_forgotten(fields: &str, read: &str, change: &str) {
    let body = format!("(i64.extend_i32_u {read}) {change} (drop (i64.div_u (i64.const 1) (local.get $n)))");
    let mut rule = Both::new(module(fields, &body));
    let (returned, trapped) = (Verdict::Charge(1), crate::FAILED);
    assert_eq!(
        [1, 1, 0, 1].map(|n| rule.call(n).verdict),
        [returned, returned, trapped, returned],
        "{change}"
    );
}

#[test]
fn globals_start_afresh() {
    assert_forgotten("(global (mut i32) (i32.const 1))", "(global.get 0)", "(global.set 0 (i32.const 2))");
}

#[test]
fn memory_starts_afresh() {
    let fields = r#"(memory 1) (data (i32.const 9) "\01") (data $more "\07")"#;
    let load = "(i32.load8_u (i32.const 9))";
    assert_forgotten(fields, load, "(i64.store (i32.const 4) (i64.const -1))");
    for bulk in ["memory.fill", "memory.copy", "memory.init $more"] {
        assert_forgotten(fields, load, &format!("({bulk} (i32.const 9) (i32.const 0) (i32.const 1))"));
    }
    assert_forgotten(
        &fields.replace("memory 1", "memory 16"),
        load,
        "(i32.store8 (i32.const 9) (i32.const 2))",
    );
    assert_forgotten(fields, "(memory.size)", "(drop (memory.grow (i32.const 1)))");
}

#[test]
fn the_table_and_the_segments_start_afresh() {
    let fields = r#"(memory 1) (data $d "x") (table 2 funcref) (elem (i32.const 0) $one $two) (elem $e func $two)
        (func $one (result i32) (i32.const 1)) (func $two (result i32) (i32.const 2))"#;
    let call = "(call_indirect (result i32) (i32.const 0))";
    let init = "(table.init $e (i32.const 0) (i32.const 0) (i32.const 1))";
    assert_forgotten(fields, call, "(table.copy (i32.const 0) (i32.const 1) (i32.const 1))");
    assert_forgotten(fields, call, &format!("{init} (elem.drop $e)"));
    assert_forgotten(
        fields,
        call,
        "(memory.init $d (i32.const 0) (i32.const 0) (i32.const 1)) (data.drop $d)",
    );
}

#[test]
fn more_rules_than_the_cache_holds_each_give_their_own_verdict() {
    let modules: Vec<_> = (0..200).map(|id| module("(memory 16)", &format!("(i64.const {id})"))).collect();
    let mut runner = Runner::new();
    for id in (0..200).chain(0..200) {
        let run = runner.run(id, &modules[id as usize], &arguments(0), &mut |_| None);
        assert_eq!(run.verdict, Verdict::Charge(id.into()));
    }
}
