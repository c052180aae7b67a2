//! The archive: everything durable but the log.
//!
//! An archive pulls blocks from a resolver, keeps them, and makes from them whatever other nodes need in order
//! to start, to catch up or to look at the past.
//!
//! | module | does |
//! |---|---|
//! | `intake` | pulls in blocks, and the executors' roots |
//! | `store` | keeps blocks and batch headers on disk, until they may go |
//! | `checkpoint` | now and then writes out the whole state |
//! | `snapshot_uploader` | copies some checkpoints to the object store |
//! | `serve` | answers other nodes |
//! | `history_service` | has all history copied to the object store, and statements made from it |
//! | `repair` | finds damage, and copies what is lacking from the `peers`, which are the other archives |
//!
//! Archives do not vote or agree on anything. Their files are pure functions of the log, alike to the byte, so
//! one that lacks something stays silent about it and copies it from another.
//!
//! Two workers keep slow things off the archive's thread. The *scribe* writes and syncs blocks, and the
//! *compactor* makes checkpoints.

mod checkpoint;
mod history_service;
mod intake;
mod peers;
mod repair;
mod serve;
mod settings;
mod snapshot_uploader;
mod store;

use std::{io, time::Duration};

use keelhaul_disk::Disk;
pub use keelhaul_history::Destination;
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Report, Role, Time, Topology,
    archive::{ArchiveMessage, Holding, Looked},
    log::{LogIndex, LogMessage, SequencerStatus},
    settlement::SettlementProgress,
    timing::{ARCHIVE_HEARTBEAT_PERIOD_FOR_EXECUTORS, CatchUp, Periodic},
};
pub use settings::Settings;

use crate::{
    checkpoint::compactor::Compactor,
    history_service::HistoryService,
    intake::Intake,
    peers::Peers,
    repair::Repair,
    serve::{deltas::Strides, lines::Lines},
    snapshot_uploader::SnapshotUploader,
    store::{
        Store,
        files::{Fault, Files},
        history::Spans,
        scribe::POLL_PERIOD,
    },
};

/// How often the archive says what it holds.
const HOLDING_PERIOD: Duration = Duration::from_millis(100);
/// How often it prunes, and tells the sequencers what they may.
const RELEASE_PERIOD: Duration = Duration::from_secs(1);

