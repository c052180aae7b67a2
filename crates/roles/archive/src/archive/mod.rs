//! The archive role: one turn of its loop, and what it does with each message.

mod mending;

use std::{io, time::Duration};

use keelhaul_disk::{Disk, DiskWatch};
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
    backup::{Backup, Refill},
    block_fetcher::BlockFetcher,
    compaction::Compactor,
    files::Files,
    history_service::HistoryService,
    peers::{Peers, send},
    records::ReadError,
    retention,
    root_collector::RootCollector,
    scrub::Scrub,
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
    disk_watch: DiskWatch,
    storage: Storage,
    peers: Peers,
    block_fetcher: BlockFetcher,
    root_collector: RootCollector,
    contradiction_log: LogLimiter,
    server: Server,
    compactor: Compactor,
    backup: Backup,
    scrub: Scrub,
    refill: Refill,
    /// The first file that was found damaged since the last refill.
    damaged_file: Option<String>,
    /// The last entry that a sequencer has said to be pruned, once one has been heard.
    log_pruned: Option<LogIndex>,
    history: HistoryService,
    /// The latest that any poster has reported since this archive started.
    settlement: Option<SettlementProgress>,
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
        destination: Destination,
    ) -> io::Result<Self> {
        let disk_watch = DiskWatch::new(&*disk, Some(topology));
        let mut files = Files::new(disk);
        let mut storage = Storage::open(&mut files, settings, Time::ZERO)?;
        storage.batches.votes.note_sole_voters(topology);
        Ok(Self {
            id,
            topology: topology.clone(),
            compactor: Compactor::new(&files),
            files,
            disk_watch,
            storage,
            peers: Peers::new(id, topology),
            block_fetcher: BlockFetcher::new(id, topology),
            root_collector: RootCollector::new(topology),
            contradiction_log: LogLimiter::default(),
            server: Server::default(),
            backup: Backup::new(id, &destination.store, topology.slot),
            scrub: Scrub::default(),
            refill: Refill::new(destination.store.clone()),
            damaged_file: None,
            log_pruned: None,
            history: HistoryService::new(id, destination, topology.slot),
            settlement: None,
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
            rooted: self.storage.batches.rooted(),
            backlog_bytes: self.storage.batches.backlog_bytes(),
            is_current: self.catch_up.is_current(),
            is_whole: self.is_whole(),
            in_store: self.history.historian.stored(),
            backed_up: self.backup.confirmed.position.seq,
            backup: self.backup.announced_end(),
            store_end: self.backup.store_end(),
            snapshot: self.backup.snapshot,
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
            ArchiveMessage::Lookup { id, lookup } if self.history.takes(&lookup, &self.storage) => {
                self.history.historian.ask((from, id), lookup, io.now());
            }
            ArchiveMessage::Status(status) => self.peers.hear(from, *status, io.now()),
            ArchiveMessage::GetBlocks { .. }
            | ArchiveMessage::GetDeltas { .. }
            | ArchiveMessage::GetCheckpoint { .. }
            | ArchiveMessage::Lookup { .. } => self.server.enqueue(from, message, io.now()),
            _ => {}
        }
        Ok(())
    }

    fn on_settlement(&mut self, settlement: SettlementProgress) -> Result<(), Fatal> {
        if self.settlement.as_ref().is_some_and(|known| known.revision > settlement.revision) {
            return Ok(());
        }
        let published = self.settlement.insert(settlement).published;
        let noted = self.storage.batches.publish(&mut self.files, published);
        self.tolerate(noted).map(drop)
    }

    /// Does what is due by the clock, and says when more is.
    fn run_timers(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let now = io.now();
        // The next checkpoint is written before the last is deleted.
        self.disk_watch.advance(self.storage.checkpoints.newest.state().end, io);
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
            self.broadcast(&[Role::Executor], &ArchiveMessage::Status(self.status().into()), io);
        }
        if self.heartbeat.due(now) {
            self.peers.forget_silent(now);
            let audience = [Role::Gateway, Role::Resolver, Role::Archive];
            self.broadcast(&audience, &ArchiveMessage::Status(self.status().into()), io);
        }
        // A refill may be about to use a file that would be deleted.
        if !self.refill.is_busy() {
            self.release(now, io)?;
        }
        Ok(self.heartbeat.next().min(writing_due))
    }

    /// Deletes what is no longer needed here, and tells the sequencers how much of the log they may prune.
    fn release(&mut self, now: Time, io: &mut dyn Io) -> Result<(), Fatal> {
        if self
            .storage
            .checkpoints
            .retire(Duration::from_millis(self.storage.settings.checkpoint_grace_ms), now)
        {
            self.storage.sweep(&mut self.files)?;
        }
        if !self.release_timer.due(now) {
            return Ok(());
        }
        let settlement = self.settlement.clone().unwrap_or_default();
        let needs = (&settlement, self.history.historian.stored());
        retention::prune(
            &mut self.storage,
            &mut self.files,
            needs,
            &self.backup,
            self.disk_watch.is_tight(),
            now,
        )?;
        if let Some(index) = retention::releasable(&self.storage, &settlement, &self.backup)
            && self.is_whole()
        {
            for sequencer in self.topology.of(Role::Sequencer) {
                io.send(sequencer, Message::Log(LogMessage::Release(index)));
            }
        }
        Ok(())
    }

    /// Answers some requests, and says when there may be more.
    fn serve(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let in_peers = self.peers.statuses().map(|(_, peer)| (peer.stored.seq, peer.rooted));
        let in_store = self.backup.announced_end().map(|end| (end.position.seq, end.headers));
        let mut context = server::Context {
            storage: &mut self.storage,
            files: &mut self.files,
            root_collector: &mut self.root_collector,
            historian: &mut self.history.historian,
            anchorable: self.backup.confirmed.headers,
            elsewhere: in_peers.fold(in_store.unwrap_or_default(), |a, b| (a.0.max(b.0), a.1.max(b.1))),
            is_refilling: self.refill.is_busy(),
            damaged: None,
        };
        let due = self.server.advance(&mut context, io)?;
        let outcome = context.damaged.map_or(Ok(()), |file| Err(ReadError::Damaged(file)));
        self.tolerate(outcome).map(|_| due)
    }

    /// Works towards the backup's holding all that this archive does, and says when to look again.
    fn back_up(&mut self, now: Time) -> Result<Time, Fatal> {
        let reviewed = self.backup.review(&self.storage, &mut self.files, &self.peers, now);
        self.tolerate(reviewed)?;
        self.backup.advance(&self.storage, &self.files, &self.peers, now)
    }

    /// Works towards storing history and answering from it, and says when to look again.
    fn keep_history(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let fed = self.history.feed(&self.storage, &mut self.files, io.now());
        let feed_due = self.tolerate(fed)?.unwrap_or(Time::MAX);
        Ok(feed_due.min(self.history.advance(self.backup.confirmed.position.seq, &self.storage, io)?))
    }

    /// Works towards the next checkpoint, and says when to look again.
    fn compact(&mut self, now: Time) -> Result<Time, Fatal> {
        let made = self.compactor.advance(&mut self.storage, &mut self.files, now);
        if let Some(manifest) = self.tolerate(made)?.flatten() {
            let (seq, bytes) = (manifest.position.seq.0, manifest.state().end);
            tracing::info!(seq, bytes, "made a checkpoint");
            self.storage.checkpoints.replace(manifest, now);
            self.checkpoint_count += 1;
        }
        Ok(self.compactor.task.due(now))
    }
}

