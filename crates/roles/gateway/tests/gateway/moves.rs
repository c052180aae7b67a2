//! Moving an account ends all its authorities, so a few bytes of a request can be very many of its block.

use std::{cell::Cell, rc::Rc};

use keelhaul_clearing::{AccountId, BrokerId, Operation, Packed, Transaction, Write};
use keelhaul_gateway::{Call, Settings};
use keelhaul_protocol::{Message, log::LogMessage};
use keelhaul_sim_world::Delivery;

use crate::{Scene, load::submit};

fn set_accounts(count: u32, broker: Option<BrokerId>) -> Call {
    let set = |account| Operation::SetAccount { account: AccountId(account), broker, class: Some(1) };
    submit(
        0,
        (0..count).map(|account| Transaction { by: BrokerId::VENUE, operation: set(account) }).collect(),
    )
}

#[test]
fn no_entry_moves_so_many_accounts_that_its_block_could_pass_4_gib() {
    let mut scene = Scene::new(1, 1_500_000, Settings::default());
    let most = Rc::new(Cell::new(0));
    let seen = most.clone();
    scene.world.set_filter(move |_, _, message| {
        if let Message::Log(LogMessage::Propose(proposal)) = message {
            for bundle in &proposal.bundles {
                let moves = bundle.requests.iter().filter_map(|it| Some(it.submission()?.1.len())).sum();
                seen.set(seen.get().max(moves));
            }
        }
        Delivery::Pass
    });
    for count in [1, 3_000, 4_000, 1_000, 6_000, 8_000] {
        scene.call(0, count.into(), set_accounts(count, Some(BrokerId(2))));
    }
    let replies = Vec::from_iter((0..1_000).flat_map(|_| scene.step()));
    let ending = Write::Authority { account: AccountId(u32::MAX), broker: BrokerId(u16::MAX), record: None };
    let bytes = most.get() * (1 << 16) * Packed::<Write>::from_iter([ending]).bytes().len();
    assert!(bytes + (256 << 20) < 4 << 30, "an entry has {} moves", most.get());
    let refused = replies.iter().filter_map(|(count, reply)| Some((*count, reply.as_ref().err()?.fits)));
    assert_eq!((replies.len(), Vec::from_iter(refused)), (6, vec![(8_000, Some(6_000))]));
    scene.ask(0, set_accounts(8_000, None)).expect("a change of class ends no authority");
}
