//! Making the answer to one request.

use keelhaul_clearing::{Seq, Shard};
use keelhaul_history::{Feeds, Historian};
use keelhaul_protocol::{
    Io, NodeId, Role, Time,
    archive::{ArchiveMessage, Lookup, LookupResult},
    checkpoint::{CheckpointId, Page},
    epochs::Epoch,
    log::{LogIndex, Reference},
    results::Precedent,
    settlement::BatchNumber,
};

use super::{
    deltas::{DeltaCutter, Order, Range, are_enough},
    request_queue::PendingRequest,
};
use crate::{
    files::Files,
    reader,
    records::ReadError,
    root_collector::RootCollector,
    storage::{Storage, batches::Batch, pages::Measure},
};

/// How much is read for requests before other work has its turn.
pub(super) const SLICE_BYTES: u64 = 256 << 10;

/// An answer, or `None` for not yet.
type Answer<T> = Result<Option<T>, ReadError>;

/// The parts of the archive from which answers are made.
pub(crate) struct Responder<'a> {
    pub storage: &'a mut Storage,
    pub files: &'a mut Files,
    pub delta_cutter: &'a mut DeltaCutter,
    pub root_collector: &'a mut RootCollector,
    pub historian: &'a mut Historian,
    pub feeds: &'a mut Feeds,
    /// The latest epoch of the sequencers.
    pub epoch: Epoch,
    /// The last batch whose header a poster may be given.
    pub anchorable: BatchNumber,
    /// The last transaction and the last header that a peer or the store is known to have.
    pub seq_elsewhere: Seq,
    pub batch_elsewhere: BatchNumber,
    pub is_refilling: bool,
    pub is_current: bool,
}

