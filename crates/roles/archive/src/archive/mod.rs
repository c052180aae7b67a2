//! The archive role: one turn of its loop, and what it does with each message.

mod bounds;
mod mending;
mod spooling;

use std::{io, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_disk::{Disk, DiskWatch, Worker};
use keelhaul_history::{Feeds, Historian};
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Report, Role, Time, Topology,
    archive::{ArchiveMessage, ArchiveStatus, Block, Lookup, LookupResult},
    epochs::EpochMessage,
    history::feed::FeedQuery,
    history::moment::MomentQuery,
    ledger::Head,
    log::{LogIndex, LogMessage, SequencerStatus},
    results::ResultMessage,
    settlement::SettlementProgress,
    timing::{
        ARCHIVE_HEARTBEAT_PERIOD, ARCHIVE_HEARTBEAT_PERIOD_FOR_EXECUTORS, CatchUp, Periodic, REPORT_TIMEOUT,
        log_limited,
    },
};
use keelhaul_store::VenueStore;

use crate::{
    backup::{Backup, Refill},
    block_fetcher::BlockFetcher,
    closes::{CloseRecorder, Surroundings},
    compaction::{Compactor, Needs},
    files::Files,
    floors::FloorKeeper,
    peers::Peers,
    reader, retention,
    root_checker::{RootChecker, Shares},
    root_collector::RootCollector,
    scrub::Scrub,
    server::{DeltaCutter, Responder, Server},
    settings::Settings,
    site_watch::SiteWatch,
    spool::Spool,
    stages::Stages,
    storage::Storage,
};

/// How often it prunes, and tells the sequencers what they may prune.
const RELEASE_PERIOD: Duration = Duration::from_secs(1);

/// The file that says how far the base ledger is vouched for.
const VOUCHED: &str = "vouched";

/// The most annexes that the historian is fed in one turn. Each can take two reads of the disk.
const TURN_ANNEXES: usize = 16;

/// The archive role.
pub struct Archive {
    id: NodeId,
    topology: Topology,
    files: Files,
    disk_watch: DiskWatch,
    /// When a sequencer last said that it is short of room.
    log_cramped_at: Option<Time>,
    storage: Storage,
    peers: Peers,
    block_fetcher: BlockFetcher,
    spool: Spool,
    /// When it last stored a block, or started over.
    stored_at: Time,
    root_collector: RootCollector,
    root_checker: RootChecker,
    site_watch: SiteWatch,
    server: Server,
    delta_cutter: DeltaCutter,
    compactor: Compactor,
    closes: CloseRecorder,
    backup: Backup,
    floors: FloorKeeper,
    scrub: Scrub,
    refill: Refill,
    /// It opens the files after a refill. Meanwhile the archive touches none of them, and only spools.
    opening: Worker<io::Result<Storage>>,
    /// The first file that was found damaged since the last refill.
    damaged_file: Option<String>,
    /// The last entry that a sequencer has said to be pruned, once one has been heard.
    log_pruned: Option<LogIndex>,
    /// The last that one has said to be committed.
    log_head: Option<LogIndex>,
    historian: Historian,
    feeds: Feeds,
    stages: Stages,
    /// The latest that any poster has reported since this archive started.
    settlement: Option<SettlementProgress>,
    /// The same as it is on the disk, without what changes all the time.
    saved_settlement: Option<SettlementProgress>,
    claims: Option<bounds::Claims>,
    /// The last transaction that a resolver has said to be executed, which it does while this archive spools.
    executed: Seq,
    /// When it had its first turn, and how long ago that was at its last.
    started_at: Option<Time>,
    age: Duration,
    /// Whether all that the sequencers' leader has committed is durable here.
    catch_up: CatchUp<LogIndex>,
    executors_heartbeat: Periodic,
    heartbeat: Periodic,
    release_timer: Periodic,
    checkpoint_count: u64,
    damage_count: u64,
    refill_count: u64,
}

