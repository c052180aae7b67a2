//! The contract alone says what is too much. No limit of a library's shows through, however a rule spends its 64 KiB.

use keelhaul_rules::{InvalidRule, Verdict, limits::MODULE_BYTES_MAX};

use crate::{Both, charge, module, validity};

/// The most parameters, or results, that the contract allows a type.
const WIDTH: usize = 16;

fn i64s(count: usize) -> String {
    "i64 ".repeat(count)
}

/// Pushes 1, 2, ... `count`.
fn count_up(count: usize) -> String {
    (1..=count).map(|number| format!("(i64.const {number})")).collect()
}

/// Folds `count` operands into one, in a way that depends on their order.
fn fold(count: usize) -> String {
    "(i64.sub)".repeat(count - 1)
}

/// The size of what [`fold`] makes of [`count_up`], which is negative if `count` is even.
fn folded(count: usize) -> u64 {
    count.div_ceil(2) as u64
}

/// A rule that returns the size of `body`'s value. That costs 2 more.
fn rule(fields: &str, body: &str, count: usize) -> Both {
    let sign = if count.is_multiple_of(2) { -1 } else { 1 };
    Both::compiled_if_possible(module(fields, &format!("{body} (i64.mul (i64.const {sign}))")))
}

#[test]
fn a_function_may_take_and_return_sixteen_values() {
    let (values, push, fold) = (i64s(WIDTH), count_up(WIDTH), fold(WIDTH));
    let all: String = (0..WIDTH).map(|local| format!("(local.get {local})")).collect();
    let fields = format!("(func $same (param {values}) (result {values}) {all})");
    let run = rule(&fields, &format!("{push} (call $same) {fold}"), WIDTH).call(0);
    assert_eq!(run, charge(folded(WIDTH), 4 * WIDTH as u64 + 2));
}

#[test]
fn a_block_may_take_and_return_sixteen_values() {
    let ty = format!("(param {0}) (result {0})", i64s(WIDTH));
    let body = format!("{} (loop {ty} (block {ty} (br 0))) {}", count_up(WIDTH), fold(WIDTH));
    assert_eq!(rule("", &body, WIDTH).call(0), charge(folded(WIDTH), 2 * WIDTH as u64 + 2));
}

#[test]
fn a_call_through_the_table_compares_every_value_of_a_wide_type() {
    let (rest, push) = (i64s(WIDTH - 1), count_up(WIDTH - 1));
    for (first, verdict) in [("i64", Verdict::Charge(15)), ("i32", crate::FAILED)] {
        let fields = format!(
            "(table funcref (elem $last)) (func $last (param i64 {rest}) (result i64) (local.get 15))"
        );
        let body = format!(
            "({first}.const 0) {push} (call_indirect (param {first} {rest}) (result i64) (i32.const 0))"
        );
        assert_eq!(rule(&fields, &body, 1).call(0).verdict, verdict);
    }
}

#[test]
fn a_wider_type_is_refused_even_if_nothing_uses_it() {
    for side in ["param", "result"] {
        let of_width = |width| validity(&format!("(type (func ({side} {})))", i64s(width)));
        assert_eq!([WIDTH, WIDTH + 1].map(of_width), [Ok(()), Err(InvalidRule::WideType(0))]);
        assert!(of_width(60_000).is_err());
    }
}