/// The archive role.
pub struct Archive {
    id: NodeId,
    topology: Topology,
    files: Files,
    store: Store,
    peers: Peers,
    intake: Intake,
    lines: Lines,
    spans: Spans,
    strides: Strides,
    compactor: Compactor,
    snapshots: Option<SnapshotUploader>,
    repair: Repair,
    history: HistoryService,
    /// The latest that any poster has reported in this life.
    settled: Option<SettlementProgress>,
    /// Whether all that the sequencers' leader has committed is durable here.
    catch_up: CatchUp<LogIndex>,
    executors_heartbeat: Periodic,
    holding_due: Time,
    release_due: Time,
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
        let store = Store::open(&mut files, settings, Time::ZERO)?;
        let mut repair = Repair::default();
        repair.survey(&store, &mut files)?;
        Ok(Self {
            id,
            topology: topology.clone(),
            files,
            store,
            peers: Peers::new(id, topology),
            intake: Intake::new(id),
            lines: Lines::default(),
            spans: Spans::default(),
            strides: Strides::default(),
            compactor: Compactor::new(),
            snapshots: None,
            repair,
            history: HistoryService::new(id, destination, topology.slot),
            settled: None,
            catch_up: CatchUp::default(),
            executors_heartbeat: Periodic::new(ARCHIVE_HEARTBEAT_PERIOD_FOR_EXECUTORS),
            holding_due: Time::ZERO,
            release_due: Time::ZERO,
            checkpoint_count: 0,
        })
    }

    /// Has it copy some of its checkpoints to the store of the venue with this name.
    #[must_use]
    pub fn with_snapshots(mut self, store: keelhaul_store::SharedStore, venue: String) -> Self {
        self.snapshots = Some(SnapshotUploader::new(self.id, store, venue));
        self
    }

    /// How far it has come.
    pub fn holding(&self) -> Holding {
        Holding {
            stored: self.store.position(),
            durable: self.store.durable,
            rooted: self.store.batches.rooted(),
            backlog_bytes: self.store.batches.backlog_bytes(),
            is_current: self.catch_up.is_current(),
            in_store: self.history.historian.stored(),
        }
    }

    fn tell(&self, roles: &[Role], message: &ArchiveMessage, io: &mut dyn Io) {
        for &node in self.topology.nodes.iter().filter(|&&node| node != self.id && roles.contains(&node.role))
        {
            send(io, node, message.clone());
        }
    }

    /// Has damage mended. Any other fault stops the node.
    fn suffer(&mut self, fault: Fault) -> Result<(), Fatal> {
        match fault {
            Fault::Damaged(file) => self.repair.report_damage(&self.store, file),
            Fault::Fatal(error) => return Err(error),
        }
        Ok(())
    }

    fn converse(&mut self, from: NodeId, message: ArchiveMessage, io: &mut dyn Io) -> Result<(), Fatal> {
        match message {
            ArchiveMessage::Blocks(blocks) => self.receive_blocks(from, blocks, io)?,
            ArchiveMessage::Roots(roots) => self.store.batches.hear(roots),
            ArchiveMessage::Looked { looked: Looked::Headers(headers), .. } => {
                self.store.batches.adopt(&mut self.files, &headers)?;
            }
            ArchiveMessage::Looked { looked: Looked::Entries(bundles), .. } => {
                self.history.historian.feed(bundles, io.now());
            }
            ArchiveMessage::Lookup { id, lookup } if self.history.takes(&lookup, &self.store) => {
                self.history.historian.ask((from, id), lookup, io.now());
            }
            ArchiveMessage::Holding(holding) => self.peers.hear(from, holding, io.now()),
            ArchiveMessage::Manifest { index, offset, bytes, last } => {
                let Some(bytes) =
                    self.repair.receive_manifest_piece((from, index), (offset, &bytes), last, io)
                else {
                    return Ok(());
                };
                let turn = self.peers.others.iter().position(|&peer| peer == from).unwrap_or(0);
                self.repair.receive_manifest(&self.store, &mut self.files, &bytes, turn)?;
                // At once, as a transfer that is given up deletes a file that the compactor may be writing.
                if self.repair.is_transferring() {
                    self.compactor.abandon()?;
                }
            }
            ArchiveMessage::Records { file, bytes, .. } if bytes.is_empty() => {
                self.repair.receive_gone(&mut self.store, &mut self.files, (from, file), io)?
            }
            ArchiveMessage::Records { file, offset, bytes } => {
                self.repair.receive_records(&mut self.files, file, offset, &bytes)?;
            }
            ArchiveMessage::WantBlocks { .. }
            | ArchiveMessage::WantDeltas { .. }
            | ArchiveMessage::WantCheckpoint { .. }
            | ArchiveMessage::WantRecords { .. }
            | ArchiveMessage::WantManifest { .. }
            | ArchiveMessage::Lookup { .. } => self.lines.take(from, message, io.now()),
            _ => {}
        }
        Ok(())
    }

    fn hear_settled(&mut self, settled: SettlementProgress) -> Result<(), Fatal> {
        if self.settled.as_ref().is_some_and(|known| known.revision > settled.revision) {
            return Ok(());
        }
        let published = self.settled.insert(settled).published;
        self.store.batches.publish(&mut self.files, published).or_else(|fault| self.suffer(fault))
    }

    /// Does what is due by the clock, and says when more is.
    fn keep_house(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let now = io.now();
        let writing_due = self.store.write_behind(&mut self.files, now)?;
        let has_changed = self.catch_up.review(now, |&committed| self.store.durable >= committed);
        if has_changed {
            let is_current = self.catch_up.is_current();
            tracing::info!(
                is_current,
                durable = self.store.durable.0,
                "whether it keeps up with the log has changed"
            );
        }
        if self.executors_heartbeat.due(now) || has_changed {
            self.tell(&[Role::Executor], &ArchiveMessage::Holding(self.holding()), io);
        }
        if now >= self.holding_due {
            self.holding_due = now + HOLDING_PERIOD;
            self.peers.forget_silent(now);
            let audience = [Role::Gateway, Role::Resolver, Role::Archive];
            self.tell(&audience, &ArchiveMessage::Holding(self.holding()), io);
        }
        if self.store.checkpoints.retire(Duration::from_millis(self.store.settings.checkpoint_grace_ms), now)
        {
            self.store.sweep(&mut self.files)?;
        }
        if let Some(settled) = self.settled.as_ref().filter(|_| now >= self.release_due) {
            self.release_due = now + RELEASE_PERIOD;
            self.store.prune(&mut self.files, settled, self.history.historian.stored(), now)?;
            if let Some(index) = self.store.releasable(settled, |file| self.repair.lacks(file)) {
                for sequencer in self.topology.of(Role::Sequencer) {
                    io.send(sequencer, Message::Log(LogMessage::Release(index)));
                }
            }
        }
        Ok(self.holding_due.min(writing_due))
    }

    /// Works towards storing history and answering from it, and says when to look again.
    fn keep_history(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let fed = self.history.feed(&self.store, &mut self.files, &self.peers, io);
        let feed_due = fed.or_else(|fault| self.suffer(fault).map(|()| Time::MAX))?;
        Ok(feed_due.min(self.history.advance(io)?))
    }

    /// Works towards the next checkpoint, and says when to look again.
    fn compact(&mut self, now: Time) -> Result<Time, Fatal> {
        if self.repair.is_transferring() {
            return Ok(Time::MAX);
        }
        match self.compactor.tend(&mut self.store, &mut self.files) {
            Ok(None) => {}
            Ok(Some(manifest)) => {
                self.store.checkpoints.replace(manifest, now);
                self.checkpoint_count += 1;
            }
            Err(fault) => self.suffer(fault)?,
        }
        Ok(if self.compactor.is_busy() { now + POLL_PERIOD } else { Time::MAX })
    }

    fn upload_snapshots(&mut self, now: Time) -> io::Result<Time> {
        let Some(snapshots) = &mut self.snapshots else { return Ok(Time::MAX) };
        snapshots.advance(&self.store.checkpoints.newest, self.files.disk.as_ref(), now)
    }

    /// Starts over from a peer's checkpoint, once all of it is here.
    fn adopt_transfer(&mut self, now: Time) -> Result<(), Fatal> {
        if let Some(transfer) = self.repair.take_transfer() {
            transfer.complete(&mut self.files)?;
            self.store = Store::open(&mut self.files, self.store.settings, now)?;
            self.repair.survey(&self.store, &mut self.files)?;
        }
        Ok(())
    }
}

