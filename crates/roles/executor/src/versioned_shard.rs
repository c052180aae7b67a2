//! One shard's multi-version state.
//!
//! Deltas wait in a *backlog*, still encoded, and each is read twice. It is *noted* at once: its changes to the catalog take
//! effect, and its balances become [versions](Versions). As it ages it is *folded* into the *base*, which stops at every
//! seal to be hashed in the background. So hashing sees a still picture while reads keep moving. Both readings go in
//! slices, between which rules run.

mod versions;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use keelhaul_clearing::{AccountId, AssetId, Packed, RuleId, Seq, Write};
use keelhaul_disk::Task;
use keelhaul_protocol::{
    Shard, Time,
    archive::{Delta, Position, ShardRoots},
    settlement::BatchNumber,
    speculation::{Cell, Key},
};
use keelhaul_rules::Module;
use keelhaul_state::{Catalog, Commitment, PartitionPath, State};
use parking_lot::{RwLock, RwLockReadGuard};

use versions::Versions;

/// How long a version stays apart: longer than any chunk is in flight.
const VERSION_RETENTION: Duration = Duration::from_millis(150);
/// Past this many waiting writes, which take some 25 MB, no more are asked for.
const BACKLOG_MAX: usize = 2_000_000;
/// Past this many, none waits for its age, and for each as many again a turn takes one more slice.
const BACKLOG_STEP: usize = 200_000;
/// Balances folded in one slice, which take under a tenth of a millisecond.
const FOLD_BALANCES: usize = 800;
/// Writes noted in one slice, which take as long.
const NOTE_WRITES: usize = 3000;
/// How soon the end of a hash is noticed while other batches wait. A small one takes far less than a task's usual poll.
const BEHIND_POLL_PERIOD: Duration = Duration::from_millis(1);

/// A delta in the backlog.
struct Waiting {
    end: Position,
    came_at: Time,
    is_urgent: bool,
    to_note: Packed<Write>,
    to_fold: Packed<Write>,
}

impl Waiting {
    fn fold_at(&self) -> Time {
        if self.is_urgent { self.came_at } else { self.came_at + VERSION_RETENTION }
    }
}

pub(crate) struct VersionedShard {
    shard: Shard,
    /// The hasher shares it while it works, and nothing is folded meanwhile.
    base: Arc<State>,
    /// The hasher takes it, and gives it back.
    commitment: Option<Commitment>,
    hasher: Task<Commitment>,
    /// The base includes this transaction.
    folded: Seq,
    /// The last seal of a batch that the base has reached.
    seal: Position,
    /// Where the checkpoint stands that it was loaded from.
    loaded_at: Position,
    /// Earlier batches have their roots already, so it passes their seals without hashing.
    first_hashed: BatchNumber,
    phase: Phase,
    /// The end of the last delta that is noted.
    head: Position,
    noted: VecDeque<Waiting>,
    unnoted: VecDeque<Waiting>,
    /// The writes of both that are yet to be folded.
    backlog: usize,
    versions: Versions,
    /// The date, assets and rules as of `head`, and any later rules that a resolver has sent. It is never hashed.
    /// A helper holds the lock for one transaction, and only the node's thread writes.
    catalog: Arc<RwLock<Catalog>>,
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
    /// A shard from the checkpoint at `position`. It is hashed from nothing once it has caught up with the batch `rooted`.
    pub fn new(state: State, position: Position, rooted: BatchNumber, is_simulated: bool) -> Self {
        // A shard has only one copy that votes until this one is hashed.
        let mut hasher = Task::new("hasher", is_simulated);
        hasher.set_late(true);
        let shard = state.shard();
        Self {
            shard,
            catalog: Arc::new(state.catalog().clone().into()),
            base: Arc::new(state),
            commitment: Some(Commitment::new(shard)),
            hasher,
            folded: position.seq,
            seal: position,
            loaded_at: position,
            first_hashed: rooted,
            phase: if position.batch < rooted { Phase::Folding } else { Phase::Hashing { due: Time::ZERO } },
            head: position,
            noted: VecDeque::new(),
            unnoted: VecDeque::new(),
            backlog: 0,
            versions: Versions::default(),
        }
    }

    /// Takes the next delta.
    pub fn push(&mut self, Delta { end, writes, .. }: &Delta, now: Time) {
        let (to_note, to_fold) = (writes.clone(), writes.clone());
        self.unnoted.push_back(Waiting { end: *end, came_at: now, is_urgent: false, to_note, to_fold });
        self.backlog += writes.len();
    }

    /// Notes one turn's worth of writes, which at ordinary rates is all.
    pub fn note(&mut self) {
        let (mut budget, mut catalog) = (NOTE_WRITES * self.slices(), None);
        while let Some(delta) = self.unnoted.front_mut() {
            let count = delta.to_note.len().min(budget);
            budget -= count;
            for write in std::iter::from_fn(|| delta.to_note.pop_front()).take(count) {
                match write {
                    Write::Balance { account, asset, amount } => {
                        self.versions.push((account, asset), amount, delta.end.seq);
                    }
                    // These have no versions, and show once they are in the base.
                    Write::Credit { .. } | Write::Accounts { .. } => delta.is_urgent = true,
                    Write::Authority { .. } | Write::Row(_) => {}
                    _ => catalog.get_or_insert_with(|| self.catalog.write()).apply(&write),
                }
            }
            if !delta.to_note.is_empty() {
                return;
            }
            self.head = delta.end;
            self.noted.extend(self.unnoted.pop_front());
        }
    }