impl Archive {
    /// Opens what the disk holds, which may be nothing.
    pub fn new(
        id: NodeId,
        topology: &Topology,
        settings: Settings,
        disk: Box<dyn Disk>,
        store: VenueStore,
    ) -> io::Result<Self> {
        let disk_watch = DiskWatch::new(&*disk);
        let floors = FloorKeeper::open(id, disk.share(), store.clone());
        let mut files = Files::new(disk);
        let mut storage =
            Storage::open(&mut files, settings, keelhaul_history::annex_keys(&store), Time::ZERO)?;
        storage.batches.votes.note_sole_voters(topology);
        let saved_settlement = files.load(VOUCHED)?;
        Ok(Self {
            id,
            topology: topology.clone(),
            compactor: Compactor::new(&files),
            feeds: Feeds::new(files.disk.is_simulated()),
            delta_cutter: DeltaCutter::new(&files),
            closes: CloseRecorder::open(&files, store.clone(), topology.slot)?,
            root_checker: RootChecker::new(&files),
            spool: Spool::new(files.disk.share(), settings.segment_bytes)?,
            stored_at: Time::ZERO,
            opening: Worker::new("opening", files.disk.is_simulated()),
            files,
            disk_watch,
            log_cramped_at: None,
            storage,
            peers: Peers::default(),
            block_fetcher: BlockFetcher::new(id, topology),
            root_collector: RootCollector::new(topology),
            site_watch: SiteWatch::default(),
            server: Server::default(),
            backup: Backup::new(id, &store, topology.slot),
            floors,
            scrub: Scrub::default(),
            refill: Refill::new(store.clone()),
            damaged_file: None,
            log_pruned: None,
            log_head: None,
            historian: Historian::new(store, id.index, topology.slot),
            stages: Stages::new(topology.slot),
            settlement: None,
            saved_settlement,
            claims: None,
            executed: Seq(0),
            started_at: None,
            age: Duration::ZERO,
            catch_up: CatchUp::default(),
            executors_heartbeat: Periodic::new(ARCHIVE_HEARTBEAT_PERIOD_FOR_EXECUTORS),
            heartbeat: Periodic::new(ARCHIVE_HEARTBEAT_PERIOD),
            release_timer: Periodic::new(RELEASE_PERIOD),
            checkpoint_count: 0,
            damage_count: 0,
            refill_count: 0,
        })
    }

    /// How far it has come.
    pub fn status(&self) -> ArchiveStatus {
        ArchiveStatus {
            stored: self.storage.position(),
            durable: self.storage.durable,
            spooled: self.spooled(),
            rooted: self.storage.batches.rooted(),
            contested: self.storage.batches.contested(),
            backlog_bytes: self.backlog_bytes(),
            is_current: self.catch_up.is_current(),
            is_whole: self.is_whole(),
            in_store: self.historian.known_stored(),
            backed_up: self.backup.backed_up(),
            backup: self.backup.uploader.announced_end(),
            store_end: self.backup.uploader.store_end(),
            snapshot: self.backup.snapshot,
            epoch: self.floors.epochs()[0],
            limits: Some(self.limits()),
            backlog_bytes_max: self.backlog_bytes_max(),
        }
    }

