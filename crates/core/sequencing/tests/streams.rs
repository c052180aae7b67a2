//! What the registry makes of a log.

use keelhaul_clearing::{BrokerId, Date, Notes, Operation, Seq, Transaction};
use keelhaul_protocol::{
    NodeId, Role, Timestamp,
    log::{Bundle, Channel, Command, Recall, Reference, Request, StreamId},
    results::{
        Disposition::{self, Halted, OutOfOrder, Repeat, Sequenced},
        Precedent, Standing,
    },
    settlement::BatchNumber,
};
use keelhaul_sequencing::{Admitted, Registry, STREAMS_KEPT, Sealed, simulate_streams_kept};

fn admit(registry: &mut Registry, command: &Command) -> Admitted {
    registry.admit(registry.position().index.next(), Default::default(), command).unwrap()
}

fn submit(registry: &mut Registry, broker: u16, first: u64, count: usize) -> Disposition {
    submit_on(registry, broker, "desk", first, count)
}

fn through_a_checkpoint(registry: &Registry) -> Registry {
    let mut loaded = Registry::default();
    for page in registry.clone().into_pages() {
        assert!(page.len() < 256 << 10, "a page has {} bytes", page.len());
        loaded.load_page(&page).unwrap();
    }
    assert!(loaded == *registry && loaded.clone().into_pages().eq(registry.clone().into_pages()));
    loaded
}

fn submit_on(registry: &mut Registry, broker: u16, name: &str, first: u64, count: usize) -> Disposition {
    let transaction = Transaction { by: BrokerId(broker), operation: Operation::SetDate { date: Date(1) } };
    send_on(registry, broker, name, first, vec![transaction; count])
}

fn send_on(
    registry: &mut Registry,
    broker: u16,
    name: &str,
    first: u64,
    list: Vec<Transaction>,
) -> Disposition {
    send_with(registry, broker, name, first, list, None)
}

/// Submits through a gateway that was never heard of before.
fn send_with(
    registry: &mut Registry,
    broker: u16,
    name: &str,
    first: u64,
    list: Vec<Transaction>,
    recall: Option<Recall>,
) -> Disposition {
    let (gateway, opened) = (NodeId { role: Role::Gateway, index: 0 }, registry.position().index);
    let channel = Channel { gateway, nonce: 0, opened };
    let reference = Some(Reference::Stream(StreamId { broker: BrokerId(broker), name: name.into() }, first));
    let requests =
        vec![Request::Submit { reference, transactions: list.iter().collect(), notes: Notes::NONE, recall }];
    match admit(
        registry,
        &Command::Bundle(Bundle {
            channel,
            number: 0,
            requests,
            time: Default::default(),
            skew: Default::default(),
            key_proofs: Vec::new(),
        }),
    ) {
        Admitted::Bundle(dispositions, _) => dispositions[0],
        other => panic!("a new channel's first bundle gave {other:?}"),
    }
}

#[test]
fn each_number_of_a_stream_is_used_once_and_in_order_even_after_a_checkpoint() {
    let mut registry = Registry::default();
    assert_eq!(submit(&mut registry, 1, 2, 3), OutOfOrder { next: 1 });
    assert_eq!(submit(&mut registry, 1, 1, 3), Sequenced { first: Seq(1), count: 3 });
    let mut registry = through_a_checkpoint(&registry);
    assert_eq!(submit(&mut registry, 1, 1, 3), Repeat(Precedent::Stream { next: 4 }));
    assert_eq!(submit(&mut registry, 2, 1, 1), Sequenced { first: Seq(4), count: 1 });
    assert_eq!(submit(&mut registry, 1, 4, 2), Sequenced { first: Seq(5), count: 2 });
}

#[test]
fn a_halt_refuses_new_transactions_but_still_knows_repeats() {
    let mut registry = Registry::default();
    submit(&mut registry, 1, 1, 3);
    admit(&mut registry, &Command::Halt(BatchNumber(1)));
    assert_eq!(submit(&mut registry, 1, 4, 1), Halted);
    assert_eq!(submit(&mut registry, 1, 1, 3), Repeat(Precedent::Stream { next: 4 }));
}

#[test]
fn no_batch_is_empty() {
    let mut registry = Registry::default();
    assert_eq!(admit(&mut registry, &Command::Seal), Admitted::Nothing);
    submit(&mut registry, 1, 1, 1);
    assert_eq!(admit(&mut registry, &Command::Seal), Admitted::Sealed(Sealed { last: Seq(1), annex: None }));
    assert_eq!(admit(&mut registry, &Command::Seal), Admitted::Nothing);
}

/// Opens a stream with what the history says of a new name.
fn open(registry: &mut Registry, name: &str) {
    let recall = Recall { through: registry.position().seq, next: 1.into(), last_used: Seq(0) };
    assert!(matches!(recall_on(registry, name, 1, recall), Sequenced { .. }));
}

fn recall_on(registry: &mut Registry, name: &str, first: u64, recall: Recall) -> Disposition {
    let transaction = Transaction { by: BrokerId(1), operation: Operation::SetDate { date: Date(1) } };
    send_with(registry, 1, name, first, vec![transaction], Some(recall))
}

