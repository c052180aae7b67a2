//! The archive role: one turn of its loop, and what it does with each message.

mod recovery;

use std::{io, time::Duration};

use keelhaul_disk::Disk;
use keelhaul_history::Destination;
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Report, Role, Time, Topology,
    archive::{ArchiveMessage, ArchiveStatus, Block, LookupResult},
    log::{LogIndex, LogMessage, SequencerStatus},
    results::ResultMessage,
    settlement::SettlementProgress,
    timing::{
        ARCHIVE_HEARTBEAT_PERIOD, ARCHIVE_HEARTBEAT_PERIOD_FOR_EXECUTORS, CatchUp, LogLimiter, Periodic,
    },
};

use crate::{
    backup::{Backup, Limits},
    block_fetcher::BlockFetcher,
    block_writer::POLL_PERIOD,
    compaction::Compactor,
    files::Files,
    history_service::HistoryService,
    peers::{Peers, send},
    repair::{Repair, file_repair::Source},
    retention,
    root_collector::RootCollector,
    server::{self, Server},
    settings::Settings,
    storage::Storage,
};

/// How often it prunes, and tells the sequencers what they may prune.
const RELEASE_PERIOD: Duration = Duration::from_secs(1);

/// The archive role.
pub struct Archive {
    id: NodeId,
    topology: Topology,
    files: Files,
    storage: Storage,
    peers: Peers,
    block_fetcher: BlockFetcher,
    root_collector: RootCollector,
    contradiction_log: LogLimiter,
    server: Server,
    compactor: Compactor,
    /// Present if the venue has a store that all archives share.
    backup: Option<Backup>,
    /// The last entry that a sequencer has said to be pruned.
    log_pruned: LogIndex,
    repair: Repair,
    history: HistoryService,
    /// The latest that any poster has reported since this archive started.
    settlement: Option<SettlementProgress>,
    /// Whether all that the sequencers' leader has committed is durable here.
    catch_up: CatchUp<LogIndex>,
    executors_heartbeat: Periodic,
    heartbeat: Periodic,
    release_timer: Periodic,
    checkpoint_count: u64,
}

impl Archive {
    /// Opens what the disk holds, which may be nothing.
    pub fn new(
        id: NodeId,
        topology: &Topology,
        settings: Settings,
        disk: Box<dyn Disk>,
        destination: Destination,
    ) -> io::Result<Self> {
        let mut files = Files::new(disk);
        let mut storage = Storage::open(&mut files, settings, Time::ZERO)?;
        storage.batches.votes.note_sole_voters(topology);
        let mut repair = Repair::default();
        repair.find_short_files(&storage, &mut files)?;
        Ok(Self {
            id,
            topology: topology.clone(),
            files,
            storage,
            peers: Peers::new(id, topology),
            block_fetcher: BlockFetcher::new(id, topology),
            root_collector: RootCollector::new(topology),
            contradiction_log: LogLimiter::default(),
            server: Server::default(),
            compactor: Compactor::new(),
            backup: None,
            log_pruned: LogIndex(0),
            repair,
            history: HistoryService::new(id, destination, topology.slot),
            settlement: None,
            catch_up: CatchUp::default(),
            executors_heartbeat: Periodic::new(ARCHIVE_HEARTBEAT_PERIOD_FOR_EXECUTORS),
            heartbeat: Periodic::new(ARCHIVE_HEARTBEAT_PERIOD),
            release_timer: Periodic::new(RELEASE_PERIOD),
            checkpoint_count: 0,
        })
    }

    /// Has it keep a backup, with snapshots of the state, in the store of the venue with this name.
    #[must_use]
    pub fn with_backup(mut self, store: keelhaul_store::SharedStore, venue: String) -> Self {
        self.backup = Some(Backup::new(self.id, store, venue, self.topology.slot));
        self
    }

    fn limits(&self) -> Limits {
        self.backup.as_ref().map_or(Limits::without_backup(&self.storage.settings), Backup::limits)
    }

