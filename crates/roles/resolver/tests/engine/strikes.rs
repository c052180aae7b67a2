//! Slow calls while a resolver has a fault.

use std::time::Duration;

use keelhaul_clearing::Transaction;
use keelhaul_protocol::{NodeId, Role};

use crate::rig::{Rig, node};

const RESOLVERS: [NodeId; 2] = [node(Role::Resolver, 0), node(Role::Resolver, 1)];
const PAYMENT: &str = r#"{"op":"transfer","by":0,"from":1,"to":2,"asset":1,"amount":1}"#;

fn parse(line: &str) -> Transaction {
    keelhaul_clearing::json::parse(line.as_bytes(), None).unwrap()
}

/// Asset 2's rule counts to 1,350,000, which is taken to last 113 ms. It runs on the resolvers, which both have a seat.
fn venue(seed: u64) -> Rig {
    keelhaul_engine::simulate_slow_calls(true);
    let mut rig = Rig::with(seed, 2, |it| it.speculation_cost_min = u64::MAX);
    let dear = "AGFzbQEAAAABDAFgB35+fn5+fn4BfgMCAQAHCQEFY2hlY2sAAAoaARgBAX8DQCAHQQFqIgdB8LLSAEkNAAtCAAs=";
    let lines = [
        r#"{"op":"open_accounts","by":0,"first":1,"count":2,"broker":1}"#,
        r#"{"op":"list_asset","by":0,"asset":1,"symbol":"C","kind":"cash"}"#,
        r#"{"op":"list_asset","by":0,"asset":2,"symbol":"F","kind":"fund","cash":1,"issuer":2,"price":1}"#,
        r#"{"op":"issue","by":0,"asset":1,"first":1,"amount":100}"#,
        r#"{"op":"issue","by":0,"asset":2,"first":1,"amount":100}"#,
        &format!(r#"{{"op":"install_rule","by":0,"rule":1,"wasm":"{dear}"}}"#),
        r#"{"op":"set_rule","by":0,"asset":2,"rule":1}"#,
    ];
    rig.send(lines.map(parse), 7);
    rig.check();
    rig.wait_for("both seats", |rig| rig.total("on_roster") == 2);
    rig
}

fn slow_calls() -> Vec<Transaction> {
    vec![parse(r#"{"op":"transfer","by":1,"from":1,"to":2,"asset":2,"amount":1}"#); 30]
}

#[test]
fn resolvers_that_are_cut_apart_still_strike_however_long_that_has_lasted() {
    for (seed, cut_ms) in (1..).zip([0, 500, 3_000, 15_000]) {
        let mut rig = venue(seed);
        rig.cut_off(RESOLVERS[0], &[Role::Resolver]);
        rig.world.run_for(Duration::from_millis(cut_ms));
        rig.send_in_vain(slow_calls());
        rig.send([parse(PAYMENT)], 1);
        rig.check();
    }
}

#[test]
fn a_resolver_strikes_alone_once_the_other_has_lost_its_seat() {
    for victim in RESOLVERS {
        let mut rig = venue(1);
        rig.world.set_paused(victim, true);
        rig.world.run_for(Duration::from_millis(1_100));
        rig.send_in_vain(slow_calls());
        rig.wait_for_answers();
        rig.world.set_paused(victim, false);
        rig.send([parse(PAYMENT)], 1);
        rig.check();
    }
}

#[test]
fn a_stall_is_struck_when_a_paused_resolver_wakes_and_executed_if_that_dies() {
    for (victim, wakes) in RESOLVERS.into_iter().flat_map(|victim| [(victim, true), (victim, false)]) {
        let mut rig = venue(1);
        rig.world.set_paused(victim, true);
        if wakes {
            rig.send_in_vain(slow_calls())
        } else {
            rig.send(slow_calls(), usize::MAX)
        }
        rig.world.run_for(Duration::from_secs(2));
        if wakes {
            rig.world.set_paused(victim, false)
        } else {
            rig.world.kill(victim)
        }
        rig.send([parse(PAYMENT)], 1);
        rig.check();
    }
}
