//! The committed entries that have no block yet, and the exact state at their front.
//!
//! An entry is finished in one of two ways: by executing it, or by applying the block that another resolver
//! made of it. Both give the same state, so a resolver can change from one to the other at any time.
//!
//! From the back of the queue to its front, an entry is *taken* in and numbered, *executed*, has its results
//! *packed*, and is *finished* when it leaves as a block.

mod renumbering;
#[cfg(test)]
mod tests;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use keelhaul_clearing::{BrokerId, Date, Operation, Seq, Transaction, View};
use keelhaul_engine::{Book, Engine, Executed, Job};
use keelhaul_protocol::{
    Io,
    archive::Block,
    chain::Fork,
    history::Particulars,
    log::{Command, LogIndex, rulings::Ruling},
    results::BundleResult,
    timing::log_limited,
};
use keelhaul_sequencing::{Admitted, Authorizer, Registry};
use keelhaul_state::State;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use self::renumbering::Past;
use crate::{
    entry::{Milestone, NumberedEntry},
    intake::Numbering,
    recent_requests::RecentRequests,
    rule_list::RuleList,
    transaction_queue::TransactionQueue,
    validator::Validator,
};

pub(crate) struct Pipeline {
    pub book: Book,
    /// The intake admits entries to it, and so it may be ahead of the last one in the queue.
    pub numbering: Arc<Mutex<Numbering>>,
    /// What the registry said after that entry.
    pub latest: Milestone,
    entries: VecDeque<NumberedEntry>,
    finished: LogIndex,
    executed: Seq,
    /// The transactions after `executed`.
    transactions: TransactionQueue,
    /// What came of the entries at the front that are all executed and packed. The engine has the rest.
    packed: VecDeque<Executed>,
    /// Blocks that are no longer needed. Each request is an allocation, so freeing them is a job for the next step.
    pub discarded: Vec<Arc<Block>>,
    /// The business date before the front entry.
    date: Date,
    pub recent_requests: RecentRequests,
    pub rule_list: RuleList,
    past: Past,
    /// The rulings that were taken in and are yet to be obeyed, which must be done before the next step.
    pub rulings: VecDeque<(LogIndex, Ruling)>,
    /// How many of the executed transactions no read may show, as their request could still be struck.
    pub hidden: u64,
    pub requests_unauthorized: u64,
}