    fn handle_message(
        &mut self,
        from: NodeId,
        message: ArchiveMessage,
        io: &mut dyn Io,
    ) -> Result<(), Fatal> {
        match message {
            // Each answer brings the next request, so it is not enough to stop asking.
            ArchiveMessage::Blocks(..) if self.disk_watch.is_exhausted() => {}
            ArchiveMessage::Blocks(..) if let Err(error) = self.storage.annex_key() => {
                log_limited!(error, %error, "it takes no more blocks");
            }
            ArchiveMessage::Blocks(blocks, epoch)
                if blocks.is_empty() || self.floors.admits_blocks(epoch) =>
            {
                let stored = self.fetched();
                let fits =
                    |block: &Block| block.index <= stored || self.disk_watch.admit(packed_bytes(block));
                let blocks = blocks.iter().map(|block| block.decode()).collect::<Result<Vec<_>, _>>()?;
                let blocks = blocks.into_iter().take_while(fits).collect();
                let blocks = self.block_fetcher.on_blocks(from, blocks, stored, &self.peers, io);
                match self.spooled() {
                    Some(_) => self.spool.push(&blocks, epoch)?,
                    None => self.store(blocks, io.now())?,
                }
            }
            ArchiveMessage::BlocksBegin { after } => self.spool.hear_offer(from, after, io.now()),
            ArchiveMessage::Roots(roots) if from.role == Role::Archive => {
                let is_news = self.storage.batches.hear_peer(from, roots);
                if is_news {
                    self.root_checker.note_progress(from);
                }
            }
            ArchiveMessage::GetRoots(batch) => {
                for roots in self.storage.batches.votes.own(batch) {
                    io.send(from, ArchiveMessage::Roots(roots.clone()).into());
                }
            }
            ArchiveMessage::Roots(roots) => {
                let batch = roots.batch.0;
                if let Some(other) = self.storage.batches.hear(from, roots) {
                    log_limited!(error, %from, %other, batch, "executors disagree on a state root");
                }
            }
            ArchiveMessage::LookupResult { result: LookupResult::Headers(headers), .. } => {
                let anchored = self.settlement.as_ref().map_or(Seq(0), |settled| settled.anchored);
                self.storage.batches.adopt(&mut self.files, &headers, anchored)?;
            }
            ArchiveMessage::Lookup { id, lookup: Lookup::Moves { after, through } }
                if after < self.storage.moves.after =>
            {
                let lacking = Lookup::Moves { after, through: through.min(self.storage.moves.after) };
                self.historian.ask((from, id), lacking, io.now());
            }
            // To answer now would say that it has no record. The gateway asks again.
            ArchiveMessage::Lookup {
                lookup: Lookup::Moment { query: MomentQuery::Instructions(page), .. },
                ..
            } if self.closes.is_pending(&self.storage, page.at) => {}
            ArchiveMessage::Lookup { id, lookup: Lookup::Feed(FeedQuery { from: first, min_seq, .. }) }
                if first <= self.storage.floor().seq =>
            {
                let lookup = Lookup::Entries { from: first, limit: u32::MAX, min_seq, repeater: None };
                self.handle_message(from, ArchiveMessage::Lookup { id, lookup }, io)?;
            }
            ArchiveMessage::Lookup { id, lookup } if self.is_for_historian(&lookup) => {
                self.historian.ask((from, id), lookup, io.now());
            }
            ArchiveMessage::Status(status) => {
                self.storage.batches.hear_contested(status.contested);
                self.peers.hear(from, *status, io.now());
            }
            ArchiveMessage::AwaitBackup(index) => self.backup.uploader.wanted = Some(index),
            ArchiveMessage::GetBlocks { .. }
            | ArchiveMessage::GetDeltas { .. }
            | ArchiveMessage::GetCheckpoint(_)
            | ArchiveMessage::GetPage { .. }
            | ArchiveMessage::Lookup { .. } => self.server.enqueue(from, message, io.now()),
            _ => {}
        }
        Ok(())
    }

    /// Whether a head of the base ledger is from a leader that holds the floor, in the latest epoch. If so, it raises the floor.
    pub fn admits_head(&mut self, head: &Head) -> bool {
        self.floors.admits_head(head)
    }

    /// What the log says, as far as this archive has taken it in.
    pub fn registry(&self) -> &keelhaul_sequencing::Registry {
        &self.storage.registry
    }

    /// What the archives have vouched for on the base ledger, also before this one's restart.
    pub fn settlement(&self) -> Option<SettlementProgress> {
        self.settlement.clone().or_else(|| self.saved_settlement.clone())
    }

    /// The store's record of the last entry that was vouched for, or 0. It is `None` until the store has been read.
    pub fn stored_vouched(&self) -> Option<keelhaul_protocol::ledger::Height> {
        self.floors.vouched()
    }

