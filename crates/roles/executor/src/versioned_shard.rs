//! One shard's multi-version state.
//!
//! Recent writes wait in a queue, where the balances that hash alike are *chained* newest first, so a reader
//! gets the last value from before its own transaction. As they age they are folded into the *base*, which
//! stops at every seal to be hashed in the background. So hashing sees a still picture while reads keep moving. Nothing is ever
//! unlinked: a chain ends where it leads out of the queue.

use std::{collections::VecDeque, hash::BuildHasher, sync::Arc, time::Duration};

use keelhaul_clearing::{AccountId, Amount, AssetId, RuleId, Seq, Write};
use keelhaul_disk::Task;
use keelhaul_protocol::{
    Shard, Time,
    archive::{Delta, Position, ShardRoots},
    settlement::BatchNumber,
    speculation::{Cell, Key},
};
use keelhaul_rules::Module;
use keelhaul_state::{Catalog, Commitment, PartitionPath, State};
use rustc_hash::FxBuildHasher;

/// How long a version stays apart: longer than any chunk is in flight.
const VERSION_RETENTION: Duration = Duration::from_millis(150);
/// Past this many waiting writes, none waits for its age and no more are asked for.
const QUEUE_MAX: usize = 200_000;
/// Balances folded in one turn, which take a tenth of a millisecond.
const FOLD_BALANCES: usize = 800;
/// How soon the end of a hash is noticed while other batches wait. A small one takes far less than a task's usual poll.
const BEHIND_POLL_PERIOD: Duration = Duration::from_millis(1);
/// Their heads stay in the cache, and even a full queue has only six versions in each.
const CHAINS: usize = 1 << 15;

/// A write's place among all that were ever queued, from 1.
type Slot = u64;

struct Version {
    write: Write,
    /// It is the value after this transaction.
    seq: Seq,
    /// The next in its chain.
    older: Slot,
}

/// The end of one delta in the queue.
struct Mark {
    slot: Slot,
    position: Position,
    fold_at: Time,
}

pub(crate) struct VersionedShard {
    shard: Shard,
    /// The hasher shares it while it works, and nothing is folded meanwhile.
    base: Arc<State>,
    /// The hasher takes it, and gives it back.
    commitment: Option<Commitment>,
    hasher: Task<Commitment>,
    /// The last seal of a batch that the base has reached.
    seal: Position,
    /// Where the checkpoint stands that it was loaded from.
    loaded_at: Position,
    phase: Phase,
    head: Position,
    queue: VecDeque<Version>,
    front: Slot,
    /// The head of each chain.
    newest: Vec<Slot>,
    marks: VecDeque<Mark>,
    /// The date, assets and rules as of `head`, and any later rules that a resolver has sent. It is never hashed.
    catalog: Catalog,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// The base stands at a seal, and its tree is being brought up to date. That is next looked at when it is `due`.
    Hashing { due: Time },
    /// The base still stands there, and the tree matches it.
    Hashed,
    /// The base has moved on.
    Folding,
}

impl VersionedShard {
    /// An empty shard, to be filled from the checkpoint at `position`.
    pub fn new(shard: Shard, position: Position, is_simulated: bool) -> Self {
        // An executor is of no use until it has hashed its checkpoint.
        let mut hasher = Task::new("hasher", is_simulated);
        hasher.set_late(true);
        Self {
            shard,
            base: Arc::new(State::genesis(shard)),
            commitment: Some(Commitment::new(shard)),
            hasher,
            seal: position,
            loaded_at: position,
            phase: Phase::Hashing { due: Time::ZERO },
            head: position,
            queue: VecDeque::new(),
            front: 1,
            newest: vec![0; CHAINS],
            marks: VecDeque::new(),
            catalog: Catalog::default(),
        }
    }

    /// Takes some writes of the checkpoint.
    pub fn load(&mut self, writes: impl Iterator<Item = Write>) {
        apply(&mut self.base, &mut self.commitment, writes.inspect(|write| self.catalog.apply(write)));
    }

    /// Takes the next delta.
    pub fn push(&mut self, delta: &Delta, now: Time) {
        let mut fold_at = now + VERSION_RETENTION;
        for write in delta.writes.iter() {
            let (slot, mut older) = (self.end(), 0);
            match write {
                Write::Balance { account, asset, .. } => {
                    older = std::mem::replace(&mut self.newest[chain((account, asset))], slot);
                }
                // These have no versions, and show once they are in the base.
                Write::Credit { .. } | Write::Accounts { .. } => fold_at = now,
                _ => self.catalog.apply(&write),
            }
            self.queue.push_back(Version { write, seq: delta.end.seq, older });
        }
        self.marks.push_back(Mark { slot: self.end(), position: delta.end, fold_at });
        self.head = delta.end;
    }

