//! A registry that 0.4 has recovered across a gap.
//!
//! The fixture has that release's pages. Brokers 1 and 2 have orphans, `desk-7` of the first and any stream of the second
//! may have been opened among them, and ids are in doubt in each of that release's ways.

use keelhaul_protocol::{log::Recall, results::Standing};

use super::*;

fn recovered_by_0_4() -> Registry {
    simulate_streams_kept(8);
    let pages: Vec<Vec<u8>> =
        postcard::from_bytes(include_bytes!("../../../../../tests/golden/registry-0.4.0-after-a-gap"))
            .unwrap();
    let mut registry = Registry::default();
    pages.iter().for_each(|page| registry.load_page(page).unwrap());
    registry
}

/// The hash is what this same function gives with the source of 998d44d5, which ran beside 0.4.
#[test]
fn until_the_switch_it_answers_as_0_4_does() {
    let mut hasher = blake3::Hasher::new();
    for seed in 0..50 {
        let (mut traffic, mut registry) = (Traffic::new(seed), recovered_by_0_4());
        for _ in 0..if seed == 0 { 6_000 } else { 200 } {
            if let (_, Admitted::Bundle(dispositions, _)) = traffic.step(&mut registry) {
                hasher.update(&postcard::to_stdvec(&dispositions).unwrap());
            }
        }
    }
    assert_eq!(hasher.finalize().to_hex()[..16], *"34e29158ee5fc048");
}

#[test]
fn the_switch_keeps_closed_just_the_streams_that_were_and_loses_no_doubt_about_a_past_id() {
    let (mut closed_count, mut open_count, mut lost_count) = (0, 0, 0);
    for seed in 0..20 {
        let (mut traffic, mut before) = (Traffic::new(seed), recovered_by_0_4());
        (0..seed * 5).for_each(|_| _ = traffic.step(&mut before));
        let mut after = before.clone();
        admit(&mut after, &Command::SwitchFormats);
        let (after, through) = (through_a_checkpoint(&after), before.position().seq);
        for (broker, number) in (0..4).map(BrokerId).flat_map(|broker| (0..100).map(move |it| (broker, it))) {
            let stream = StreamId { broker, name: format!("desk-{number}") };
            for (next, last_used) in [(1, Seq(0)), (2, Seq(1))] {
                let recall = Some(Recall { through, next: next.into(), last_used });
                let standing = before.stream(&stream, recall);
                assert_eq!(after.stream(&stream, recall), standing);
                let is_closed = matches!(standing, Standing::Known { is_in_doubt: true, .. });
                *if is_closed { &mut closed_count } else { &mut open_count } += 1;
            }
            let time = START - 200_000 + number * 5_000;
            let id = Reference::Id(broker, RequestId::new(time, 1));
            let lost = Some(Precedent::OldId { may_be_lost: true });
            if time <= before.key_time().0 && before.precedent(&id) == lost {
                assert_eq!(after.precedent(&id), lost);
                lost_count += 1;
            }
            assert!(
                time <= before.key_time().0
                    || before.precedent(&id).is_some()
                    || after.precedent(&id).is_none()
            );
        }
    }
    assert!(closed_count > 1_000 && open_count > 1_000 && lost_count > 100);
}