    fn on_settlement(&mut self, settlement: SettlementProgress) -> Result<(), Fatal> {
        let settlement = settlement.merge(self.settlement().as_ref());
        let (revision, drain_bytes_per_second, coverage) = Default::default();
        let saved = SettlementProgress { revision, drain_bytes_per_second, coverage, ..settlement };
        self.floors.note_vouched(settlement.vouched);
        let published = self.settlement.insert(settlement).certified;
        let noted = self.storage.batches.publish(&mut self.files, published);
        if self.tolerate(noted)?.is_some() && !self.disk_watch.is_exhausted() {
            self.storage.batches.save_published(&mut self.files)?;
            if self.saved_settlement.as_ref() != Some(&saved) {
                self.files.save(VOUCHED, self.saved_settlement.insert(saved))?;
            }
        }
        Ok(())
    }

    /// Does what is due by the clock, and says when more is.
    fn run_timers(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let now = io.now();
        self.age = now - *self.started_at.get_or_insert(now);
        // The next checkpoint is written before the last is deleted.
        self.disk_watch.advance(
            self.storage.checkpoints.newest.state().end,
            self.topology.of(Role::Gateway),
            io,
        );
        let writing_due = self.storage.write_behind(&mut self.files, now)?;
        let has_changed = self.catch_up.review(now, |&committed| self.storage.durable >= committed);
        if has_changed {
            let durable = self.storage.durable.0;
            if self.catch_up.is_current() {
                tracing::info!(durable, "caught up with the log");
            } else {
                tracing::warn!(
                    durable,
                    is_behind = self.catch_up.is_behind(),
                    "no longer known to keep up with the log"
                );
            }
        }
        if self.executors_heartbeat.due(now) || has_changed {
            io.send_each(self.topology.of(Role::Executor), ArchiveMessage::Status(self.status().into()));
        }
        if self.heartbeat.due(now) {
            self.peers.forget_silent(now);
            let lost = self.site_watch.beat(self.id, &self.topology);
            self.storage.batches.note_lost_sites(lost, &self.topology);
            let audience = [Role::Gateway, Role::Resolver, Role::Archive];
            let audience =
                self.topology.nodes.iter().filter(|&&node| node != self.id && audience.contains(&node.role));
            io.send_each(audience.copied(), ArchiveMessage::Status(self.status().into()));
        }
        // A refill may be about to use a file that would be deleted.
        if !self.refill.is_busy() {
            self.release(now, io)?;
        }
        Ok(self.heartbeat.next().min(writing_due))
    }

    /// Deletes what is no longer needed here, and tells the sequencers how much of the log they may prune.
    fn release(&mut self, now: Time, io: &mut dyn Io) -> Result<(), Fatal> {
        // A slow reader must not keep the venue refusing for want of room.
        let grace = if self.disk_watch.is_low() { Duration::ZERO } else { self.storage.settings.grace() };
        let in_use = self.closes.checkpoints_in_use(&self.storage).chain(self.backup.checkpoint_in_use());
        let in_use = Vec::from_iter(in_use);
        if self.storage.checkpoints.retire(grace, &in_use, now) {
            self.storage.sweep(&mut self.files)?;
        }
        if !self.release_timer.due(now) {
            return Ok(());
        }
        let settlement = self.settlement.clone().unwrap_or_default();
        let in_tables =
            retention::InTables { stored: self.historian.stored(), safely: self.historian.safely_stored() };
        let needs = (&settlement, in_tables);
        let pressure = (self.disk_watch.is_tight(), self.is_pressed(now) || !self.may_peers_be_whole());
        retention::prune(&mut self.storage, &mut self.files, needs, &self.backup, pressure, now)?;
        if let Some(index) = retention::releasable(&self.storage, &settlement, &self.backup)
            && self.is_whole()
        {
            io.send_each(self.topology.of(Role::Sequencer), LogMessage::Release(index));
        }
        Ok(())
    }

    /// Whether a disk waits to be pruned. That takes a checkpoint and a snapshot, which are then due at once: the
    /// traffic that would make them due is being refused.
    fn is_pressed(&self, now: Time) -> bool {
        self.disk_watch.is_low() || self.log_cramped_at.is_some_and(|at| now < at + REPORT_TIMEOUT)
    }

