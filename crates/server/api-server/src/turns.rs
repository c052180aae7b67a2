//! Keeps brokers from filling the threads that serve everybody.
//!
//! One step of a call may parse or print for milliseconds, and a broker may have thousands of calls open. In tokio's
//! queue everybody's steps would wait behind them, so they wait here for a turn. One broker has turns on a quarter of
//! the threads, and all brokers that have lately used much time share half. A call holds no turn while it waits for
//! anything else.
//!
//! Long steps are also charged to the broker's pace, which is its rate limit, as the bytes of its calls are. A broker
//! that is ahead of its pace gets no turn. Its reads of history have turns and a pace of their own, and so count as a
//! second broker here.

use std::{
    future::poll_fn,
    pin::pin,
    sync::{Arc, Mutex, MutexGuard, OnceLock},
    task::{Poll, ready},
    time::{Duration, Instant},
};

use keelhaul_clearing::BrokerId;
use keelhaul_http_server::{Pace, Paces};
use tokio::{
    runtime::Handle,
    sync::{Semaphore, SemaphorePermit},
};

/// A broker is heavy if it uses more than one part in so many of a thread's time,
const HEAVY_TIME_DIVISOR: u32 = 8;
/// by as much as it would earn in this time. It is no longer heavy after being quiet for at most twice as long.
const BURST: Duration = Duration::from_millis(100);
/// A step this short is what any request takes. Charging it would hold back a broker with many small ones.
const FREE_STEP_TIME: Duration = Duration::from_micros(200);

/// The turns that the heavy brokers share. They are counted at first use, which is on the runtime.
pub struct SharedThreads {
    heavy: OnceLock<Arc<Semaphore>>,
    paces: Arc<Paces>,
}

impl Default for SharedThreads {
    fn default() -> Self {
        Self { heavy: OnceLock::new(), paces: Paces::lending() }
    }
}

impl SharedThreads {
    pub fn turns_of(&self, broker: BrokerId) -> Turns {
        let threads = Handle::try_current().map_or(1, |runtime| runtime.metrics().num_workers());
        let heavy = self.heavy.get_or_init(|| Arc::new(Semaphore::new(threads.div_ceil(2))));
        let (own, heavy) = match broker {
            BrokerId::VENUE => (threads, None),
            _ => (threads.div_ceil(4), Some(heavy.clone())),
        };
        let pace = self.paces.add(broker == BrokerId::VENUE);
        Turns { own: Semaphore::new(own), heavy, pace, paid_up_at: Mutex::new(Instant::now()) }
    }
}

/// One broker's turns.
pub struct Turns {
    own: Semaphore,
    /// The venue never waits for these, so that it can always stop an abuse.
    heavy: Option<Arc<Semaphore>>,
    pub pace: Arc<Pace>,
    /// When it will have earned the time that its steps have taken.
    paid_up_at: Mutex<Instant>,
}

impl Turns {
    /// Runs a call, each step of it in a turn.
    pub async fn run<T>(&self, call: impl Future<Output = T>) -> T {
        let (mut call, mut turn) = (pin!(call), pin!(self.turn()));
        poll_fn(|context| -> Poll<T> {
            let _turn = ready!(turn.as_mut().poll(context));
            turn.set(self.turn());
            let began = Instant::now();
            let step = call.as_mut().poll(context);
            let (now, mut paid_up_at) = (Instant::now(), self.paid_up_at());
            *paid_up_at = (now.max(*paid_up_at) + (now - began) * HEAVY_TIME_DIVISOR).min(now + 3 * BURST);
            if now - began > FREE_STEP_TIME {
                self.pace.charge(now - began);
            }
            step
        })
        .await
    }

    async fn turn(&self) -> [Option<SemaphorePermit<'_>>; 2] {
        let own = self.own.acquire().await.ok();
        self.pace.ready().await;
        let is_heavy = *self.paid_up_at() > Instant::now() + BURST;
        match &self.heavy {
            Some(heavy) if is_heavy => [own, heavy.acquire().await.ok()],
            _ => [own, None],
        }
    }

    fn paid_up_at(&self) -> MutexGuard<'_, Instant> {
        self.paid_up_at.lock().expect("nothing panics under this lock")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures_util::FutureExt;
    use tokio::{sync::Barrier, task::JoinSet};

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 8)]
    async fn a_brokers_calls_never_run_on_more_than_a_quarter_of_the_threads() {
        let (turns, running) =
            (Arc::new(SharedThreads::default().turns_of(BrokerId(1))), Arc::new(AtomicUsize::new(0)));
        // All calls meet here, which they could not if one held its turn while it waited.
        let (mut calls, meeting) = (JoinSet::new(), Arc::new(Barrier::new(32)));
        for _ in 0..32 {
            let (turns, running, meeting) = (turns.clone(), running.clone(), meeting.clone());
            let call = async move {
                meeting.wait().await;
                let at_once = running.fetch_add(1, Relaxed) + 1;
                std::thread::sleep(Duration::from_millis(5));
                running.fetch_sub(1, Relaxed);
                at_once
            };
            calls.spawn(async move { turns.run(call).await });
        }
        assert!(calls.join_all().await.into_iter().all(|at_once| at_once <= 2));
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 8)]
    async fn heavy_brokers_share_half_of_the_threads_and_hold_up_nobody_else() {
        let threads = SharedThreads::default();
        let brokers = [0, 1, 2, 3, 4, 5, 6].map(|broker| threads.turns_of(BrokerId(broker)));
        let [venue, heavy @ .., light] = &brokers;
        for turns in heavy.iter().chain([venue]) {
            let began = Instant::now();
            turns.run(async { std::thread::sleep(BURST / 4) }).await;
            assert!(*turns.paid_up_at() >= began + 2 * BURST);
            // On a busy machine that time might be earned again before it is looked at.
            *turns.paid_up_at() += Duration::from_secs(3_600);
            turns.pace.ready().await;
        }
        let taken: Vec<_> = heavy.iter().filter_map(|turns| turns.turn().now_or_never()).collect();
        assert_eq!(taken.len(), 4);
        assert!(light.turn().now_or_never().is_some() && venue.turn().now_or_never().is_some());
    }
}
