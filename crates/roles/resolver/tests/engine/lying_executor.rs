//! An executor that has been taken over can lie about verdicts, but nothing that it sends stops a resolver.

use std::{cell::RefCell, rc::Rc, time::Duration};

use keelhaul_protocol::{Message, Role};
use keelhaul_sim_world::Delivery;
use keelhaul_workload::Params;
use rand::Rng;

use crate::venue;

#[test]
fn damaged_copies_of_an_executors_messages_stop_no_resolver() {
    let (mut rig, workload) = venue(Params::named("storm", 500, 1), 4);
    let overheard = Rc::new(RefCell::new(Vec::new()));
    let record = overheard.clone();
    rig.world.set_filter(move |from, to, message| {
        if (from.role, to.role) == (Role::Executor, Role::Resolver) {
            record.borrow_mut().push((from, to, postcard::to_stdvec(message).unwrap()));
        }
        Delivery::Pass
    });

    let (mut traffic, mut forged) = (workload.traffic(), 0);
    for _ in 0..300 {
        rig.send(traffic.by_ref().take(6), 6);
        rig.world.run_for(Duration::from_millis(3));
        for (from, to, genuine) in overheard.take().into_iter().rev().take(12) {
            for _ in 0..8 {
                let (mut bytes, random) = (genuine.clone(), rig.world.rng());
                let place = random.random_range(0..bytes.len().min(60));
                match random.random_range(0..3) {
                    0 => bytes[place] = random.random(),
                    1 => *bytes.last_mut().unwrap() = random.random(),
                    // This is the largest number that a field can hold.
                    _ => drop(bytes.splice(place..=place, [0xff; 9].into_iter().chain([1]))),
                }
                if let Some(message) =
                    postcard::from_bytes::<Message>(&bytes).ok().filter(|it| it.is_permitted(from, to.role))
                {
                    rig.world.send(from, to, message);
                    forged += 1;
                }
            }
        }
        overheard.take();
    }
    rig.wait_for_answers();
    assert!(forged > 2000, "only {forged} were sent");
}