    /// One is also due at once after the switch, since it is all that can stand in for the annexes that earlier batches lack.
    fn needs_snapshot(&self, now: Time) -> bool {
        self.is_pressed(now) || self.storage.registry.switched_at() > Some(self.backup.snapshot.seq)
    }

    fn fetch_blocks(&mut self, io: &mut dyn Io) -> Time {
        if self.disk_watch.is_exhausted() {
            return Time::MAX;
        }
        self.block_fetcher.advance(self.fetched(), &self.peers, io)
    }

    /// Hashes its share of what only one executor has voted on, and says when to look again.
    fn check_roots(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let now = io.now();
        let shares = Shares { id: self.id, topology: &self.topology, peers: &self.peers };
        let found = self.root_checker.advance(&self.storage, &mut self.files, &shares, now);
        let found = self.tolerate(found)?.unwrap_or_default();
        let due = if found.is_empty() { self.root_checker.due(now) } else { now };
        for roots in found {
            let peers = self.topology.of(Role::Archive).filter(|&it| it != self.id);
            io.send_each(peers, ArchiveMessage::Roots(roots.clone()));
            self.storage.batches.hear_own(roots);
        }
        Ok(due)
    }

    /// Answers some requests, and says when there may be more.
    fn serve(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let in_peers = self.peers.statuses().map(|(_, peer)| (peer.stored.seq, peer.rooted));
        let in_store = self.backup.uploader.announced_end().map(|end| (end.position.seq, end.headers));
        let (seq_elsewhere, batch_elsewhere) =
            in_peers.fold(in_store.unwrap_or_default(), |a, b| (a.0.max(b.0), a.1.max(b.1)));
        let mut responder = Responder {
            storage: &mut self.storage,
            files: &mut self.files,
            delta_cutter: &mut self.delta_cutter,
            root_collector: &mut self.root_collector,
            historian: &mut self.historian,
            feeds: &mut self.feeds,
            anchorable: self.backup.confirmed.headers,
            seq_elsewhere,
            batch_elsewhere,
            epoch: self.floors.epochs()[0],
            is_refilling: self.refill.is_busy(),
            is_current: self.catch_up.is_current(),
        };
        let has_more = self.server.advance(&mut responder, io);
        let moves_after = |after| self.storage.moves.page(after, self.storage.position().seq);
        let (pages, splitting_due) = self.feeds.advance(&self.historian, moves_after, io.now());
        for ((gateway, id), result) in pages {
            io.send(gateway, ArchiveMessage::LookupResult { id, result }.into());
        }
        let due = splitting_due.min(self.delta_cutter.advance(io));
        Ok(if self.tolerate(has_more)? == Some(false) { due } else { io.now() })
    }

    /// Works towards the backup's holding all that this archive does, and says when to look again.
    fn back_up(&mut self, now: Time, io: &mut dyn Io) -> Result<Time, Fatal> {
        let reviewed = self.backup.review(&self.storage, &mut self.files, &self.peers, now);
        self.tolerate(reviewed)?;
        if self.backup.uploader.take_wanted() {
            io.send_each(self.topology.of(Role::Gateway), ArchiveMessage::Status(self.status().into()));
        }
        if self.needs_snapshot(now) {
            self.backup.hasten_snapshot(self.storage.checkpoints.newest.position.index);
        }
        // Refills and recoveries begin at a snapshot, and so would miss an earlier close. Only a full disk overrules that.
        let checkpoint = self.storage.checkpoints.newest.position.seq;
        let may_snapshot = self.is_pressed(now) || self.closes.is_done_through(&self.storage, checkpoint);
        self.backup.advance(may_snapshot, &self.storage, &self.files, &self.peers, now)
    }