    /// How far it has come.
    pub fn status(&self) -> ArchiveStatus {
        ArchiveStatus {
            stored: self.storage.position(),
            durable: self.storage.durable,
            rooted: self.storage.batches.rooted(),
            backlog_bytes: self.storage.batches.backlog_bytes(),
            is_current: self.catch_up.is_current(),
            is_whole: self.repair.files_lacking() == 0,
            in_store: self.history.historian.stored(),
            backup: self.backup.as_ref().and_then(Backup::announced_end),
            snapshot: self.backup.as_ref().map(Backup::newest_snapshot).unwrap_or_default(),
        }
    }

    fn broadcast(&self, roles: &[Role], message: &ArchiveMessage, io: &mut dyn Io) {
        for &node in self.topology.nodes.iter().filter(|&&node| node != self.id && roles.contains(&node.role))
        {
            send(io, node, message.clone());
        }
    }

    fn handle_message(
        &mut self,
        from: NodeId,
        message: ArchiveMessage,
        io: &mut dyn Io,
    ) -> Result<(), Fatal> {
        match message {
            // The peer has compacted those blocks, so only its checkpoint can bring this archive past them.
            ArchiveMessage::Blocks(blocks) if blocks.is_empty() && from.role == Role::Archive => {
                self.repair.want_checkpoint(from, self.storage.position().index, io);
            }
            ArchiveMessage::Blocks(blocks) => {
                let blocks = self.block_fetcher.on_blocks(
                    from,
                    blocks.into_iter().map(std::sync::Arc::unwrap_or_clone).collect(),
                    self.storage.position().index,
                    &self.peers,
                    io,
                );
                blocks.iter().try_for_each(Block::ensure_supported)?;
                self.storage.append(&mut self.files, blocks, io.now())?;
            }
            ArchiveMessage::Roots(roots) => {
                let batch = roots.batch.0;
                if let Some(other) = self.storage.batches.hear(from, roots)
                    && let Some(suppressed) = self.contradiction_log.admit(io.now())
                {
                    tracing::error!(%from, %other, batch, suppressed, "executors disagree on a state root");
                }
            }
            ArchiveMessage::LookupResult { result: LookupResult::Headers(headers), .. } => {
                self.storage.batches.adopt(&mut self.files, &headers)?;
            }
            ArchiveMessage::LookupResult { result: LookupResult::Entries(bundles), .. } => {
                self.history.historian.feed(bundles, io.now());
            }
            ArchiveMessage::Lookup { id, lookup } if self.history.takes(&lookup, &self.storage) => {
                self.history.historian.ask((from, id), lookup, io.now());
            }
            ArchiveMessage::Status(status) => self.peers.hear(from, status, io.now()),
            ArchiveMessage::Manifest { index, offset, bytes, last } => {
                let piece = (offset, &bytes[..]);
                if let Some(manifest) = self.repair.receive_manifest_piece((from, index), piece, last, io) {
                    self.on_manifest(from, &manifest)?;
                }
            }
            ArchiveMessage::Records { file, bytes, .. } if bytes.is_empty() => {
                self.repair.receive_gone(&mut self.storage, &mut self.files, (from, file), io)?
            }
            ArchiveMessage::Records { file, offset, bytes } => {
                self.repair.receive_records(&mut self.files, file, offset, &bytes, Source::Peer)?;
            }
            ArchiveMessage::GetBlocks { .. }
            | ArchiveMessage::GetDeltas { .. }
            | ArchiveMessage::GetCheckpoint { .. }
            | ArchiveMessage::GetRecords { .. }
            | ArchiveMessage::GetManifest { .. }
            | ArchiveMessage::Lookup { .. } => self.server.enqueue(from, message, io.now()),
            _ => {}
        }
        Ok(())
    }

    /// Begins to copy the checkpoint that a peer's manifest describes, if it is wanted.
    fn on_manifest(&mut self, peer: NodeId, manifest: &[u8]) -> Result<(), Fatal> {
        let turn = self.peers.others.iter().position(|&other| other == peer).unwrap_or(0);
        self.repair.receive_manifest(&self.storage, &mut self.files, manifest, turn)?;
        // The compactor must stop at once, as a transfer that is given up deletes a file that it may be writing.
        if self.repair.is_transferring() {
            self.compactor.abandon()?;
        }
        Ok(())
    }

