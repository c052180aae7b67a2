//! What the registry makes of a log.

use keelhaul_clearing::{BrokerId, Date, Operation, Seq, Transaction};
use keelhaul_protocol::{
    NodeId, Role,
    log::{Bundle, Channel, Command, LogIndex, Request, StreamId},
    results::Disposition::{self, Halted, OutOfOrder, Repeat, Sequenced},
    settle::BatchNumber,
};
use keelhaul_sequencing::{Admitted, Registry};

fn admit(registry: &mut Registry, command: &Command) -> Admitted {
    registry.admit(registry.position().index.next(), command)
}

/// Submits `count` transactions through a gateway that was never heard of before.
fn submit(registry: &mut Registry, broker: u16, first: u64, count: usize) -> Disposition {
    let gateway = NodeId { role: Role::Gateway, index: 0 };
    let channel = Channel { gateway, nonce: registry.position().index.0, opened: LogIndex(0) };
    let transaction = Transaction { by: BrokerId(broker), operation: Operation::SetDate { date: Date(1) } };
    let stream = Some((StreamId { broker: BrokerId(broker), name: "desk".into() }, first));
    let requests = vec![Request::Submit { stream, transactions: vec![transaction; count].iter().collect() }];
    match admit(registry, &Command::Bundle(Bundle { channel, number: 0, requests })) {
        Admitted::Bundle(dispositions) => dispositions[0],
        other => panic!("a new channel's first bundle gave {other:?}"),
    }
}

#[test]
fn each_number_of_a_stream_is_used_once_and_in_order_even_after_a_checkpoint() {
    let mut registry = Registry::default();
    assert_eq!(submit(&mut registry, 1, 2, 3), OutOfOrder { next: 1 });
    assert_eq!(submit(&mut registry, 1, 1, 3), Sequenced { first: Seq(1), count: 3 });
    let mut registry = Registry::decode(&registry.encode()).unwrap();
    assert_eq!(submit(&mut registry, 1, 1, 3), Repeat { next: 4 });
    assert_eq!(submit(&mut registry, 2, 1, 1), Sequenced { first: Seq(4), count: 1 });
    assert_eq!(submit(&mut registry, 1, 4, 2), Sequenced { first: Seq(5), count: 2 });
}

#[test]
fn a_halt_refuses_new_transactions_but_still_knows_repeats() {
    let mut registry = Registry::default();
    submit(&mut registry, 1, 1, 3);
    admit(&mut registry, &Command::Halt(BatchNumber(1)));
    assert_eq!(submit(&mut registry, 1, 4, 1), Halted);
    assert_eq!(submit(&mut registry, 1, 1, 3), Repeat { next: 4 });
}

#[test]
fn no_batch_is_empty() {
    let mut registry = Registry::default();
    assert_eq!(admit(&mut registry, &Command::Seal), Admitted::Nothing);
    submit(&mut registry, 1, 1, 1);
    assert_eq!(admit(&mut registry, &Command::Seal), Admitted::Sealed(BatchNumber(1)));
    assert_eq!(admit(&mut registry, &Command::Seal), Admitted::Nothing);
}
