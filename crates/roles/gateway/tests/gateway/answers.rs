//! An answer of the wrong shape is dropped, and a sound one then counts.

use std::cell::Cell;

use bytes::Bytes;
use keelhaul_clearing::{AccountId, Packed, Seq, Shard};
use keelhaul_protocol::{
    Node,
    archive::LookupResult,
    results::{BundleResult, Disposition, Read, ReadResult, ResultMessage},
    settlement::BatchNumber,
};
use keelhaul_state::{Commitment, State};

use super::*;

/// Makes a call, and keeps back the first message for which `pick` gives something. Gives that, its sender and its receiver.
fn intercept<T: 'static>(
    scene: &mut Scene,
    call: Call,
    pick: fn(&Message) -> Option<T>,
) -> (T, NodeId, NodeId) {
    let picked = Rc::new(Cell::new(None));
    let noted = picked.clone();
    scene.world.set_filter(move |from, to, message| match pick(message) {
        Some(it) => {
            noted.set(Some((it, from, to)));
            Delivery::Drop
        }
        None => Delivery::Pass,
    });
    scene.call(0, 0, call);
    let step = |_| {
        assert!(scene.step().is_empty());
        picked.take()
    };
    (0..1_000).find_map(step).unwrap()
}

fn reply_to(scene: &mut Scene, from: NodeId, message: Message) -> Option<Reply> {
    scene.world.call(gateway(0), |node: &mut Gateway, io| node.receive(from, message, io).unwrap());
    scene.step().pop().map(|(_, reply)| reply.unwrap())
}

fn scene() -> Scene {
    Scene::new(1, 100_000, Settings::default())
}

#[test]
fn a_cut_path_and_a_true_one_of_another_balance_prove_nothing() {
    let (scene, state) = (&mut scene(), State::genesis(Shard::WHOLE));
    let mut commitment = Commitment::new(Shard::WHOLE);
    commitment.update(&state);
    let path = |account, asset| {
        Bytes::from(
            postcard::to_stdvec(&commitment.prove(&state, AccountId(account), AssetId(asset))).unwrap(),
        )
    };
    let (id, _, executor) =
        intercept(scene, Call::Prove(AccountId(7), AssetId(1)), |message| match message {
            Message::Archive(ArchiveMessage::GetProof { id, .. }) => Some(*id),
            _ => None,
        });
    let counts = [path(8, 1), path(7, 2), path(7, 1).slice(..9), path(7, 1)].map(|path| {
        reply_to(scene, executor, Message::Archive(ArchiveMessage::Proof { id, batch: BatchNumber(1), path }))
            .is_some()
    });
    assert_eq!(counts, [false, false, false, true]);
}

#[test]
fn a_read_gets_no_answer_of_another_kind_or_length() {
    let scene = &mut scene();
    let read = Read::Brokers(vec![(AccountId(7), 1)]);
    let call = Call::Read { reader: BrokerId(7), read, min_seq: Some(Seq(0)) };
    let (id, _, resolver) = intercept(scene, call, |message| match message {
        Message::Results(ResultMessage::Read { id, read: Read::Brokers(_), .. }) => Some(*id),
        _ => None,
    });
    let counts = [ReadResult::TooLarge, ReadResult::Brokers(Vec::new()), ReadResult::Brokers(vec![None])]
        .map(|found| {
            reply_to(scene, resolver, Message::Results(ResultMessage::ReadResult { id, seq: Seq(0), found }))
                .is_some()
        });
    assert_eq!(counts, [false, false, true]);
}

#[test]
fn a_lookup_gets_no_entries_that_do_not_decode() {
    let scene = &mut scene();
    scene.ask(0, submission(7, Some(1), [1])).unwrap();
    let lookup = Lookup::Entries { from: Seq(1), limit: 1, min_seq: Seq(1), repeater: Some(BrokerId(7)) };
    let ((id, whole), archive, _) = intercept(scene, Call::Lookup(lookup), |message| match message {
        Message::Archive(ArchiveMessage::LookupResult { id, result }) => Some((*id, result.clone())),
        _ => None,
    });
    let mut cut = whole.clone().unwrap_entries();
    cut[0].transactions = Packed::from_parts(1, Bytes::new());
    let counts = [LookupResult::Skip(Seq(1)), LookupResult::Entries(cut), whole].map(|result| {
        reply_to(scene, archive, Message::Archive(ArchiveMessage::LookupResult { id, result })).is_some()
    });
    assert_eq!(counts, [false, false, true]);
}

#[test]
fn results_that_do_not_fit_their_bundle_do_not_stop_the_gateway() {
    let scene = &mut scene();
    let (whole, resolver, _) = intercept(scene, submission(7, Some(1), [1]), |message| match message {
        Message::Results(ResultMessage::Results(results)) => {
            results.iter().find(|it| !it.outcomes.is_empty()).cloned()
        }
        _ => None,
    });
    let answers = [
        BundleResult { dispositions: Vec::new(), ..whole.clone() },
        BundleResult { dispositions: vec![Disposition::KeySet], ..whole.clone() },
        BundleResult { outcomes: Packed::from_parts(1, Bytes::new()), ..whole.clone() },
        BundleResult { outcomes: Packed::default(), ..whole.clone() },
        whole,
    ];
    let counts = answers
        .map(|it| reply_to(scene, resolver, Message::Results(ResultMessage::Results([it].into()))).is_some());
    assert_eq!(counts, [false, false, false, false, true]);
}