impl Node for Archive {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        match message {
            // An archive that starts after the level was raised may never be sent the block that raised it.
            Message::Results(ResultMessage::Progress(progress)) => {
                Ok(progress.feature_level.ensure_supported()?)
            }
            Message::Log(LogMessage::AskWitness) => {
                let (held, store_end) = (self.storage.position(), self.backup.store_end());
                io.send(from, LogMessage::Witness { held, store_end }.into());
                Ok(())
            }
            Message::Archive(message) => self.handle_message(from, message, io),
            Message::Settlement(settlement) => self.on_settlement(settlement),
            Message::Log(LogMessage::Status(SequencerStatus { head, pruned, .. })) => {
                self.log_pruned = self.log_pruned.max(Some(pruned));
                // A log that ends before the backup does is not the whole of it.
                let store_end = self.backup.store_end().unwrap_or_default().index;
                head.into_iter().for_each(|head| self.catch_up.hear(head.max(store_end), io.now()));
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let now = io.now();
        let mending_due = self.mend(now)?;
        self.storage.batches.finish_rooted(&mut self.files, now)?;
        self.root_collector.advance(self.storage.batches.unrooted(), &self.peers, io);
        let due = [
            mending_due,
            self.serve(io)?,
            self.block_fetcher.advance(self.storage.position().index, &self.peers, io),
            self.run_timers(io)?,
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

    fn check_invariants(&self) {
        self.storage.check_invariants();
        let (confirmed, snapshot) = (self.backup.confirmed, self.backup.snapshot);
        assert!(
            confirmed.headers <= confirmed.position.batch,
            "no header is in the backup before its transactions"
        );
        assert!(self.backup.previous_snapshot <= snapshot.index);
        self.history.historian.check_invariants();
    }

    fn report(&self) -> Report {
        let (status, checkpoint) = (self.status(), &self.storage.checkpoints.newest);
        let (is_current, batches) = (self.catch_up.is_current(), &self.storage.batches);
        let history_bytes: u64 = self.storage.segments().map(|segment| segment.history().end).sum();
        let damaged_file = self.damaged_file.as_deref().unwrap_or_default();
        self.backup
            .report(self.history.historian.report(self.disk_watch.report(Report::healthy())))
            .not_ready_if(self.refill.is_busy(), "it is refilling from the store")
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
            .not_ready_if(!is_current && self.catch_up.is_behind(), "it is catching up with the log")
            .not_ready_if(
                !is_current,
                "it hears no leader of the sequencers, so it cannot tell what it lacks",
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
            .counter("damaged_files_total", "Files found damaged.", self.damage_count)
            .counter(
                "refills_total",
                "Times that this archive was refilled from the store.",
                self.refill_count,
            )
    }
}
