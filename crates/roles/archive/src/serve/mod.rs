//! Answering other nodes: with blocks, pages of a checkpoint, an executor's `deltas`, or a look into the past.
//!
//! Requests are taken from their `lines` in turn, and worked on a bounded amount at a time. One that runs into
//! damage is dropped: the asker turns to another archive, while this one mends the file.

pub(crate) mod deltas;
pub(crate) mod lines;

use bytes::Bytes;
use keelhaul_clearing::{Seq, Shard};
use keelhaul_protocol::{
    Fatal, Io, Time,
    api::REQUEST_BYTES_MAX,
    archive::{ArchiveFile, ArchiveMessage, Delta, Looked, Lookup, Run},
    log::{LogIndex, StreamId},
    settlement::BatchNumber,
};

use self::lines::{Patrons, Waiting};
use crate::{
    Archive,
    checkpoint::Manifest,
    repair::mend,
    send,
    store::{
        files::{self, Extent, Fault},
        history::Spans,
    },
};

/// How much is read for requests before other work has its turn.
const SLICE_BYTES: u64 = 256 << 10;
/// The same in answers, for those that come from memory.
const SLICE_ANSWERS: u64 = 32;
/// A message of deltas is full at this size, or at [`DELTAS_MAX`] of them.
const DELTAS_BYTES: usize = 1 << 20;
const DELTAS_MAX: usize = 128;

/// An answer, or `None` for not yet.
type Answer<T> = Result<Option<T>, Fault>;

impl Archive {
    /// Works on each line for one slice, and says whether more can be done at once.
    pub(crate) fn serve(&mut self, io: &mut dyn Io) -> Result<bool, Fatal> {
        if self.lines.waiting_count(Patrons::Brokers) == 0 {
            self.spans = Spans::default();
        }
        Ok(self.serve_line(Patrons::Cluster, io)? | self.serve_line(Patrons::Brokers, io)?)
    }

    fn serve_line(&mut self, patrons: Patrons, io: &mut dyn Io) -> Result<bool, Fatal> {
        let (now, began, mut unfinished) = (io.now(), self.files.read_bytes, false);
        let answers_max = self.lines.answered_count + SLICE_ANSWERS;
        for _ in 0..self.lines.waiting_count(patrons) {
            if self.files.read_bytes >= began + SLICE_BYTES || self.lines.answered_count == answers_max {
                return Ok(true);
            }
            let Some(mut waiting) = self.lines.next(patrons, now) else { break };
            match self.answer(&mut waiting, io) {
                Ok(Some(answer)) => {
                    self.lines.answered_count += 1;
                    send(io, waiting.from, answer);
                }
                Ok(None) => {
                    unfinished |= waiting.is_begun();
                    self.lines.put_back(waiting, now);
                }
                Err(fault) => self.suffer(fault)?,
            }
        }
        Ok(unfinished)
    }

    fn answer(&mut self, waiting: &mut Waiting, io: &mut dyn Io) -> Answer<ArchiveMessage> {
        let now = io.now();
        Ok(match waiting.request {
            ArchiveMessage::WantBlocks { after } if after >= self.store.position().index => None,
            ArchiveMessage::WantBlocks { after } => {
                let kept = self.store.checkpoints.claim(after, now);
                let blocks = if kept { self.store.blocks(&mut self.files, after)? } else { Vec::new() };
                Some(ArchiveMessage::Blocks(blocks))
            }
            ArchiveMessage::WantDeltas { shard, after } => {
                let done = self.gather_deltas(shard, after, &mut waiting.deltas, now)?;
                done.then(|| ArchiveMessage::Deltas {
                    shard,
                    after,
                    deltas: std::mem::take(&mut waiting.deltas),
                })
            }
            ArchiveMessage::WantCheckpoint { shard, index, page } => self.page(shard, index, page, now)?,
            ArchiveMessage::Lookup { id, lookup: Lookup::Entries { from, limit, min_seq } } => self
                .entries(from.max(Seq(1)), limit, min_seq, waiting.is_half_over(now))?
                .map(|looked| ArchiveMessage::Looked { id, looked }),
            ArchiveMessage::Lookup { id, ref lookup } => self
                .look_up(lookup, &mut waiting.runs, io)?
                .map(|looked| ArchiveMessage::Looked { id, looked }),
            ArchiveMessage::WantRecords { file, offset } => {
                self.records(file, offset, now)?.map(|bytes| ArchiveMessage::Records { file, offset, bytes })
            }
            ArchiveMessage::WantManifest { beyond, offset } => {
                let manifest = &self.store.checkpoints.newest;
                (manifest.position.index > beyond).then(|| manifest_piece(manifest, offset))
            }
            _ => None,
        })
    }

