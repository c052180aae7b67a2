//! The scheduler under a model checker, which decides at every lock and wake-up who goes on. A lost wake-up shows as a deadlock.

use std::{
    sync::Arc,
    task::{Wake, Waker},
    time::Duration,
};

use shuttle::{
    Config, Runner,
    scheduler::{PctScheduler, RandomScheduler},
};

use crate::{Pool, Ticket, sync::thread};

fn check(scene: fn(&Pool)) {
    for workers in 1..=3 {
        let run = move || scene(&Pool::threads(workers, || ()).unwrap());
        Runner::new(RandomScheduler::new_from_seed(1, 1_000), Config::new()).run(run);
        Runner::new(PctScheduler::new_from_seed(1, 3, 1_000), Config::new()).run(run);
    }
}

/// Two lanes in a row, of which the first has jobs of both kinds. Each ticket gives what the second has seen.
fn chain(pool: &Pool) -> Vec<Ticket<Vec<u32>>> {
    let (first, second) = (pool.lane(0), pool.lane(Vec::new()));
    let send = |number: u32| {
        let (second, (promise, ticket)) = (second.clone(), pool.promise());
        let pass_on = move |sum: &mut u32, number| {
            *sum += number;
            let sum = *sum;
            second.push(move |seen| {
                seen.push(sum);
                promise.keep(seen.clone());
            });
        };
        match number {
            2 => first.push(move |sum| pass_on(sum, number)),
            _ => drop(first.ask_after(move || number, pass_on)),
        }
        pool.share();
        ticket
    };
    (1..=3).map(send).collect()
}

#[test]
fn lanes_keep_their_order_and_a_waiter_is_always_woken() {
    check(|pool| assert_eq!(chain(pool).pop().unwrap().wait(), [1, 3, 6]));
}

struct Unpark(thread::Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// Its clock stands still, so it never does a job itself.
#[test]
fn a_node_that_rests_is_woken_for_every_ticket() {
    check(|pool| {
        let waker = Waker::from(Arc::new(Unpark(thread::current())));
        for (ticket, sum) in chain(pool).into_iter().zip([1, 3, 6]) {
            let seen = loop {
                match ticket.try_take() {
                    Some(seen) => break seen,
                    None if pool.rest(Duration::ZERO, waker.clone()) > Duration::ZERO => thread::park(),
                    None => {}
                }
            };
            assert_eq!(seen.last(), Some(&sum));
        }
    });
}

#[test]
fn a_lock_shows_whole_jobs_and_a_drain_shows_all() {
    check(|pool| {
        let lane = pool.lane((0, 0));
        let count = |pair: &mut (u32, u32), ()| {
            pair.0 += 1;
            thread::yield_now();
            pair.1 += 1;
        };
        (0..2).for_each(|_| drop(lane.ask_after(|| (), count)));
        pool.share();
        let (begun, ended) = *lane.lock();
        assert_eq!(begun, ended);
        assert_eq!(*lane.drain(), (2, 2));
    });
}
