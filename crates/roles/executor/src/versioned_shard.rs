//! One shard's multi-version state.
//!
//! Deltas wait in a *backlog*. Each is *noted* at once: it is decoded, and its changes to the catalog take effect. Then it is
//! *folded* into the *base*, which stops at every seal to be hashed in the background. So hashing sees a still picture,
//! while reads find later balances among the [versions](Versions).
//!
//! Most shards are never read. Such a one keeps its balances [`deferred`] until the seal, and so folds them in half the time.
//!
//! Decoding and folding are [`jobs`] for the helpers. With no helper they go in small slices, between which rules run.

mod deferred;
mod jobs;
mod versions;

use std::{cell, collections::VecDeque, sync::Arc, time::Duration};

use keelhaul_clearing::{AccountId, AssetId, Packed, RuleId, Seq, Write};
use keelhaul_disk::Task;
use keelhaul_protocol::{
    Shard, Time,
    archive::{Delta, Position, ShardRoots},
    settlement::BatchNumber,
    speculation::{Cell, Key},
};
use keelhaul_rules::Module;
use keelhaul_scheduler::Ticket;
use keelhaul_state::{Catalog, Commitment, PartitionPath, State};
use parking_lot::{RwLock, RwLockReadGuard};

use self::{
    deferred::Deferred,
    jobs::{Decoded, Folder, Part},
    versions::Versions,
};
use crate::pass::Helpers;

/// Past this many waiting writes, which take some 50 MB, no more are asked for.
const BACKLOG_MAX: usize = 2_000_000;
/// For each so many, a job takes one more slice.
const BACKLOG_STEP: usize = 200_000;
/// Parts that are decoded in the time that it takes to fold one, which is a slice.
const DECODED_PARTS: usize = 4;
/// A helper's job has so many slices.
const HELPER_SLICES: usize = 32;
/// How soon the end of such a job is noticed.
const JOB_POLL_PERIOD: Duration = Duration::from_millis(1);
/// Chunks bring their reads along, so few shards are ever read. One counts as read for so many writes after a read.
const VERSIONED_WRITES: usize = 2_000_000;
/// So many deferred balances, which take 32 MB, are set though no seal has come.
const DEFERRED_MAX: usize = 2_000_000;
/// How soon the end of a hash is noticed while other batches wait. A small one takes far less than a task's usual poll.
const BEHIND_POLL_PERIOD: Duration = Duration::from_millis(1);

/// A delta in the backlog.
struct Waiting {
    end: Position,
    came_at: Time,
    encoded: Packed<Write>,
    parts: VecDeque<Part>,
}

/// A job that folds.
struct Fold {
    folder: Ticket<Folder>,
    /// How many deltas it finishes.
    deltas: usize,
}

