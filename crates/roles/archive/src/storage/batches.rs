//! Batch headers: drafted from the blocks, and finished with the executors' roots.
//!
//! A seal leaves a *draft*, which lacks only the state root. Drafts are finished in order, since each
//! header names the one before. The root comes from the executors' votes, from a peer's finished header,
//! or after a restart from the file of headers, in which each batch has a slot of the same size.

use std::{
    collections::{BTreeSet, VecDeque},
    io::{self, BufWriter, Write},
};

use keelhaul_clearing::Seq;
use keelhaul_protocol::{
    Hash, NodeId, Site, Time, Topology,
    archive::{ArchiveFile, ShardRoots},
    chain::ChainHash,
    chain::another_history,
    log::Command,
    settlement::{BatchNumber, Header},
};
use serde::{Deserialize, Serialize};

use super::{
    root_votes::{Doubt, RootVotes, SECOND_VOTE_TIMEOUT},
    segment::HistoryRecord,
};
use crate::{
    files::Files,
    records::{self, Extent, ReadError},
};

/// Room for five hashes, four numbers, and a record's framing and tag.
const SLOT_BYTES: u64 = 216;
/// The most headers in one answer.
pub(crate) const HEADERS_MAX: u32 = 2048;
/// The file that holds the newest contested batch, if there ever was one.
const CONTESTED: &str = "contested";
/// The file that holds the last transaction that is known to be published.
const PUBLISHED: &str = "published";
const HASHING: &str = "hashing cannot fail";

/// A batch's slot in the file of headers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Batch {
    /// Its header.
    pub header: Header,
    /// The size of its transactions and its annex, and of all before them.
    pub total_bytes: u64,
}

/// A batch that is sealed, and lacks its parent and its roots, which are zeros.
struct Draft {
    batch: Batch,
    /// The hash of the log up to its seal.
    log_hash: ChainHash,
    sealed_at: Time,
}

impl Batch {
    /// Gives a draft its root, and links it to the batch before.
    #[must_use]
    pub fn finished(mut self, before: Option<&Self>, root: Hash) -> Self {
        self.header.root = root;
        self.header.parent = before.map(|before| before.header.hash()).unwrap_or_default();
        self.header.previous_root =
            before.map_or_else(keelhaul_state::genesis_root, |before| before.header.root);
        self
    }
}

/// The transactions since the last seal.
pub struct OpenBatch {
    /// The hashes of the transactions and of their outcomes. BLAKE3 is several times faster on long pieces.
    digests: [BufWriter<blake3::Hasher>; 2],
    before: (BatchNumber, Seq),
    total_bytes: u64,
}

impl OpenBatch {
    /// An empty one, after a batch or at the start of the log.
    pub fn after(batch: Option<&Batch>) -> Self {
        let (before, total_bytes) =
            batch.map(|it| ((it.header.number, it.header.last), it.total_bytes)).unwrap_or_default();
        Self {
            digests: [(); 2].map(|()| BufWriter::with_capacity(64 << 10, blake3::Hasher::new())),
            before,
            total_bytes,
        }
    }

    /// Adds an entry's transactions.
    pub fn add(&mut self, entry: &HistoryRecord) {
        for transactions in entry.sequenced_transactions() {
            self.digests[0].write_all(transactions.bytes()).expect(HASHING);
            self.total_bytes += transactions.bytes().len() as u64;
        }
        self.digests[1].write_all(entry.outcomes.bytes()).expect(HASHING);
    }

    /// Ends it with a transaction, gives its draft, and begins the next.
    pub fn seal(&mut self, last: Seq, annex: &[u8]) -> Batch {
        self.total_bytes += annex.len() as u64;
        let [transactions_hash, results_hash] = self.digests.each_mut().map(|digest| {
            digest.flush().expect(HASHING);
            std::mem::take(digest.get_mut()).finalize().into()
        });
        let (number, first) = (BatchNumber(self.before.0.0 + 1), Seq(self.before.1.0 + 1));
        let (parent, previous_root, root) = Default::default();
        self.before = (number, last);
        let header =
            Header { number, first, last, parent, previous_root, root, transactions_hash, results_hash };
        Batch { header, total_bytes: self.total_bytes }
    }
}

pub(crate) struct Batches {
    last: Option<Batch>,
    /// There is one for each seal that the executors are behind.
    drafts: VecDeque<Draft>,
    pub votes: RootVotes,
    /// The contested batch that is on the disk.
    saved_contested: BatchNumber,
    /// When the votes are next worth counting.
    count_at: Time,
    open: OpenBatch,
    /// How many bytes of transactions are known to be on the base ledger.
    pub published_bytes: u64,
    /// The last of them, which this archive may be yet to reach, and the same as it is on the disk.
    published: Seq,
    saved_published: Seq,
}

impl Batches {
    /// Starts just after a batch, or at the start of the log.
    pub fn new(last: Option<Batch>, published_bytes: u64) -> Self {
        Self {
            last,
            drafts: VecDeque::new(),
            votes: RootVotes::default(),
            saved_contested: BatchNumber(0),
            count_at: Time::ZERO,
            open: OpenBatch::after(last.as_ref()),
            published_bytes,
            published: Seq(0),
            saved_published: Seq(0),
        }
    }