impl Node for Archive {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        match message {
            Message::Archive(message) => self.converse(from, message, io),
            Message::Settlement(settled) => self.hear_settled(settled),
            Message::Log(LogMessage::Status(SequencerStatus { head: Some(head), .. })) => {
                self.catch_up.hear(head, io.now());
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let now = io.now();
        self.adopt_transfer(now)?;
        self.store.batches.finish_rooted(&mut self.files)?;
        self.chase_roots(io);
        let serving = self.serve(io)?;
        let due = [
            self.chase_blocks(io),
            self.keep_house(io)?,
            self.repair.step(&self.store, &mut self.files, &self.peers.others, io)?,
            Some(self.strides.resting_until).filter(|&until| until > now).unwrap_or(Time::MAX),
            self.compact(now)?,
            self.keep_history(io)?,
            self.upload_snapshots(now)?,
        ];
        Ok(if serving { now } else { due.into_iter().fold(Time::MAX, Time::min) })
    }

    fn reconfigure(&mut self, topology: &Topology) {
        self.topology = topology.clone();
        self.peers = Peers::new(self.id, topology);
    }

    fn report(&self) -> Report {
        let (holding, checkpoint) = (self.holding(), &self.store.checkpoints.newest);
        let is_current = self.catch_up.is_current();
        let history_bytes: u64 = self.store.segments().map(|segment| segment.history().end).sum();
        let mut report = self.history.historian.report(Report::healthy());
        if let Some(snapshots) = &self.snapshots {
            report = snapshots.report(report);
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
            .gauge("stored_index", "The last entry of the log that is stored.", holding.stored.index.0)
            .gauge("stored_seq", "The last transaction that is stored.", holding.stored.seq.0)
            .gauge("durable_index", "The last entry of the log that is synced to disk.", holding.durable.0)
            .gauge("rooted_batch", "The last batch that has its state root.", holding.rooted.0)
            .gauge("backlog_bytes", "Size of the transactions not yet published.", holding.backlog_bytes)
            .gauge("pruned_seq", "The last transaction whose history was pruned.", self.store.floor().seq.0)
            .gauge("history_bytes", "Size of the history on disk.", history_bytes)
            .gauge(
                "checkpoint_index",
                "The entry of the log at the newest checkpoint.",
                checkpoint.position.index.0,
            )
            .gauge("checkpoint_bytes", "Size of the newest checkpoint.", checkpoint.state().end)
            .counter("checkpoints_total", "Checkpoints written.", self.checkpoint_count)
            .counter("answers_total", "Requests answered for other nodes.", self.lines.answered_count)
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

fn send(io: &mut dyn Io, to: NodeId, message: ArchiveMessage) {
    io.send(to, Message::Archive(message));
}