pub(crate) struct VersionedShard {
    shard: Shard,
    /// The hasher shares it while it works, and nothing is folded meanwhile.
    base: Arc<RwLock<State>>,
    /// The hasher takes it, as does a fold, and gives it back.
    folder: Option<Folder>,
    hasher: Task<Folder>,
    /// Whether any balances are deferred, or may be by the fold under way.
    is_deferring: bool,
    pub helpers: Arc<Helpers>,
    decoding: Option<Ticket<Vec<Decoded>>>,
    folding: Option<Fold>,
    /// When those two were last looked at.
    polled_at: Time,
    /// The base includes this transaction, but for what is deferred.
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
    /// How many more writes get versions.
    versions_wanted: cell::Cell<usize>,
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
            base: Arc::new(state.into()),
            folder: Some(Folder { commitment: Commitment::new(shard), deferred: Deferred::new(shard) }),
            hasher,
            is_deferring: false,
            helpers: Arc::default(),
            decoding: None,
            folding: None,
            polled_at: Time::ZERO,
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
            versions_wanted: 0.into(),
        }
    }

    /// Takes the next delta.
    pub fn push(&mut self, Delta { end, writes, .. }: &Delta, now: Time) {
        self.unnoted.push_back(Waiting {
            end: *end,
            came_at: now,
            encoded: writes.clone(),
            parts: VecDeque::new(),
        });
        self.backlog += writes.len();
    }

    /// Has one job's worth of writes decoded, which at ordinary rates is all, and notes them once they are.
    pub fn note(&mut self) {
        if self.decoding.is_none() && !self.unnoted.is_empty() {
            let (parts, shard) = (DECODED_PARTS * self.slices(), self.shard);
            let deltas =
                self.unnoted.iter().take(parts * jobs::PART_WEIGHT).map(|it| it.encoded.clone()).collect();
            self.decoding = Some(self.helpers.begin(move || jobs::decode(deltas, parts, shard)));
        }
        let Some(all) = self.decoding.as_ref().and_then(Ticket::try_take) else { return };
        let mut catalog = None;
        self.decoding = None;
        for Decoded { parts, changes, rest } in all {
            let delta = self.unnoted.front_mut().expect("it was being decoded");
            changes.iter().for_each(|write| catalog.get_or_insert_with(|| self.catalog.write()).apply(write));
            let wanted = self.versions_wanted.get_mut();
            for write in parts.iter().flatten().take(*wanted) {
                if let Write::Balance { account, asset, amount } = *write {
                    self.versions.push((account, asset), amount, delta.end.seq);
                }
            }
            *wanted = wanted.saturating_sub(delta.encoded.len() - rest.len());
            delta.parts.extend(parts);
            delta.encoded = rest;
            if delta.encoded.is_empty() {
                self.head = delta.end;
                self.noted.extend(self.unnoted.pop_front());
            }
        }
    }

    /// How many slices a job takes. With a fixed number, long rules could keep it behind for ever.
    fn slices(&self) -> usize {
        self.backlog / BACKLOG_STEP + if self.helpers.are_any() { HELPER_SLICES } else { 1 }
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

    /// The base, if it includes this transaction. It may stand in the middle of a later one. Asking has what is deferred set.
    pub fn base_after(&self, seq: Seq) -> Option<RwLockReadGuard<'_, State>> {
        self.versions_wanted.set(VERSIONED_WRITES);
        (self.folded >= seq && !self.is_deferring).then(|| self.base.read())
    }

    /// Whether so little waits to be folded that its turns are short.
    pub fn is_level(&self) -> bool {
        self.backlog <= BACKLOG_STEP && !self.is_behind()
    }

    pub fn is_full(&self) -> bool {
        self.backlog > BACKLOG_MAX
    }

    /// For each key, the newest value from before transaction `before`, or the oldest that is left.
    pub fn reader(&self, before: Seq) -> impl Fn(Key) -> Cell {
        self.versions_wanted.set(VERSIONED_WRITES);
        let base = self.base.read();
        move |key| {
            let (record, folded) = keelhaul_speculation::read_cell(&*base, key)?;
            Some((record, self.versions.get(key, before).unwrap_or(folded)))
        }
    }

    /// When [`Self::work`] next has something to do.
    pub fn next_work(&self) -> Option<Time> {
        let on_deltas = match self.decoding {
            Some(_) => Some(self.polled_at + JOB_POLL_PERIOD),
            None => self.unnoted.front().map(|_| Time::ZERO),
        };
        on_deltas.into_iter().chain(self.next_work_on_base()).min()
    }

    fn next_work_on_base(&self) -> Option<Time> {
        match self.phase {
            _ if self.folding.is_some() => Some(self.polled_at + JOB_POLL_PERIOD),
            Phase::Hashing { due } => Some(due),
            _ if self.must_set_deferred() => Some(Time::ZERO),
            _ if self.backlog > BACKLOG_STEP && !self.noted.is_empty() => Some(Time::ZERO),
            _ => self.noted.front().map(|delta| delta.came_at),
        }
    }

    /// Notes or folds some writes or sees to the hashing, and gives the roots if that finished a batch.
    pub fn work(&mut self, now: Time) -> Option<ShardRoots> {
        self.polled_at = now;
        if !self.unnoted.is_empty() {
            self.note();
            if matches!(self.phase, Phase::Hashing { due } if due > now) {
                return None;
            }
        }
        if !matches!(self.phase, Phase::Hashing { .. }) || self.is_deferring {
            self.fold();
            return None;
        }
        if let Some(mut folder) = self.folder.take() {
            let (base, is_late) = (self.base.clone(), self.hasher.is_late() || self.is_behind());
            self.hasher.start(async move {
                if is_late {
                    folder.commitment.update(&base.read())
                } else {
                    folder.commitment.update_gently(&base.read())
                }
                folder
            });
        }
        self.folder = self.hasher.poll(now);
        let is_behind = self.is_behind();
        self.hasher.set_late(is_behind || self.is_full());
        let due = if is_behind { now + BEHIND_POLL_PERIOD } else { self.hasher.due(now) };
        self.phase = if self.hasher.is_busy() { Phase::Hashing { due } } else { Phase::Hashed };
        let (commitment, Position { batch, hash, .. }) = (&self.folder.as_ref()?.commitment, self.seal);
        let (partitions, catalog) = (commitment.partition_roots(), commitment.catalog_root());
        Some(ShardRoots { batch, log_hash: hash, shard: self.shard, partitions, catalog })
    }

    fn is_behind(&self) -> bool {
        self.received().batch.0 > self.seal.batch.0 + 1
    }

    fn is_read(&self) -> bool {
        self.versions_wanted.get() > 0
    }

    fn must_set_deferred(&self) -> bool {
        let is_wanted = self.is_read() || matches!(self.phase, Phase::Hashing { .. });
        let most = if is_wanted { 0 } else { DEFERRED_MAX };
        self.folder.as_ref().is_some_and(|folder| folder.deferred.len() > most)
    }

    fn begin_job(
        &mut self,
        deltas: usize,
        job: impl FnOnce(Folder, &RwLock<State>) -> Folder + Send + 'static,
    ) {
        let (base, folder) = (self.base.clone(), self.folder.take().expect("the hasher is idle"));
        self.folding = Some(Fold { folder: self.helpers.begin(move || job(folder, &base)), deltas });
    }

    fn fold(&mut self) {
        if self.must_set_deferred() {
            let slices = self.slices();
            self.begin_job(0, move |folder, base| folder.catch_up(slices, base));
        } else if self.folding.is_none() && !self.noted.is_empty() {
            let (slices, mut parts, mut deltas) = (self.slices(), Vec::new(), 0);
            for delta in &mut self.noted {
                let count = delta.parts.len().min(slices - parts.len());
                parts.extend(delta.parts.drain(..count));
                deltas += usize::from(delta.parts.is_empty());
                if parts.len() == slices || delta.end.batch > self.seal.batch {
                    break;
                }
            }
            if parts.is_empty() {
                return (0..deltas).for_each(|_| self.pass_delta());
            }
            self.backlog -= parts.iter().map(Vec::len).sum::<usize>();
            let defers = !self.is_read();
            (self.is_deferring, self.phase) = (defers, Phase::Folding);
            self.begin_job(deltas, move |folder, base| folder.fold(parts, defers, base));
        }
        if let Some(Fold { folder, deltas }) = &self.folding
            && let (Some(folder), deltas) = (folder.try_take(), *deltas)
        {
            self.is_deferring = !folder.deferred.is_empty();
            (self.folder, self.folding) = (Some(folder), None);
            (0..deltas).for_each(|_| self.pass_delta());
        }
    }

    /// Takes the first delta off the backlog, once it is all in the base.
    fn pass_delta(&mut self) {
        let Waiting { end, came_at, .. } = self.noted.pop_front().expect("it was folded");
        self.versions.forget_through(end.seq);
        if end.batch > self.seal.batch {
            self.seal = end;
            if self.seal.batch >= self.first_hashed {
                self.phase = Phase::Hashing { due: came_at };
            }
        }
        // An entry within which batches end comes as several deltas, and each has the entry's last transaction as its end.
        if self.noted.front().or(self.unnoted.front()).is_none_or(|next| next.end.index != end.index) {
            self.folded = end.seq;
        }
    }

    /// A balance's path as of the last seal, while the base still stands there.
    pub fn prove(&self, account: AccountId, asset: AssetId) -> Option<(BatchNumber, PartitionPath)> {
        let commitment = &self.folder.as_ref().filter(|_| self.phase == Phase::Hashed)?.commitment;
        Some((self.seal.batch, commitment.prove(&self.base.read(), account, asset)))
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.folder.is_none(), self.hasher.is_busy() || self.folding.is_some());
        assert!(self.folder.as_ref().is_none_or(|it| it.deferred.is_empty() != self.is_deferring));
        assert!(!self.is_deferring || !(self.hasher.is_busy() || self.phase == Phase::Hashed));
        assert!(!self.hasher.is_busy() || matches!(self.phase, Phase::Hashing { .. }));
        assert!(self.loaded_at.index <= self.seal.index && self.seal.index <= self.head.index);
        let waiting = self.noted.iter().chain(&self.unnoted);
        assert_eq!(
            self.backlog,
            waiting.map(|it| it.encoded.len() + it.parts.iter().map(Vec::len).sum::<usize>()).sum::<usize>()
        );
        assert!(self.noted.back().is_none_or(|delta| delta.end == self.head));
        assert!(!self.noted.is_empty() || self.seal.batch == self.head.batch, "the base stops at every seal");
    }
}

#[cfg(test)]
mod tests;
