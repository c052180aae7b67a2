//! The scheduler on real threads, and on seeded schedules.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex, mpsc},
    task::Waker,
    time::Duration,
};

use keelhaul_scheduler::Pool;

#[test]
fn a_seed_decides_how_lanes_interleave_but_not_their_own_order() {
    let order = |seed| {
        let (pool, order) = (Pool::simulated(3, seed), Arc::new(Mutex::new(Vec::new())));
        let lanes = [pool.lane(Vec::new()), pool.lane(Vec::new())];
        for number in 0..8 {
            let order = order.clone();
            lanes[number % 2]
                .ask_after(move || order.lock().unwrap().push(number), move |seen, ()| seen.push(number));
        }
        pool.share();
        assert_eq!(lanes.map(|lane| lane.drain().clone()), [[0, 2, 4, 6], [1, 3, 5, 7]]);
        order.lock().unwrap().clone()
    };
    assert_eq!(order(1), order(1));
    assert!(BTreeSet::from_iter((0..20).map(order)).len() > 10);
}

#[test]
fn a_worker_that_is_stalled_in_one_lane_holds_up_no_other() {
    let pool = Pool::threads(2, || ()).unwrap();
    let [stalled, _, same_home] = [(); 3].map(|()| pool.lane(()));
    let ((release, released), (say, heard)) = (mpsc::channel::<()>(), mpsc::channel());
    let say_too = say.clone();
    stalled.push(move |()| {
        say.send("stalled").unwrap();
        _ = released.recv();
    });
    pool.share();
    assert_eq!(heard.recv(), Ok("stalled"));
    same_home.push(move |()| say_too.send("passed").unwrap());
    pool.share();
    assert_eq!(heard.recv(), Ok("passed"));
    drop(release);
}

#[test]
fn the_node_does_a_job_itself_if_no_worker_gets_a_core() {
    let pool = Pool::threads(1, || std::thread::sleep(Duration::MAX)).unwrap();
    let ticket = pool.lane(6).ask(|six| *six * 7);
    let due = pool.rest(Duration::ZERO, Waker::noop().clone());
    assert_eq!(ticket.try_take(), None);
    assert_eq!(pool.rest(due, Waker::noop().clone()), due);
    assert_eq!(ticket.try_take(), Some(42));
    pool.rest(due, Waker::noop().clone());
    assert_eq!(pool.rest(due, Waker::noop().clone()), Duration::MAX, "an idle node sleeps");
}
