//! Open-loop load on a cluster of fixed capacity, in simulated time. With `--nocapture` each test prints
//! its figures.

use keelhaul_gateway::Settings;
use keelhaul_protocol::api::Code;
use rand::Rng;

use crate::{GATEWAYS, Scene, submission};

const SECONDS: u64 = 10;
const BROKERS: u16 = 200;

/// In transactions, but for the waits.
#[derive(Debug, Default)]
struct Tally {
    within_200_ms: u64,
    late: u64,
    refused: u64,
    unknown: u64,
    wait_max_ms: u64,
    refusal_wait_max_ms: u64,
}

/// Some brokers, who together offer `rate` in requests of `size`.
struct Load {
    brokers: std::ops::Range<u16>,
    rate: u64,
    size: u64,
}

fn market(rate: u64) -> Load {
    Load { brokers: 0..BROKERS, rate, size: rate.div_ceil(10_000) }
}

fn offer<const N: usize>(
    scene: &mut Scene,
    loads: [Load; N],
    mut each_ms: impl FnMut(&mut Scene, u64),
) -> [Tally; N] {
    let (mut tallies, mut offered, mut sent) =
        (std::array::from_fn(|_| Tally::default()), [0; N], Vec::new());
    for now_ms in 0..(SECONDS + 5) * 1_000 {
        each_ms(scene, now_ms);
        for (place, load) in loads.iter().enumerate() {
            while offered[place] < load.rate * now_ms.min(SECONDS * 1_000) / 1_000 {
                offered[place] += load.size;
                let broker = scene.world.rng().random_range(load.brokers.clone());
                scene.call(broker % GATEWAYS, sent.len() as u64, submission(broker, None, 0..load.size));
                sent.push((place, now_ms));
            }
        }
        for (ticket, reply) in scene.step() {
            let (place, sent_ms) = sent[ticket as usize];
            let (tally, size, wait_ms): (&mut Tally, _, _) =
                (&mut tallies[place], loads[place].size, now_ms - sent_ms);
            match reply.map_err(|failure| failure.code) {
                Ok(_) => {
                    *(if wait_ms <= 200 { &mut tally.within_200_ms } else { &mut tally.late }) += size;
                    tally.wait_max_ms = tally.wait_max_ms.max(wait_ms);
                }
                Err(Code::OutcomeUnknown) => tally.unknown += size,
                Err(_) => {
                    tally.refused += size;
                    tally.refusal_wait_max_ms = tally.refusal_wait_max_ms.max(wait_ms);
                }
            }
        }
    }
    tallies
}

#[test]
fn offered_twice_its_capacity_a_cluster_confirms_nine_tenths_of_it_quickly_and_refuses_the_rest_at_once() {
    for capacity in [5_000, 80_000, 1_000_000] {
        let [tally] =
            offer(&mut Scene::new(1, capacity, Settings::default()), [market(2 * capacity)], |_, _| {});
        println!("capacity {capacity}: {tally:?}");
        assert!(tally.within_200_ms >= capacity * SECONDS * 9 / 10, "{tally:?}");
        assert_eq!((tally.unknown, tally.refusal_wait_max_ms), (0, 0));
    }
}

#[test]
fn with_only_the_hard_limits_it_does_not() {
    let settings = Settings { queue_delay_ms: 3_600_000, ..Settings::default() };
    let [tally] = offer(&mut Scene::new(1, 80_000, settings), [market(160_000)], |_, _| {});
    println!("hard limits only: {tally:?}");
    assert!(tally.within_200_ms < 80_000 && tally.refused > 0, "{tally:?}");
}

#[test]
fn a_failover_and_the_catching_up_after_it_cause_no_refusal() {
    for (capacity, stall_ms) in [(100_000, 300), (160_000, 200), (400_000, 300), (160_000, 800)] {
        let failover = |scene: &mut Scene, now_ms| match now_ms {
            3_000 => scene.model.borrow_mut().leader = None,
            _ if now_ms == 3_000 + stall_ms => scene.model.borrow_mut().leader = Some((2, 1)),
            _ => {}
        };
        let [tally] = offer(&mut Scene::new(1, capacity, Settings::default()), [market(80_000)], failover);
        println!("capacity {capacity}, stall {stall_ms} ms: {tally:?}");
        assert_eq!((tally.refused, tally.unknown), (0, 0));
        assert!(tally.wait_max_ms < stall_ms + 50, "{tally:?}");
    }
}

#[test]
fn a_flooding_broker_does_not_starve_the_rest() {
    let flood = Load { brokers: 0..1, rate: 400_000, size: 1_000 };
    let others = Load { brokers: 1..BROKERS, ..market(20_000) };
    let [flood, others] = offer(&mut Scene::new(1, 80_000, Settings::default()), [flood, others], |_, _| {});
    println!("the flooder: {flood:?}\nthe others: {others:?}");
    assert!(others.within_200_ms >= 20_000 * SECONDS * 85 / 100 && others.refused == 0, "{others:?}");
    assert!(flood.refused > 0 && flood.within_200_ms > 0, "{flood:?}");
}

#[test]
fn the_largest_request_is_taken_by_the_slowest_cluster_when_it_is_idle() {
    let mut scene = Scene::new(1, 5_000, Settings::default());
    for _ in 0..4 {
        scene.ask(0, submission(1, None, 0..8_000)).unwrap();
    }
}

/// Gateways hear of a new leader one by one, and clients resend to the first what they had at the others.
#[test]
fn streams_that_move_in_just_after_a_failover_cause_no_refusal() {
    const MOVED_TICKET: u64 = 1 << 32;
    for moved_ms in (3_200..3_260).step_by(5) {
        let mut scene = Scene::new(1, 200_000, Settings::default());
        let (mut ticket, mut refused) = (0, 0);
        for now_ms in 0..4_000 {
            match now_ms {
                3_000 => scene.model.borrow_mut().leader = None,
                3_200 => scene.model.borrow_mut().leader = Some((2, 1)),
                _ => {}
            }
            if now_ms == moved_ms {
                (0..120)
                    .for_each(|request| scene.call(0, MOVED_TICKET + request, submission(0, None, 0..100)));
            }
            for _ in 0..4 {
                ticket += 1;
                scene.call(
                    ticket as u16 % GATEWAYS,
                    ticket,
                    submission(ticket as u16 % BROKERS, None, 0..10),
                );
            }
            refused += scene.step().into_iter().filter(|(_, reply)| reply.is_err()).count();
        }
        assert_eq!(refused, 0, "moved at {moved_ms} ms");
    }
}
