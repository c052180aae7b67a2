//! Batches that came from the base ledger without an annex.

use keelhaul_clearing::Notes;
use keelhaul_protocol::{
    log::Recall,
    results::{
        Disposition::{MayRepeat, Repeat, Sequenced},
        Standing,
    },
};

use super::*;

const ONE: BrokerId = BrokerId(1);

fn stream(broker: u16, name: &str) -> StreamId {
    StreamId { broker: BrokerId(broker), name: name.into() }
}

fn send(registry: &mut Registry, broker: u16, name: &str, number: u64) -> Disposition {
    send_recalled(registry, broker, name, number, (1, 0))
}

/// With the next number and the last transaction that the history shows.
fn send_recalled(
    registry: &mut Registry,
    broker: u16,
    name: &str,
    number: u64,
    shown: (u64, u64),
) -> Disposition {
    *registry = through_a_checkpoint(registry);
    let recall =
        Some(Recall { through: registry.position().seq, next: shown.0.into(), last_used: Seq(shown.1) });
    let reference = Some(Reference::Stream(stream(broker, name), number));
    let transactions = [payment(BrokerId(broker), 1)].iter().collect();
    answer(registry, START, Request::Submit { reference, transactions, notes: Notes::NONE, recall })
}

/// Takes in a batch without its annex. Its first transaction has lost its stream, and any others have these.
fn bridge_a_hole(registry: &mut Registry, later: &[(&str, u64)]) {
    let (lost, mut bridge) = (Seq(registry.position().seq.0 + 1), Bridge::new(registry, None));
    let later = later.iter().map(|&(name, number)| Some(Reference::Stream(stream(1, name), number)));
    take_rows(
        &mut bridge,
        &Vec::from_iter([None].into_iter().chain(later).map(|it| (payment(ONE, 9), it))),
        true,
    );
    bridge.seal();
    registry.lose_streams(ONE, lost..=lost, false);
}

#[test]
fn a_hole_closes_every_stream_of_its_broker_that_was_not_used_since_whatever_is_sent() {
    let registry = &mut switched();
    for name in ["idle", "busy"] {
        send(registry, 1, name, 1);
    }
    bridge_a_hole(registry, &[("busy", 3)]);
    assert_eq!(send(registry, 1, "idle", 1), Repeat(Precedent::Stream { next: 2 }));
    for (name, number) in
        [("idle", 2), ("idle", 3), ("unknown", 1), ("unknown", 2), ("after-2-a", 1), ("after-9-a", 1)]
    {
        assert_eq!(send(registry, 1, name, number), MayRepeat, "{name}");
    }
    for (broker, name, number) in [(1, "busy", 4), (2, "idle", 1), (1, "after-3-a", 1), (1, "after-3-a", 2)] {
        assert!(matches!(send(registry, broker, name, number), Sequenced { .. }), "{name}");
    }
    bridge_a_hole(registry, &[]);
    for (name, number) in [("idle", 2), ("busy", 5), ("after-3-a", 3), ("after-3-b", 1)] {
        assert_eq!(send(registry, 1, name, number), MayRepeat, "a later hole closes {name}");
    }
}

#[test]
fn a_checkpoint_from_after_a_hole_leaves_open_just_the_streams_that_it_had_not_forgotten() {
    simulate_streams_kept(2);
    for (names, hides_names) in [(&["b", "c"][..], false), (&["a", "b", "c"], true)] {
        let registry = &mut switched();
        names.iter().for_each(|name| _ = send(registry, 1, name, 1));
        let end = names.len() as u64;
        registry.lose_streams(ONE, Seq(1)..=Seq(end), true);
        for turn in 0..8 {
            assert!(matches!(send(registry, 1, &format!("after-{end}-{turn}"), 1), Sequenced { .. }));
        }
        assert_eq!(
            send(registry, 1, "c", 1),
            Repeat(Precedent::Stream { next: 2 }),
            "the history is not asked"
        );
        assert!(matches!(send(registry, 1, "c", 2), Sequenced { .. }));
        assert_eq!(send_recalled(registry, 1, "older", 2, (2, 1)), MayRepeat);
        assert_eq!(send(registry, 1, "a", 1) == MayRepeat, hides_names);
    }
}

#[test]
fn an_annex_that_goes_by_streams_which_were_missed_names_none() {
    let registry = &mut switched();
    let annexes = [("a", 1), ("b", 1), ("b", 2)].map(|(name, number)| {
        send(registry, 1, name, number);
        seal(registry)
    });
    let mut recovered = Registry::default();
    let knows_streams = [annexes[0].as_deref(), None, annexes[2].as_deref()].map(|annex| {
        let mut bridge = Bridge::new(&mut recovered, annex);
        let has_stream = take_rows(&mut bridge, &[(payment(ONE, 1), None)], false)[0].1.is_some();
        assert_eq!(has_stream, bridge.knows_streams());
        bridge.seal();
        has_stream
    });
    assert_eq!(knows_streams, [true, false, false]);
}

#[test]
fn every_id_is_lost_until_a_time_is_known_by_which_the_lost_ones_were_made() {
    let mut registry = switched();
    let mut are_lost = |made_by| {
        registry.lose_ids_made_by(made_by);
        registry = through_a_checkpoint(&registry);
        [0, START, START + 1, 2 * START]
            .map(|time| registry.precedent(&Reference::Id(ONE, RequestId::new(time, 0))).is_some())
    };
    assert_eq!(are_lost(None), [true; 4]);
    assert_eq!(are_lost(Some(Timestamp(START))), [true, true, false, false]);
}

#[test]
fn after_a_hole_the_clerks_unused_stream_takes_the_number_that_it_says_it_expects() {
    let (registry, stream) = (&mut switched(), keelhaul_protocol::clerical::stream());
    send(registry, 1, "desk", 1);
    registry.lose_streams(BrokerId::VENUE, Seq(1)..=Seq(1), false);
    assert_eq!(send(registry, 0, "desk", 1), MayRepeat);
    assert_eq!(registry.stream(&stream, None), Standing::Known { next: 1.into(), is_in_doubt: false });
    assert!(matches!(send(registry, 0, &stream.name, 1), Sequenced { .. }));
}
