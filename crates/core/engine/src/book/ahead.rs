//! The batches that runners execute while earlier ones are committed.

use std::{collections::VecDeque, ops::Range};

use keelhaul_clearing::{Operation, Seq, Transaction};
use keelhaul_scheduler::{Scheduler, Ticket};

use super::{cells::Cells, leased::Leased, leases::Version, plans::Plans, runner};
use crate::{
    traces::Traces,
    waiting::{Slice, Waiting},
};

/// So many batches are under way for each worker, so that one is at hand when it has done the other.
const BATCHES_EACH: usize = 2;
/// More batches would miss more of the latest writes, and the ordered stage could not keep up with their runners.
const BATCHES_MAX: usize = 16;
/// A step admits no more batches than this, so that the state, which later runners read, is not far behind.
pub(super) const STEP_BATCHES: usize = 4;
/// The ordered stage waits for the workers rather than be more versions ahead of the state.
const LEAD_MAX: u32 = 16;

struct Asked {
    transactions: Slice,
    /// Its runner reads this version, or a later one.
    seen: Version,
    ticket: Ticket<Ran>,
    /// What the ticket has given.
    ran: Option<Ran>,
}

/// The version that a runner read, and what it made.
type Ran = (Version, Cells, Plans);

/// The batch whose cells are leased.
pub(super) struct Admitted {
    pub transactions: Slice,
    pub plans: Plans,
    /// The plans before this one are used up.
    pub next: Seq,
}

pub(crate) struct Ahead {
    scheduler: Scheduler,
    /// How many movements, items and accounts make a batch.
    batch_size: usize,
    batches_max: usize,
    /// What follows the batches that were asked for.
    upcoming: VecDeque<Slice>,
    asked: VecDeque<Asked>,
    admitted: Option<Admitted>,
}

fn weight(transaction: &Transaction) -> usize {
    match transaction.operation {
        Operation::Move(_) => 1,
        Operation::OpenAccounts { count, .. } | Operation::Issue { count, .. } => count as usize,
        ref operation => operation.steps() as usize,
    }
}

/// Whether a batch goes on with these transactions, of which the first is numbered `first`. A strike renumbers them.
fn goes_on_with(batch: &Slice, first: Seq, transactions: &[Transaction]) -> bool {
    batch.seqs().contains(&first) && {
        let own = &batch[(first.0 - batch.seqs().start.0) as usize..];
        std::ptr::eq(own.as_ptr(), transactions.as_ptr())
            || own.iter().zip(transactions).all(|(one, other)| one == other)
    }
}

impl Ahead {
    pub fn new(scheduler: Scheduler, workers: usize, batch_size: usize) -> Self {
        let batches_max = (BATCHES_EACH * workers).min(BATCHES_MAX);
        Self {
            scheduler,
            batch_size,
            batches_max,
            upcoming: VecDeque::new(),
            asked: VecDeque::new(),
            admitted: None,
        }
    }

    /// About how many transactions' writes are pinned at most.
    pub fn window(&self) -> usize {
        (self.batches_max + STEP_BATCHES) * self.batch_size
    }

    /// Learns which transactions come next: those that wait, through this one.
    pub fn expect(&mut self, leased: &Leased, traces: &Traces, waiting: &Waiting, through: Seq) {
        let first = waiting.seqs().start;
        self.asked.retain(|asked| asked.transactions.seqs().end > first);
        let last = self
            .asked
            .back()
            .map(|it| &it.transactions)
            .or(self.admitted.as_ref().map(|it| &it.transactions));
        let next = last.map_or(first, |last| last.seqs().end.max(first));
        self.upcoming.clear();
        self.upcoming.extend(waiting.slices(next..Seq(through.0.saturating_add(1))).take(BATCHES_MAX));
        self.ask(leased, traces);
    }

