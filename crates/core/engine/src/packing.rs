//! From journals to blocks. The engine hands out [`Runs`] without copying anything, and any thread packs them.

use std::{cell::RefCell, collections::VecDeque, ops::Range, sync::Arc};

use keelhaul_clearing::{Date, Detail, Outcome, Packed, Packer, Write, WriteRun};
use keelhaul_protocol::brokers::Brokers;
use keelhaul_state::{State, WriteCoalescer};

use crate::journal::Journal;

/// Writes are coalesced only within a piece of so many transactions, so this is part of what makes every resolver's blocks the same.
const PIECE: usize = 512;

/// What a run of transactions came to, as a block carries it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Executed {
    /// One for each transaction.
    pub outcomes: Packed<Outcome>,
    /// The details of those that have any, by their places in the run.
    pub details: Packed<(u32, Detail)>,
    /// The business date after the run, if the run set it.
    pub new_date: Option<Date>,
    /// Writes that take another copy of the state from before the run to after it.
    pub writes: Packed<Write>,
    /// Where each group's balances lie in those. Like the next, it is empty before the blocks' switch.
    pub runs: Packed<WriteRun>,
    /// One for each transaction.
    pub brokers: Packed<Brokers>,
    /// How many balances and authorities transactions added, by their places in the run. Blocks leave it out.
    pub new_entries: Vec<(u32, i32)>,
}

impl Executed {
    /// Joins the pieces of one run.
    fn join(mut pieces: Vec<Self>) -> Self {
        if pieces.len() <= 1 {
            return pieces.pop().unwrap_or_default();
        }
        Self {
            outcomes: Packed::concat(pieces.iter().map(|piece| &piece.outcomes)),
            details: Packed::concat(pieces.iter().map(|piece| &piece.details)),
            new_date: pieces.iter().rev().find_map(|piece| piece.new_date),
            writes: Packed::concat(pieces.iter().map(|piece| &piece.writes)),
            runs: Packed::concat(pieces.iter().map(|piece| &piece.runs)),
            brokers: Packed::concat(pieces.iter().map(|piece| &piece.brokers)),
            new_entries: pieces.into_iter().flat_map(|piece| piece.new_entries).collect(),
        }
    }
}

/// One thread's buffers for packing.
#[derive(Default)]
pub(crate) struct Packers {
    pub outcomes: Packer<Outcome>,
    pub details: Packer<(u32, Detail)>,
    pub writes: WriteCoalescer,
    pub new_entries: Vec<(u32, i32)>,
    pub new_date: Option<Date>,
}

thread_local! {
    static PACKERS: RefCell<Packers> = RefCell::default();
}

/// Consecutive transactions, in parts of journals.
#[derive(Default)]
struct Stretch(VecDeque<(Arc<Journal>, Range<usize>)>);

impl Stretch {
    fn len(&self) -> usize {
        self.0.iter().map(|(_, part)| part.len()).sum()
    }

    fn take_first(&mut self, mut count: usize) -> Self {
        let mut first = Self::default();
        while count > 0 {
            let (journal, part) = self.0.front_mut().expect("they are executed");
            if part.len() > count {
                first.0.push_back((journal.clone(), part.start..part.start + count));
                part.start += count;
                break;
            }
            count -= part.len();
            first.0.extend(self.0.pop_front());
        }
        first
    }

    fn feed(&self, mut place: usize, packers: &mut Packers) {
        for (journal, part) in &self.0 {
            journal.feed(part.clone(), place as u32, packers);
            place += part.len();
        }
    }

    /// Packs it as one piece, whose first transaction has this place in its run.
    fn pack(&self, place: usize, packers: &mut Packers) -> Executed {
        let brokers =
            Vec::from_iter(self.0.iter().map(|(journal, part)| journal.brokers(part.clone()))).concat();
        packers.writes.is_grouping = !brokers.is_empty();
        self.feed(place, packers);
        let Packers { outcomes, details, writes, new_entries, new_date } = packers;
        let named_count = if brokers.is_empty() { 0 } else { outcomes.count() };
        let (writes, runs) = writes.take_with_runs();
        Executed {
            outcomes: outcomes.take_copy(),
            details: details.take_copy(),
            new_date: new_date.take(),
            writes,
            runs,
            brokers: Packed::from_parts(named_count, brokers.into()),
            new_entries: std::mem::take(new_entries),
        }
    }
}

/// Consecutive runs of executed transactions, each of which is to become a block.
#[derive(Default)]
pub struct Runs {
    transactions: Stretch,
    lengths: Vec<usize>,
}

impl Runs {
    /// What each came to.
    pub fn pack(self) -> Vec<Executed> {
        let Self { mut transactions, lengths } = self;
        PACKERS.with_borrow_mut(|packers| {
            let pack = |length: usize| {
                let piece = |place| transactions.take_first(PIECE.min(length - place)).pack(place, packers);
                Executed::join((0..length).step_by(PIECE).map(piece).collect())
            };
            lengths.into_iter().map(pack).collect()
        })
    }
}

/// The transactions that are executed and not yet handed out.
#[derive(Default)]
pub(crate) struct Unpacked {
    sealed: Stretch,
    /// The journal of the latest.
    pub open: Journal,
}

impl Unpacked {
    /// Takes in the next transactions, which are a part of a journal that any thread wrote.
    pub fn append(&mut self, journal: Arc<Journal>, part: Range<usize>) {
        self.seal();
        self.sealed.0.push_back((journal, part));
    }

    fn seal(&mut self) {
        if self.open.len() > 0 {
            let (successor, all) = (self.open.successor(), 0..self.open.len());
            let journal = std::mem::replace(&mut self.open, successor);
            self.append(Arc::new(journal), all);
        }
    }

    /// Hands out the oldest, in runs of the given lengths.
    pub fn take(&mut self, lengths: Vec<usize>) -> Runs {
        self.seal();
        Runs { transactions: self.sealed.take_first(lengths.iter().sum()), lengths }
    }

    /// Takes the last transactions back, in the state too.
    pub fn undo(&mut self, count: usize, state: &mut State) {
        self.seal();
        let kept =
            self.sealed.take_first(self.sealed.len().checked_sub(count).expect("they are not packed yet"));
        let undone = std::mem::replace(&mut self.sealed, kept);
        undone.0.into_iter().rev().for_each(|(journal, part)| journal.undo(part, state));
    }

    /// Gives up all that it holds, because another node has packed a run that begins with these transactions.
    /// Returns how many of that run's writes are made already.
    pub fn abandon(&mut self) -> usize {
        self.seal();
        let length = self.sealed.len();
        if length == 0 {
            return 0;
        }
        let mut packers = Packers::default();
        let made = |place: usize| {
            let count = PIECE.min(length - place);
            self.sealed.take_first(count).feed(place, &mut packers);
            if count == PIECE { packers.writes.take().len() } else { packers.writes.abandon() }
        };
        let made = (0..length).step_by(PIECE).map(made).sum();
        self.sealed = Stretch::default();
        made
    }
}
