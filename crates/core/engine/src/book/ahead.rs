//! The batches that the shards gather for while earlier ones are executed, and the terms of the leases.
//!
//! A batch that is asked for in some term is gathered after all writes from before that term. So it may be admitted in that
//! term or in the next, while the leases still have every later write.

use std::{collections::VecDeque, ops::Range};

use keelhaul_clearing::{Operation, Seq, Table, Transaction};
use keelhaul_scheduler::{Scheduler, Ticket};
use keelhaul_state::SharedTerms;

use super::{
    leased::Leased,
    route::{Batch, Router, Supplies},
};
use crate::traces::Traces;

/// How many batches are under way at most. That must keep the workers busy for as long as a step and the rest of a turn take.
const WINDOW: usize = 12;
/// A step ends after so many transactions, as only between steps is it known what waits beyond the ones that it was offered.
const STEP_TRANSACTIONS: u64 = 2048;
/// The turn of so many batches is near.
const DUE_BATCHES: usize = 4;
/// With shorter terms, the end of one would wait for writes that the shards have only just been given.
const TERM_BATCHES_MIN: usize = 3;

struct Asked {
    seqs: Range<Seq>,
    term: u64,
    supplies: Arrival,
}

enum Arrival {
    Awaited(Ticket<Option<Supplies>>),
    Come(Supplies),
}

pub(crate) struct Ahead {
    scheduler: Scheduler,
    terms: SharedTerms,
    /// How many movements, items and accounts make a batch.
    batch_size: usize,
    asked: VecDeque<Asked>,
    /// The last batch that was admitted.
    admitted: Range<Seq>,
    term: u64,
    admitted_in_term: usize,
    admitted_in_step: u64,
}

fn weight(transaction: &Transaction) -> usize {
    match transaction.operation {
        Operation::Move(_) => 1,
        Operation::OpenAccounts { count, .. } | Operation::Issue { count, .. } => count as usize,
        ref operation => operation.steps() as usize,
    }
}

impl Ahead {
    pub fn new(scheduler: Scheduler, terms: SharedTerms, batch_size: usize) -> Self {
        Self {
            scheduler,
            terms,
            batch_size,
            asked: VecDeque::new(),
            admitted: Seq(0)..Seq(0),
            term: 0,
            admitted_in_term: 0,
            admitted_in_step: 0,
        }
    }

    /// Asks for more batches of the transactions that are `waiting`, whose first is the next to be executed.
    pub fn ask<'a>(
        &mut self,
        leased: &Leased,
        traces: &Traces,
        waiting: Range<Seq>,
        transaction: impl Fn(Seq) -> &'a Transaction,
    ) {
        self.asked.retain(|asked| asked.seqs.end > waiting.start);
        let mut next = self.asked.back().map_or(self.admitted.end, |last| last.seqs.end).max(waiting.start);
        // A few transactions wait for more to join them, unless their turn is near.
        let is_due = |next: Seq| next.0 - waiting.start.0 <= (DUE_BATCHES * self.batch_size) as u64;
        let is_ready =
            |next: Seq| next.0 + if is_due(next) { 1 } else { self.batch_size as u64 } <= waiting.end.0;
        while self.asked.len() < WINDOW && is_ready(next) {
            let asked =
                self.ask_one(leased, traces, next, (next.0..waiting.end.0).map(Seq).map(&transaction));
            next = asked.seqs.end;
            self.asked.push_back(asked);
        }
        self.scheduler.share();
    }

    fn ask_one<'a>(
        &self,
        leased: &Leased,
        traces: &Traces,
        first: Seq,
        waiting: impl Iterator<Item = &'a Transaction>,
    ) -> Asked {
        let (mut transactions, mut size) = (Vec::with_capacity(self.batch_size), 0);
        for transaction in waiting {
            transactions.push(transaction.clone());
            size += weight(transaction);
            if size >= self.batch_size {
                break;
            }
        }
        let seqs = first..Seq(first.0 + transactions.len() as u64);
        let batch = Batch { seqs: seqs.clone(), transactions, traces: traces.of(seqs.clone()) };
        let has_lifecycles = leased.home().uses(Table::Lifecycle);
        let router = Router { shards: leased.shards().clone(), terms: self.terms.clone(), has_lifecycles };
        let (promise, ticket) = self.scheduler.promise();
        self.scheduler.push(move || router.gather(batch, |supplies| promise.keep(supplies)));
        Asked { seqs, term: self.term, supplies: Arrival::Awaited(ticket) }
    }

    /// Gives up the batches from the first that may have found a shard empty, while the book was whole.
    pub fn keep_complete(&mut self) {
        let complete = |asked: Asked| match asked.supplies {
            Arrival::Awaited(ticket) => Some(Asked { supplies: Arrival::Come(ticket.try_take()??), ..asked }),
            Arrival::Come(_) => Some(asked),
        };
        self.asked = self.asked.drain(..).map_while(complete).collect();
    }

    /// Has the shards begin on the step's writes.
    pub fn end_step(&mut self, leased: &mut Leased) {
        leased.scatter();
        self.scheduler.share();
        self.admitted_in_step = 0;
    }

    /// Has what the first of `transactions` need leased, and returns for how many it did. That is 0 if the step should end.
    pub fn admit(
        &mut self,
        leased: &mut Leased,
        traces: &Traces,
        first: Seq,
        transactions: &[Transaction],
    ) -> usize {
        if !self.admitted.contains(&first) {
            if self.admitted_in_step >= STEP_TRANSACTIONS {
                return 0;
            }
            if self.asked.len() < WINDOW / 2 {
                let offered = first..Seq(first.0 + transactions.len() as u64);
                self.ask(leased, traces, offered, |seq| &transactions[(seq.0 - first.0) as usize]);
            }
            let Asked { seqs, term, supplies } =
                self.asked.pop_front().filter(|asked| asked.seqs.contains(&first)).unwrap_or_else(|| {
                    self.asked.clear();
                    self.ask_one(leased, traces, first, transactions.iter())
                });
            // No batch that is still under way was asked for before this one.
            if term == self.term && self.admitted_in_term >= TERM_BATCHES_MIN {
                leased.begin_term();
                (self.term, self.admitted_in_term) = (term + 1, 0);
            }
            assert!(term + 1 >= self.term, "the leases have every write that a batch may have missed");
            let Supplies { gathered, assets } = match supplies {
                Arrival::Awaited(ticket) => ticket.wait().expect("the book has stayed split"),
                Arrival::Come(supplies) => supplies,
            };
            leased.home().prefetch_assets(assets.into_iter());
            leased.admit(gathered);
            self.admitted_in_step += seqs.end.0 - first.0;
            self.admitted = seqs;
            self.admitted_in_term += 1;
        }
        transactions.len().min((self.admitted.end.0 - first.0) as usize)
    }
}