    /// Takes a rule that the log is certain to install, before the delta that has it.
    pub fn install_early(&mut self, rule: RuleId, module: &Module) {
        if self.catalog.rule(rule).is_none() {
            // The copy lets the rest of the message be freed.
            let module = Box::new(Module::new(module.wasm().to_vec().into()));
            self.catalog.apply(&Write::Rule { rule, module });
        }
    }

    fn end(&self) -> Slot {
        self.front + self.queue.len() as Slot
    }

    pub fn shard(&self) -> Shard {
        self.shard
    }

    /// Whether the last batch that it has reached is that of its checkpoint.
    pub fn is_at_checkpoint(&self) -> bool {
        self.seal == self.loaded_at
    }

    pub fn head(&self) -> Position {
        self.head
    }

    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub fn is_full(&self) -> bool {
        self.queue.len() > QUEUE_MAX
    }

    /// The newest value from before transaction `before`, or the oldest that is left.
    pub fn read(&self, key: Key, before: Seq) -> Cell {
        let (record, folded) = keelhaul_speculation::read_cell(&*self.base, key)?;
        Some((record, self.version(key, before).unwrap_or(folded)))
    }

    fn version(&self, key: Key, before: Seq) -> Option<Amount> {
        let mut slot = self.newest[chain(key)];
        loop {
            let version = &self.queue[slot.checked_sub(self.front)? as usize];
            match version.write {
                Write::Balance { account, asset, amount }
                    if (account, asset) == key && version.seq < before =>
                {
                    return Some(amount);
                }
                _ => slot = version.older,
            }
        }
    }

    /// When [`Self::work`] next has something to do.
    pub fn next_work(&self) -> Option<Time> {
        match self.phase {
            Phase::Hashing { due } => Some(due),
            _ if self.is_full() => Some(Time::ZERO),
            _ => self.marks.front().map(|mark| mark.fold_at),
        }
    }

    /// Folds some writes or sees to the hashing, and gives the roots if that finished a batch.
    pub fn work(&mut self, now: Time) -> Option<ShardRoots> {
        if !matches!(self.phase, Phase::Hashing { .. }) {
            self.fold();
            return None;
        }
        if let Some(mut commitment) = self.commitment.take() {
            let base = self.base.clone();
            self.hasher.start(async move {
                commitment.update(&base);
                commitment
            });
        }
        self.commitment = self.hasher.poll(now);
        let is_behind = self.head.batch.0 > self.seal.batch.0 + 1;
        self.hasher.set_late(is_behind || self.is_full());
        let due = if is_behind { now + BEHIND_POLL_PERIOD } else { self.hasher.due(now) };
        self.phase = if self.hasher.is_busy() { Phase::Hashing { due } } else { Phase::Hashed };
        let (commitment, Position { batch, hash, .. }) = (self.commitment.as_ref()?, self.seal);
        let (partitions, catalog) = (commitment.partition_roots(), commitment.catalog_root());
        Some(ShardRoots { batch, log_hash: hash, shard: self.shard, partitions, catalog })
    }

    fn fold(&mut self) {
        let Some(mark) = self.marks.front() else { return };
        let mut spent = 0;
        let affordable = self.queue.range(..(mark.slot - self.front) as usize).take_while(|version| {
            let within_budget = spent < FOLD_BALANCES;
            spent += self.weight(&version.write);
            within_budget
        });
        let count = affordable.count();
        if count > 0 {
            apply(
                &mut self.base,
                &mut self.commitment,
                self.queue.drain(..count).map(|version| version.write),
            );
            (self.front, self.phase) = (self.front + count as Slot, Phase::Folding);
        }
        if self.front < mark.slot {
            return;
        }
        if mark.position.batch > self.seal.batch {
            (self.seal, self.phase) = (mark.position, Phase::Hashing { due: mark.fold_at });
        }
        self.marks.pop_front();
    }

    /// The cost of folding a write, in balances.
    fn weight(&self, write: &Write) -> usize {
        match *write {
            Write::Credit { count, .. } | Write::Accounts { count, .. } => {
                1 + count as usize / usize::from(self.shard.count) / 4
            }
            _ => 1,
        }
    }

    /// A balance's path as of the last seal, while the base still stands there.
    pub fn prove(&self, account: AccountId, asset: AssetId) -> Option<(BatchNumber, PartitionPath)> {
        let commitment = self.commitment.as_ref().filter(|_| self.phase == Phase::Hashed)?;
        Some((self.seal.batch, commitment.prove(&self.base, account, asset)))
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.commitment.is_none(), self.hasher.is_busy());
        assert!(self.commitment.is_some() || matches!(self.phase, Phase::Hashing { .. }));
        assert!(self.loaded_at.index <= self.seal.index && self.seal.index <= self.head.index);
        assert!(
            self.marks.front().is_none_or(|oldest| oldest.slot >= self.front),
            "no delta is folded past its end"
        );
        let last = self.marks.back().map_or((self.front, self.head), |mark| (mark.slot, mark.position));
        assert_eq!(last, (self.end(), self.head), "every queued write belongs to a delta");
        assert!(!self.marks.is_empty() || self.seal.batch == self.head.batch, "the base stops at every seal");
    }
}

