//! The committed entries that have no block yet, and the exact state at their front.
//!
//! An entry is finished in one of two ways: by executing it, or by applying the block that another resolver
//! made of it. Both give the same state, so a resolver can change from one to the other at any time.

use std::{collections::VecDeque, sync::Arc};

use keelhaul_clearing::{Date, Packed, Seq, Transaction, View};
use keelhaul_engine::{Engine, Executed, Job, WAVE_MAX};
use keelhaul_protocol::{
    Time,
    archive::Block,
    history::Particulars,
    log::{Command, LogIndex},
    results::BundleResult,
};
use keelhaul_sequencing::{Admitted, Registry};
use keelhaul_state::State;

use super::{intake::Intake, validator::Validator};

/// The most rounds of the intake's jobs in one turn, unless they are done beside the serial pass.
const INTAKE_ROUNDS_MAX: usize = 3;
/// The most transactions that are decoded in one step, and the most that wait decoded.
const UNPACK_STEP: u64 = 2 * WAVE_MAX as u64;
const UNPACKED_MAX: u64 = 200_000;
/// About so many are decoded by one worker in one go.
const UNPACK_JOB: u64 = 1024;

pub(crate) struct Entry {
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

impl Entry {
    /// Gives the registry its next entry.
    pub fn admit(registry: &mut Registry, index: LogIndex, command: Command) -> Self {
        let before = registry.position().seq;
        let admitted = registry.admit(index, &command);
        let last = registry.position().seq;
        Self { index, command, admitted, last, length: (last.0 - before.0) as usize, made: None }
    }
}

/// Entries that are being decoded by several workers.
#[derive(Default)]
struct Unpacking {
    /// What each job has decoded.
    lists: Vec<Vec<Transaction>>,
    through: LogIndex,
}

impl Unpacking {
    /// The jobs that decode some of `entries`, the first of which follows the transaction `reached`.
    fn jobs<'a>(
        &'a mut self,
        entries: impl Iterator<Item = &'a Entry>,
        reached: Seq,
        executed: Seq,
    ) -> Vec<Job<'a>> {
        let goal = (reached.0 + UNPACK_STEP).min(executed.0 + UNPACKED_MAX);
        // An entry whose block is at hand need not be executed.
        let is_wanted = |entry: &&Entry| entry.last.0 - (entry.length as u64) < goal && entry.made.is_none();
        // Entries differ too much in length to share the work out evenly, so it goes by requests.
        let mut shares: Vec<Vec<(Seq, &Packed<Transaction>)>> = Vec::new();
        for entry in entries.take_while(is_wanted) {
            self.through = entry.index;
            for request @ (first, _) in entry.admitted.sequenced(&entry.command) {
                match shares.last_mut().filter(|share| first.0 < share[0].0.0 + UNPACK_JOB) {
                    Some(share) => share.push(request),
                    None => shares.push(vec![request]),
                }
            }
        }
        self.lists.resize_with(shares.len(), Vec::new);
        let job = |(share, list): (Vec<_>, &'a mut _)| -> Job {
            Box::new(move || *list = unpack(share.into_iter()))
        };
        shares.into_iter().zip(&mut self.lists).map(job).collect()
    }
}

