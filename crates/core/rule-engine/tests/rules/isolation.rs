//! Nothing that one call does is seen by the next.

use keelhaul_rule_engine::Runner;
use keelhaul_rules::Verdict;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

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
fn every_byte_that_a_store_or_a_bulk_instruction_writes_starts_afresh() {
    // The low half of `$n` is where to write, and the high half a length. It reads the 512 bytes at each end first.
    let (at, length) =
        ("(i32.wrap_i64 (local.get $n))", "(i32.wrap_i64 (i64.shr_u (local.get $n) (i64.const 32)))");
    let mut writes = Vec::new();
    for store in
        ["i32.store", "i32.store8", "i32.store16", "i64.store", "i64.store8", "i64.store16", "i64.store32"]
    {
        writes.extend(
            [0, 127].map(|offset| format!("({store} offset={offset} {at} ({}.const -1))", &store[..3])),
        );
    }
    writes.push(format!("(memory.fill {at} (i32.const 1) {length})"));
    writes.push(format!("(memory.copy {at} (i32.const 4096) {length})"));
    writes.push(format!("(memory.init $more {at} (i32.const 0) {length})"));
    for (write, pages) in writes.iter().flat_map(|write| [(write, 1), (write, 16)]) {
        let (ones, end) = ("1".repeat(300), pages << 16);
        let fields = format!(r#"(memory {pages}) (data (i32.const 4096) "{ones}") (data $more "{ones}")"#);
        let words = (0..512).chain(end - 512..end).step_by(8);
        let read =
            String::from_iter(words.map(|address| format!("(i64.or (i64.load (i32.const {address})))")));
        let mut rule = Both::new(module(&fields, &format!("(i64.const 0) {read} {write}")));
        for address in (120..130).chain([0, end - 257, end - 129, end - 8, end - 3, end]) {
            for length in [0, 9, 129, 257] {
                rule.call_answering(&arguments(length << 32 | address), 0);
                assert_eq!(rule.call_answering(&arguments(8192), 0).0.verdict, Verdict::Charge(0), "{write}");
            }
        }
    }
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
fn rules_that_share_a_memory_see_nothing_of_each_other() {
    // Each sums its whole memory, then changes it, and traps if `$n` is 0.
    let sum = "(local $at i32) (local $sum i64)
        (loop (local.set $sum (i64.add (local.get $sum) (i64.load32_u (local.get $at))))
          (br_if 0 (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 4))) (i32.shl (memory.size) (i32.const 16)))))";
    let changes = [
        "",
        "(i64.store (i32.const 4092) (i64.const -1)) (i32.store8 (i32.const 65535) (i32.const 1))",
        "(memory.fill (i32.const 3) (i32.const 9) (i32.const 60000))",
        "(i32.store (i32.const 8) (memory.grow (i32.wrap_i64 (i64.shr_u (local.get $n) (i64.const 1)))))",
        "(drop (i32.load (i32.const 65536)))",
    ];
    let mut modules = Vec::new();
    for (change, pages) in changes.iter().flat_map(|change| ["1", "1 1", "2"].map(|pages| (change, pages))) {
        // In one page, the last segment does not fit, after the first has been written.
        for offset in [0, 4095, 30_000, 65_535] {
            let fields = format!(
                r#"(memory {pages}) (data (i32.const {}) "a") (data (i32.const {offset}) "bc")"#,
                offset / 2
            );
            modules.push(module(
                &fields,
                &format!("{sum} {change} (i64.div_u (local.get $sum) (local.get $n))"),
            ));
        }
    }
    let mut rule = Both::new(modules[0].clone());
    assert!(modules.iter().all(|module| rule.runner.compile(module)));
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..1000 {
        rule.module = modules.choose(&mut random).unwrap().clone();
        rule.call_answering(&arguments(random.random_range(0..3)), 0);
    }
}

#[test]
fn more_rules_than_the_cache_holds_each_give_their_own_verdict() {
    let modules = Vec::from_iter((0..12_000).map(|id| module("", &format!("(i64.const {id})"))));
    let mut runner = Runner::new();
    for id in (0..12_000).chain(0..12_000) {
        assert!(id % 1000 != 0 || runner.compile(&modules[id as usize]));
        let run = runner.run(id, &modules[id as usize], &arguments(0), &mut |_| None);
        assert_eq!(run.verdict, Verdict::Charge(id.into()));
    }
}