    /// Whether a lookup is not for the archive's own files.
    fn is_for_historian(&self, lookup: &Lookup) -> bool {
        match *lookup {
            Lookup::Entries { from, .. } | Lookup::Transactions { from, .. } => {
                from <= self.storage.floor().seq && !self.historian.lacks(from)
            }
            Lookup::Statement(_)
            | Lookup::Recall { .. }
            | Lookup::Moment { .. }
            | Lookup::ByReference(_)
            | Lookup::Steps(_) => true,
            Lookup::Annexes { from, .. } => from <= self.storage.floor().batch,
            Lookup::Skip { .. } => self.historian.can_answer(lookup),
            _ => false,
        }
    }

    /// Feeds the historian, lets it work, sends its answers, and says when to look again.
    fn keep_history(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        self.historian.set_held(Seq(self.storage.floor().seq.0 + 1)..Seq(self.storage.position().seq.0 + 1));
        let read = self
            .historian
            .wanted()
            .map(|from| reader::bundles(&self.storage, &mut self.files, from, u32::MAX));
        let is_fed = self
            .tolerate(read.transpose())?
            .flatten()
            .map(|it| self.historian.feed(it))
            .transpose()?
            .is_some();
        let has_more_annexes = self.feed_annexes()?;
        // It stores nothing that a recovery could lose.
        let backed_up = self.backup.confirmed.position.seq;
        let due = self.historian.advance(backed_up, |first| self.storage.range_end(first), io.now());
        self.complete_moves()?;
        for ((asker, id), result) in self.historian.take_answers() {
            io.send(asker, ArchiveMessage::LookupResult { id, result }.into());
        }
        // What it has just learnt of the store may make it want more, but damage is not read again at once.
        let wants_more = self.historian.wanted().is_some() && (is_fed || self.damaged_file.is_none());
        Ok(if wants_more || has_more_annexes { io.now() } else { due })
    }

    /// Takes the moves of accounts that it lacks from the store's index, unless a checkpoint is writing their file.
    fn complete_moves(&mut self) -> io::Result<()> {
        let moves = &mut self.storage.moves;
        if moves.after > Seq(0)
            && !self.compactor.task.is_busy()
            && !self.disk_watch.is_exhausted()
            && let Some(earlier) = self.historian.stored_moves(moves.after)
        {
            moves.complete(earlier);
            moves.save(&mut self.files)?;
        }
        Ok(())
    }

    /// Gives the historian some of the annexes that it wants, and says whether there may be more.
    fn feed_annexes(&mut self) -> Result<bool, Fatal> {
        for _ in 0..TURN_ANNEXES {
            let Some(wanted) = self.historian.wanted_annex() else { return Ok(false) };
            let read = self.storage.annex_of(wanted, &mut self.files);
            let Some((last, annex)) = self.tolerate(read)?.flatten() else { return Ok(false) };
            self.historian.feed_annex(wanted, last, annex);
        }
        Ok(true)
    }

    /// Works towards the store's holding a record of each close, and says when to look again.
    fn record_closes(&mut self, now: Time) -> io::Result<Time> {
        let is_pressed = self.is_pressed(now);
        let advanced = self.closes.advance(&mut self.storage, &mut self.files, is_pressed, now);
        self.tolerate(advanced)?;
        let around = Surroundings {
            historian: &self.historian,
            rank: self.backup.uploader.rank(&self.peers),
            rooted: self.storage.batches.rooted(),
            pruned: self.storage.floor().seq,
        };
        Ok(self.closes.mend(&around, &self.storage, &self.files, now).min(self.closes.due(now)))
    }

    /// Works towards the next checkpoint, and says when to look again.
    fn compact(&mut self, now: Time) -> Result<Time, Fatal> {
        // One that filled the disk would keep the archive from ever pruning.
        let has_room = self.disk_watch.has_room_for(self.storage.checkpoints.newest.state().end);
        if !has_room && !self.compactor.task.is_busy() {
            return Ok(Time::MAX);
        }
        let snapshot_due = self.backup.snapshot_due(&self.storage, &self.peers);
        let needs = Needs { is_urgent: self.needs_snapshot(now), snapshot_due };
        let made = self.compactor.advance(&mut self.storage, &mut self.files, needs, now);
        if let Some(manifest) = self.tolerate(made)?.flatten() {
            let (seq, bytes) = (manifest.position.seq.0, manifest.size_bytes());
            tracing::info!(seq, bytes, layers = manifest.later.len().saturating_sub(1), "made a checkpoint");
            self.storage.checkpoints.replace(manifest, now);
            self.checkpoint_count += 1;
        }
        Ok(self.compactor.task.due(now))
    }
}

