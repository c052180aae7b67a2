//! What the registry makes of requests with ids.

use keelhaul_clearing::{BrokerId, Date, Operation, Seq, Transaction};
use keelhaul_protocol::{
    NodeId, RequestId, Role, Timestamp,
    log::{Bundle, Channel, Command, LogIndex, Reference, Request},
    results::{
        Disposition::{self, Halted, IdAhead, Repeat, Sequenced},
        Precedent,
    },
    settlement::BatchNumber,
};
use keelhaul_sequencing::{Admitted, Registry};

const NOW: u64 = 1_800_000_000_000;
const OLD: Disposition = Repeat(Precedent::OldId { may_be_lost: false });

fn admit(registry: &mut Registry, command: &Command) -> Admitted {
    registry.admit(registry.position().index.next(), Default::default(), command).unwrap()
}

/// Submits two transactions at a time of the log, and takes the registry through a checkpoint.
fn submit(registry: &mut Registry, time: u64, broker: u16, id: RequestId) -> Disposition {
    let gateway = NodeId { role: Role::Gateway, index: 0 };
    let channel = Channel { gateway, nonce: registry.position().index.0, opened: LogIndex(0) };
    let transaction = Transaction { by: BrokerId(broker), operation: Operation::SetDate { date: Date(1) } };
    let reference = Some(Reference::Id(BrokerId(broker), id));
    let requests = vec![Request::Submit { reference, transactions: vec![transaction; 2].iter().collect() }];
    let bundle = Bundle { channel, number: 0, requests, time: Timestamp(time), key_proofs: Vec::new() };
    let Admitted::Bundle(dispositions) = admit(registry, &Command::Bundle(bundle)) else {
        panic!("it counts")
    };
    let mut loaded = Registry::default();
    registry.clone().into_pages().for_each(|page| loaded.load_page(&page).unwrap());
    assert_eq!(loaded, *registry);
    *registry = loaded;
    dispositions[0]
}

fn sequenced(first: u64) -> Disposition {
    Sequenced { first: Seq(first), count: 2 }
}

fn repeat(first: u64) -> Disposition {
    Repeat(Precedent::Id { first: Seq(first) })
}

#[test]
fn an_id_is_applied_once_for_each_broker_and_a_halt_does_not_hide_it() {
    let (registry, id) = (&mut Registry::default(), RequestId::new(NOW, 7));
    assert_eq!(submit(registry, NOW, 1, id), sequenced(1));
    assert_eq!(submit(registry, NOW, 2, id), sequenced(3));
    // These differ from it in one bit of the time, of the first random field and of the second.
    for (place, other) in (0..).zip([(NOW + 1, 7), (NOW, 7 | 1 << 70), (NOW, 6)]) {
        assert_eq!(submit(registry, NOW, 1, RequestId::new(other.0, other.1)), sequenced(5 + 2 * place));
    }
    admit(registry, &Command::Halt(BatchNumber(1)));
    assert_eq!([1, 2, 3].map(|broker| submit(registry, NOW, broker, id)), [repeat(1), repeat(3), Halted]);
}

#[test]
fn an_id_is_taken_from_10_s_before_its_time_until_65_s_after() {
    let registry = &mut Registry::default();
    let times = [NOW + 10_001, NOW + 10_000, NOW - 65_000, NOW - 65_001, 0, (1 << 48) - 1];
    let found = times.map(|time| submit(registry, NOW, 1, RequestId::new(time, 0)));
    assert_eq!(found, [IdAhead, sequenced(1), sequenced(3), OLD, OLD, IdAhead]);
}

#[test]
fn an_id_is_forgotten_only_once_it_is_too_old_to_be_taken_again() {
    for made_at in NOW..NOW + 4_200 {
        let (registry, id) = (&mut Registry::default(), RequestId::new(made_at, 0));
        assert_eq!(submit(registry, made_at - 10_000, 1, id), sequenced(1));
        assert_eq!(submit(registry, made_at + 65_000, 1, id), repeat(1));
        assert_eq!(submit(registry, made_at + 70_000, 1, id), OLD);
        assert_eq!(registry.id_count(), 0);
        assert_eq!(submit(registry, made_at, 1, id), OLD, "a clock that is set back does not revive it");
    }
}

#[test]
fn an_id_of_a_time_that_was_recovered_without_ids_is_neither_new_nor_expired() {
    let registry = &mut Registry::default();
    let known = RequestId::new(NOW, 0);
    submit(registry, NOW, 1, known);
    registry.lose_ids(Timestamp(NOW), Timestamp(NOW + 5_000));
    let lost = Repeat(Precedent::OldId { may_be_lost: true });
    assert_eq!(submit(registry, NOW + 20_000, 1, known), repeat(1));
    let times = [NOW - 65_001, NOW - 65_000, NOW + 15_000, NOW + 15_001];
    let found = times.map(|time| submit(registry, NOW + 20_000, 1, RequestId::new(time, 1)));
    assert_eq!(found, [OLD, lost, lost, sequenced(3)]);
    assert_eq!(submit(registry, 2 * NOW, 1, RequestId::new(NOW, 1)), lost);
}

#[test]
fn fresh_ids_are_taken_again_once_clocks_return_from_the_future_and_no_answer_is_taken_back() {
    let (registry, month_later) = (&mut Registry::default(), NOW + 30 * 86_400_000);
    let [applied, refused, fresh] = [NOW, NOW + 9_000, NOW + 9_001].map(|time| RequestId::new(time, 0));
    let early = RequestId::new(month_later, 0);
    assert_eq!(submit(registry, NOW, 1, applied), sequenced(1));
    assert_eq!(submit(registry, month_later, 2, refused), OLD);
    assert_eq!(submit(registry, month_later, 2, early), sequenced(3));

    assert_eq!(submit(registry, NOW + 10_000, 1, applied), OLD, "it was forgotten, so the store must say");
    assert_eq!(submit(registry, NOW + 10_000, 2, refused), OLD, "it was said to have expired");
    assert_eq!(submit(registry, NOW + 10_000, 2, early), repeat(3));
    assert_eq!(
        [1, 2].map(|broker| submit(registry, NOW + 10_000, broker, fresh)),
        [sequenced(5), sequenced(7)]
    );
    assert_eq!(submit(registry, NOW + 80_000, 3, fresh), OLD, "ids go on expiring");
    assert_eq!(registry.time(), Timestamp(month_later));
}