    fn on_settlement(&mut self, settlement: SettlementProgress) -> Result<(), Fatal> {
        if self.settlement.as_ref().is_some_and(|known| known.revision > settlement.revision) {
            return Ok(());
        }
        let published = self.settlement.insert(settlement).published;
        self.storage
            .batches
            .publish(&mut self.files, published)
            .or_else(|error| self.repair.on_read_error(&self.storage, error))
    }

    /// Does what is due by the clock, and says when more is.
    fn run_timers(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let now = io.now();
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
            self.broadcast(&[Role::Executor], &ArchiveMessage::Status(self.status()), io);
        }
        if self.heartbeat.due(now) {
            self.peers.forget_silent(now);
            let audience = [Role::Gateway, Role::Resolver, Role::Archive];
            self.broadcast(&audience, &ArchiveMessage::Status(self.status()), io);
        }
        if self
            .storage
            .checkpoints
            .retire(Duration::from_millis(self.storage.settings.checkpoint_grace_ms), now)
        {
            self.storage.sweep(&mut self.files)?;
        }
        self.release(now, io)?;
        Ok(self.heartbeat.next().min(writing_due))
    }

    /// Prunes what is no longer needed here, and tells the sequencers how much of the log they may prune.
    fn release(&mut self, now: Time, io: &mut dyn Io) -> Result<(), Fatal> {
        let limits = self.limits();
        if let Some(settlement) = &self.settlement
            && self.release_timer.due(now)
        {
            retention::prune(
                &mut self.storage,
                &mut self.files,
                settlement,
                self.history.historian.stored(),
                limits,
                now,
            )?;
            if let Some(index) =
                retention::releasable(&self.storage, settlement, limits, |file| self.repair.lacks(file))
            {
                for sequencer in self.topology.of(Role::Sequencer) {
                    io.send(sequencer, Message::Log(LogMessage::Release(index)));
                }
            }
        }
        Ok(())
    }

    /// Answers some requests, and says when there may be more.
    fn serve(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let anchorable = self.limits().anchorable;
        let Self { storage, files, peers, repair, root_collector, .. } = self;
        let historian = &self.history.historian;
        self.server.advance(
            &mut server::Context { storage, files, peers, repair, root_collector, historian, anchorable },
            io,
        )
    }

    /// Works towards storing history and answering from it, and says when to look again.
    fn keep_history(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let fed = self.history.feed(&self.storage, &mut self.files, &self.peers, io);
        let feed_due =
            fed.or_else(|error| self.repair.on_read_error(&self.storage, error).map(|()| Time::MAX))?;
        Ok(feed_due.min(self.history.advance(self.limits().backed_up, io)?))
    }

    /// Works towards the next checkpoint, and says when to look again.
    fn compact(&mut self, now: Time) -> Result<Time, Fatal> {
        if self.repair.is_transferring() {
            return Ok(Time::MAX);
        }
        match self.compactor.advance(&mut self.storage, &mut self.files, now) {
            Ok(None) => {}
            Ok(Some(manifest)) => {
                let (seq, bytes) = (manifest.position.seq.0, manifest.state().end);
                tracing::info!(seq, bytes, "made a checkpoint");
                self.storage.checkpoints.replace(manifest, now);
                self.checkpoint_count += 1;
            }
            Err(error) => self.repair.on_read_error(&self.storage, error)?,
        }
        Ok(self.compactor.due(now))
    }
}

