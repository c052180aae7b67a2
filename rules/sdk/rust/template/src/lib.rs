//! A rule to start from: nobody may hold more than `param`, unless that is 0, and a trade pays a basis point.

#![cfg_attr(target_arch = "wasm32", no_std)]

use keelhaul_rule::{Movement, Op, Verdict, holds, rule};

const OVER_THE_LIMIT: Verdict = Verdict::deny(1);

rule!(check);

fn check(Movement { op, to, asset, quantity, param: limit, .. }: Movement) -> Verdict {
    if limit > 0 && (quantity > limit || holds(to, asset, limit - quantity + 1)) {
        return OVER_THE_LIMIT;
    }
    Verdict::Charge(if op == Op::Trade { quantity.unsigned_abs() / 10_000 } else { 0 })
}