/// Does jobs on all cores, if they are for so many transactions that it is worth waking them.
fn run(jobs: Vec<Job<'_>>, transactions: usize, engine: &mut Engine) {
    match engine.workers_for(transactions) {
        Some(workers) => workers.for_each(jobs.into_iter(), |job| job()),
        None => jobs.into_iter().for_each(|job| job()),
    }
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
    /// What came of the entries at the front that are all executed and packed. The engine has the rest.
    packed: VecDeque<Executed>,
    /// Blocks that a worker will free.
    spent: Vec<Arc<Block>>,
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
            spent: Vec::new(),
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

    /// Whether the front entry needs no more work.
    pub fn has_packed(&self) -> bool {
        !self.packed.is_empty()
    }

    /// The last transaction that is decoded.
    pub fn unpacked_through(&self) -> Seq {
        Seq(self.executed.0 + self.transactions.waiting().len() as u64)
    }

    /// Takes in what the intake holds, or as much as takes a few milliseconds.
    pub fn take_in(&mut self, intake: &mut Intake, engine: &mut Engine, now: Time) {
        for _ in 0..INTAKE_ROUNDS_MAX {
            let (mut admitted, weight) = (Vec::new(), intake.weight());
            run(intake.jobs(&mut self.registry, &mut admitted, now), weight, engine);
            self.entries.extend(admitted);
        }
    }

    pub fn push_block(&mut self, block: Block) {
        if block.index == self.taken().next() {
            self.entries.push_back(Entry::admit(&mut self.registry, block.index, block.command));
        }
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
        let (reached, mut unpacking) = (self.unpacked_through(), Unpacking::default());
        let waiting = self.sequenced().0.min(self.executed.0 + UNPACKED_MAX).saturating_sub(reached.0);
        if let Some(workers) = engine.workers_for(waiting as usize) {
            let entries = self.entries.range((self.unpacked.0 - self.finished.0) as usize..);
            workers.for_each(unpacking.jobs(entries, reached, self.executed).into_iter(), |job| job());
            self.keep(unpacking);
        }
    }

    /// Executes transactions for a few milliseconds at most, and none after `through`. If the engine is in waves, the
    /// entries behind them each come one stage nearer meanwhile. False if there was nothing to do.
    pub fn execute(
        &mut self,
        through: Seq,
        intake: &mut Intake,
        validator: &mut Validator,
        now: Time,
    ) -> bool {
        let through = through.min(self.sequenced()).min(Seq(self.executed.0 + 2 * WAVE_MAX as u64));
        // With the front entry packed, the blocks that are at hand can take over from executing.
        let has_block = self.entries.front().is_some_and(|entry| entry.made.is_some());
        if (through <= self.executed || has_block) && self.pack(&mut validator.engine) {
            return true;
        }
        if through <= self.executed {
            return false;
        }
        self.transaction(through);
        let (run_lengths, reached) = (self.complete_lengths(), self.unpacked_through());
        let (mut admitted, mut unpacking, mut jobs) = (Vec::new(), Unpacking::default(), Vec::new());
        let spent = std::mem::take(&mut self.spent);
        if validator.engine.has_plans() {
            let entries = self.entries.range((self.unpacked.0 - self.finished.0) as usize..);
            jobs = intake.jobs(&mut self.registry, &mut admitted, now);
            jobs.push(Box::new(|| drop(spent)));
            jobs.extend(unpacking.jobs(entries, reached, self.executed));
        }
        let transactions = &self.transactions.waiting()[..(through.0 - self.executed.0) as usize];
        let first = Seq(self.executed.0 + 1);
        let (count, packed) = validator.execute(&mut self.state, first, transactions, &run_lengths, jobs);
        self.packed.extend(packed);
        self.transactions.advance(count);
        self.executed.0 += count as u64;
        self.entries.extend(admitted);
        self.keep(unpacking);
        // Otherwise they are packed beside the next wave.
        if !validator.engine.has_plans() {
            self.pack(&mut validator.engine);
        }
        true
    }

    /// Frees blocks, beside the next serial pass if one is planned. Each of their requests has memory of its own.
    pub fn discard(&mut self, blocks: Vec<Arc<Block>>, engine: &Engine) {
        self.spent = if engine.has_plans() { blocks } else { Vec::new() };
    }

    fn keep(&mut self, unpacking: Unpacking) {
        unpacking.lists.into_iter().for_each(|list| self.transactions.append(list));
        self.unpacked = self.unpacked.max(unpacking.through);
    }

    /// The lengths of the entries that are all executed, and not yet packed.
    fn complete_lengths(&self) -> Vec<usize> {
        let complete =
            self.entries.range(self.packed.len()..).take_while(|entry| entry.last <= self.executed);
        complete.map(|entry| entry.length).collect()
    }

    /// Packs those entries, and says whether there were any.
    fn pack(&mut self, engine: &mut Engine) -> bool {
        let run_lengths = self.complete_lengths();
        self.packed.extend(engine.pack(&run_lengths));
        !run_lengths.is_empty()
    }

    /// Finishes the front entry, if it is all executed and packed, or its block is at hand.
    pub fn finish(
        &mut self,
        validator: &mut Validator,
        executors: usize,
    ) -> Option<(Block, Option<BundleResult>)> {
        let front = self.entries.front_mut()?;
        let Executed { outcomes, details, writes, new_date, new_entries } =
            if let Some(executed) = self.packed.pop_front() {
                executed
            } else if front.length == 0 {
                Executed::default()
            } else if front.last <= self.executed {
                return None;
            } else {
                let made = front.made.take()?;
                assert_eq!(made.outcomes.len(), front.length, "a block fits its entry");
                validator.engine.apply(&mut self.state, &made.writes);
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
                    usage: validator.usage.take(&dispositions, &new_entries, executors),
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