impl Node for Archive {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        match message {
            // An archive that starts after the level was raised may never be sent the block that raised it.
            Message::Results(ResultMessage::Progress(progress)) => {
                Ok(progress.feature_level.ensure_supported()?)
            }
            // The disk belongs to the refill's worker, and whoever sent this will send it again.
            _ if self.is_refilling() => Ok(()),
            Message::Archive(message) => self.handle_message(from, message, io),
            Message::Settlement(settlement) => self.on_settlement(settlement),
            Message::Log(LogMessage::Status(SequencerStatus { head: Some(head), pruned, .. })) => {
                self.log_pruned = self.log_pruned.max(pruned);
                self.catch_up.hear(head, io.now());
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let now = io.now();
        self.adopt_checkpoint(now)?;
        if self.is_refilling() {
            return Ok(now + POLL_PERIOD);
        }
        self.fall_back(now)?;
        self.storage.batches.finish_rooted(&mut self.files, now)?;
        self.root_collector.advance(self.storage.batches.unrooted(), &self.peers, io);
        let due = [
            self.serve(io)?,
            self.block_fetcher.advance(self.storage.position().index, &self.peers, io),
            self.run_timers(io)?,
            self.repair.step(&self.storage, &mut self.files, &self.peers.others, io)?,
            self.restore(now)?,
            self.compact(now)?,
            self.keep_history(io)?,
            self.back_up(now)?,
        ];
        Ok(due.into_iter().fold(Time::MAX, Time::min))
    }

    fn reconfigure(&mut self, topology: &Topology) {
        self.topology = topology.clone();
        self.peers = Peers::new(self.id, topology);
        self.block_fetcher = BlockFetcher::new(self.id, topology);
        self.root_collector = RootCollector::new(topology);
    }

    fn report(&self) -> Report {
        let (status, checkpoint) = (self.status(), &self.storage.checkpoints.newest);
        let (is_current, batches) = (self.catch_up.is_current(), &self.storage.batches);
        let history_bytes: u64 = self.storage.segments().map(|segment| segment.history().end).sum();
        let mut report = self.history.historian.report(Report::healthy());
        if let Some(backup) = &self.backup {
            report = backup.report(report);
        }
        report
            .not_ready_if(self.repair.is_transferring(), "it is copying another archive's checkpoint")
            .not_ready_if(!is_current && self.catch_up.is_behind(), "it is catching up with the log")
            .not_ready_if(
                !is_current,
                "it hears no leader of the sequencers, so it cannot tell what it lacks",
            )
            .not_ready_if(
                self.repair.files_lacking() > 0,
                "it is repairing files that are missing or damaged",
            )
            .not_ready_if(
                batches.unrooted().is_some_and(|batch| batches.votes.is_disputed(batch)),
                "executors disagree on a state root, and its log names them",
            )
            .gauge("stored_index", "The last entry of the log that is stored.", status.stored.index.0)
            .gauge("stored_seq", "The last transaction that is stored.", status.stored.seq.0)
            .gauge("durable_index", "The last entry of the log that is synced to disk.", status.durable.0)
            .gauge("rooted_batch", "The last batch that has its state root.", status.rooted.0)
            .gauge("backlog_bytes", "Size of the transactions not yet published.", status.backlog_bytes)
            .gauge("pruned_seq", "The last transaction whose history was pruned.", self.storage.floor().seq.0)
            .gauge("history_bytes", "Size of the history on disk.", history_bytes)
            .gauge(
                "checkpoint_index",
                "The entry of the log at the newest checkpoint.",
                checkpoint.position.index.0,
            )
            .gauge("checkpoint_bytes", "Size of the newest checkpoint.", checkpoint.state().end)
            .counter("checkpoints_total", "Checkpoints written.", self.checkpoint_count)
            .counter(
                "roots_contradicted_total",
                "Shards' roots that differed from another executor's.",
                batches.votes.contradiction_count,
            )
            .counter("answers_total", "Requests answered for other nodes.", self.server.answered_count)
            .counter("disk_read_bytes_total", "Bytes read from disk.", self.files.read_bytes)
            .gauge(
                "files_lacking",
                "Files that are missing or damaged, and await repair.",
                self.repair.files_lacking(),
            )
            .counter("damaged_files_total", "Files found damaged.", self.repair.damage_count)
            .counter("repair_bytes_total", "Bytes copied from other archives.", self.repair.fetched_bytes)
    }
}