impl Responder<'_> {
    pub(super) fn answer(&mut self, pending: &mut PendingRequest, io: &mut dyn Io) -> Answer<ArchiveMessage> {
        let now = io.now();
        Ok(match pending.request {
            ArchiveMessage::GetBlocks { after } if after >= self.storage.position().index => None,
            ArchiveMessage::GetBlocks { after } => {
                // Others can load a checkpoint, but an archive has only the snapshots in the store.
                let kept = match pending.from.role {
                    Role::Archive => after >= self.storage.writes_floor,
                    _ => self.storage.admit_follower(after, now),
                };
                let blocks = if kept { reader::blocks(self.storage, self.files, after)? } else { Vec::new() };
                Some(ArchiveMessage::Blocks(blocks.into_iter().map(Into::into).collect(), self.epoch))
            }
            ArchiveMessage::GetDeltas { shard, after } => {
                if !self.gather_ranges(shard, after, &mut pending.ranges, now)? {
                    return Ok(None);
                }
                let ranges = std::mem::take(&mut pending.ranges);
                pending.is_passed_on = true;
                self.delta_cutter.take(Order { executor: pending.from, shard, after, ranges })
            }
            ArchiveMessage::GetCheckpoint(shard) => self.page(pending.from, shard, None, now)?,
            ArchiveMessage::GetPage { shard, checkpoint, number } => {
                self.page(pending.from, shard, Some((checkpoint, number)), now)?
            }
            ArchiveMessage::Lookup { id, lookup: Lookup::Feed(ref query) } => {
                let is_ready = self.has_reached(query.from, query.min_seq, pending.is_half_over(now));
                // Once it is pruned, the gateway's next try goes to the historian.
                if is_ready && query.from > self.storage.floor().seq {
                    let bundles = reader::feed_bundles(self.storage, self.files, query.from)?;
                    self.feeds.ask((pending.from, id), query.clone(), bundles);
                    pending.is_passed_on = true;
                }
                None
            }
            ArchiveMessage::Lookup { id, ref lookup } => {
                self.look_up(lookup, pending, io)?.map(|result| ArchiveMessage::LookupResult { id, result })
            }
            _ => None,
        })
    }

    /// Adds to the ranges for a message of deltas, and says whether that is ready to be made.
    fn gather_ranges(
        &mut self,
        shard: Shard,
        after: LogIndex,
        ranges: &mut Vec<Range>,
        now: Time,
    ) -> Result<bool, ReadError> {
        let began = self.files.read_bytes;
        while !are_enough(ranges, shard) {
            let reached = ranges.last().map_or(after, |last| last.end().index);
            if !self.storage.admit_follower(reached, now) {
                break;
            }
            if self.files.read_bytes >= began + SLICE_BYTES {
                return Ok(false);
            }
            let Some(next) = Range::after(self.storage, self.files, reached)? else {
                return Ok(!ranges.is_empty());
            };
            ranges.push(next);
        }
        Ok(true)
    }

    /// The page that was asked for, or else the first of the newest checkpoint.
    fn page(
        &mut self,
        reader: NodeId,
        shard: Shard,
        asked: Option<(CheckpointId, u32)>,
        now: Time,
    ) -> Answer<ArchiveMessage> {
        let checkpoints = &mut self.storage.checkpoints;
        let measure = if reader.role == Role::Gateway { Measure::AsWrites } else { Measure::AsStored };
        let page = if let Some((id, number)) = asked
            && let Some(pages) =
                checkpoints.pin(id.index, shard, measure, now).filter(|it| it.checkpoint == id)
        {
            Some(pages.read(number, self.files)?)
        } else {
            let pages = checkpoints.pin(checkpoints.newest.position.index, shard, measure, now);
            let first = pages.filter(|_| !self.is_refilling).map(|pages| pages.read(0, self.files));
            first.transpose()?.map(|first| Page { in_place_of: asked.map(|(id, _)| id), ..first })
        };
        Ok(page.map(|page| ArchiveMessage::Page(shard, Box::new(page))))
    }

    /// While a peer or the store is known to have more, "there is none" is not said.
    fn look_up(
        &mut self,
        lookup: &Lookup,
        pending: &PendingRequest,
        io: &mut dyn Io,
    ) -> Answer<LookupResult> {
        let (batches, files) = (&self.storage.batches, &mut *self.files);
        let is_signer = pending.from == NodeId::SIGNER;
        Ok(match *lookup {
            Lookup::Annexes { from, .. } => {
                let is_kept = self.storage.floor().batch < from && from <= self.storage.position().batch;
                let read = || reader::annexes(self.storage, files, from).map(LookupResult::Annexes);
                is_kept.then(read).transpose()?
            }
            Lookup::Headers { from, .. } if from > batches.rooted() && self.batch_elsewhere >= from => None,
            Lookup::Headers { from, limit } => {
                let last = if matches!(pending.from.role, Role::Poster | Role::Mirror) {
                    self.anchorable
                } else {
                    batches.rooted()
                };
                let count = last.0.saturating_sub(from.0.saturating_sub(1)).min(limit.into());
                let mut found = batches.read(files, from, count as u32)?;
                if is_signer {
                    // If all that fit end within a request, to wait would stop settlement for good.
                    let whole = self.count_whole(&found)?;
                    if whole > 0 || found.len() < limit as usize {
                        found.truncate(whole);
                    }
                }
                Some(LookupResult::Headers(found.iter().map(|batch| batch.header).collect()))
            }
            Lookup::HeaderOf(seq)
                if seq > batches.rooted_seq() && self.batch_elsewhere > batches.rooted() =>
            {
                None
            }
            // A poster takes that for a loss of history. So the log must have ended before it, and not only these files.
            Lookup::HeaderOf(seq)
                if seq > batches.rooted_seq()
                    && pending.from.role == Role::Poster
                    && (!self.is_current || seq <= self.storage.position().seq.max(self.seq_elsewhere)) =>
            {
                None
            }
            Lookup::HeaderOf(seq) => {
                Some(LookupResult::HeaderOf(batches.containing(files, seq)?.map(|batch| batch.header)))
            }
            Lookup::Roots(batch) => self.roots(batch, io)?,
            Lookup::Reference { ref reference, min_seq } => self.reference(reference, min_seq)?,
            // The historian cannot reach its index just now, so nothing can be passed over.
            Lookup::Skip { from, .. } => Some(LookupResult::Skip(from)),
            Lookup::Entries { from, limit, min_seq, repeater } => {
                let found = self.entries(from.max(Seq(1)), limit, min_seq, pending.is_half_over(io.now()))?;
                found.map(|found| if repeater.is_some() { found.cut(from, limit) } else { found })
            }
            Lookup::Transactions { from, limit } => {
                self.entries(from.max(Seq(1)), limit, from, false)?.map(LookupResult::into_transactions)
            }
            Lookup::Moves { after, through } => {
                self.storage.moves.page(after, through).map(|(moves, end)| LookupResult::Moves(moves, end))
            }
            Lookup::Statement(_)
            | Lookup::Recall { .. }
            | Lookup::Moment { .. }
            | Lookup::ByReference(_)
            | Lookup::Steps(_)
            | Lookup::Feed(_) => None,
        })
    }

    /// How many of these batches can be anchored without cutting a request, as a `set_date` does. A recovery may have to
    /// end the history where the base ledger does.
    fn count_whole(&mut self, mut batches: &[Batch]) -> Result<usize, ReadError> {
        while let Some(last) = batches.last() {
            let end = self.storage.entry_end_by(last.header.last, self.files)?;
            if end == last.header.last {
                break;
            }
            batches = &batches[..batches.partition_point(|batch| batch.header.last <= end)];
        }
        Ok(batches.len())
    }

    /// Whoever follows the log asks for what is yet to come, and hears that there is none once it `has_waited`.
    fn has_reached(&self, from: Seq, min_seq: Seq, has_waited: bool) -> bool {
        let (stored, may_come) = (self.storage.position().seq, !has_waited || self.seq_elsewhere >= from);
        stored >= min_seq && (stored >= from || !may_come)
    }

    fn entries(&mut self, from: Seq, limit: u32, min_seq: Seq, has_waited: bool) -> Answer<LookupResult> {
        if from <= self.storage.floor().seq {
            return Ok(self.historian.lacks(from).then(|| self.pruned()));
        }
        if !self.has_reached(from, min_seq, has_waited) {
            return Ok(None);
        }
        Ok(Some(LookupResult::Entries(reader::bundles(self.storage, self.files, from, limit)?)))
    }

    /// Finds a reference without the store if it can. `Pruned` passes the question on to the historian.
    fn reference(&mut self, reference: &Reference, min_seq: Seq) -> Answer<LookupResult> {
        if self.storage.position().seq < min_seq {
            return Ok(None);
        }
        let found = match (self.storage.registry.precedent(reference), reference.stream()) {
            (None, _) | (_, Some((_, 0))) => return Ok(Some(LookupResult::Reference(None))),
            (Some(Precedent::Id { first }), _) => Some(first),
            (_, Some((stream, number))) => reader::find_number(self.storage, self.files, stream, number)?,
            (_, None) => None,
        };
        Ok(Some(found.map_or_else(|| self.pruned(), |seq| LookupResult::Reference(Some(seq)))))
    }

    fn pruned(&self) -> LookupResult {
        LookupResult::Pruned(Seq(self.storage.floor().seq.0 + 1))
    }

    fn roots(&mut self, batch: BatchNumber, io: &mut dyn Io) -> Answer<LookupResult> {
        let rooted = self.storage.batches.rooted();
        let roots = self.storage.batches.votes.recall(batch).filter(|_| batch <= rooted);
        // Roots are not stored, but executors that still stand at this batch will send them again.
        if roots.is_none() && batch == rooted {
            self.root_collector.ask_executors(batch, io);
        }
        let Some(roots) = roots else { return Ok(None) };
        let finished = self.storage.batches.read(self.files, batch, 1)?.pop();
        Ok(finished.map(|it| LookupResult::Roots(Box::new(roots), Box::new(it.header))))
    }
}
