//! The committed entries that have no block yet, and the exact state at their front.
//!
//! An entry is finished in one of two ways: by executing it, or by applying the block that another resolver
//! made of it. Both give the same state, so a resolver can change from one to the other at any time.
//!
//! From the back of the queue to its front, an entry is *taken* in and numbered, *executed*, and *released* to the
//! publisher. It is *finished* when that has made its block.

mod renumbering;
#[cfg(test)]
mod tests;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use keelhaul_clearing::{BrokerId, Operation, Seq, Transaction, View};
use keelhaul_engine::{Book, Engine, Executed, Runs, Slice, Waiting};
use keelhaul_protocol::{
    Io,
    chain::{Fork, Link},
    log::{Command, LogIndex, rulings::Ruling},
};
use keelhaul_sequencing::Registry;
use keelhaul_state::State;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use crate::{
    entry::{Milestone, NumberedEntry},
    intake::Numbering,
    rule_list::RuleList,
    sieve::{Kept, Sifted},
    validator::Validator,
};

/// A release ends with the entry that brings it to so many transactions. One worker packs them in about 0.1 ms.
const RELEASE_TRANSACTIONS: usize = 1024;
/// The same for blocks that are copied, for each core. It applies their writes in about a millisecond.
const COPY_TRANSACTIONS: usize = 2048;

/// Entries that nothing can change any more.
#[derive(Default)]
pub(crate) struct Release {
    pub entries: Vec<NumberedEntry>,
    /// One for each entry, unless their blocks were fetched.
    pub runs: Runs,
    /// Transactions that are executed, and only to be freed.
    pub spent: Vec<Slice>,
}

pub(crate) struct Pipeline {
    pub book: Book,
    /// The intake admits entries to it, and so it may be ahead of the last one in the queue.
    pub numbering: Arc<Mutex<Numbering>>,
    /// What the registry said after that entry.
    pub latest: Milestone,
    entries: VecDeque<NumberedEntry>,
    released: LogIndex,
    finished: LogIndex,
    executed: Seq,
    /// The transactions after `executed`.
    transactions: Waiting,
    spent: Vec<Slice>,
    /// Those of the waiting ones that have anything to do with rules.
    pub kept: Kept,
    pub rule_list: RuleList,
    /// The rulings that were taken in and are yet to be obeyed, which must be done before the next step.
    pub rulings: VecDeque<(LogIndex, Ruling)>,
    /// How many of the executed transactions no read may show, as their request could still be struck.
    pub hidden: u64,
}

impl Pipeline {
    pub fn new(state: State, registry: Registry) -> Self {
        let position = registry.position();
        Self {
            kept: Kept::new(state.catalog()),
            rule_list: RuleList::new(&state, position.seq),
            latest: Milestone::of(&registry),
            rulings: VecDeque::new(),
            hidden: 0,
            numbering: Arc::new(Mutex::new(Numbering { registry, level: state.feature_level() })),
            book: Book::new(state),
            entries: VecDeque::new(),
            released: position.index,
            finished: position.index,
            executed: position.seq,
            transactions: Waiting::after(position.seq),
            spent: Vec::new(),
        }
    }