    /// How many slices a turn takes. With a fixed number, long rules could keep it behind for ever.
    fn slices(&self) -> usize {
        1 + self.backlog / BACKLOG_STEP
    }

    /// Takes a rule that the log is certain to install, before the delta that has it.
    pub fn install_early(&mut self, rule: RuleId, module: &Module) {
        if self.catalog().rule(rule).is_none() {
            // The copy lets the rest of the message be freed.
            let module = Box::new(Module::new(module.wasm().to_vec().into()));
            self.catalog.write().apply(&Write::Rule { rule, module });
        }
    }

    pub fn shard(&self) -> Shard {
        self.shard
    }

    /// Whether the last batch that it has reached is that of its checkpoint.
    pub fn is_at_checkpoint(&self) -> bool {
        self.seal == self.loaded_at
    }

    /// The end of the last delta that it was given.
    pub fn received(&self) -> Position {
        self.unnoted.back().map_or(self.head, |delta| delta.end)
    }

    /// How far its catalog and its reads have come.
    pub fn head(&self) -> Position {
        self.head
    }

    pub fn catalog(&self) -> RwLockReadGuard<'_, Catalog> {
        self.catalog.read()
    }

    pub fn shared_catalog(&self) -> Arc<RwLock<Catalog>> {
        self.catalog.clone()
    }

    /// The base, if it includes this transaction. It may stand in the middle of a later one.
    pub fn base_after(&self, seq: Seq) -> Option<&State> {
        (self.folded >= seq).then_some(&self.base)
    }

    pub fn is_full(&self) -> bool {
        self.backlog > BACKLOG_MAX
    }

    /// The newest value from before transaction `before`, or the oldest that is left.
    pub fn read(&self, key: Key, before: Seq) -> Cell {
        let (record, folded) = keelhaul_speculation::read_cell(&*self.base, key)?;
        Some((record, self.versions.get(key, before).unwrap_or(folded)))
    }

    /// When [`Self::work`] next has something to do.
    pub fn next_work(&self) -> Option<Time> {
        if self.unnoted.is_empty() { self.next_work_on_base() } else { Some(Time::ZERO) }
    }

    fn next_work_on_base(&self) -> Option<Time> {
        match self.phase {
            Phase::Hashing { due } => Some(due),
            _ if self.backlog > BACKLOG_STEP => Some(Time::ZERO),
            _ => self.noted.front().map(Waiting::fold_at),
        }
    }

    /// Notes or folds some writes or sees to the hashing, and gives the roots if that finished a batch.
    pub fn work(&mut self, now: Time) -> Option<ShardRoots> {
        if !self.unnoted.is_empty() {
            self.note();
            self.next_work_on_base().filter(|&due| due <= now)?;
        }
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
        let is_behind = self.received().batch.0 > self.seal.batch.0 + 1;
        self.hasher.set_late(is_behind || self.is_full());
        let due = if is_behind { now + BEHIND_POLL_PERIOD } else { self.hasher.due(now) };
        self.phase = if self.hasher.is_busy() { Phase::Hashing { due } } else { Phase::Hashed };
        let (commitment, Position { batch, hash, .. }) = (self.commitment.as_ref()?, self.seal);
        let (partitions, catalog) = (commitment.partition_roots(), commitment.catalog_root());
        Some(ShardRoots { batch, log_hash: hash, shard: self.shard, partitions, catalog })
    }

    fn fold(&mut self) {
        let mut budget = FOLD_BALANCES * self.slices();
        let Some(delta) = self.noted.front_mut() else { return };
        if !delta.to_fold.is_empty() {
            let writes = std::iter::from_fn(|| {
                let write = if budget > 0 { delta.to_fold.pop_front()? } else { return None };
                budget = budget.saturating_sub(weight(&write, self.shard));
                self.backlog -= 1;
                Some(write)
            });
            let (base, commitment) =
                Arc::get_mut(&mut self.base).zip(self.commitment.as_mut()).expect("the hasher is idle");
            base.apply_all(writes.inspect(|write| commitment.touch(write)));
            self.phase = Phase::Folding;
        }
        if !delta.to_fold.is_empty() {
            return;
        }
        let end = delta.end;
        self.versions.forget_through(delta.end.seq);
        if delta.end.batch > self.seal.batch {
            self.seal = delta.end;
            if self.seal.batch >= self.first_hashed {
                self.phase = Phase::Hashing { due: delta.fold_at() };
            }
        }
        self.noted.pop_front();
        // An entry within which batches end comes as several deltas, and each has the entry's last transaction as its end.
        if self.noted.front().or(self.unnoted.front()).is_none_or(|next| next.end.index != end.index) {
            self.folded = end.seq;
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
        let waiting = self.noted.iter().chain(&self.unnoted);
        assert_eq!(self.backlog, waiting.map(|delta| delta.to_fold.len()).sum::<usize>());
        assert!(self.noted.back().is_none_or(|delta| delta.end == self.head));
        assert!(!self.noted.is_empty() || self.seal.batch == self.head.batch, "the base stops at every seal");
    }
}

