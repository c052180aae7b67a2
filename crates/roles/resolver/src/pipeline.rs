//! The committed entries that have no block yet, and the exact state at their front.
//!
//! An entry is finished in one of two ways: by executing it, or by applying the block that another resolver
//! made of it. Both give the same state, so a resolver can change from one to the other at any time.

use std::collections::VecDeque;

use keelhaul_clearing::{Date, Packed, Seq, Transaction, View};
use keelhaul_engine::{Engine, Executed, Journal, WAVE_MAX};
use keelhaul_protocol::{
    archive::Block,
    history::Particulars,
    log::{Command, LogIndex},
    results::BundleResult,
};
use keelhaul_sequencing::{Admitted, Registry};
use keelhaul_state::State;

use super::{usage_meter::UsageMeter, validator::Validator};

/// The most transactions that are decoded in one step, and the most that wait decoded.
const UNPACK_STEP: u64 = 4 * WAVE_MAX as u64;
const UNPACKED_MAX: u64 = 200_000;
/// About so many are decoded by one worker in one go.
const UNPACK_TASK: u64 = 256;

struct Entry {
    index: LogIndex,
    command: Command,
    admitted: Admitted,
    /// The last sequence number given out, this entry's included.
    last: Seq,
    /// How many sequence numbers it was given.
    length: usize,
    /// What another resolver made of it.
    made: Option<Executed>,
}

fn unpack<'a>(requests: impl Iterator<Item = (Seq, &'a Packed<Transaction>)> + Clone) -> Vec<Transaction> {
    let mut list = Vec::with_capacity(requests.clone().map(|(_, transactions)| transactions.len()).sum());
    requests.for_each(|(_, transactions)| list.extend(transactions.iter()));
    list
}

/// A queue of decoded transactions that is always one slice, so that a wave can be cut anywhere in it.
#[derive(Default)]
struct Decoded {
    all: Vec<Transaction>,
    executed: usize,
}

impl Decoded {
    fn waiting(&self) -> &[Transaction] {
        &self.all[self.executed..]
    }

    fn append(&mut self, mut transactions: Vec<Transaction>) {
        self.all.append(&mut transactions);
    }

    fn advance(&mut self, count: usize) {
        self.executed += count;
        // Moving what waits to the front is paid for by the greater number that have left it.
        if self.executed >= 2 * self.waiting().len() {
            self.all.drain(..self.executed);
            self.executed = 0;
        }
    }
}

pub(crate) struct Pipeline {
    pub state: State,
    /// It stands at the back of the queue.
    pub registry: Registry,
    entries: VecDeque<Entry>,
    finished: LogIndex,
    executed: Seq,
    /// The transactions after `executed`, as far as the entry `unpacked`.
    transactions: Decoded,
    unpacked: LogIndex,
    /// What came of the entries at the front that are all executed.
    packed: VecDeque<Executed>,
    /// What has come of the entry after those, if it is begun.
    journal: Journal,
    /// The business date before the front entry.
    date: Date,
}

impl Pipeline {
    pub fn new(state: State, registry: Registry) -> Self {
        let position = registry.position();
        Self {
            date: state.date(),
            state,
            registry,
            entries: VecDeque::new(),
            finished: position.index,
            executed: position.seq,
            transactions: Decoded::default(),
            unpacked: position.index,
            packed: VecDeque::new(),
            journal: Journal::default(),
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
            let before = self.sequenced();
            let admitted = self.registry.admit(index, &command);
            let length = (self.sequenced().0 - before.0) as usize;
            self.entries.push_back(Entry {
                index,
                command,
                admitted,
                last: self.sequenced(),
                length,
                made: None,
            });
        }
    }

    pub fn push_block(&mut self, block: Block) {
        self.push(block.index, block.command);
        let place = block.index.0.checked_sub(self.finished.next().0);
        if let Some(entry) = place.and_then(|place| self.entries.get_mut(place as usize)) {
            let Block { outcomes, particulars, writes, .. } = block;
            entry.made =
                Some(Executed { outcomes, details: particulars.details, writes, ..Executed::default() });
        }
    }

    /// A transaction that is sequenced and not yet executed.
    pub fn transaction(&mut self, seq: Seq) -> Option<&Transaction> {
        let place = (seq.0 - self.executed.0 - 1) as usize;
        while place >= self.transactions.waiting().len() {
            let entry = self.entries.get((self.unpacked.0 - self.finished.0) as usize)?;
            self.transactions.append(unpack(entry.admitted.sequenced(&entry.command)));
            self.unpacked = entry.index;
        }
        self.transactions.waiting().get(place)
    }

