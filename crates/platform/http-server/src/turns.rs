//! Whose connection one thread reads next.
//!
//! Tokio's own queue is first come, first served, so it must stay short. A *lap* is one pass through it, and each
//! [`Class`] may add only so much work to a lap. What is over waits in that class's [`FairQueue`]. Nothing waits for a
//! timer, so a class that is alone gets the whole thread.
//!
//! Costs are estimated from counts and not measured, so that nobody pays for a time in which the process did not run.

use std::{
    net::IpAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use tokio::{
    sync::{Notify, oneshot},
    task::yield_now,
};

use crate::{Owner, Routes, Traffic, fair_queue::FairQueue, lock, socket::Gate};

/// What the open connections may add to a lap. New ones may add half as much.
const LAP: Duration = Duration::from_micros(500);
/// So many waiting reads keep a thread busy for longer than a call usually takes.
const CONGESTED: usize = 512;
/// So many take several laps.
const CROWDED: usize = 64;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Class {
    /// The venue, whose freezes and revocations must pass any flood.
    Venue,
    /// The brokers, and as one more all the anonymous connections that have made a request.
    Brokers,
    /// Connections that have been read, and have yet to make a request.
    Handshakes,
    /// Those that have never been read. A client that gives up connects again, so if these were begun only in their
    /// order, all could be begun too late for ever.
    Openings,
}

/// Those that take turns with each other within a class.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Flow {
    Connection(u64),
    Owner(Option<Owner>, Traffic),
    Address(IpAddr),
}

/// Who is told when a turn has come.
pub(crate) enum Waiter {
    Reader(Arc<Gate>),
    Task(oneshot::Sender<()>),
}

pub(crate) struct Turns {
    lines: Mutex<[Line; 4]>,
    has_waiters: Notify,
}

/// One class's part.
struct Line {
    queue: FairQueue<Flow, Waiter>,
    allowance: Duration,
    /// In this lap.
    spent: Duration,
}

impl Turns {
    pub fn new() -> Self {
        let line = |allowance| Line { queue: FairQueue::default(), allowance, spent: Duration::ZERO };
        let mut lines = [LAP, LAP, LAP / 2, LAP / 2].map(line);
        lines[Class::Openings as usize].queue.alternates = true;
        Self { lines: lines.into(), has_waiters: Notify::new() }
    }

    /// Asks for a turn, and says whether this lap has room for it. If not, the `waiter` is told later.
    pub fn ask(&self, class: Class, flow: Flow, cost: Duration, waiter: impl FnOnce() -> Waiter) -> bool {
        let line = &mut lock(&self.lines)[class as usize];
        if line.queue.is_empty() {
            if line.spent < line.allowance {
                line.spent += cost;
                return true;
            }
            self.has_waiters.notify_one();
        }
        match waiter() {
            // A body of several reads would otherwise wait behind its broker's whole pool once for each.
            Waiter::Reader(gate) if gate.is_within_request() => {
                line.queue.push_front(flow, cost, Waiter::Reader(gate))
            }
            waiter => line.queue.push(flow, cost, waiter),
        }
        false
    }

    /// Whether so many wait that more connections would only make the wait longer.
    pub fn is_congested(&self) -> bool {
        lock(&self.lines).iter().any(|line| line.queue.len() >= CONGESTED)
    }

    pub fn is_crowded(&self, class: Class) -> bool {
        lock(&self.lines)[class as usize].queue.len() >= CROWDED
    }

    /// Begins lap after lap while anybody waits, but none while the routes have no room.
    pub async fn run(&self, routes: &impl Routes) {
        loop {
            self.has_waiters.notified().await;
            routes.room().await;
            self.begin_lap();
            yield_now().await;
        }
    }

    fn begin_lap(&self) {
        for line in lock(&self.lines).iter_mut() {
            line.spent = Duration::ZERO;
            while line.spent < line.allowance
                && let Some((cost, waiter)) = line.queue.pop()
            {
                line.spent += cost;
                match waiter {
                    Waiter::Reader(gate) => gate.open(),
                    Waiter::Task(task) => _ = task.send(()),
                }
            }
            if !line.queue.is_empty() {
                self.has_waiters.notify_one();
            }
        }
    }
}

#[test]
fn new_connections_neither_starve_among_many_brokers_nor_take_most_of_their_time() {
    let (turns, cost) = (Turns::new(), LAP / 10);
    let flood = |class| {
        let (tasks, waits): (Vec<_>, Vec<_>) = (0..3_000).map(|_| oneshot::channel()).unzip();
        for (flow, task) in (0..).map(Flow::Connection).zip(tasks) {
            turns.ask(class, flow, cost, || Waiter::Task(task));
        }
        waits
    };
    let waits = [Class::Brokers, Class::Openings].map(flood);
    (0..100).for_each(|_| turns.begin_lap());
    assert_eq!(
        waits.map(|waits| waits.into_iter().filter_map(|mut wait| wait.try_recv().ok()).count()),
        [1_000, 500]
    );
    assert!(turns.is_congested());
    (0..500).for_each(|_| turns.begin_lap());
    assert!(!turns.is_congested());
}