#[test]
fn only_so_many_of_a_brokers_streams_are_kept_even_after_a_checkpoint() {
    let mut registry = Registry::default();
    for name in 0..STREAMS_KEPT {
        assert!(matches!(submit_on(&mut registry, 1, &name.to_string(), 1, 1), Sequenced { .. }));
    }
    assert!(matches!(submit_on(&mut registry, 1, "0", 2, 1), Sequenced { .. }));
    submit_on(&mut registry, 2, "idle", 1, 1);
    let mut registry = through_a_checkpoint(&registry);
    assert!(matches!(submit_on(&mut registry, 1, "one more", 1, 1), Sequenced { .. }));

    let mut registry = through_a_checkpoint(&registry);
    let forgotten = Repeat(Precedent::Forgotten { through: Seq(u64::from(STREAMS_KEPT) / 2 + 1) });
    let answers = ["0", "1", "32768", "32769", "new"].map(|name| submit_on(&mut registry, 1, name, 1, 1));
    let [twice, once] = [3, 2].map(|next| Repeat(Precedent::Stream { next }));
    assert_eq!(answers, [twice, forgotten, forgotten, once, forgotten]);
    assert_eq!(submit_on(&mut registry, 2, "idle", 1, 1), once, "others are not affected");
    assert!(matches!(submit_on(&mut registry, 2, "new", 1, 1), Sequenced { .. }));
}

#[test]
fn a_forgotten_stream_goes_on_where_the_history_says_and_no_late_copy_opens_it_again() {
    simulate_streams_kept(2);
    let mut registry = Registry::default();
    ["a", "b", "c"].into_iter().for_each(|name| open(&mut registry, name));
    let of_a = Recall { through: Seq(3), next: 2.into(), last_used: Seq(1) };
    let id = StreamId { broker: BrokerId(1), name: "a".into() };
    let standings = [None, Some(of_a)].map(|recall| registry.stream(&id, recall));
    let known = Standing::Known { next: 2.into(), is_in_doubt: false };
    assert_eq!(standings, [Standing::Forgotten { through: Seq(1) }, known]);
    for false_word in [Recall { next: 0.into(), ..of_a }, Recall { next: u64::MAX.into(), ..of_a }] {
        let answer = recall_on(&mut registry, "a", false_word.next.number(), false_word);
        assert!(matches!(answer, Repeat(Precedent::Forgotten { .. })));
    }
    assert_eq!(recall_on(&mut registry, "a", 1, of_a), Repeat(Precedent::Stream { next: 2 }));
    assert_eq!(recall_on(&mut registry, "a", 2, of_a), Sequenced { first: Seq(4), count: 1 });

    let of_d = Recall { through: Seq(4), next: 1.into(), last_used: Seq(0) };
    for name in ["d", "e", "f", "g"] {
        open(&mut registry, name);
        assert!(matches!(recall_on(&mut registry, "a", 2, of_a), Repeat(_)));
        assert!(matches!(recall_on(&mut registry, "d", 1, of_d), Repeat(_)));
    }
}

#[test]
fn time_stands_still_while_the_leaders_clock_is_behind() {
    let mut registry = Registry::default();
    let channel =
        Channel { gateway: NodeId { role: Role::Gateway, index: 0 }, nonce: 0, opened: Default::default() };
    // The third bundle is a repeat, and does not count.
    for (number, clock, expected) in [(0, 500, 500), (1, 300, 500), (1, 900, 500), (2, 700, 700)] {
        admit(
            &mut registry,
            &Command::Bundle(Bundle {
                channel,
                number,
                requests: Vec::new(),
                time: Timestamp(clock),
                skew: Default::default(),
                key_proofs: Vec::new(),
            }),
        );
        registry = through_a_checkpoint(&registry);
        assert_eq!(registry.time(), Timestamp(expected));
    }
}

#[test]
fn only_the_venues_activation_or_a_leaders_word_switches_the_formats() {
    use keelhaul_clearing::FeatureLevel;
    use keelhaul_protocol::Formats;
    let activation = |by, level| {
        vec![Transaction {
            by: BrokerId(by),
            operation: Operation::SetFeatureLevel { level: FeatureLevel(level) },
        }]
    };
    let mut registry = Registry::default();
    send_on(&mut registry, 0, "desk", 1, activation(7, 2));
    send_on(&mut registry, 0, "desk", 2, activation(0, 1));
    assert_eq!(send_on(&mut registry, 0, "desk", 9, activation(0, 2)), OutOfOrder { next: 3 });
    assert_eq!(through_a_checkpoint(&registry).formats(), Formats::V0_4);
    send_on(&mut registry, 0, "desk", 3, activation(0, 2));
    assert_eq!(through_a_checkpoint(&registry).formats(), Formats::V0_5);

    let mut registry = Registry::default();
    admit(&mut registry, &Command::SwitchFormats);
    assert_eq!(through_a_checkpoint(&registry).formats(), Formats::V0_5);
}

#[test]
fn a_checkpoint_keeps_the_switch_of_blocks() {
    let mut registry = Registry::default();
    admit(&mut registry, &Command::SwitchFormats);
    assert_eq!(through_a_checkpoint(&registry).blocks_switched_at(), None);
    admit(&mut registry, &Command::SwitchBlocks);
    assert_eq!(through_a_checkpoint(&registry).blocks_switched_at(), Some(Seq(0)));
}