    /// The last batch whose header is finished.
    pub fn rooted(&self) -> BatchNumber {
        self.last.map_or(BatchNumber(0), |batch| batch.header.number)
    }

    /// Its last transaction.
    pub fn rooted_seq(&self) -> Seq {
        self.last.map_or(Seq(0), |batch| batch.header.last)
    }

    /// The oldest batch that is sealed but has no root.
    pub fn unrooted(&self) -> Option<BatchNumber> {
        self.drafts.front().map(|draft| draft.batch.header.number)
    }

    pub fn backlog_bytes(&self) -> u64 {
        self.open.total_bytes.saturating_sub(self.published_bytes)
    }

    /// Takes in the next entry of the log.
    pub fn take(&mut self, entry: &HistoryRecord, sealed: bool, now: Time) {
        if sealed && entry.command != Command::Seal {
            let parts = entry.clone().split_at_batch_ends();
            return parts.iter().for_each(|part| self.take(part, part.command == Command::Seal, now));
        }
        self.open.add(entry);
        if sealed {
            let batch = self.open.seal(entry.end.seq, &entry.annex);
            self.drafts.push_back(Draft { batch, log_hash: entry.end.hash, sealed_at: now });
            self.count_at = Time::ZERO;
        }
        if entry.end.seq <= self.published {
            self.published_bytes = self.open.total_bytes;
        }
    }

    /// Notes one shard's roots, and names an executor that gave others.
    pub fn hear(&mut self, from: NodeId, roots: ShardRoots) -> Option<NodeId> {
        self.count_at = Time::ZERO;
        self.votes.hear(from, roots, self.rooted())
    }

    /// Notes roots that this archive has hashed itself.
    pub fn hear_own(&mut self, roots: ShardRoots) {
        self.count_at = Time::ZERO;
        self.votes.hear_own(roots);
    }

    /// Notes roots that another archive has hashed, and says whether they are news.
    pub fn hear_peer(&mut self, peer: NodeId, roots: ShardRoots) -> bool {
        self.count_at = Time::ZERO;
        self.votes.hear_peer(peer, roots, self.rooted())
    }

    /// The oldest unfinished batch, if any of its parts wait for an archive's hash, and those.
    pub fn unconfirmed(&self) -> Option<&(BatchNumber, Vec<Doubt>)> {
        self.votes.unconfirmed.as_ref().filter(|&&(batch, _)| Some(batch) == self.unrooted())
    }

    /// Has no batch wait for the executors of these sites.
    pub fn note_lost_sites(&mut self, lost: BTreeSet<Site>, topology: &Topology) {
        if self.votes.note_lost_sites(lost, topology) {
            self.count_at = Time::ZERO;
        }
    }

    /// The newest contested batch, unless it is finished.
    pub fn contested(&self) -> Option<BatchNumber> {
        Some(self.votes.contested).filter(|&batch| batch > self.rooted())
    }

    /// Learns of a batch that another archive knows to be contested.
    pub fn hear_contested(&mut self, batch: Option<BatchNumber>) {
        self.votes.contested = self.votes.contested.max(batch.unwrap_or_default());
    }

    /// Finishes the drafts for whose roots enough executors have voted.
    pub fn finish_rooted(&mut self, files: &mut Files, now: Time) -> io::Result<()> {
        if self.votes.contested > self.saved_contested {
            files.save(CONTESTED, &self.votes.contested)?;
            self.saved_contested = self.votes.contested;
        }
        if now < self.count_at {
            return Ok(());
        }
        let mut finished = Vec::new();
        while let Some(draft) = self.drafts.front()
            && let Some(roots) =
                self.votes.decide(draft.batch.header.number, draft.log_hash, draft.sealed_at, now)
        {
            finished.push(self.finish(keelhaul_state::state_root(&roots.partitions, &roots.catalog)));
        }
        let timeout = self.drafts.front().map(|draft| draft.sealed_at + SECOND_VOTE_TIMEOUT);
        self.count_at = timeout.filter(|&timeout| timeout > now).unwrap_or(Time::MAX);
        save(files, &finished)
    }

    /// Finishes drafts with a peer's headers. The peer may not have known that a batch is contested, so its root for
    /// such a batch is taken only once that is anchored, and nothing can change it.
    pub fn adopt(&mut self, files: &mut Files, headers: &[Header], anchored: Seq) -> io::Result<()> {
        let mut finished = Vec::new();
        for header in headers {
            let is_beyond_dispute = header.number > self.votes.contested || header.last <= anchored;
            if self.unrooted() == Some(header.number) && is_beyond_dispute {
                finished.push(self.finish_as(header, "another archive")?);
            }
        }
        save(files, &finished)
    }

