//! The committed entries that have no block yet, and the exact state at their front.
//!
//! An entry is finished in one of two ways: by executing it, or by applying the block that another resolver
//! made of it. Both give the same state, so a resolver can change from one to the other at any time.
//!
//! From the back of the queue to its front, an entry is *taken* in and numbered, *decoded*, *executed*, has its
//! results *packed*, and is *finished* when it leaves as a block.

use std::{collections::VecDeque, sync::Arc};

use keelhaul_clearing::{Date, Seq, Transaction, View};
use keelhaul_engine::{Engine, Executed, Job, WAVE_MAX};
use keelhaul_protocol::{
    Time,
    archive::Block,
    chain::Fork,
    history::Particulars,
    log::{Command, LogIndex},
    results::BundleResult,
};
use keelhaul_sequencing::{Admitted, Registry};
use keelhaul_state::State;

use crate::{
    decoding::{DECODED_MAX, DecodedQueue, Decoding, decode},
    entry::Entry,
    intake::Intake,
    recent_requests::RecentRequests,
    validator::Validator,
};

/// The most rounds of the intake's jobs in one turn, unless they are done beside the serial pass.
const INTAKE_ROUNDS_MAX: usize = 3;

pub(crate) struct Pipeline {
    pub state: State,
    /// Unlike the state, it is as of the last entry in the queue.
    pub registry: Registry,
    entries: VecDeque<Entry>,
    finished: LogIndex,
    executed: Seq,
    /// The transactions after `executed`, as far as the entry `decoded`.
    transactions: DecodedQueue,
    decoded: LogIndex,
    /// What came of the entries at the front that are all executed and packed. The engine has the rest.
    packed: VecDeque<Executed>,
    /// Blocks that are no longer needed, which a worker will free.
    discarded: Vec<Arc<Block>>,
    /// The business date before the front entry.
    date: Date,
    pub recent_requests: RecentRequests,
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
            transactions: DecodedQueue::default(),
            decoded: position.index,
            packed: VecDeque::new(),
            discarded: Vec::new(),
            recent_requests: RecentRequests::default(),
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
    pub fn fetched_through(&self) -> LogIndex {
        LogIndex(
            self.finished.0 + self.entries.iter().take_while(|entry| entry.fetched.is_some()).count() as u64,
        )
    }

    /// Whether the front entry needs no more work.
    pub fn has_packed(&self) -> bool {
        !self.packed.is_empty()
    }

    /// The last transaction that is decoded.
    pub fn decoded_through(&self) -> Seq {
        Seq(self.executed.0 + self.transactions.waiting().len() as u64)
    }

    /// Takes in what the intake holds, or as much as takes a few milliseconds.
    pub fn take_in(&mut self, intake: &mut Intake, engine: &mut Engine, now: Time) {
        for _ in 0..INTAKE_ROUNDS_MAX {
            let (mut admitted, weight) = (Vec::new(), intake.weight());
            run_jobs(intake.jobs(&mut self.registry, &mut admitted, now), weight, engine);
            self.entries.extend(admitted);
        }
    }

    /// Takes a block that another node has made. It may bring its entry with it, if that comes next.
    pub fn push_block(&mut self, block: Block) -> Result<(), Fork> {
        if block.index == self.taken().next() {
            self.entries.push_back(Entry::admit(&mut self.registry, block.index, block.link, block.command)?);
        }
        let place = block.index.0.checked_sub(self.finished.next().0);
        if let Some(entry) = place.and_then(|place| self.entries.get_mut(place as usize)) {
            entry.link.hash.ensure_same(block.link.hash, block.index)?;
            let Block { outcomes, particulars, writes, .. } = block;
            entry.fetched =
                Some(Executed { outcomes, details: particulars.details, writes, ..Executed::default() });
        }
        Ok(())
    }

    /// A transaction that is sequenced and not yet executed. All entries up to its own are decoded, if they were not.
    pub fn transaction(&mut self, seq: Seq) -> Option<&Transaction> {
        let place = (seq.0 - self.executed.0 - 1) as usize;
        while place >= self.transactions.waiting().len() {
            let entry = self.entries.get((self.decoded.0 - self.finished.0) as usize)?;
            self.transactions.append(decode(entry.admitted.sequenced(&entry.command)));
            self.decoded = entry.index;
        }
        self.transactions.waiting().get(place)
    }

    /// A transaction that is decoded already, as [`Self::transaction`] ensures.
    pub fn decoded(&self, seq: Seq) -> &Transaction {
        &self.transactions.waiting()[(seq.0 - self.executed.0 - 1) as usize]
    }

    /// The transactions after `seq` that are decoded already.
    pub fn decoded_after(&self, seq: Seq) -> &[Transaction] {
        self.transactions.waiting().get((seq.0 - self.executed.0) as usize..).unwrap_or_default()
    }

    /// Decodes the next entries on all cores, if so many wait that it is worth waking them.
    pub fn decode_ahead(&mut self, engine: &mut Engine) {
        let (reached, mut decoding) = (self.decoded_through(), Decoding::default());
        let waiting = self.sequenced().0.min(self.executed.0 + DECODED_MAX).saturating_sub(reached.0);
        if let Some(workers) = engine.workers_for(waiting as usize) {
            let entries = self.entries.range((self.decoded.0 - self.finished.0) as usize..);
            workers.for_each(decoding.jobs(entries, reached, self.executed).into_iter(), |job| job());
            self.append_decoded(decoding);
        }
    }