impl Pipeline {
    pub fn new(state: State, registry: Registry) -> Self {
        let position = registry.position();
        Self {
            date: state.date(),
            rule_list: RuleList::new(&state, position.seq),
            latest: Milestone::of(&registry),
            past: Past::new(registry.clone()),
            rulings: VecDeque::new(),
            hidden: 0,
            requests_unauthorized: 0,
            numbering: Arc::new(Mutex::new(Numbering { registry, level: state.feature_level() })),
            book: Book::new(state),
            entries: VecDeque::new(),
            finished: position.index,
            executed: position.seq,
            transactions: TransactionQueue::default(),
            packed: VecDeque::new(),
            discarded: Vec::new(),
            recent_requests: RecentRequests::default(),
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
        fetched.last().map_or((self.finished, self.executed), |entry| (entry.index, entry.last))
    }

    /// The entry that is to be finished next.
    pub fn front(&self) -> Option<&NumberedEntry> {
        self.entries.front()
    }

    /// Whether every transaction that is executed has left in a block.
    pub fn is_between_entries(&self) -> bool {
        self.front().is_none_or(|entry| entry.last.0 - entry.length as u64 == self.executed.0)
    }

    /// The end of the entry that has the last executed transaction.
    pub fn entry_end(&self) -> Seq {
        let begun =
            self.entries.iter().take_while(|entry| entry.last.0 - (entry.length as u64) < self.executed.0);
        begun.last().map_or(self.executed, |entry| entry.last)
    }

    /// Whether the front entry needs no more work.
    pub fn has_packed(&self) -> bool {
        !self.packed.is_empty()
    }

    /// Takes in the entries that were admitted next, with their transactions that were given numbers.
    pub fn append(&mut self, entries: Vec<NumberedEntry>, transactions: Vec<Transaction>) {
        entries.into_iter().for_each(|entry| self.push_entry(entry));
        self.transactions.extend(transactions);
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

    /// Takes a block that another node has made. It may bring its entry with it, if that comes next.
    /// The `keys` are those of the drained intake.
    pub fn push_block(&mut self, block: Block, keys: &Authorizer) -> Result<(), Fork> {
        if block.index == self.taken().next() {
            let Block { index, link, command, .. } = block;
            let entry =
                NumberedEntry::admit(&mut self.numbering.lock().admission(keys), index, link, command, None)?;
            let sequenced = entry.admitted.sequenced(&entry.command).flat_map(|(_, it)| it.iter());
            self.transactions.extend(sequenced);
            self.push_entry(entry);
        }
        let place = block.index.0.checked_sub(self.finished.next().0);
        if let Some(entry) = place.and_then(|place| self.entries.get_mut(place as usize)) {
            entry.link.hash.ensure_same(block.link.hash, block.index)?;
            let Block { outcomes, particulars, writes, runs, brokers, .. } = block;
            entry.fetched = Some(Executed {
                outcomes,
                details: particulars.details,
                writes,
                runs,
                brokers,
                ..Executed::default()
            });
        }
        Ok(())
    }

    /// A transaction that is sequenced and not yet executed.
    pub fn transaction(&self, seq: Seq) -> &Transaction {
        self.transactions.get((seq.0 - self.executed.0 - 1) as usize)
    }

    /// Whether such a transaction is an `install_rule` that will succeed.
    pub fn will_install(&self, seq: Seq) -> bool {
        let installs = |transaction: &Transaction| match transaction.operation {
            Operation::InstallRule { rule, .. } if transaction.by == BrokerId::VENUE => Some(rule),
            _ => None,
        };
        let earlier = self.transactions.iter().take((seq.0 - self.executed.0 - 1) as usize);
        installs(self.transaction(seq)).is_some_and(|rule| {
            self.book.rule(rule).is_none() && earlier.filter_map(installs).all(|other| other != rule)
        })
    }

    /// Executes transactions for a few milliseconds at most, and none after `through`. The workers meanwhile pack
    /// earlier entries. False if there was nothing to do.
    pub fn step(
        &mut self,
        through: Seq,
        validator: &mut Validator,
        count_calls: impl FnOnce(&Self, &Engine, Duration),
        io: &dyn Io,
    ) -> bool {
        let run_lengths = self.complete_lengths();
        // Once the front entry is packed, the blocks that are at hand can take over from executing.
        let has_block = self.entries.front().is_some_and(|entry| entry.fetched.is_some());
        let allowed =
            if has_block && !run_lengths.is_empty() { 0 } else { through.0.saturating_sub(self.executed.0) };
        if !has_block {
            let (next, queue) = (self.executed.0 + 1, &self.transactions);
            let waiting = Seq(next)..Seq(self.sequenced().0 + 1);
            validator.engine.expect(&mut self.book, waiting, |seq| queue.get((seq.0 - next) as usize));
        }
        let transactions = self.transactions.front();
        let transactions = &transactions[..transactions.len().min(allowed as usize)];
        if transactions.is_empty() && run_lengths.is_empty() {
            return false;
        }
        validator.engine.switched_at = self.latest.switched_at;
        validator.engine.blocks_switched_at = self.latest.blocks_switched_at;
        let discarded = std::mem::take(&mut self.discarded);
        let jobs = vec![Job::new(0, || drop(discarded))];
        let first = Seq(self.executed.0 + 1);
        let (count, packed, elapsed) =
            validator.execute(&mut self.book, first, transactions, &run_lengths, jobs, io);
        count_calls(self, &validator.engine, elapsed);
        self.packed.extend(packed);
        self.pass(count);
        // Results that would not keep the workers busy need not wait for the next step.
        let run_lengths = self.complete_lengths();
        if !validator.engine.workers.pay_for(run_lengths.iter().sum()) {
            self.packed
                .extend(validator.engine.step(&mut self.book, first, &[], &run_lengths, Vec::new()).packed);
        }
        true
    }

    /// Moves on past the next transactions, whose effects the state now has.
    fn pass(&mut self, count: usize) {
        self.rule_list.note(self.executed, self.transactions.iter().take(count), self.book.catalog());
        self.transactions.drop_first(count);
        self.executed.0 += count as u64;
    }

    /// The lengths of the entries that are all executed, and not yet packed.
    fn complete_lengths(&self) -> Vec<usize> {
        let complete =
            self.entries.range(self.packed.len()..).take_while(|entry| entry.last <= self.executed);
        complete.map(|entry| entry.length).collect()
    }

    /// Whether the front entry may be finished by a resolver that may answer for none after `limit`.
    pub fn may_finish(&self, limit: Option<LogIndex>) -> bool {
        let is_final = |entry: &NumberedEntry| entry.fetched.is_some() || entry.command.requests().is_empty();
        self.front().is_some_and(|entry| limit.is_none_or(|limit| entry.index <= limit) || is_final(entry))
    }

    /// Finishes the front entry, if it is all executed and packed, or its block is at hand.
    pub fn finish(
        &mut self,
        validator: &mut Validator,
        executors: usize,
    ) -> Option<(Arc<Block>, Option<BundleResult>)> {
        let front = self.entries.front_mut()?;
        let Executed { outcomes, details, writes, runs, brokers, new_date, new_entries } =
            if let Some(executed) = self.packed.pop_front() {
                executed
            } else if front.length == 0 {
                Executed::default()
            } else if front.last <= self.executed {
                // It is executed, and will be packed in the next step.
                return None;
            } else {
                let fetched = front.fetched.take()?;
                assert_eq!(fetched.outcomes.len(), front.length, "a block fits its entry");
                validator.engine.apply(&mut self.book, &fetched.writes);
                let count = (front.last.0 - self.executed.0) as usize;
                self.pass(count);
                Executed { new_date: Some(self.book.date()), ..fetched }
            };
        let particulars = Particulars { date: self.date, details };
        self.date = new_date.unwrap_or(self.date);
        let NumberedEntry { index, link, command, credentials, admitted, last, .. } =
            self.entries.pop_front()?;
        self.finished = index;
        let block = Arc::new(Block { index, link, command, outcomes, particulars, writes, runs, brokers });
        self.discarded.extend(self.past.push(&block, || self.numbering.lock().registry.clone()));
        let (Command::Bundle(bundle), Admitted::Bundle(dispositions, _)) = (&block.command, admitted) else {
            return Some((block, None));
        };
        let (refused, gateway) =
            (credentials.map_or(0, |it| it.unauthorized_count(bundle)), bundle.channel.gateway);
        if refused > 0 {
            self.requests_unauthorized += refused as u64;
            log_limited!(warn, %gateway, refused, "left out requests that their keys did not allow, or that need a feature level which the venue has yet to activate: a key has just ended, or the gateway lies");
        }
        let seq = |place| Seq(last.0 - block.outcomes.len() as u64 + 1 + u64::from(place));
        let details = block.particulars.details.iter();
        let reasons: Vec<_> =
            details.filter_map(|(place, detail)| Some((seq(place), detail.reason()?))).collect();
        let result = BundleResult {
            usage: validator.usage.take(&dispositions, &block.outcomes, &new_entries, executors),
            originals: self.recent_requests.finish(&block, &dispositions, &reasons),
            channel: bundle.channel,
            number: bundle.number,
            index,
            seq: last,
            dispositions,
            outcomes: block.outcomes.clone(),
            reasons,
            timing: Default::default(),
        };
        Some((block, Some(result)))
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.entries.len() as u64, self.taken().0 - self.finished.0);
        assert_eq!(self.transactions.len() as u64, self.sequenced().0 - self.executed.0);
        let mut before = None;
        for (index, entry) in (self.finished.next().0..).zip(&self.entries) {
            assert_eq!(entry.index.0, index);
            let start = entry.last.0 - entry.length as u64;
            assert!(before.map_or(start <= self.executed.0, |before| start == before), "numbers have no gap");
            before = Some(entry.last.0);
        }
        assert!(self.packed.len() <= self.entries.len());
        for (packed, entry) in self.packed.iter().zip(&self.entries) {
            assert!(entry.last <= self.executed && packed.outcomes.len() == entry.length);
        }
    }
}