    /// Finishes the drafts whose headers were saved before a restart, and recalls what was contested and what was published.
    pub fn recover(&mut self, files: &mut Files) -> io::Result<()> {
        self.saved_contested = files.load(CONTESTED)?.unwrap_or_default();
        self.votes.contested = self.saved_contested;
        while let Some(number) = self.unrooted()
            && let Some(batch) = records::decode::<Batch>(files.intact(slots(number, 1), u64::MAX)?).next()
        {
            self.finish_as(&batch.header, "its file of headers")?;
        }
        self.saved_published = files.load(PUBLISHED)?.unwrap_or_default();
        // Damage to the headers is found while the archive runs.
        if self.saved_published > Seq(0)
            && let Err(ReadError::Fatal(error)) = self.publish(files, self.saved_published)
        {
            return Err(error);
        }
        files.sync(ArchiveFile::Headers)
    }

    fn finish_as(&mut self, header: &Header, source: &str) -> io::Result<Batch> {
        let batch = self.finish(header.root);
        if batch.header == *header {
            return Ok(batch);
        }
        let evidence = format!("its header of batch {} does not fit this archive's blocks", header.number.0);
        Err(another_history(source, evidence))
    }

    fn finish(&mut self, root: Hash) -> Batch {
        let draft = self.drafts.pop_front().expect("there is a draft to finish");
        let batch = draft.batch.finished(self.last.as_ref(), root);
        self.last = Some(batch);
        self.votes.forget_long_before(self.rooted());
        self.count_at = Time::ZERO;
        batch
    }

    /// Up to `limit` finished batches.
    pub fn read(&self, files: &mut Files, from: BatchNumber, limit: u32) -> Result<Vec<Batch>, ReadError> {
        let from = from.max(BatchNumber(1));
        match (self.rooted().0 + 1).saturating_sub(from.0).min(limit.min(HEADERS_MAX).into()) {
            0 => Ok(Vec::new()),
            count => Ok(files.read(slots(from, count), u64::MAX)?.collect()),
        }
    }

    /// The finished batch that holds a transaction.
    pub fn containing(&self, files: &mut Files, seq: Seq) -> Result<Option<Batch>, ReadError> {
        let mut candidates = 1..self.rooted().0 + 1;
        while !candidates.is_empty() {
            let middle = candidates.start.midpoint(candidates.end - 1);
            let batch: Batch = files.read_one(slots(BatchNumber(middle), 1))?;
            if seq < batch.header.first {
                candidates.end = middle;
            } else if seq > batch.header.last {
                candidates.start = middle + 1;
            } else {
                return Ok(Some(batch));
            }
        }
        Ok(None)
    }

    /// Learns the last transaction that is on the base ledger.
    pub fn publish(&mut self, files: &mut Files, published: Seq) -> Result<(), ReadError> {
        let newest = self.drafts.iter().rev().map(|draft| &draft.batch).chain(&self.last);
        let batch = match newest.copied().find(|batch| batch.header.last <= published) {
            Some(batch) => Some(batch),
            None => self.containing(files, published)?,
        };
        (self.published, self.published_bytes) = (published, batch.map_or(0, |batch| batch.total_bytes));
        if published > self.open.before.1 {
            self.published_bytes = self.open.total_bytes;
        }
        Ok(())
    }

    /// Keeps the backlog known through a restart while the base ledger is away.
    pub fn save_published(&mut self, files: &mut Files) -> io::Result<()> {
        if std::mem::replace(&mut self.saved_published, self.published) != self.published {
            files.save(PUBLISHED, &self.published)?;
        }
        Ok(())
    }
}

/// The file of headers, as far as a batch.
pub(crate) fn headers_through(last: BatchNumber) -> Extent {
    slots(BatchNumber(1), last.0)
}

/// The slots of the batches after one, as far as another.
pub(crate) fn headers_between(after: BatchNumber, last: BatchNumber) -> Extent {
    slots(BatchNumber(after.0 + 1), last.0 - after.0)
}

/// How many slots lie within so many bytes of the file.
pub(crate) fn header_count(size_bytes: u64) -> u64 {
    size_bytes / SLOT_BYTES
}

fn slots(first: BatchNumber, count: u64) -> Extent {
    let offset = (first.0 - 1) * SLOT_BYTES;
    Extent { file: ArchiveFile::Headers, offset, end: offset + count * SLOT_BYTES }
}

/// Stores consecutive batches durably. A lost header can be made again, but perhaps only by executors that
/// go back to a checkpoint.
pub(crate) fn save(files: &mut Files, batches: &[Batch]) -> io::Result<()> {
    let Some(first) = batches.first() else { return Ok(()) };
    let (offset, mut bytes) = (slots(first.header.number, 1).offset, Vec::new());
    for (batch, count) in batches.iter().zip(1..) {
        records::append_with(&mut bytes, ArchiveFile::Headers, offset, |bytes| {
            records::encode(bytes, batch);
            bytes.resize(count * SLOT_BYTES as usize, 0);
        });
    }
    files.write(ArchiveFile::Headers, offset, &bytes)?;
    files.sync(ArchiveFile::Headers)
}
