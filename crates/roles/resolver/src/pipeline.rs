//! The committed entries that have no block yet, and the exact state at their front.
//!
//! An entry is finished in one of two ways: by executing it, or by applying the block that another resolver
//! made of it. Both give the same state, so a resolver can change from one to the other at any time.

use std::collections::VecDeque;

use keelhaul_clearing::{
    Date, Detail, Outcome, Packed, Packer, Seq, Transaction, View, Write, execute_in_detail,
};
use keelhaul_protocol::{
    archive::Block,
    history::Particulars,
    log::{Command, LogIndex},
    results::BundleResult,
};
use keelhaul_sequencing::{Admitted, Registry};
use keelhaul_state::{PREFETCH_BATCH, Recording, State, WriteCoalescer};

use super::validator::Validator;

/// A block's outcomes, details and writes.
type Made = (Packed<Outcome>, Packed<(u32, Detail)>, Packed<Write>);

struct Entry {
    index: LogIndex,
    command: Command,
    admitted: Admitted,
    /// The last sequence number given out, this entry's included.
    last: Seq,
    /// What another resolver made of it.
    made: Option<Made>,
}

pub(crate) struct Pipeline {
    pub state: State,
    /// It stands at the back of the queue.
    pub registry: Registry,
    entries: VecDeque<Entry>,
    finished: LogIndex,
    executed: Seq,
    /// The transactions after `executed`, as far as the entry `unpacked`.
    transactions: VecDeque<Transaction>,
    unpacked: LogIndex,
    prefetched: Seq,
    /// What has come of the front entry so far, if it is begun.
    outcomes: Packer<Outcome>,
    details: Packer<(u32, Detail)>,
    writes: WriteCoalescer,
    /// The business date before the front entry.
    date: Date,
}

impl Pipeline {
    pub fn new(state: State, registry: Registry) -> Self {
        let position = registry.position();
        Self {
            date: state.date(),
            details: Packer::default(),
            state,
            registry,
            entries: VecDeque::new(),
            finished: position.index,
            executed: position.seq,
            transactions: VecDeque::new(),
            unpacked: position.index,
            prefetched: position.seq,
            outcomes: Packer::default(),
            writes: WriteCoalescer::default(),
        }
    }

    /// The last entry taken in.
    pub fn taken(&self) -> LogIndex {
        self.registry.position().index
    }

    pub fn finished(&self) -> LogIndex {
        self.finished
    }

    pub fn executed(&self) -> Seq {
        self.executed
    }

    pub fn sequenced(&self) -> Seq {
        self.registry.position().seq
    }

    /// The last of the entries at the front whose blocks are at hand.
    pub fn made_through(&self) -> LogIndex {
        LogIndex(
            self.finished.0 + self.entries.iter().take_while(|entry| entry.made.is_some()).count() as u64,
        )
    }

    /// Takes in an entry if it is the next one.
    pub fn push(&mut self, index: LogIndex, command: Command) {
        if index == self.taken().next() {
            let admitted = self.registry.admit(index, &command);
            self.entries.push_back(Entry { index, command, admitted, last: self.sequenced(), made: None });
        }
    }

    pub fn push_block(&mut self, block: Block) {
        self.push(block.index, block.command);
        let place = block.index.0.checked_sub(self.finished.next().0);
        if let Some(entry) = place.and_then(|place| self.entries.get_mut(place as usize)) {
            entry.made = Some((block.outcomes, block.particulars.details, block.writes));
        }
    }

    /// A transaction that is sequenced and not yet executed.
    pub fn transaction(&mut self, seq: Seq) -> Option<&Transaction> {
        let place = (seq.0 - self.executed.0 - 1) as usize;
        while place >= self.transactions.len() {
            let entry = self.entries.get((self.unpacked.0 - self.finished.0) as usize)?;
            for (_, transactions) in entry.admitted.sequenced(&entry.command) {
                self.transactions.extend(transactions.iter());
            }
            self.unpacked = entry.index;
        }
        self.transactions.get(place)
    }

    /// One that [`Self::transaction`] has given before.
    pub fn unpacked(&self, seq: Seq) -> &Transaction {
        &self.transactions[(seq.0 - self.executed.0 - 1) as usize]
    }

    /// Executes up to `limit` transactions of the front entry, none after `through`, stopping early after a
    /// rule has run. False if there was none to execute.
    pub fn execute(&mut self, through: Seq, limit: u64, validator: &mut Validator) -> bool {
        let Some(entry) = self.entries.front() else { return false };
        let through = Seq(self.executed.0 + limit).min(through).min(entry.last);
        if through <= self.executed {
            return false;
        }
        self.transaction(through);
        let rules_run = validator.rules_run();
        while self.executed < through && validator.rules_run() == rules_run {
            if self.executed >= self.prefetched {
                self.state.prefetch_for(self.transactions.iter().take(PREFETCH_BATCH));
                self.prefetched = Seq(self.executed.0 + self.transactions.len().min(PREFETCH_BATCH) as u64);
            }
            let transaction = self.transactions.pop_front().expect("it was unpacked above");
            self.executed.0 += 1;
            validator.begin(self.executed, &transaction);
            let mut view = Recording::new(&mut self.state, &mut self.writes);
            let (outcome, detail) = execute_in_detail(&transaction, &mut view, validator);
            if let Some(detail) = detail {
                self.details.push(&(self.outcomes.count(), detail));
            }
            self.outcomes.push(&outcome);
            validator.end(&transaction);
        }
        true
    }

    /// Finishes the front entry, if it is all executed or its block is at hand.
    pub fn finish(&mut self) -> Option<(Block, Option<BundleResult>)> {
        let front = self.entries.front_mut()?;
        let (outcomes, details, writes) = if front.last == self.executed {
            (self.outcomes.take_copy(), self.details.take_copy(), self.writes.take())
        } else {
            let (outcomes, details, writes) = front.made.take()?;
            // Whatever was executed here already is the beginning of the block.
            let left = outcomes.len() - self.outcomes.take().len();
            assert_eq!(self.executed.0 + left as u64, front.last.0, "a block fits its entry");
            self.state.apply_all(writes.iter().skip(self.writes.abandon()));
            self.transactions.drain(..left.min(self.transactions.len()));
            self.executed = front.last;
            self.details.take();
            (outcomes, details, writes)
        };
        let particulars = Particulars { date: std::mem::replace(&mut self.date, self.state.date()), details };
        let Entry { index, command, admitted, last, .. } = self.entries.pop_front()?;
        (self.finished, self.unpacked) = (index, self.unpacked.max(index));
        let answer = match (&command, admitted) {
            (Command::Bundle(bundle), Admitted::Bundle(dispositions)) => {
                let (channel, number, outcomes) = (bundle.channel, bundle.number, outcomes.clone());
                Some(BundleResult { channel, number, index, seq: last, dispositions, outcomes })
            }
            _ => None,
        };
        Some((Block { index, command, outcomes, particulars, writes }, answer))
    }
}
