//! Finds the referee a snapshot to start from.
//!
//! The store is the venue's, and the venue is the accused. So the referee waits for this search for one slot at
//! most, and then executes from wherever it stands while the search goes on. A store that is away, or full of false snapshots, makes a verdict slower
//! and can neither prevent nor change it.

use std::{collections::BTreeMap, io, time::Duration};

use keelhaul_disk::Worker;
use keelhaul_protocol::{
    Io, Message, NodeId, ReplicaClient, Role, Time, Topology,
    ledger::{self, Head, Height, LedgerMessage, Reply, Request, Response},
    settlement::BatchNumber,
};
use keelhaul_snapshot::SnapshotSource;
use keelhaul_state::Serial;
use keelhaul_store::SharedStore;

use crate::{
    Error, LedgerSource,
    auditor::Auditor,
    seek::{self, Start},
};

/// How often the worker is looked at.
const POLL_PERIOD: Duration = Duration::from_millis(10);
/// A search that found nothing is repeated after this many slots, as the store may have come back or have more.
const RETRY_SLOTS: u32 = 5;

/// The final entries that one search has fetched.
///
/// A search is written as blocking reads, but a node must not block. So it runs against this cache, fails at the
/// first entry that is missing, and runs again from its start once that has been fetched.
#[derive(Default)]
struct EntryCache {
    head: Head,
    entries: BTreeMap<Height, ledger::Entry>,
    missed: Option<Request>,
}

impl LedgerSource for EntryCache {
    fn ask(&mut self, request: Request) -> Result<Response, Error> {
        let Request::Entries { from, limit, .. } = request else {
            unreachable!("a search reads only entries")
        };
        let heights = (from.0..from.0 + u64::from(limit)).map(Height);
        let Some(entries) = heights.map(|height| self.entries.get(&height).cloned()).collect() else {
            self.missed = Some(request);
            return Err(Error::Unchecked("an entry has yet to be fetched".to_owned()));
        };
        Ok(Response { head: self.head.clone(), reply: Reply::Entries(entries) })
    }
}

/// What the worker found: nothing of use, or a snapshot's batch and what came of loading it.
type Loaded = io::Result<Option<(BatchNumber, io::Result<Box<Serial>>)>>;

enum Stage {
    /// The newest snapshot up to this batch is to be loaded.
    Choosing(BatchNumber),
    Loading,
    /// The end of the snapshot's batch is being looked for on the ledger.
    Locating(BatchNumber, Box<Serial>),
    BackingOff(Time),
}

/// Looks for the newest true snapshot before a challenged batch.
pub(crate) struct SnapshotSeeker {
    store: SharedStore,
    ledger: ReplicaClient,
    slot: Duration,
    /// When the search for the present target began.
    began_at: Time,
    worker: Worker<Loaded>,
    target: BatchNumber,
    stage: Stage,
    cache: EntryCache,
}

impl SnapshotSeeker {
    pub fn new(id: NodeId, topology: &Topology, store: SharedStore) -> Self {
        Self {
            store,
            ledger: ReplicaClient::new(id, Role::Ledger, topology),
            slot: topology.slot,
            began_at: Time::ZERO,
            worker: Worker::new("snapshots"),
            target: BatchNumber(0),
            stage: Stage::BackingOff(Time::ZERO),
            cache: EntryCache::default(),
        }
    }

    pub fn receive(&mut self, id: u64, response: &Response) {
        if self.ledger.on_response(id, true)
            && let Reply::Entries(entries) = &response.reply
        {
            let is_final = |entry: &&ledger::Entry| entry.height <= response.head.finalized.height;
            self.cache
                .entries
                .extend(entries.iter().filter(is_final).map(|entry| (entry.height, entry.clone())));
        }
    }

    /// Lets go of a search that is no longer needed, and of the state that it may hold.
    pub fn cancel(&mut self) {
        self.worker.poll();
        self.target = BatchNumber(0);
        self.back_off_until(Time::ZERO);
    }

    /// Whether execution should wait, as a snapshot would likely make it wasted work.
    pub fn is_worth_waiting_for(&self, now: Time) -> bool {
        !matches!(self.stage, Stage::BackingOff(_)) && now < self.began_at + self.slot
    }

