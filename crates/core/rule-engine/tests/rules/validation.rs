//! What is a rule, and what is not.

use keelhaul_rule_engine::explain;
use keelhaul_rules::{InvalidRule, validate};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wasmparser::{Validator, WasmFeatures};

use crate::{Both, arguments, differential::rounds, module, validity};

#[test]
fn each_size_is_allowed_up_to_its_limit() {
    let locals = |count: usize| validity(&format!("(func (param i32) (local {}))", "i64 ".repeat(count - 1)));
    assert_eq!([1024, 1025].map(locals), [Ok(()), Err(InvalidRule::Locals(0))]);
    let operands = |count: usize| {
        validity(&format!(
            "(func (i32.const 0) (block {} (return)) (drop))",
            "(i32.const 0)".repeat(count - 1)
        ))
    };
    assert_eq!([1024, 1025].map(operands), [Ok(()), Err(InvalidRule::Operands(0))]);
    let table = |count| validity(&format!("(table {count} 100000 funcref)"));
    assert_eq!([65_536, 65_537].map(table), [Ok(()), Err(InvalidRule::Table(65_537))]);
    let memory = |pages| validity(&format!("(memory {pages} 65536)"));
    assert_eq!([16, 17].map(memory), [Ok(()), Err(InvalidRule::Memory(17))]);

    let padded = |bytes: usize| {
        module(&format!(r#"(@custom "x" "{}")"#, "x".repeat(bytes)), "(i64.const 0)").wasm().clone()
    };
    let room = 65_536 + 60_000 - padded(60_000).len();
    assert_eq!(
        [room, room + 1].map(|bytes| validate(&padded(bytes))),
        [Ok(()), Err(InvalidRule::TooLarge(65_537))]
    );
}

#[test]
fn the_three_extensions_are_allowed() {
    for fields in [
        "(func (result i32) (i32.extend8_s (i32.const 1)))",
        "(func (param i32) (result i32 i32) (local.get 0) (block (param i32) (result i32 i32) (i32.const 1)))",
        r#"(memory 1) (data "passive") (table 1 funcref) (elem func 0) (func (data.drop 0) (elem.drop 0))"#,
        r#"(global (export "mutable") (mut i32) (i32.const 0)) (memory (export "fuel") 1)"#,
    ] {
        Both::new(module(fields, "(i64.const 0)")).call(0);
    }
}

#[test]
fn everything_else_is_refused() {
    for fields in [
        "(type (func (param f32)))",
        "(func (local f64))",
        "(global f32 (f32.const 0))",
        "(func (drop (f64.const 0)))",
        "(func (block (result f32) (unreachable)) (drop))",
        "(func (unreachable) (i32.trunc_f32_s) (drop))",
        "(func (unreachable) (i64.reinterpret_f64) (drop))",
        "(func (unreachable) (i32.trunc_sat_f32_s) (drop))",
        "(func (local v128))",
        "(func (local funcref))",
        "(type (func (result funcref)))",
        "(type (struct))",
        "(rec (type (func)))",
        "(global funcref (ref.null func))",
        "(global (mut funcref) (ref.func 0))",
        "(elem externref (ref.null extern))",
        "(elem (ref func) (ref.func 0))",
        "(elem funcref (ref.func 9))",
        "(elem funcref (item (i32.const 0)))",
        "(elem func 0) (func (drop (ref.func 0)))",
        "(func (drop (ref.null func)))",
        "(func (type 9))",
        "(table 1 externref)",
        "(table 1 funcref) (func (drop (table.size)))",
        "(func (drop (select (result i32) (i32.const 0) (i32.const 0) (i32.const 0))))",
        "(func (return_call 0))",
        "(global i32 (i32.add (i32.const 1) (i32.const 1)))",
        "(global i32 (i32.const 1)) (global i32 (global.get 0))",
        "(tag)",
        "(memory 1) (memory 1)",
        "(memory i64 1)",
        "(memory 1 1 shared)",
        "(table 1 funcref) (table 1 funcref)",
        "(func) (start 0)",
        r#"(import "env" "date" (func (result i64)))"#,
        r#"(import "keelhaul" "time" (func (result i64)))"#,
        r#"(import "keelhaul" "date" (func (result i32)))"#,
        r#"(import "keelhaul" "date" (global i64))"#,
        r#"(import "keelhaul" "holds" (func (param i64 i64) (result i64)))"#,
        r#"(import "keelhaul" "memory" (memory 1))"#,
    ] {
        assert!(validity(fields).is_err(), "{fields}");
    }
    assert!(validate(b"\0asm\x0d\0\x01\0").is_err(), "a component");
}

#[test]
fn check_must_be_exported_with_its_signature() {
    for text in ["(module)", r#"(module (memory (export "check") 1))"#, r#"(module (func (export "check")))"#]
    {
        assert_eq!(validate(&wat::parse_str(text).unwrap()), Err(InvalidRule::Check));
    }
}

#[test]
fn damaged_modules_are_refused_or_run_but_never_panic() {
    let extensions = WasmFeatures::SIGN_EXTENSION | WasmFeatures::MULTI_VALUE | WasmFeatures::BULK_MEMORY;
    let features = WasmFeatures::WASM1.difference(WasmFeatures::FLOATS) | extensions;
    let stress = wat::parse_str(include_str!("../../../../../rules/stress-charge.wat")).unwrap();
    let fields = r#"(memory 1) (data (i32.const 1) "ab") (table 2 funcref) (elem (i32.const 0) 0) (elem func 0)
        (global (mut i32) (i32.const 1))"#;
    let originals = [
        stress,
        module(fields, "(block (br_table 0 0 (global.get 0))) (i64.load (i32.const 0))").wasm().to_vec(),
    ];
    let mut survivors = 0;
    for seed in 0..rounds() * 100 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut wasm = originals[seed as usize % 2].clone();
        for _ in 0..random.random_range(1..4) {
            let at = random.random_range(0..wasm.len());
            match random.random_range(0..20) {
                0 => wasm.truncate(at + 1),
                1 => wasm.insert(at, random.random()),
                2..10 => wasm[at] ^= 1 << random.random_range(0..8),
                _ => wasm[at] = random.random(),
            }
        }
        let ending = explain(&wasm, &arguments(1), &mut |_| Some(0));
        survivors += u64::from(ending.is_ok());
        // We allow more features outside the code than in it, so `wasmparser` alone is a second opinion.
        match (ending, Validator::new_with_features(features).validate_all(&wasm)) {
            (Ok(_), Err(error)) => assert!(error.message().contains("reference types"), "{seed}: {error}"),
            (Err(error @ (InvalidRule::Wasm(_) | InvalidRule::Type(_))), Ok(_)) => panic!("{seed}: {error}"),
            _ => {}
        }
    }
    assert!(survivors > rounds(), "only {survivors} were still valid");
}