    /// Executes transactions for a few milliseconds at most, and none after `through`. If a wave is planned, the
    /// workers meanwhile examine, admit and decode later entries. False if there was nothing to do.
    pub fn execute(
        &mut self,
        through: Seq,
        intake: &mut Intake,
        validator: &mut Validator,
        now: Time,
    ) -> bool {
        let through = through.min(self.sequenced()).min(Seq(self.executed.0 + 2 * WAVE_MAX as u64));
        // With the front entry packed, the blocks that are at hand can take over from executing.
        let has_block = self.entries.front().is_some_and(|entry| entry.fetched.is_some());
        if (through <= self.executed || has_block) && self.pack(&mut validator.engine) {
            return true;
        }
        if through <= self.executed {
            return false;
        }
        self.transaction(through);
        let (run_lengths, reached) = (self.complete_lengths(), self.decoded_through());
        let (mut admitted, mut decoding, mut jobs) = (Vec::new(), Decoding::default(), Vec::new());
        let discarded = std::mem::take(&mut self.discarded);
        if validator.engine.has_plans() {
            let entries = self.entries.range((self.decoded.0 - self.finished.0) as usize..);
            jobs = intake.jobs(&mut self.registry, &mut admitted, now);
            jobs.push(Box::new(|| drop(discarded)));
            jobs.extend(decoding.jobs(entries, reached, self.executed));
        }
        let transactions = &self.transactions.waiting()[..(through.0 - self.executed.0) as usize];
        let first = Seq(self.executed.0 + 1);
        let (count, packed) = validator.execute(&mut self.state, first, transactions, &run_lengths, jobs);
        self.packed.extend(packed);
        self.transactions.advance(count);
        self.executed.0 += count as u64;
        self.entries.extend(admitted);
        self.append_decoded(decoding);
        // If a wave is planned, the results are packed beside its serial pass instead.
        if !validator.engine.has_plans() {
            self.pack(&mut validator.engine);
        }
        true
    }

    /// Frees blocks, beside the next serial pass if one is planned. That is slow, as each request is an allocation.
    pub fn discard(&mut self, blocks: Vec<Arc<Block>>, engine: &Engine) {
        self.discarded = if engine.has_plans() { blocks } else { Vec::new() };
    }

    fn append_decoded(&mut self, decoding: Decoding) {
        decoding.lists.into_iter().for_each(|list| self.transactions.append(list));
        self.decoded = self.decoded.max(decoding.through);
    }

    /// The lengths of the entries that are all executed, and not yet packed.
    fn complete_lengths(&self) -> Vec<usize> {
        let complete =
            self.entries.range(self.packed.len()..).take_while(|entry| entry.last <= self.executed);
        complete.map(|entry| entry.length).collect()
    }

    /// Packs the entries that are all executed, and says whether there were any.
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
                // It is executed, and will be packed beside the next wave.
                return None;
            } else {
                let fetched = front.fetched.take()?;
                assert_eq!(fetched.outcomes.len(), front.length, "a block fits its entry");
                validator.engine.apply(&mut self.state, &fetched.writes);
                let left = (front.last.0 - self.executed.0) as usize;
                self.transactions.advance(left.min(self.transactions.waiting().len()));
                self.executed = front.last;
                Executed { new_date: Some(self.state.date()), ..fetched }
            };
        let particulars = Particulars { date: self.date, details };
        self.date = new_date.unwrap_or(self.date);
        let Entry { index, link, command, admitted, last, .. } = self.entries.pop_front()?;
        self.finished = index;
        self.decoded = self.decoded.max(index);
        let answer = match (&command, admitted) {
            (Command::Bundle(bundle), Admitted::Bundle(dispositions)) => {
                let (channel, number, outcomes) = (bundle.channel, bundle.number, outcomes.clone());
                let seq = |place| Seq(last.0 - outcomes.len() as u64 + 1 + u64::from(place));
                let details = particulars.details.iter();
                let reasons: Vec<_> =
                    details.filter_map(|(place, detail)| Some((seq(place), detail.reason()?))).collect();
                Some(BundleResult {
                    usage: validator.usage.take(&dispositions, &new_entries, executors),
                    originals: self.recent_requests.finish(
                        &bundle.requests,
                        &dispositions,
                        &outcomes,
                        &reasons,
                    ),
                    channel,
                    number,
                    index,
                    seq: last,
                    dispositions,
                    outcomes,
                    reasons,
                    timing: Default::default(),
                })
            }
            _ => None,
        };
        Some((Block { index, link, command, outcomes, particulars, writes }, answer))
    }
}

/// Does jobs on all cores, if they are for so many transactions that it is worth waking them.
fn run_jobs(jobs: Vec<Job<'_>>, transactions: usize, engine: &mut Engine) {
    match engine.workers_for(transactions) {
        Some(workers) => workers.for_each(jobs.into_iter(), |job| job()),
        None => jobs.into_iter().for_each(|job| job()),
    }
}