    fn back_off_until(&mut self, time: Time) {
        self.stage = Stage::BackingOff(time);
        self.cache.entries.clear();
    }

    /// Goes on with the search for a start between the batch that the referee has `reached` and `target`. Gives
    /// an auditor that can go as far as `target` once it has one, and says when to be called again.
    pub fn advance(
        &mut self,
        target: BatchNumber,
        reached: BatchNumber,
        head: &Head,
        io: &mut dyn Io,
    ) -> io::Result<(Option<Auditor>, Time)> {
        let now = io.now();
        if target != self.target {
            self.began_at = now;
        }
        if target != self.target || matches!(self.stage, Stage::BackingOff(until) if now >= until) {
            self.target = target;
            self.stage = Stage::Choosing(BatchNumber(target.0.saturating_sub(1)));
            self.cache = EntryCache { head: head.clone(), ..EntryCache::default() };
        }
        // A result that comes in any other stage is of an earlier search.
        if let Some(loaded) = self.worker.poll()
            && matches!(self.stage, Stage::Loading)
        {
            self.on_loaded(loaded, now);
        }
        if let Stage::BackingOff(until) = self.stage {
            return Ok((None, until));
        }
        if self.worker.is_busy() {
            return Ok((None, now + POLL_PERIOD));
        }
        if !self.ledger.is_idle(now) {
            return Ok((None, self.ledger.next_wake(now)));
        }
        let auditor = self.search(reached, now)?;
        if let Some(request) = self.cache.missed.take() {
            self.ledger.send(io, |id| Message::Ledger(LedgerMessage::Request { id, request }));
        }
        Ok((auditor, now))
    }

    fn on_loaded(&mut self, loaded: Loaded, now: Time) {
        match loaded {
            Ok(Some((batch, Ok(serial)))) => self.stage = Stage::Locating(batch, serial),
            Ok(Some((batch, Err(error)))) => self.pass_over(batch, &seek::refusal(batch, error)),
            Ok(None) => self.back_off_until(now + self.slot * RETRY_SLOTS),
            Err(error) => {
                tracing::warn!(%error, "cannot look for a snapshot: executing without one");
                self.back_off_until(now + self.slot * RETRY_SLOTS);
            }
        }
    }

    fn pass_over(&mut self, batch: BatchNumber, error: &Error) {
        tracing::warn!(%error, "looking for an earlier snapshot");
        self.stage = Stage::Choosing(BatchNumber(batch.0 - 1));
    }

    /// Runs the part of the search that reads the ledger, as far as the cache allows.
    fn search(&mut self, reached: BatchNumber, now: Time) -> io::Result<Option<Auditor>> {
        let top = self.cache.head.finalized.height;
        match self.stage {
            Stage::Choosing(last) => {
                if let Ok(watermarks) = self.cache.watermarks_at(top) {
                    self.start_loading(reached, last.min(watermarks.published.batch))?;
                }
            }
            Stage::Locating(batch, _) => {
                let start = Start::after(&mut self.cache, top, batch, Some(self.target));
                if self.cache.missed.is_some() {
                    return Ok(None);
                }
                let Stage::Locating(_, serial) = std::mem::replace(&mut self.stage, Stage::Loading) else {
                    unreachable!("the stage was just matched");
                };
                match start.and_then(|start| start.with_state(*serial)) {
                    Ok(auditor) => {
                        self.back_off_until(now + self.slot * RETRY_SLOTS);
                        // Execution may have overtaken the snapshot while it was loaded.
                        return Ok((batch > reached).then_some(auditor));
                    }
                    Err(error) => self.pass_over(batch, &error),
                }
            }
            Stage::Loading | Stage::BackingOff(_) => {}
        }
        Ok(None)
    }

    fn start_loading(&mut self, reached: BatchNumber, last: BatchNumber) -> io::Result<()> {
        self.stage = Stage::Loading;
        let store = self.store.clone();
        self.worker.start_job(store.is_simulated(), move || {
            let manifest = store.newest_through(last)?.filter(|manifest| manifest.batch() > reached);
            Ok(manifest.map(|manifest| (manifest.batch(), seek::load(&store, &manifest).map(Box::new))))
        })
    }
}