    /// Adds to a message of deltas, and says whether it is ready to go.
    fn gather_deltas(
        &mut self,
        shard: Shard,
        after: LogIndex,
        deltas: &mut Vec<Delta>,
        now: Time,
    ) -> Result<bool, Fault> {
        let began = self.files.read_bytes;
        let mut size_bytes: usize = deltas.iter().map(|delta| delta.writes.bytes().len()).sum();
        while size_bytes < DELTAS_BYTES && deltas.len() < DELTAS_MAX {
            let reached = deltas.last().map_or(after, |last| last.end.index);
            if !self.store.checkpoints.claim(reached, now) {
                break;
            }
            if self.files.read_bytes >= began + SLICE_BYTES {
                return Ok(false);
            }
            let Some(delta) = self.strides.delta(&self.store, &mut self.files, shard, reached, now)? else {
                return Ok(!deltas.is_empty());
            };
            size_bytes += delta.writes.bytes().len();
            deltas.push(delta);
        }
        Ok(true)
    }

    fn page(
        &mut self,
        shard: Shard,
        index: Option<LogIndex>,
        page: u32,
        now: Time,
    ) -> Answer<ArchiveMessage> {
        let checkpoints = &mut self.store.checkpoints;
        let asked = checkpoints.all().find(|manifest| Some(manifest.position.index) == index);
        if asked.is_none() && self.repair.is_transferring() {
            return Ok(None);
        }
        let (manifest, page) = asked.map_or((&checkpoints.newest, 0), |manifest| (manifest, page));
        let page = manifest.page(&mut self.files, shard, page)?;
        checkpoints.claim(page.position.index, now);
        Ok(Some(ArchiveMessage::Checkpoint(shard, page)))
    }

    /// Records for a peer's mend, or no bytes if the file is gone for good.
    fn records(&mut self, file: ArchiveFile, offset: u64, now: Time) -> Answer<Bytes> {
        let extent = self.store.extent(file);
        let superseded = match file {
            ArchiveFile::State(index) | ArchiveFile::Writes(index) => {
                self.store.checkpoints.claim(index, now);
                index < self.store.checkpoints.newest.position.index
            }
            ArchiveFile::History(index) => index < self.store.floor().index,
            ArchiveFile::Headers => false,
        };
        let Some(extent) = extent.filter(|extent| offset < extent.end) else {
            return Ok((superseded && extent.is_none()).then(Bytes::new));
        };
        let bytes = self.files.intact(Extent { offset, ..extent }, mend::STEP_BYTES)?;
        if bytes.is_empty() { Err(Fault::Damaged(file)) } else { Ok(Some(bytes.into())) }
    }

    /// While a peer is known to have more, "there is none" is not said.
    fn look_up(&mut self, lookup: &Lookup, runs: &mut Vec<Run>, io: &mut dyn Io) -> Answer<Looked> {
        let (batches, files) = (&self.store.batches, &mut self.files);
        Ok(match *lookup {
            Lookup::History { from, limit, min_seq } => self.history(from.max(Seq(1)), limit, min_seq)?,
            Lookup::Recall { ref stream, first, count } => self.recall(stream, first, count, runs)?,
            Lookup::Headers { from, .. }
                if from > batches.rooted() && self.peers.any(|peer| peer.rooted >= from) =>
            {
                None
            }
            Lookup::Headers { from, limit } => {
                let found = batches.read(files, from, limit)?;
                Some(Looked::Headers(found.iter().map(|batch| batch.header).collect()))
            }
            Lookup::HeaderOf(seq)
                if seq > batches.rooted_seq() && self.peers.any(|peer| peer.rooted > batches.rooted()) =>
            {
                None
            }
            Lookup::HeaderOf(seq) => {
                Some(Looked::HeaderOf(batches.containing(files, seq)?.map(|batch| batch.header)))
            }
            Lookup::Roots(batch) => self.roots(batch, io),
            Lookup::Reference { ref stream, number, min_seq } => self.reference(stream, number, min_seq)?,
            Lookup::Entries { .. } | Lookup::Statement(_) => None,
        })
    }