    /// The registry between two entries, which may both be later than [`Self::taken`]. The intake waits while this is held.
    pub fn registry(&self) -> MappedMutexGuard<'_, Registry> {
        MutexGuard::map(self.numbering.lock(), |numbering| &mut numbering.registry)
    }

    /// The last entry taken in.
    pub fn taken(&self) -> LogIndex {
        self.latest.position.index
    }

    pub fn released(&self) -> LogIndex {
        self.released
    }

    pub fn finished(&self) -> LogIndex {
        self.finished
    }

    pub fn executed(&self) -> Seq {
        self.executed
    }

    /// The last transaction that is executed for good.
    pub fn shown(&self) -> Seq {
        Seq(self.executed.0 - self.hidden)
    }

    pub fn sequenced(&self) -> Seq {
        self.latest.position.seq
    }

    /// The last of the entries at the front whose blocks are at hand, and the transaction with which they end.
    pub fn fetched_through(&self) -> (LogIndex, Seq) {
        let fetched = self.entries.iter().take_while(|entry| entry.fetched.is_some());
        fetched.last().map_or((self.released, self.executed), |entry| (entry.index, entry.last))
    }

    /// The entry that is to be released next.
    pub fn front(&self) -> Option<&NumberedEntry> {
        self.entries.front()
    }

    /// Whether every transaction that is executed has left in a block.
    pub fn is_between_entries(&self) -> bool {
        self.finished == self.released
            && self.front().is_none_or(|entry| entry.last.0 - entry.length as u64 == self.executed.0)
    }

    /// The end of the entry that has the last executed transaction.
    pub fn entry_end(&self) -> Seq {
        let begun =
            self.entries.iter().take_while(|entry| entry.last.0 - (entry.length as u64) < self.executed.0);
        begun.last().map_or(self.executed, |entry| entry.last)
    }

    /// Takes in the entries that were admitted next, with their transactions that were given numbers.
    pub fn append(
        &mut self,
        entries: Vec<NumberedEntry>,
        transactions: Vec<Transaction>,
        sifted: Option<Sifted>,
    ) {
        entries.into_iter().for_each(|entry| self.push_entry(entry));
        self.kept.push(self.transactions.seqs().end, &transactions, sifted);
        self.transactions.push(transactions);
    }

    fn push_entry(&mut self, entry: NumberedEntry) {
        match &entry.command {
            Command::Ruling(ruling) => self.rulings.push_back((entry.index, ruling.clone())),
            _ if entry.is_before_switch => self.rulings.push_back((entry.index, Ruling::Stand(entry.index))),
            _ => {}
        }
        self.latest = entry.after;
        self.entries.push_back(entry);
    }

    /// Takes what another node's block says of an entry, if that is in the queue.
    pub fn give_block(&mut self, index: LogIndex, link: Link, fetched: Executed) -> Result<(), Fork> {
        let place = index.0.checked_sub(self.released.next().0);
        if let Some(entry) = place.and_then(|place| self.entries.get_mut(place as usize)) {
            entry.link.hash.ensure_same(link.hash, index)?;
            entry.fetched = Some(fetched);
        }
        Ok(())
    }

    /// The transactions that are sequenced and not yet executed.
    pub fn waiting(&self) -> &Waiting {
        &self.transactions
    }

    /// One of those.
    pub fn transaction(&self, seq: Seq) -> &Transaction {
        self.waiting().get(seq)
    }

    /// Whether such a transaction is an `install_rule` that will succeed.
    pub fn will_install(&self, seq: Seq) -> bool {
        let installs = |transaction: &Transaction| match transaction.operation {
            Operation::InstallRule { rule, .. } if transaction.by == BrokerId::VENUE => Some(rule),
            _ => None,
        };
        let earlier = self.transactions.iter(Seq(0)..seq);
        installs(self.transaction(seq)).is_some_and(|rule| {
            self.book.rule(rule).is_none() && earlier.filter_map(installs).all(|other| other != rule)
        })
    }

    /// Executes transactions for a few milliseconds at most, and none after `through`. False if there was nothing to do.
    pub fn step(
        &mut self,
        through: Seq,
        validator: &mut Validator,
        count_calls: impl FnOnce(&Self, &Engine, Duration),
        io: &dyn Io,
    ) -> bool {
        let allowed = through.0.saturating_sub(self.executed.0);
        self.transactions.gather(validator.engine.horizon());
        let has_block = self.front().is_some_and(|entry| entry.fetched.is_some());
        // Between two replies of blocks, the book would be split for nothing.
        let is_idle = self.entries.is_empty() && !self.book.is_split();
        if !has_block && !is_idle && !validator.engine.expect(&mut self.book, &self.transactions, through) {
            return false;
        }
        let transactions = self.transactions.front();
        let transactions = &transactions[..transactions.len().min(allowed as usize)];
        if transactions.is_empty() {
            return false;
        }
        validator.engine.switched_at = self.latest.switched_at;
        validator.engine.blocks_switched_at = self.latest.blocks_switched_at;
        let first = Seq(self.executed.0 + 1);
        let (count, elapsed) = validator.execute(&mut self.book, first, transactions, io);
        count_calls(self, &validator.engine, elapsed);
        self.pass(count);
        true
    }

    /// Moves on past the next transactions, whose effects the state now has.
    fn pass(&mut self, count: usize) {
        self.executed.0 += count as u64;
        self.rule_list.note(self.kept.pass(self.executed), self.book.catalog());
        self.transactions.pass(self.executed, &mut self.spent);
    }

    /// Gives up some entries that are all executed, for a resolver that may answer for none after `limit`. If there are
    /// none, and it `may_copy`, it applies some of the blocks that are at hand.
    pub fn release(
        &mut self,
        limit: Option<LogIndex>,
        may_copy: bool,
        engine: &mut Engine,
    ) -> Option<Release> {
        let (mut release, executed, mut size) = (Release::default(), self.executed, 0);
        let is_final = |entry: &NumberedEntry| {
            limit.is_none_or(|limit| entry.index <= limit)
                || entry.fetched.is_some()
                || entry.command.requests().is_empty()
        };
        while size < RELEASE_TRANSACTIONS
            && let Some(entry) = self.entries.pop_front_if(|entry| entry.last <= executed && is_final(entry))
        {
            size += entry.length;
            release.entries.push(entry);
        }
        if !release.entries.is_empty() {
            release.runs = engine.take_runs(release.entries.iter().map(|entry| entry.length).collect());
        } else if may_copy {
            while size < COPY_TRANSACTIONS * engine.workers.count()
                && let Some(entry) = self.entries.pop_front_if(|entry| entry.fetched.is_some())
            {
                size += entry.length;
                release.entries.push(entry);
            }
            self.copy(&mut release.entries, size, engine);
        }
        self.released = release.entries.last()?.index;
        release.spent = std::mem::take(&mut self.spent);
        Some(release)
    }

    /// Applies the blocks of the front entries, which have `size` transactions. The first may be executed in part.
    fn copy(&mut self, entries: &mut [NumberedEntry], size: usize, engine: &mut Engine) {
        let Some(last) = entries.last().map(|entry| entry.last) else { return };
        let blocks = Vec::from_iter(entries.iter_mut().map(|entry| {
            let fetched = entry.fetched.as_mut().expect("its block is at hand");
            assert_eq!(fetched.outcomes.len(), entry.length, "a block fits its entry");
            fetched
        }));
        let dates =
            engine.apply_all(&mut self.book, &Vec::from_iter(blocks.iter().map(|it| &it.writes)), size);
        blocks.into_iter().zip(dates).for_each(|(block, date)| block.new_date = Some(date));
        self.pass((last.0 - self.executed.0) as usize);
    }

    /// Notes that the next entry has its block.
    pub fn finish(&mut self, index: LogIndex) {
        assert!(index == self.finished.next() && index <= self.released, "blocks are made in order");
        self.finished = index;
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.entries.len() as u64, self.taken().0 - self.released.0);
        assert_eq!(self.transactions.seqs(), Seq(self.executed.0 + 1)..Seq(self.sequenced().0 + 1));
        let mut before = None;
        for (index, entry) in (self.released.next().0..).zip(&self.entries) {
            assert_eq!(entry.index.0, index);
            let start = entry.last.0 - entry.length as u64;
            assert!(before.map_or(start <= self.executed.0, |before| start == before), "numbers have no gap");
            before = Some(entry.last.0);
        }
    }
}
