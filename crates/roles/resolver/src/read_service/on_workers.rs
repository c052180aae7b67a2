//! Reads that workers serve, each just after one transaction, while execution goes on.
//!
//! A reader pays in advance for the most that a read can take, and gets back what it did not.

use std::{collections::VecDeque, time::Duration};

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_engine::{Book, Scheduler, Ticket};
use keelhaul_protocol::{NodeId, Time, results::ReadResult};
use keelhaul_state::{PREFETCH_BATCH, State};

use super::state_reads::{Cramped, StateRead};
use crate::visits::visit;

/// A job takes no more reads once they count for this much, so that several workers can share a turn's.
const JOB_TIME: Duration = Duration::from_micros(100);

/// Who waits for an answer.
#[derive(Clone, Copy)]
pub(super) struct Asked {
    pub reader: BrokerId,
    pub asker: (NodeId, u64),
    pub asked_at: Time,
    /// The last transaction that the answer shows.
    pub seq: Seq,
    /// The time that its reader has paid for in advance.
    pub deposit: Duration,
    /// The part of that which counted against the turn and the gateway.
    pub counted: Duration,
}

pub(super) struct Served {
    pub asked: Asked,
    pub found: Result<ReadResult, Cramped>,
    pub time: Duration,
}

pub(super) struct OnWorkers {
    scheduler: Scheduler,
    /// The reads of the next job, and what they count for.
    next: Vec<(Asked, StateRead)>,
    counted: Duration,
    under_way: VecDeque<Ticket<Vec<Served>>>,
}

impl OnWorkers {
    pub fn new(scheduler: Scheduler) -> Self {
        Self { scheduler, next: Vec::new(), counted: Duration::ZERO, under_way: VecDeque::new() }
    }

    /// Takes a read. Nothing may be executed before the next [`Self::begin`].
    pub fn push(&mut self, asked: Asked, read: StateRead, book: &Book) {
        self.next.push((asked, read));
        self.counted += asked.counted;
        if self.counted >= JOB_TIME {
            self.begin(book);
        }
    }

    pub fn begin(&mut self, book: &Book) {
        if !self.next.is_empty() {
            let reads = std::mem::take(&mut self.next);
            self.counted = Duration::ZERO;
            self.under_way.push_back(visit(book, &self.scheduler, |state| serve(reads, state)));
        }
    }

    /// The next reads that are done.
    pub fn take_served(&mut self) -> Option<Vec<Served>> {
        self.under_way.front_mut()?.try_take().inspect(|_| drop(self.under_way.pop_front()))
    }

    pub fn forget(&mut self) {
        self.under_way.clear();
    }
}

fn serve(reads: Vec<(Asked, StateRead)>, state: &State) -> Vec<Served> {
    let (mut served, mut reads) = (Vec::with_capacity(reads.len()), reads.into_iter());
    while reads.len() > 0 {
        let batch = reads.as_slice().iter().take(PREFETCH_BATCH);
        state.prefetch_accounts(batch.filter_map(|(_, read)| read.first_account()));
        served.extend(reads.by_ref().take(PREFETCH_BATCH).map(|(asked, read)| {
            let (found, time) = read.find(state);
            Served { asked, found, time }
        }));
    }
    served
}