    fn ask(&mut self, leased: &Leased, traces: &Traces) {
        while let Some(rest) = self.upcoming.front() {
            // A few transactions wait for more to join them, unless their turn is near.
            let is_short = self.upcoming.len() == 1 && rest.len() < self.batch_size / 2;
            if self.asked.len() >= if is_short { 2 } else { self.batches_max } {
                break;
            }
            let Range { start, end } = rest.seqs();
            let cut = Seq(start.0 + self.first_batch(rest) as u64);
            let (batch, rest) = (rest.part(start..cut), rest.part(cut..end));
            self.ask_one(leased, traces, batch);
            if rest.is_empty() { _ = self.upcoming.pop_front() } else { self.upcoming[0] = rest }
        }
        self.scheduler.share();
    }

    /// How many of some transactions make a batch. What is left over is not much less than one.
    fn first_batch(&self, transactions: &[Transaction]) -> usize {
        let count = transactions.len().div_ceil((transactions.len() / self.batch_size).max(1));
        let mut size = 0;
        let has_room = |transaction: &&Transaction| {
            let before = size;
            size += weight(transaction);
            before < 4 * self.batch_size
        };
        transactions[..count].iter().take_while(has_room).count()
    }

    fn ask_one(&mut self, leased: &Leased, traces: &Traces, transactions: Slice) {
        let (seen, batch, traces) =
            (leased.phases.version(), transactions.clone(), traces.of(transactions.seqs()));
        let (promise, ticket) = self.scheduler.promise();
        leased.phases.run(move |state| {
            let (version, (cells, plans)) =
                (state.version, runner::run(&state, batch.seqs().start, &batch, &traces));
            drop(state);
            promise.keep((version, cells, plans));
        });
        self.asked.push_back(Asked { transactions, seen, ticket, ran: None });
    }

    /// Whether the runner of this transaction is still at work.
    pub fn awaits(&mut self, next: Seq) -> bool {
        self.asked.front_mut().filter(|it| it.transactions.seqs().contains(&next)).is_some_and(|asked| {
            asked.ran = asked.ran.take().or_else(|| asked.ticket.try_take());
            asked.ran.is_none()
        })
    }

    /// The batch that goes on with these transactions, which it admits unless it has.
    pub(super) fn admit(
        &mut self,
        leased: &mut Leased,
        traces: &Traces,
        first: Seq,
        transactions: &[Transaction],
    ) -> &mut Admitted {
        let present = self.admitted.take();
        let present =
            present.filter(|it| it.next <= first && goes_on_with(&it.transactions, first, transactions));
        let admitted = present.unwrap_or_else(|| self.admit_next(leased, traces, first, transactions));
        self.admitted.insert(admitted)
    }

    fn admit_next(
        &mut self,
        leased: &mut Leased,
        traces: &Traces,
        first: Seq,
        transactions: &[Transaction],
    ) -> Admitted {
        if !self.asked.front().is_some_and(|it| goes_on_with(&it.transactions, first, transactions)) {
            self.abandon();
            let copies = transactions[..self.first_batch(transactions)].to_vec();
            self.ask_one(leased, traces, Slice::new(first, copies));
        }
        let Asked { transactions, ticket, ran, .. } = self.asked.pop_front().expect("it was asked for");
        self.ask(leased, traces);
        let (version, cells, plans) = ran.unwrap_or_else(|| ticket.wait());
        leased.admit(cells, version);
        self.release(leased);
        Admitted { transactions, plans, next: first }
    }

    fn release(&self, leased: &mut Leased) {
        leased.release(self.asked.front().map_or_else(|| leased.phases.version(), |oldest| oldest.seen));
    }

    /// Forgets every batch, as its transactions will not be executed.
    pub fn abandon(&mut self) {
        self.upcoming.clear();
        self.asked.clear();
        self.admitted = None;
    }

    /// Has the workers begin on the writes so far.
    pub fn end_step(&mut self, leased: &mut Leased) {
        leased.scatter();
        self.scheduler.share();
        if leased.lead() > LEAD_MAX {
            let (promise, ticket) = self.scheduler.promise();
            leased.phases.visit(|_| promise.keep(()));
            ticket.wait();
        }
        self.release(leased);
    }
}
