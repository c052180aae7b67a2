//! What a registry makes of batches whose entries are lost, with their annexes and without.

mod holes;
mod old_runs;
mod sizes;
mod traffic;
mod v0_4;

use keelhaul_clearing::{BrokerId, Notes, Packed, Seq, Transaction};
use keelhaul_protocol::{
    RequestId, Timestamp,
    log::{Command, Reference, Request, StreamId},
    old_runs::{FileRun, RunChange},
    results::{Disposition, Precedent},
};
use keelhaul_sequencing::{
    Admitted, Annex, AnnexKey, BROKER_CHANGES_MAX, Bridge, Registry, simulate_streams_kept,
};

use crate::traffic::*;

const KEY: AnnexKey = AnnexKey([1; 32]);

fn switched() -> Registry {
    let mut registry = Registry::default();
    admit(&mut registry, &Command::SwitchFormats);
    registry
}

fn seal(registry: &mut Registry) -> Option<Box<Annex>> {
    admit(registry, &Command::Seal).batch_ends().first()?.annex.clone()
}

/// An entry of the true log, with the registry after it.
struct Step {
    command: Command,
    admitted: Admitted,
    registry: Registry,
}

/// Each transaction that an entry sequenced, with its own reference.
fn rows(command: &Command, sequenced: impl Iterator<Item = bool>) -> Vec<(Transaction, Option<Reference>)> {
    let requests = command
        .requests()
        .iter()
        .zip(sequenced)
        .filter_map(|(it, counts)| it.submission().filter(|_| counts));
    let mut rows = Vec::new();
    for (reference, transactions) in requests {
        rows.extend(
            transactions.iter().zip((0..).map(|place| reference.map(|it| it.clone().advanced(place)))),
        );
    }
    rows
}

/// Takes some rows in, as the tables would have them or else as the base ledger would, and gives them back.
fn take_rows(
    bridge: &mut Bridge,
    some: &[(Transaction, Option<Reference>)],
    has_references: bool,
) -> Vec<(Transaction, Option<Reference>)> {
    let submit = |reference, transactions: Packed<Transaction>| Request::Submit {
        reference,
        transactions,
        notes: Notes::NONE,
        recall: None,
    };
    let requests = match has_references {
        true => Vec::from_iter(
            some.iter().map(|(line, reference)| submit(reference.clone(), [line].into_iter().collect())),
        ),
        false => vec![submit(None, some.iter().map(|(line, _)| line).collect())],
    };
    let (mut sequenced, mut command) =
        (vec![true; requests.len()], bundle(&Registry::default(), 0, requests));
    bridge.take(Timestamp(0), &mut command, &mut sequenced);
    rows(&command, sequenced.into_iter())
}

#[test]
fn wherever_the_log_is_lost_annexes_restore_the_registry_and_each_transactions_stream() {
    simulate_streams_kept(8);
    let (mut lost_id_count, mut expired_count) = (0, 0);
    for seed in 0..100 {
        let (mut traffic, mut registry) = (Traffic::new(seed), switched());
        let log = Vec::from_iter((0..400).map(|_| {
            let (command, admitted) = traffic.step(&mut registry);
            Step { command, admitted, registry: registry.clone() }
        }));
        let dice = &mut traffic.dice;
        let kept_count = if seed % 4 == 0 { 0 } else { dice.below(300) as usize };
        let mut recovered =
            log[..kept_count].last().map_or_else(Registry::default, |it| through_a_checkpoint(&it.registry));
        let (mut batch, mut expired) = (Vec::new(), Vec::new());
        for Step { command, admitted, registry } in &log[kept_count..] {
            batch.extend(rows(command, admitted.are_sequenced()));
            if let Admitted::Bundle(answers, _) = admitted {
                let old = Disposition::Repeat(Precedent::OldId { may_be_lost: false });
                let refused = command.requests().iter().zip(answers).filter(|(_, answer)| **answer == old);
                expired.extend(refused.filter_map(|(request, _)| request.submission()?.0));
            }
            for sealed in admitted.batch_ends() {
                let annex = sealed.annex.as_ref().unwrap();
                let batch =
                    Vec::from_iter(batch.drain(..(sealed.last.0 - recovered.position().seq.0) as usize));
                let opened = KEY.open(&KEY.seal(annex)).unwrap();
                let (mut bridge, mut restored) = (Bridge::new(&mut recovered, Some(&opened)), Vec::new());
                for some in batch.chunks(1 + dice.below(8) as usize) {
                    restored.extend(take_rows(&mut bridge, some, dice.below(3) == 0));
                }
                let (lost, remade) = bridge.seal();
                assert_eq!(remade.as_ref(), Some(annex), "seed {seed}");
                lost.into_iter().for_each(|times| recovered.lose_ids(times));
                if *command == Command::Seal {
                    assert!(recovered.clone().without_ids() == registry.clone().without_ids(), "seed {seed}");
                    expired_count += expired.len();
                    assert!(expired.drain(..).all(|id| recovered.precedent(id).is_some()), "seed {seed}");
                }
                for ((_, true_one), (_, restored)) in batch.into_iter().zip(restored) {
                    if restored != true_one {
                        let precedent = recovered.precedent(&true_one.unwrap());
                        let is_barred = matches!(
                            precedent,
                            Some(Precedent::Id { .. } | Precedent::OldId { may_be_lost: true })
                        );
                        assert!(restored.is_none() && is_barred, "seed {seed}");
                        lost_id_count += 1;
                    }
                }
            }
        }
    }
    assert!(lost_id_count > 1_000 && expired_count > 1_000);
}

#[test]
fn an_annex_shows_no_name_and_opens_only_whole_and_with_its_key() {
    let (registry, stream) =
        (&mut switched(), StreamId { broker: BrokerId(1), name: "a secret desk".into() });
    answer(registry, START, Request::FileRun(RunChange::End(stream.clone(), None)));
    answer(registry, START, on_stream(&stream, 1, [payment(stream.broker, 1)].iter().collect()));
    let sealed = KEY.seal(&seal(registry).unwrap());
    assert!(KEY.open(&sealed).is_some() && AnnexKey([2; 32]).open(&sealed).is_none());
    assert!(sealed.windows(6).all(|bytes| bytes != b"secret"));
    for place in 0..sealed.len() {
        let mut changed = sealed.to_vec();
        changed[place] ^= 1;
        assert!(KEY.open(&changed).is_none() && KEY.open(&sealed[..place]).is_none());
    }
}

#[test]
fn a_batch_in_which_a_false_future_is_taken_back_loses_no_id_of_the_time_between() {
    let (registry, broker, future) = (&mut switched(), BrokerId(1), START + 30 * 86_400_000);
    let id = |time| Reference::Id(broker, RequestId::new(time, 0));
    for time in [future, START] {
        let transactions = [payment(broker, 1)].iter().collect();
        answer(
            registry,
            time,
            Request::Submit { reference: Some(id(time)), transactions, notes: Notes::NONE, recall: None },
        );
    }
    let (annex, mut recovered) = (seal(registry), Registry::default());
    let mut bridge = Bridge::new(&mut recovered, annex.as_deref());
    take_rows(&mut bridge, &[(payment(broker, 1), None), (payment(broker, 1), None)], false);
    bridge.seal().0.into_iter().for_each(|times| recovered.lose_ids(times));
    let are_lost =
        [START, START + 1, future - 1, future].map(|time| recovered.precedent(&id(time)).is_some());
    assert_eq!(are_lost, [true, false, false, true]);
}
