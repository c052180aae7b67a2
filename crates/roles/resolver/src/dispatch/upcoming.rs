//! The transactions that are yet to be executed, those of uncommitted entries included.
//!
//! An entry's rules can run on an executor while the entry is being replicated, which takes about as long. That is
//! safe, because a trace is a fact about a rule whatever becomes of the entry, and the resolver itself touches only
//! what is committed. An uncommitted transaction has no sequence number yet, so one is guessed, on the assumption
//! that every request will be accepted unless it is a repeat.

use std::{collections::VecDeque, time::Duration};

use keelhaul_clearing::{Seq, Transaction};
use keelhaul_engine::Slice;
use keelhaul_protocol::{
    Time,
    log::{EncodedEntry, LogIndex, Reference, Request},
};
use rustc_hash::FxHashMap;

use crate::pipeline::Pipeline;

/// A wrong guess wastes the chunks that rest on it. Any broker can cause one, by leaving a gap in a stream, so no more
/// guesses are made for this long after it.
const PAUSE_AFTER_WRONG_GUESS: Duration = Duration::from_millis(500);
/// Each uncommitted transaction is decoded twice. With more than this waiting, an early start gains nothing.
const WAITING_TRANSACTIONS_MAX: u64 = 2_000;

/// The transactions of uncommitted entries.
#[derive(Default)]
pub(super) struct Uncommitted {
    /// Each entry's index, with the guess at the last sequence number that it gives out.
    entries: VecDeque<(LogIndex, Seq)>,
    /// The last committed transaction, which these follow.
    after: Seq,
    transactions: VecDeque<Transaction>,
    /// The entry that has each request, by which a copy in a later one is known. They are too few to flood a table.
    references: FxHashMap<Reference, LogIndex>,
    paused_until: Time,
}

impl Uncommitted {
    /// Drops what has been committed. After a wrong guess it drops all, and gives the last number that is sound.
    pub fn confirm(&mut self, pipeline: &Pipeline, now: Time) -> Result<(), Seq> {
        let sound = std::mem::replace(&mut self.after, pipeline.sequenced());
        let mut guess = None;
        while let Some(entry) = self.entries.pop_front_if(|(index, _)| *index <= pipeline.taken()) {
            guess = Some(entry);
        }
        let Some((index, last)) = guess else { return Ok(()) };
        // If further entries were committed too, the number that this one ended on is no longer known.
        if last > self.after || (index == pipeline.taken() && last != self.after) {
            *self =
                Self { after: self.after, paused_until: now + PAUSE_AFTER_WRONG_GUESS, ..Self::default() };
            return Err(sound);
        }
        self.transactions.drain(..(last.0 - sound.0) as usize);
        self.references.retain(|_, entry| *entry > index);
        Ok(())
    }

    /// Takes in those of the leader's latest entries that come next.
    pub fn extend<'a>(
        &mut self,
        entries: impl Iterator<Item = (LogIndex, &'a EncodedEntry)>,
        pipeline: &Pipeline,
        now: Time,
    ) {
        if now < self.paused_until || pipeline.book.catalog().rules_digest() == 0 {
            return;
        }
        for (index, entry) in entries {
            if index != self.entries.back().map_or(pipeline.taken(), |&(index, _)| index).next() {
                continue;
            }

            let has_room = self.last().0 < pipeline.executed().0 + WAITING_TRANSACTIONS_MAX;
            let Some(command) = has_room.then(|| Some(&entry.peek()?.command)).flatten() else { return };
            // A bundle that does not fit now is looked at again in each turn, so that is decided without a search.
            let submitted = command.requests().iter().filter_map(Request::submission);
            let count: u64 = submitted.clone().map(|(_, packed)| packed.len() as u64).sum();
            if self.last().0 + count > pipeline.executed().0 + WAITING_TRANSACTIONS_MAX {
                return;
            }
            let mut is_new = |reference: &Reference| {
                pipeline.registry().precedent(reference).is_none()
                    && self.references.insert(reference.clone(), index).is_none()
            };
            let mut new = submitted.filter(|(reference, _)| reference.is_none_or(&mut is_new));
            // Nothing has checked an uncommitted entry yet, and its gateway may lie.
            let known = self.transactions.len();
            let mut take = |transaction| {
                self.transactions.push_back(transaction);
                true
            };
            if !new.all(|(_, packed)| packed.decodes_all(&mut take)) {
                self.paused_until = now + PAUSE_AFTER_WRONG_GUESS;
                return self.transactions.truncate(known);
            }
            self.entries.push_back((index, self.last()));
        }
    }

    /// The last number that is given out or guessed.
    pub fn last(&self) -> Seq {
        Seq(self.after.0 + self.transactions.len() as u64)
    }
}

/// Committed and uncommitted transactions, as one sequence.
#[derive(Clone, Copy)]
pub(super) struct Upcoming<'a> {
    pub pipeline: &'a Pipeline,
    pub uncommitted: &'a Uncommitted,
}

impl<'a> Upcoming<'a> {
    /// A transaction that is not yet executed.
    pub fn get(self, seq: Seq) -> &'a Transaction {
        match seq.0.checked_sub(self.uncommitted.after.0 + 1) {
            Some(place) => &self.uncommitted.transactions[place as usize],
            None => self.pipeline.transaction(seq),
        }
    }

    /// Some that are not yet executed, for another thread.
    pub fn share(self, first: Seq, last: Seq) -> Vec<Slice> {
        let Uncommitted { after, transactions, .. } = self.uncommitted;
        let mut slices = Vec::from_iter(self.pipeline.waiting().slices(first..Seq(last.min(*after).0 + 1)));
        if last > *after {
            let first = first.max(Seq(after.0 + 1));
            let places = (first.0 - after.0 - 1) as usize..(last.0 - after.0) as usize;
            slices.push(Slice::new(first, transactions.range(places).cloned().collect()));
        }
        slices
    }

    /// Those after one and through another that may have anything to do with rules.
    pub fn kept(self, after: Seq, through: Seq) -> impl Iterator<Item = Seq> {
        let committed = self.uncommitted.after;
        let kept = self.pipeline.kept.within(Seq(after.0 + 1)..Seq(through.min(committed).0 + 1));
        kept.chain((after.max(committed).0 + 1..=through.0).map(Seq))
    }
}