fn apply(base: &mut Arc<State>, commitment: &mut Option<Commitment>, writes: impl Iterator<Item = Write>) {
    let (base, commitment) = Arc::get_mut(base).zip(commitment.as_mut()).expect("the hasher is idle");
    base.apply_all(writes.inspect(|write| commitment.touch(write)));
}

fn chain(key: Key) -> usize {
    FxBuildHasher.hash_one(key) as usize % CHAINS
}

#[cfg(test)]
mod tests {
    use keelhaul_clearing::Account;

    use super::*;

    const KEY: Key = (AccountId(7), AssetId(1));

    fn delta(seq: u64, batch: u64, amount: u64) -> Delta {
        let write = Write::Balance { account: KEY.0, asset: KEY.1, amount: Amount(amount) };
        let end = Position { seq: Seq(seq), batch: BatchNumber(batch), ..Position::default() };
        Delta { previous: Default::default(), end, writes: [write].iter().collect() }
    }

    fn shard_after(deltas: &[Delta]) -> VersionedShard {
        let mut versions = VersionedShard::new(Shard::WHOLE, Position::default(), true);
        versions.load([Write::Accounts { first: KEY.0, count: 1, record: Account::default() }].into_iter());
        while versions.work(Time::ZERO).is_none() {}
        deltas.iter().for_each(|delta| versions.push(delta, Time::ZERO));
        versions
    }

    #[test]
    fn a_reader_sees_the_last_version_before_its_own_transaction() {
        let versions = shard_after(&[delta(10, 0, 100), delta(20, 0, 200)]);
        let seen = [10, 11, 20, 21].map(|before| versions.read(KEY, Seq(before)).unwrap().1.0);
        assert_eq!(seen, [0, 100, 100, 200]);
    }

    /// A simulated hash takes seven polls on average, so at the usual period these would take over 7 s.
    #[test]
    fn a_backlog_of_small_batches_is_not_hashed_at_the_pace_of_the_usual_poll() {
        let deltas: Vec<_> = (1..=200).map(|batch| delta(batch, batch, batch)).collect();
        let (mut versions, mut now) = (shard_after(&deltas), Time::ZERO);
        while versions.work(now).is_none_or(|roots| roots.batch.0 < 200) {
            now = now.max(versions.next_work().unwrap());
        }
        assert!(now < Duration::from_secs(3), "{now:?}");
    }

    /// At a low priority, an executor that is behind would never catch up on full cores.
    #[test]
    fn hashing_yields_to_other_work_only_while_it_keeps_up() {
        assert!(VersionedShard::new(Shard::WHOLE, Position::default(), true).hasher.is_late());
        let mut versions = shard_after(&Vec::from_iter((1..=5).map(|batch| delta(batch, batch, batch))));
        let mut is_late_after_next_batch = |()| {
            while versions.work(Time::ZERO).is_none() {}
            versions.hasher.is_late()
        };
        assert_eq!([(); 5].map(&mut is_late_after_next_batch), [true, true, true, false, false]);

        let burst =
            (0..=QUEUE_MAX).map(|_| Write::Balance { account: KEY.0, asset: KEY.1, amount: Amount(7) });
        versions.push(&delta(6, 6, 6), Time::ZERO);
        versions.push(&Delta { writes: burst.collect(), ..delta(7, 6, 7) }, Time::ZERO);
        while versions.work(Time::ZERO).is_none() {}
        assert!(versions.hasher.is_late(), "a full queue takes no more deltas, so it never holds two seals");
    }

    #[test]
    fn balances_that_share_a_chain_are_told_apart() {
        let mut others = (2..).map(|asset| (KEY.0, AssetId(asset)));
        let other = others.find(|&other| chain(other) == chain(KEY)).unwrap();
        assert_eq!(shard_after(&[delta(10, 0, 100)]).read(other, Seq(11)).unwrap().1, Amount(0));
    }

    #[test]
    fn a_batch_is_hashed_as_it_was_at_its_seal_while_later_writes_are_readable() {
        let first_roots = |versions: &mut VersionedShard| {
            std::iter::repeat_with(|| versions.work(Time::ZERO)).find_map(|roots| roots)
        };
        let mut ahead = shard_after(&[delta(10, 1, 100), delta(20, 1, 200)]);
        assert_eq!(first_roots(&mut ahead), first_roots(&mut shard_after(&[delta(10, 1, 100)])));
        assert_eq!(ahead.read(KEY, Seq(21)).unwrap().1, Amount(200));
    }
}
