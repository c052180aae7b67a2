//! How gateways follow changes to the API keys.

use std::{cell::Cell, rc::Rc};

use keelhaul_clearing::BrokerId;
use keelhaul_gateway::Gateway;
use keelhaul_protocol::{
    Message,
    keys::{KeyGrant, KeyProof},
    results::{ReadResult, ResultMessage},
};
use keelhaul_sim_world::Delivery;

use crate::{GATEWAYS, Scene, gateway, ms};

#[test]
fn a_gateway_is_sent_only_the_keys_that_changed_unless_it_is_far_behind() {
    let mut scene = Scene::new(1, 1_000_000, Default::default());
    (0..GATEWAYS).for_each(|index| scene.start_gateway(index));
    let longest = Rc::new(Cell::new(0));
    let noted = longest.clone();
    scene.world.set_filter(move |_, _, message| {
        if let Message::Results(ResultMessage::ReadResult {
            found: ReadResult::Keys(_, keys) | ReadResult::KeyChanges(_, keys),
            ..
        }) = message
        {
            noted.set(noted.get().max(keys.len()));
        }
        Delivery::Pass
    });
    let (id, grant) =
        (|number: u32| KeyProof::of(&number.to_string()).key_id(), Some(KeyGrant::full(BrokerId(1))));
    for (numbers, grant, sent, known) in [
        (0..20_000, grant, 20_000, 20_001),
        (20_000..20_001, grant, 1, 20_002),
        (5..8, None, 3, 19_999),
        (8..10_008, None, 20_001, 9_999),
    ] {
        numbers.clone().for_each(|number| scene.model.borrow_mut().registry.change_key(id(number), grant));
        scene.world.run_for(ms(300));
        assert_eq!(longest.take(), sent);
        for node in (0..GATEWAYS).map(|index| scene.world.node::<Gateway>(gateway(index)).unwrap()) {
            let keyring = node.keyring().unwrap();
            assert_eq!((keyring.iter().count(), keyring.get(&id(numbers.start)).copied()), (known, grant));
            assert_eq!(node.key_progress().shared_version, scene.model.borrow().registry.keys_version());
        }
    }
}
