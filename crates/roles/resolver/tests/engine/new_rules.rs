//! Rules that are installed in mid-traffic, which reach the executors before their shards have them.

use std::time::Duration;

use keelhaul_clearing::{Amount, BrokerId, Notes, Operation, RuleId, Seq, Transaction};
use keelhaul_protocol::{
    Message, Role,
    log::{Bundle, Channel, LogIndex, LogMessage, Proposal, Reference, Request, StreamId},
    speculation::{Chunk, ChunkHeader, SpeculationMessage},
};
use keelhaul_rules::Module;
use keelhaul_sim_world::{Delivery, NetworkConditions};
use keelhaul_workload::{Params, Workload};

use crate::{
    rig::{Rig, node, venue_key},
    venue,
};

/// A market in which one transaction in fifty changes a bond's rule, often to a new module.
fn changing_market(seed: u64) -> (Rig, Workload) {
    let mut params = Params::named("market", 2000, seed);
    (params.shape.instructions, params.shape.rule_change_percent) = (Some(12_000), Some(2.0));
    venue(params, 8)
}

#[test]
fn a_new_rule_runs_on_the_executors_from_its_first_call() {
    for seed in 0..4 {
        let (mut rig, workload) = changing_market(seed);
        rig.send(workload.traffic().take(3000), 50);
        rig.check();
        assert_eq!(rig.total("reruns_arguments_total"), 0, "seed {seed}");
    }
}

#[test]
fn executors_never_run_a_module_whose_installation_fails() {
    let usual = Workload::new(Params::named("market", 2000, 0)).setup();
    let modules = Vec::from_iter(usual.filter_map(|transaction| match transaction.operation {
        Operation::InstallRule { module, .. } => Some(module),
        _ => None,
    }));
    let other_than =
        |module: &Module| modules.iter().find(|it| !module.wasm().starts_with(it.wasm())).unwrap().clone();
    for seed in 0..6 {
        let (mut rig, workload) = changing_market(seed);
        if seed >= 4 {
            rig.world.set_network_conditions(NetworkConditions::LOSSY);
        }
        // More installations follow than a resolver remembers, so an executor may hear of the repeats alone.
        let with_repeats = workload.traffic().take(3000).flat_map(|transaction| {
            let mut all = vec![transaction.clone()];
            if let Operation::InstallRule { rule, module } = transaction.operation {
                let operation = Operation::InstallRule { rule, module: other_than(&module) };
                all.extend(vec![Transaction { operation, ..transaction }; 40]);
            }
            all
        });
        rig.send(with_repeats, 50);
        rig.check();
        // A wrong module changes no result, since its traces fail. So it shows only in those.
        assert!(seed >= 4 || rig.total("reruns_arguments_total") == 0, "seed {seed}");
    }
}

const NEW_RULE: RuleId = RuleId(777);

fn by(broker: u16, operation: Operation) -> Transaction {
    Transaction { by: BrokerId(broker), operation }
}

/// Installs a [`NEW_RULE`] that always returns `result`, which is from 0 to 63.
fn install(broker: u16, result: u8) -> Transaction {
    let mut wasm = b"\0asm\x01\0\0\0\x01\x0c\x01\x60\x07\x7e\x7e\x7e\x7e\x7e\x7e\x7e\x01\x7e".to_vec();
    wasm.extend(b"\x03\x02\x01\0\x07\x09\x01\x05check\0\0\x0a\x06\x01\x04\0\x42");
    wasm.extend([result, 0x0b]);
    by(broker, Operation::InstallRule { rule: NEW_RULE, module: Box::new(Module::new(wasm.into())) })
}

/// A venue that has traded a little, and some more trades for it.
fn venue_and_trades(seed: u64) -> (Rig, Vec<Transaction>) {
    let (mut rig, workload) = venue(Params { param: Some(20), ..Params::named("close", 2000, 2 * seed) }, 4);
    rig.send(workload.traffic().take(200), 10);
    rig.check();
    (rig, workload.traffic().filter(|it| it.operation.name() == "trade").take(200).collect())
}

/// Makes the trades under a [`NEW_RULE`] that charges nothing, and is allowed no charge.
fn trade_under_the_new_rule(rig: &mut Rig, trades: Vec<Transaction>) {
    let set_rule = |trade: &Transaction| {
        let (asset, param, charge_max) = (trade.movements()[0].asset(), Amount(0), Amount(0));
        by(0, Operation::SetRule { asset, rule: NEW_RULE, param, cost_max: 1000, charge_max })
    };
    rig.send([install(0, 0)], 1);
    rig.send(trades.iter().map(set_rule), 200);
    for _ in ["before the executors' shards have the rule", "after"] {
        rig.send(trades.clone(), 5);
        rig.check();
    }
}

/// A chunk is cut on a guess at the numbers of an uncommitted entry, which the log then turns down. The next entry is committed
/// together with it, so the wrong guess goes unnoticed, and the chunk's hedge carries that entry's transaction instead.
#[test]
fn a_chunk_that_was_cut_on_a_wrong_guess_never_installs_a_module() {
    for seed in 0..12 {
        println!("seed {seed}");
        let (mut rig, trades) = venue_and_trades(seed);
        // The chunk that goes out early is lost on its way.
        let mut is_first = true;
        rig.world.set_filter(move |_, _, message| match message {
            Message::Speculation(SpeculationMessage::Chunk(_)) if std::mem::take(&mut is_first) => {
                Delivery::Drop
            }
            _ => Delivery::Pass,
        });
        // A broker leaves a gap in its stream, so its trade gets no number.
        let channel = Channel { gateway: node(Role::Gateway, 1), nonce: 2, opened: LogIndex(0) };
        let reference = Some(Reference::Stream(StreamId { broker: BrokerId(1), name: "gap".into() }, 7));
        let request = Request::Submit {
            reference,
            transactions: trades[..1].iter().collect(),
            notes: Notes::NONE,
            recall: None,
        };
        let bundles = vec![Bundle::new(channel, 0, [(request, venue_key())])];
        for sequencer in (0..3).map(|index| node(Role::Sequencer, index)) {
            let proposal = Proposal { first_uncommitted: 0, bundles: bundles.clone() };
            rig.world.send(channel.gateway, sequencer, LogMessage::Propose(proposal).into());
        }
        // The venue's large request follows at once. It installs a draft in a broker's name, which is `not_permitted`.
        let filler = by(0, Operation::SetDateLimit { days: 0 });
        rig.send([install(1, 9)].into_iter().chain(vec![filler; 2000]), 2001);
        rig.check();
        trade_under_the_new_rule(&mut rig, trades);
    }
}

#[test]
fn an_executor_that_was_given_the_wrong_module_for_an_id_changes_no_result() {
    let (mut rig, trades) = venue_and_trades(0);
    let resolver = node(Role::Resolver, 0);
    let (first, last) = (Seq(1), Seq(1));
    let chunk = Chunk {
        header: ChunkHeader { resolver, number: 0, first, last, count: 1, cost: 1, is_leading: false },
        transactions: [(first, install(0, 9))].iter().collect(),
        predictions: Default::default(),
        doubts: Default::default(),
        sources: Vec::new(),
    };
    for executor in (0..4).map(|index| node(Role::Executor, index)) {
        rig.world.send(resolver, executor, SpeculationMessage::Chunk(chunk.clone()).into());
    }
    // They get the module ready to run meanwhile.
    rig.world.run_for(Duration::from_secs(1));
    trade_under_the_new_rule(&mut rig, trades);
}