    fn history(&mut self, from: Seq, limit: u32, min_seq: Seq) -> Answer<Looked> {
        let stored = self.store.position().seq;
        if from <= self.store.floor().seq {
            return Ok(Some(self.pruned()));
        }
        if stored < min_seq || (stored < from && self.peers.any(|peer| peer.stored.seq >= from)) {
            return Ok(None);
        }
        Ok(Some(Looked::History(self.store.history(&mut self.files, from, limit)?)))
    }

    /// Whoever follows the log asks for what is yet to come, and hears that there is none once it `has_waited`.
    fn entries(&mut self, from: Seq, limit: u32, min_seq: Seq, has_waited: bool) -> Answer<Looked> {
        let stored = self.store.position().seq;
        if from <= self.store.floor().seq {
            return Ok(self.history.historian.lacks(from).then(|| self.pruned()));
        }
        let may_come = !has_waited || self.peers.any(|peer| peer.stored.seq >= from);
        if stored < min_seq || (stored < from && may_come) {
            return Ok(None);
        }
        Ok(Some(Looked::Entries(self.store.bundles(&mut self.files, from, limit)?)))
    }

    /// Finds a reference in the archive's own files, for when the historian cannot look.
    fn reference(&mut self, stream: &StreamId, number: u64, min_seq: Seq) -> Answer<Looked> {
        if self.store.position().seq < min_seq {
            return Ok(None);
        }
        if !(1..self.store.registry.stream_next(stream)).contains(&number) {
            // The registry forgets a temporary stream, so of that only the historian can say that it has no such number.
            return Ok(stream.opened_at().is_none().then_some(Looked::Reference(None)));
        }
        let runs = self.store.recall(&mut self.files, &mut self.spans, stream, number..number + 1)?;
        Ok(runs.first().map(|run| Looked::Reference(Some(run.first))))
    }

    fn recall(&mut self, stream: &StreamId, first: u64, count: u32, runs: &mut Vec<Run>) -> Answer<Looked> {
        let end = first.saturating_add(count.into());
        if first == 0 || self.store.registry.stream_next(stream) < end {
            return Ok(None);
        }
        let next = |runs: &[Run]| first + runs.iter().map(|run| run.outcomes.len() as u64).sum::<u64>();
        if next(runs) < end {
            let found = self.store.recall(&mut self.files, &mut self.spans, stream, next(runs)..end)?;
            if found.is_empty() {
                return Ok(Some(self.pruned()));
            }
            runs.extend(found);
        }
        // A repeat cannot be larger than a request, so that much is enough to show that it conflicts.
        let size_bytes: usize = runs.iter().map(|run| run.transactions.bytes().len()).sum();
        Ok((next(runs) == end || size_bytes > REQUEST_BYTES_MAX)
            .then(|| Looked::Recall(std::mem::take(runs))))
    }

    fn pruned(&self) -> Looked {
        Looked::Pruned(Seq(self.store.floor().seq.0 + 1))
    }

    fn roots(&mut self, batch: BatchNumber, io: &mut dyn Io) -> Option<Looked> {
        let rooted = self.store.batches.rooted();
        let roots = self.store.batches.roots(batch).filter(|_| batch <= rooted);
        // Roots are not stored, but executors that still stand at this batch will send them again.
        if roots.is_none() && batch == rooted {
            self.want_roots(batch, io);
        }
        roots.map(|roots| Looked::Roots(Box::new(roots)))
    }
}

/// A manifest lists every segment of the history, so it has no bound on its size.
fn manifest_piece(manifest: &Manifest, offset: u64) -> ArchiveMessage {
    let mut whole = Vec::new();
    files::encode(&mut whole, manifest);
    let [start, end] =
        [offset, offset.saturating_add(mend::STEP_BYTES)].map(|at| whole.len().min(at as usize));
    let bytes = Bytes::copy_from_slice(&whole[start..end]);
    ArchiveMessage::Manifest { index: manifest.position.index, offset, bytes, last: end == whole.len() }
}