    /// One that [`Self::transaction`] has given before.
    pub fn unpacked(&self, seq: Seq) -> &Transaction {
        &self.transactions.waiting()[(seq.0 - self.executed.0 - 1) as usize]
    }

    /// The transactions after `seq` that are decoded already.
    pub fn unpacked_after(&self, seq: Seq) -> &[Transaction] {
        self.transactions.waiting().get((seq.0 - self.executed.0) as usize..).unwrap_or_default()
    }

    /// Decodes the next entries on all cores, if so many wait that it is worth waking them.
    pub fn unpack_ahead(&mut self, engine: &mut Engine) {
        let reached = self.executed.0 + self.transactions.waiting().len() as u64;
        let goal = (reached + UNPACK_STEP).min(self.executed.0 + UNPACKED_MAX);
        let entries = self.entries.range((self.unpacked.0 - self.finished.0) as usize..);
        // An entry whose block is at hand need not be executed.
        let entries =
            entries.take_while(|entry| entry.last.0 - (entry.length as u64) < goal && entry.made.is_none());
        let Some(&Entry { index, last, .. }) = entries.clone().last() else { return };
        let Some(workers) = engine.workers_for((last.0 - reached) as usize) else { return };
        // Entries differ too much in length to share the work out evenly, so it goes by requests.
        let requests = Vec::from_iter(entries.flat_map(|entry| entry.admitted.sequenced(&entry.command)));
        let is_same_task = |a: &(Seq, _), b: &(Seq, _)| a.0.0 / UNPACK_TASK == b.0.0 / UNPACK_TASK;
        let mut tasks =
            Vec::from_iter(requests.chunk_by(is_same_task).map(|requests| (requests, Vec::new())));
        workers.for_each(tasks.iter_mut(), |(requests, list)| *list = unpack(requests.iter().copied()));
        tasks.into_iter().for_each(|(_, list)| self.transactions.append(list));
        self.unpacked = index;
    }

    /// Executes transactions for a few milliseconds at most, and none after `through`. False if there was none to execute.
    pub fn execute(&mut self, through: Seq, validator: &mut Validator) -> bool {
        let through = through.min(self.sequenced()).min(Seq(self.executed.0 + WAVE_MAX as u64));
        if through <= self.executed {
            return false;
        }
        self.transaction(through);
        let transactions = &self.transactions.waiting()[..(through.0 - self.executed.0) as usize];
        let count =
            validator.execute(&mut self.state, &mut self.journal, Seq(self.executed.0 + 1), transactions);
        self.transactions.advance(count);
        self.executed.0 += count as u64;
        let complete =
            self.entries.range(self.packed.len()..).take_while(|entry| entry.last <= self.executed);
        self.packed.extend(validator.engine.pack(&mut self.journal, complete.map(|entry| entry.length)));
        true
    }

    /// Finishes the front entry, if it is all executed or its block is at hand.
    pub fn finish(
        &mut self,
        meter: &mut UsageMeter,
        executors: usize,
    ) -> Option<(Block, Option<BundleResult>)> {
        let front = self.entries.front_mut()?;
        let Executed { outcomes, details, writes, new_date, new_entries } =
            if let Some(executed) = self.packed.pop_front() {
                executed
            } else if front.length == 0 {
                Executed::default()
            } else {
                let made = front.made.take()?;
                assert_eq!(made.outcomes.len(), front.length, "a block fits its entry");
                // Whatever was executed here already is the beginning of the block.
                self.state.apply_all(made.writes.iter().skip(self.journal.abandon()));
                let left = (front.last.0 - self.executed.0) as usize;
                self.transactions.advance(left.min(self.transactions.waiting().len()));
                self.executed = front.last;
                Executed { new_date: Some(self.state.date()), ..made }
            };
        let particulars = Particulars { date: self.date, details };
        self.date = new_date.unwrap_or(self.date);
        let Entry { index, command, admitted, last, .. } = self.entries.pop_front()?;
        (self.finished, self.unpacked) = (index, self.unpacked.max(index));
        let answer = match (&command, admitted) {
            (Command::Bundle(bundle), Admitted::Bundle(dispositions)) => {
                let (channel, number, outcomes) = (bundle.channel, bundle.number, outcomes.clone());
                Some(BundleResult {
                    usage: meter.take(&dispositions, &new_entries, executors),
                    channel,
                    number,
                    index,
                    seq: last,
                    dispositions,
                    outcomes,
                    timing: Default::default(),
                })
            }
            _ => None,
        };
        Some((Block { index, command, outcomes, particulars, writes }, answer))
    }
}