/// About what a block takes on the disk.
fn packed_bytes(Block { command, outcomes, writes, brokers, .. }: &Block) -> u64 {
    let transactions: usize = command.requests().iter().map(|request| request.transaction_bytes()).sum();
    (transactions + outcomes.bytes().len() + writes.bytes().len() + brokers.bytes().len()) as u64
}

impl Node for Archive {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        self.site_watch.hear(from, &self.topology);
        match message {
            // An archive that starts after the level was raised may never be sent the block that raised it.
            Message::Results(ResultMessage::Progress(progress)) => {
                self.executed = self.executed.max(progress.executed);
                Ok(progress.feature_level.ensure_supported()?)
            }
            _ if self.opening.is_busy() && !self.is_for_spool(&message) => Ok(()),
            Message::Log(LogMessage::AskWitness) => {
                let (held, store_end) = (self.storage.position(), self.backup.uploader.store_end());
                io.send(from, LogMessage::Witness { held, store_end }.into());
                Ok(())
            }
            Message::Epoch(EpochMessage::Ask { claim, lead, void_below, claimants }) => {
                self.floors.note_claimants(&claimants.of(from.role));
                let answer = self.floors.answer(from, claim, lead, void_below, self.storage.position());
                io.send(from, EpochMessage::Answer(answer).into());
                Ok(())
            }
            Message::Epoch(EpochMessage::Holds { final_end, leadership }) => {
                self.floors.hear_holds(final_end, leadership);
                Ok(())
            }
            Message::Archive(message) => self.handle_message(from, message, io),
            Message::Settlement(settlement) => self.on_settlement(settlement),
            Message::Room(_) => {
                self.log_cramped_at = Some(io.now());
                Ok(())
            }
            Message::Log(LogMessage::Status(SequencerStatus { head, pruned, .. })) => {
                self.log_pruned = self.log_pruned.max(Some(pruned));
                // A log that ends before the backup does is not the whole of it.
                let store_end = self.backup.uploader.store_end().unwrap_or_default().index;
                self.log_head = head.or(self.log_head);
                head.into_iter()
                    .filter(|&head| head >= store_end)
                    .for_each(|head| self.catch_up.hear_told(head, io.now()));
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let now = io.now();
        if let Some(storage) = self.opening.poll() {
            self.go_on_from(storage?, now);
        }
        let mending_due = if self.opening.is_busy() { now } else { self.mend(now)? };
        if self.opening.is_busy() {
            return self.only_spool(io);
        }
        let mending_due = mending_due.min(self.tend_spool(now)?);
        self.storage.batches.finish_rooted(&mut self.files, now)?;
        self.root_collector.advance(self.storage.batches.unrooted(), &self.peers, io);
        let due = [
            mending_due,
            self.floors.advance(now),
            self.check_roots(io)?,
            self.serve(io)?,
            self.fetch_blocks(io),
            self.run_timers(io)?,
            self.record_closes(now)?,
            self.compact(now)?,
            self.keep_history(io)?,
            self.back_up(now, io)?,
            self.back_up_spool(now)?,
        ];
        let anchored = self.settlement.as_ref().map(|settled| settled.anchored);
        self.stages.review(&self.status(), self.storage.batches.rooted_seq(), anchored, now);
        Ok(due.into_iter().fold(Time::MAX, Time::min))
    }

    fn reconfigure(&mut self, topology: &Topology) {
        self.topology = topology.clone();
        self.storage.batches.votes.note_sole_voters(topology);
        self.block_fetcher = BlockFetcher::new(self.id, topology);
        self.root_collector = RootCollector::new(topology);
    }

    fn check_invariants(&self) {
        self.storage.check_invariants();
        self.spool.check_invariants();
        let (confirmed, snapshot) = (self.backup.confirmed, self.backup.snapshot);
        assert!(
            confirmed.headers <= confirmed.position.batch,
            "no header is in the backup before its transactions"
        );
        assert!(self.backup.previous_snapshot <= snapshot.index);
        self.historian.check_invariants();
    }

    fn report(&self) -> Report {
        let (status, checkpoint) = (self.status(), &self.storage.checkpoints.newest);
        let (is_current, batches) = (self.catch_up.is_current(), &self.storage.batches);
        let history_bytes: u64 = self.storage.segments().map(|segment| segment.history().end).sum();
        let damaged_file = self.damaged_file.as_deref().unwrap_or_default();
        let report = self
            .backup
            .report(self.historian.report(self.disk_watch.report(Report::healthy())))
            .not_ready_if(self.refill.is_busy() || self.opening.is_busy(), "it is refilling from the store")
            .not_ready_if(
                self.damaged_file.is_some(),
                format_args!("its file {damaged_file} is damaged or missing"),
            )
            .not_ready_if(
                self.storage.is_short,
                "it lacks history that is still needed, as the backup has a hole",
            )
            .not_ready_if(
                !is_current && status.store_end.is_some_and(|end| end.index > status.stored.index),
                "the store holds later history than it does",
            )
            .not_ready_if(
                !is_current
                    && status.store_end.zip(self.log_head).is_some_and(|(end, head)| end.index > head),
                "the store holds later history than the log does",
            )
            .not_ready_if(!is_current && self.catch_up.is_behind(), "it is catching up with the log")
            .not_ready_if(
                !is_current,
                "it hears no leader of the sequencers, so it cannot tell what it lacks",
            )
            .not_ready_if(
                batches.unrooted().is_some() && batches.contested().is_some(),
                "executors disagree on a state root, and its log names them",
            )
            .gauge("stored_index", "The last entry of the log that is stored.", status.stored.index.0)
            .gauge("stored_seq", "The last transaction that is stored.", status.stored.seq.0)
            .gauge("durable_index", "The last entry of the log that is synced to disk.", status.durable.0)
            .gauge("spool_bytes", "Size of the blocks that wait for a refill.", self.spool.bytes())
            .gauge("log_epoch", "The latest epoch of the sequencers.", u64::from(status.epoch.0))
            .gauge("ledger_epoch", "The latest epoch of the ledgers.", u64::from(self.floors.epochs()[1].0))
            .gauge("rooted_batch", "The last batch that has its state root.", status.rooted.0)
            .gauge(
                "backlog_bytes",
                "Size of the transactions not yet published.",
                status.backlog_bytes.unwrap_or(0),
            )
            .gauge("pruned_seq", "The last transaction whose history was pruned.", self.storage.floor().seq.0)
            .gauge("history_bytes", "Size of the history on disk.", history_bytes)
            .gauge(
                "checkpoint_index",
                "The entry of the log at the newest checkpoint.",
                checkpoint.position.index.0,
            )
            .gauge("checkpoint_bytes", "Size of the newest checkpoint.", checkpoint.size_bytes())
            .counter("checkpoints_total", "Checkpoints written.", self.checkpoint_count)
            .counter(
                "roots_contradicted_total",
                "Shards' roots that differed from another executor's.",
                batches.votes.contradiction_count,
            )
            .counter(
                "slices_loaded_total",
                "Slices of the state loaded to check a root.",
                self.root_checker.load_count,
            )
            .counter("answers_total", "Requests answered for other nodes.", self.server.answered_count)
            .counter("disk_read_bytes_total", "Bytes read from disk.", self.files.read_bytes)
            .counter("damaged_files_total", "Files found damaged.", self.damage_count)
            .counter(
                "refills_total",
                "Times that this archive was refilled from the store.",
                self.refill_count,
            );
        self.closes.report(&self.storage, self.stages.report(report))
    }
}