/// The cost of folding a write, in balances.
fn weight(write: &Write, shard: Shard) -> usize {
    match *write {
        Write::Credit { count, .. } | Write::Accounts { count, .. } => {
            1 + count as usize / usize::from(shard.count) / 4
        }
        _ => 1,
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_clearing::{Account, Amount};

    use super::*;

    const KEY: Key = (AccountId(7), AssetId(1));

    fn delta(seq: u64, batch: u64, amount: u64) -> Delta {
        let write = Write::Balance { account: KEY.0, asset: KEY.1, amount: Amount(amount) };
        let end = Position { seq: Seq(seq), batch: BatchNumber(batch), ..Position::default() };
        Delta { previous: Default::default(), end, writes: [write].iter().collect() }
    }

    fn just_loaded() -> VersionedShard {
        let mut state = State::genesis(Shard::WHOLE);
        state.apply(&Write::Accounts { first: KEY.0, count: 1, record: Account::default() });
        VersionedShard::new(state, Position::default(), BatchNumber(0), true)
    }

    fn shard_after(deltas: &[Delta]) -> VersionedShard {
        let mut versions = just_loaded();
        while versions.work(Time::ZERO).is_none() {}
        deltas.iter().for_each(|delta| versions.push(delta, Time::ZERO));
        versions.note();
        versions
    }

    #[test]
    fn a_reader_sees_the_last_version_before_its_own_transaction() {
        let versions = shard_after(&[delta(10, 0, 100), delta(20, 0, 200)]);
        let seen = [10, 11, 20, 21].map(|before| versions.read(KEY, Seq(before)).unwrap().1.0);
        assert_eq!(seen, [0, 100, 100, 200]);
    }

    #[test]
    fn the_base_includes_an_entry_only_once_all_its_deltas_are_folded() {
        let (mut versions, mut now) = (shard_after(&[delta(10, 1, 100), delta(10, 1, 200)]), Time::ZERO);
        while versions.base_after(Seq(10)).is_none() {
            now = now.max(versions.next_work().unwrap());
            versions.work(now);
        }
        assert_eq!(Vec::from_iter(versions.base.balances()), [(KEY.0, KEY.1, Amount(200))]);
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
        assert!(just_loaded().hasher.is_late());
        let mut versions = shard_after(&Vec::from_iter((1..=5).map(|batch| delta(batch, batch, batch))));
        let mut is_late_after_next_batch = |()| {
            while versions.work(Time::ZERO).is_none() {}
            versions.hasher.is_late()
        };
        assert_eq!([(); 5].map(&mut is_late_after_next_batch), [true, true, true, false, false]);

        let burst =
            (0..=BACKLOG_MAX).map(|_| Write::Balance { account: KEY.0, asset: KEY.1, amount: Amount(7) });
        versions.push(&delta(6, 6, 6), Time::ZERO);
        versions.push(&Delta { writes: burst.collect(), ..delta(7, 6, 7) }, Time::ZERO);
        while versions.work(Time::ZERO).is_none() {}
        assert!(
            versions.hasher.is_late(),
            "a full backlog takes no more deltas, so it never holds two seals"
        );
    }

    #[test]
    fn one_that_catches_up_hashes_first_at_the_last_batch_that_has_a_root_and_gives_the_same_roots() {
        let deltas = Vec::from_iter((1..=5).map(|batch| delta(batch, batch, batch)));
        let all_roots = |mut versions: VersionedShard| {
            let steps = std::iter::from_fn(|| versions.next_work().map(|_| versions.work(Time::ZERO)));
            Vec::from_iter(steps.flatten())
        };
        let state = State::clone(&shard_after(&[]).base);
        let mut late = VersionedShard::new(state, Position::default(), BatchNumber(4), true);
        deltas.iter().for_each(|delta| late.push(delta, Time::ZERO));
        assert!(late.prove(KEY.0, KEY.1).is_none());
        assert_eq!(all_roots(late), all_roots(shard_after(&deltas))[3..]);
    }

    #[test]
    fn a_large_delta_is_taken_in_slices_and_shows_while_the_base_is_being_hashed() {
        let mut versions = shard_after(&[delta(1, 1, 1)]);
        versions.work(Time::ZERO);
        let count = 100 * NOTE_WRITES as u64;
        let writes =
            (1..=count).map(|amount| Write::Balance { account: KEY.0, asset: KEY.1, amount: Amount(amount) });
        versions.push(&Delta { writes: writes.collect(), ..delta(2, 1, 0) }, Time::ZERO);
        let turns = std::iter::from_fn(|| (versions.head().seq < Seq(2)).then(|| versions.note())).count();
        assert!(turns >= 50 && matches!(versions.phase, Phase::Hashing { .. }));
        assert_eq!(versions.read(KEY, Seq(3)).unwrap().1, Amount(count));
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