#[test]
fn the_widest_function_may_be_exported_under_as_many_names_as_fit() {
    let letters = || (b'#'..=b'~').filter(|&letter| letter != b'\\').map(char::from);
    let names = letters().flat_map(|first| letters().map(move |second| format!("{first}{second}")));
    let names = names.chain((100..4000).map(|number| format!("{number:03x}")));
    let exports: String = names.map(|name| format!(r#"(export "{name}")"#)).collect();
    let fields = format!("(func {exports} (param {0}) (result {0}) (unreachable))", i64s(WIDTH));
    assert_eq!(Both::new(module(&fields, "(local.get $n)")).call(5), charge(5, 1));
}

#[test]
fn elements_may_be_written_as_expressions() {
    let fields =
        "(table 4 funcref) (func $one (result i64) (i64.const 1)) (func $two (result i64) (i64.const 2))
        (elem (i32.const 0) func $one $one $one $one)
        (elem (i32.const 0) funcref (ref.func $two) (ref.null func))
        (elem $later funcref (ref.null func) (ref.func $two))";
    let body = "(table.init $later (i32.const 2) (i32.const 0) (i32.const 2))
        (call_indirect (result i64) (i32.wrap_i64 (local.get $n)))";
    let mut rule = Both::new(module(fields, body));
    let (two, empty) = (Verdict::Charge(2), crate::FAILED);
    assert_eq!([0, 1, 2, 3].map(|element| rule.call(element).verdict), [two, empty, empty, two]);
}

#[test]
fn sizes_and_offsets_may_be_as_large_as_their_encoding() {
    let fields = "(table 65536 0xffffffff funcref) (elem (i32.const 65535) $seven) (memory 16 65536)
        (func $seven (result i64) (i64.const 7))";
    let address = "(i32.wrap_i64 (local.get $n))";
    let mut call = Both::new(module(fields, &format!("(call_indirect (result i64) {address})")));
    assert_eq!([65_535, 65_536].map(|n| call.call(n).verdict), [Verdict::Charge(7), crate::FAILED]);
    for (memory, offset, last) in [
        (fields, 0xf_fff8, Verdict::Charge(0)),
        (fields, u32::MAX, crate::FAILED),
        ("(memory 0 0)", 0, crate::FAILED),
    ] {
        let mut load = Both::new(module(memory, &format!("(i64.load offset={offset} {address})")));
        assert_eq!([0, 1, -1].map(|n| load.call(n).verdict), [last, crate::FAILED, crate::FAILED]);
    }
}

/// Makes a rule that returns `$n` hold half as many again of something, until it is too large. On the way it gets
/// too heavy to compile, so both ways of running meet about the most of it that they can.
fn assert_any_number_fit(fields_and_code: impl Fn(usize) -> (String, String)) {
    for count in std::iter::successors(Some(16), |count| Some(count + count / 2)) {
        let (fields, code) = fields_and_code(count);
        let module = module(&fields, &format!("{code} (local.get $n)"));
        if module.wasm().len() > MODULE_BYTES_MAX {
            return assert!(count > 1000);
        }
        assert_eq!(Both::compiled_if_possible(module).call(5).verdict, Verdict::Charge(5), "{count}");
    }
}

#[test]
fn a_section_may_have_any_number_of_entries() {
    for (first, entry, code) in [
        ("", "(type (func))", ""),
        ("", r#"(import "keelhaul" "date" (func (result i64)))"#, ""),
        ("", "(func)", ""),
        ("", "(global (mut i64) (i64.const 1))", ""),
        ("", r#"(@custom "name" "\ff")"#, ""),
        ("", r#"(data "")"#, "(data.drop 0)"),
        ("(memory 1)", r#"(data (i32.const 0) "x")"#, ""),
        ("(table 1 funcref)", "(elem (i32.const 0) 0)", ""),
    ] {
        println!("{entry}");
        assert_any_number_fit(|count| (first.to_owned() + &entry.repeat(count), code.into()));
    }
}

#[test]
fn a_name_or_a_segment_may_have_any_length() {
    for (form, item, code) in [
        (r#"(export "..." (func 0))"#, "x", ""),
        (r#"(@custom "..." "")"#, "x", ""),
        ("(table funcref (elem ...))", "0 ", ""),
        ("(elem funcref ...)", "(ref.func 0)", "(elem.drop 0)"),
    ] {
        println!("{form}");
        assert_any_number_fit(|count| (form.replace("...", &item.repeat(count)), code.into()));
    }
}

#[test]
fn code_may_nest_to_any_depth() {
    for opening in ["block ", "loop ", "(i32.wrap_i64 (local.get $n)) if "] {
        println!("{opening}");
        assert_any_number_fit(|count| (String::new(), opening.repeat(count) + &"end ".repeat(count)));
    }
}

#[test]
fn code_may_branch_and_compute_at_any_length() {
    let (values, push, index) = (i64s(WIDTH), count_up(WIDTH), "(i32.wrap_i64 (local.get $n))");
    let fields =
        format!("(global (mut i64) (i64.const 0)) (func $wide (param {values}) (result {values}) {push})");
    for (form, item) in [
        (format!("(block (block (br_table ... {index})))"), "0 1 "),
        (format!("(block (block (result {values}) {push} (br_table ... {index})) (br 0))"), "0 "),
        // So many would cost too much, so they are skipped.
        (format!("(block (br_if 0 {index}) {push} ... (br 0))"), "(call $wide)"),
        ("(local.get $n) ... (global.set 0)".into(), "(i64.popcnt)"),
    ] {
        println!("{item}");
        assert_any_number_fit(|count| (fields.clone(), form.replace("...", &item.repeat(count))));
    }
}
