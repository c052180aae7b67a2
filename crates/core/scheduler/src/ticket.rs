//! One result, on its way from a job to whoever asked for it.

use std::{sync::Arc, task::Waker};

use crate::{
    Kind, Scheduler,
    board::Source,
    sync::{Mutex, thread},
};

/// A waiter that cannot help yields its core so often before it sleeps. That takes about as long as being woken would.
const YIELDS_MAX: u32 = if cfg!(test) { 1 } else { 128 };

struct Cell<R> {
    result: Option<R>,
    /// Whether the promise is gone, kept or not.
    is_settled: bool,
    waiter: Option<thread::Thread>,
}

/// The claim to a result. To drop it cancels nothing.
pub struct Ticket<R> {
    cell: Arc<Mutex<Cell<R>>>,
    scheduler: Scheduler,
    source: Option<Source>,
}

/// The other end of a [`Ticket`].
pub struct Promise<R> {
    cell: Arc<Mutex<Cell<R>>>,
    scheduler: Scheduler,
}

pub(crate) fn pair<R>(scheduler: &Scheduler, source: Option<Source>) -> (Promise<R>, Ticket<R>) {
    let cell = Arc::new(Mutex::new(Cell { result: None, is_settled: false, waiter: None }));
    let promise = Promise { cell: cell.clone(), scheduler: scheduler.clone() };
    (promise, Ticket { cell, scheduler: scheduler.clone(), source })
}

impl<R> Promise<R> {
    /// Gives the result, and wakes whoever waits for it.
    pub fn keep(self, result: R) {
        self.cell.lock().result = Some(result);
    }
}

impl<R> Drop for Promise<R> {
    fn drop(&mut self) {
        let mut cell = self.cell.lock();
        cell.is_settled = true;
        let waiter = cell.waiter.take();
        drop(cell);
        waiter.inspect(|thread| thread.unpark());
        let resting = self.scheduler.0.board.lock().note_news();
        resting.into_iter().for_each(Waker::wake);
    }
}

impl<R> Ticket<R> {
    /// The result, if it has come and was not taken before.
    pub fn try_take(&self) -> Option<R> {
        self.scheduler.simulate();
        self.cell.lock().result.take()
    }

    /// Waits for the result, and does jobs meanwhile. The caller must hold no lane's lock.
    ///
    /// # Panics
    /// If the result was taken, or can never come.
    pub fn wait(self) -> R {
        let mut yields = 0;
        while !self.cell.lock().is_settled {
            if (1..=YIELDS_MAX).contains(&yields) {
                yields += 1;
                thread::yield_now();
                continue;
            }
            let has_threads = self.scheduler.0.workers == Kind::Threads;
            if has_threads {
                self.scheduler.share();
            }
            if self.scheduler.help(self.source) {
                yields = 0;
                continue;
            }
            assert!(has_threads, "no job is left that could keep the promise");
            if yields > 0 {
                self.sleep();
            }
            yields = 1;
        }
        // Its last job may have made another ready, for which no worker is awake.
        if self.scheduler.0.workers == Kind::Threads {
            self.scheduler.share();
        }
        self.cell.lock().result.take().expect("the promise was kept")
    }

    fn sleep(&self) {
        let mut cell = self.cell.lock();
        if !cell.is_settled {
            cell.waiter = Some(thread::current());
            drop(cell);
            thread::park();
        }
    }
}
