//! The time of one call, five ways.

use std::{hint::black_box, time::Instant};

use keelhaul_rule_engine::{Runner, explain};
use keelhaul_rules::{Arguments, HostCall, Module};
use wasmtime::{Config, Engine, Linker, Store};

use crate::{assemble, module};

const AGAIN: &str = "(br_if 0 (i64.ne (local.tee $n (i64.sub (local.get $n) (i64.const 1))) (i64.const 0)))";
const STEP: &str = "(i64.add (i64.mul (local.get 4) (i64.const 31)) (local.get $n))";

pub fn run() {
    let stress = assemble(include_str!("../../../rules/stress-charge.wat"));
    let looped = |fields: &str, turn: &str| module(fields, &format!("(loop {turn} {AGAIN}) (local.get 4)"));
    let branchy = format!(
        "(if (i32.wrap_i64 (i64.and (local.get $n) (i64.const 1))) (then (local.set 4 {STEP}))
           (else (local.set 4 (i64.xor (local.get 4) (local.get $n)))))"
    );
    let leaf = "(func $leaf (param i64) (result i64) (i64.add (local.get 0) (i64.const 1)))";
    let store = "(i64.store (i32.const 8) (local.get 4))";
    let cases = [
        ("stress-charge, 250", stress.clone(), 250),
        ("stress-charge, 2500", stress, 2500),
        ("tight loop", looped("", &format!("(local.set 4 {STEP})")), 10_000),
        ("branchy loop", looped("", &branchy), 10_000),
        ("loop of calls", looped(leaf, "(local.set 4 (call $leaf (local.get 4)))"), 10_000),
        ("nothing", looped("", ""), 1),
        ("store, 1 page", looped("(memory 1)", store), 1),
        ("store, 16 pages", looped("(memory 16)", store), 1),
    ];
    println!("microseconds a call     cost   unmetered  own fuel  new instance  Keelhaul  interpreted");
    for (name, module, param) in cases {
        let arguments = Arguments {
            op: 2,
            from: 1,
            to: 3,
            asset: 2,
            quantity: 600_000,
            price: 1_000_000,
            param,
            cost_max: 10_000_000,
        };
        let mut host = |question: HostCall| Some(answer(question.import()));
        let mut runner = Runner::new();
        assert!(runner.compile(&module));
        let cost = runner.run(1, &module, &arguments, &mut host).cost;
        let ours = best_us(|| runner.run(1, &module, &arguments, &mut host));
        let interpreted = best_us(|| explain(module.wasm(), &arguments, &mut host));
        let [plain, fuel, fresh] = [Way::Unmetered, Way::OwnFuel, Way::NewInstance]
            .map(|way| wasmtime_us(&module, &arguments, way).expect("the module runs"));
        println!("{name:<20}{cost:>8}{plain:>12.2}{fuel:>10.2}{fresh:>14.2}{ours:>10.2}{interpreted:>13.2}");
    }
}

/// A 4% bond with 16 years to run.
fn answer(import: &str) -> i64 {
    match import {
        "coupon_bps" => 400,
        "frequency" => 2,
        "coupons_left" => 32,
        _ => 0,
    }
}

/// The module as written, on Wasmtime's defaults.
#[derive(Clone, Copy, PartialEq)]
enum Way {
    Unmetered,
    OwnFuel,
    NewInstance,
}

fn wasmtime_us(module: &Module, arguments: &Arguments, way: Way) -> wasmtime::Result<f64> {
    let engine = Engine::new(Config::new().consume_fuel(way == Way::OwnFuel))?;
    let mut linker = Linker::new(&engine);
    linker.func_wrap("keelhaul", "date", || 0i64)?.func_wrap(
        "keelhaul",
        "holds",
        |_: i64, _: i64, _: i64| 0i64,
    )?;
    for import in ["class", "coupon_bps", "frequency", "coupons_left"] {
        linker.func_wrap("keelhaul", import, move |_: i64| answer(import))?;
    }
    let linked = linker.instantiate_pre(&wasmtime::Module::new(&engine, module.wasm())?)?;
    let instantiate = || {
        let mut store = Store::new(&engine, ());
        if way == Way::OwnFuel {
            store.set_fuel(u64::MAX)?;
        }
        let check = linked.instantiate(&mut store)?.get_typed_func::<_, i64>(&mut store, "check")?;
        Ok::<_, wasmtime::Error>((store, check))
    };
    let Arguments { op, from, to, asset, quantity, price, param, .. } = *arguments;
    let (mut store, mut check) = instantiate()?;
    Ok(best_us(|| {
        if way == Way::NewInstance {
            (store, check) = instantiate().expect("it was instantiated before");
        }
        check.call(&mut store, (op, from, to, asset, quantity, price, param)).expect("it does not trap")
    }))
}

/// The best of many short rounds, which a busy machine disturbs least.
fn best_us<T>(mut call: impl FnMut() -> T) -> f64 {
    let round = |_| {
        let (start, mut calls) = (Instant::now(), 0);
        while start.elapsed().as_micros() < 1000 {
            (0..10).for_each(|_| drop(black_box(call())));
            calls += 10;
        }
        start.elapsed().as_secs_f64() * 1e6 / f64::from(calls)
    };
    (0..40).map(round).fold(f64::INFINITY, f64::min)
}
