//! A stored log with the records that `submit` once kept of its runs. An annex that is half posted must keep its bytes.

use super::*;

const CHECKPOINT: &[u8] = include_bytes!("../../../../../tests/golden/registry-with-runs");

/// Both hashes are what these same functions give with the source of 998d44d5, which also wrote the checkpoint.
fn hash_of(annexes: &[Box<Annex>]) -> String {
    let sealed = Vec::from_iter(annexes.iter().flat_map(|annex| KEY.seal(annex)));
    blake3::hash(&sealed).to_hex()[..16].into()
}

#[test]
fn annexes_with_runs_are_made_again_byte_for_byte_also_from_an_old_checkpoint() {
    simulate_streams_kept(8);
    let mut annexes = Vec::new();
    for seed in 0..20 {
        let (mut traffic, mut registry) = (Traffic::new(seed), switched());
        for step in 0..1_000 {
            if (seed, step) == (0, 500) {
                let pages: Vec<Vec<u8>> = postcard::from_bytes(CHECKPOINT).unwrap();
                pages.iter().for_each(|page| registry.load_page(page).unwrap());
            } else if step % 100 == 0 {
                registry = through_a_checkpoint(&registry);
            }
            let (_, admitted) = traffic.step(&mut registry);
            annexes.extend(admitted.batch_ends().iter().filter_map(|end| end.annex.clone()));
        }
    }
    assert_eq!(hash_of(&annexes), "8f61f4b6d5115aba");
}

#[test]
fn annexes_are_made_again_byte_for_byte_after_more_runs_than_there_is_room_for() {
    let (broker, mut dice, mut annexes) = (BrokerId(1), Dice(0), Vec::new());
    let registry = &mut switched();
    for number in 1..=4 {
        for _ in 0..2 * BROKER_CHANGES_MAX {
            let (kind, contents) =
                (["day", "file-of-broker-1"][dice.below(2) as usize], [dice.below(3) as u8; 16]);
            let stream = StreamId { broker, name: format!("{kind}-{}", dice.below(700)) };
            let change = match dice.below(3 + number % 2 * 2) {
                0 | 1 => RunChange::End(stream, (dice.below(9) > 0).then_some(contents)),
                _ => RunChange::Begin(FileRun {
                    stream,
                    contents,
                    first: contents,
                    first_by: broker,
                    last: None,
                }),
            };
            answer(registry, START, Request::FileRun(change));
        }
        let stream = StreamId { broker, name: "desk".into() };
        answer(registry, START, on_stream(&stream, number, [payment(broker, 1)].iter().collect()));
        annexes.extend(seal(registry));
    }
    assert_eq!((annexes.len(), &*hash_of(&annexes)), (4, "e168971c3a7d1b1b"));
}
