//! Finding damaged files, and repairing them from peers.
//!
//! Damage is found by any read, and by the *scrub*, which slowly reads everything, over and over. Each
//! damaged file gets a [`FileRepair`]. When what is needed is gone from the peers too, a [`Transfer`] brings a
//! later checkpoint of theirs. What no peer sends at all is looked for in the backup, and what is not there either is made
//! again, after a [`fallback`].

pub(crate) mod fallback;
pub(crate) mod file_repair;
mod transfer;

use std::{collections::VecDeque, io, time::Duration};

use keelhaul_protocol::{
    Io, NodeId, Time,
    archive::{ArchiveFile, ArchiveMessage},
    log::LogIndex,
};

use self::{
    file_repair::{FileRepair, STEP_BYTES, Source},
    transfer::Transfer,
};
use crate::{
    files::Files,
    peers::send,
    records::{self, Extent, ReadError},
    retention,
    storage::{FLOOR, Storage, checkpoint::Manifest},
};

/// After this many stalled transfers the history may be lost, and the archive goes on without waiting for it.
const STALLS_MAX: usize = 3;
/// Repairs are stuck after this many requests in a row go unanswered, which leaves time to try the backup first.
const UNANSWERED_REQUESTS_MAX: usize = 20;
/// With [`STEP_BYTES`], this reads 10 MiB a second.
const SCRUB_PERIOD: Duration = Duration::from_millis(100);
/// The rest between two scrubs, which keeps a small archive quiet.
const SCRUB_PAUSE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Repair {
    /// At most one for each file. The first is being worked on.
    file_repairs: VecDeque<FileRepair>,
    /// The copying of a peer's checkpoint, which takes priority over all repairs.
    transfer: Option<Transfer>,
    /// How many transfers were given up.
    stalls: usize,
    /// Requests in a row that went unanswered, whichever of the `file_repairs` they were for.
    unanswered_count: usize,
    /// A manifest is welcome if it is later than this entry.
    wanted_beyond: Option<LogIndex>,
    /// The beginning of a manifest that is too long for one message: whose it is, of which entry, and its bytes.
    partial_manifest: Option<(NodeId, LogIndex, Vec<u8>)>,
    unscrubbed: VecDeque<Extent>,
    scrub_due: Time,
    pub damage_count: u64,
    pub fetched_bytes: u64,
}

impl Repair {
    /// Starts afresh, with the files that are plainly too short.
    pub fn find_short_files(&mut self, storage: &Storage, files: &mut Files) -> io::Result<()> {
        *self =
            Self { damage_count: self.damage_count, fetched_bytes: self.fetched_bytes, ..Self::default() };
        for extent in storage.inventory() {
            if files.length(extent.file)? < extent.end {
                self.file_repairs.push_back(FileRepair::new(extent, self.file_repairs.len()));
            }
        }
        Ok(())
    }

    /// Whether a file is known to be incomplete or damaged.
    pub fn lacks(&self, file: ArchiveFile) -> bool {
        self.file_repairs.iter().any(|file_repair| file_repair.rest.file == file)
    }

    /// Whether a file is being repaired from the backup.
    pub fn follows_backup(&self, file: ArchiveFile) -> bool {
        self.file_repairs
            .iter()
            .any(|file_repair| file_repair.rest.file == file && file_repair.follows_backup)
    }

    pub fn files_lacking(&self) -> usize {
        self.file_repairs.len()
    }

    /// What remains of each file for which more than so many requests in a row went unanswered. Once the backup
    /// has had to step in, the peers are not waited for again until the damaged stretch ends or one of them answers.
    pub fn unanswered(&self, request_count: usize) -> impl Iterator<Item = Extent> {
        let unanswered = self
            .file_repairs
            .iter()
            .filter(move |file_repair| file_repair.follows_backup || file_repair.failures > request_count);
        unanswered.map(|file_repair| file_repair.rest)
    }

    /// Whether the repairs have long made no headway at all. That takes no longer for many files than for one.
    pub fn is_stuck(&self) -> bool {
        self.unanswered_count > UNANSWERED_REQUESTS_MAX
    }

    pub fn is_transferring(&self) -> bool {
        self.transfer.is_some()
    }

    /// Whether a transfer of the state alone has stalled too, so that the peers may have no intact checkpoint.
    pub fn doubts_peers(&self) -> bool {
        self.stalls > STALLS_MAX
    }

    /// Has damage repaired. A failure of the disk itself stops the node.
    pub fn on_read_error(&mut self, storage: &Storage, error: ReadError) -> io::Result<()> {
        match error {
            ReadError::Damaged(file) => self.report_damage(storage, file),
            ReadError::Fatal(error) => return Err(error),
        }
        Ok(())
    }

    /// Has a file repaired, ahead of those that no read has needed yet.
    pub fn report_damage(&mut self, storage: &Storage, file: ArchiveFile) {
        if let Some(extent) = storage.extent(file).filter(|_| !self.lacks(file)) {
            tracing::warn!(file = records::name(file), "a file is damaged, and will be repaired from a peer");
            self.damage_count += 1;
            self.file_repairs.push_front(FileRepair::new(extent, 0));
        }
    }

    /// Asks a peer that no longer has what follows an entry for the checkpoint that covers it.
    pub fn want_checkpoint(&mut self, peer: NodeId, beyond: LogIndex, io: &mut dyn Io) {
        if self.transfer.is_none() {
            self.wanted_beyond = Some(beyond);
            let begun = self.partial_manifest.as_ref().filter(|(sender, ..)| *sender == peer);
            let offset = begun.map_or(0, |(_, _, bytes)| bytes.len() as u64);
            send(io, peer, ArchiveMessage::GetManifest { beyond, offset });
        }
    }

    /// Takes in a piece of a peer's manifest. It gives the whole after the last, and otherwise asks for the next.
    pub fn receive_manifest_piece(
        &mut self,
        (peer, index): (NodeId, LogIndex),
        (offset, piece): (u64, &[u8]),
        last: bool,
        io: &mut dyn Io,
    ) -> Option<Vec<u8>> {
        let beyond = self.wanted_beyond?;
        let mut bytes = match self.partial_manifest.take() {
            _ if offset == 0 => Vec::new(),
            Some((sender, of, bytes)) if (sender, of, bytes.len() as u64) == (peer, index, offset) => bytes,
            // The piece is of another manifest, or out of turn. The next request starts over.
            _ => return None,
        };
        bytes.extend(piece);
        if last {
            return Some(bytes);
        }
        self.partial_manifest = Some((peer, index, bytes));
        self.want_checkpoint(peer, beyond, io);
        None
    }

    /// Begins a transfer, if one is wanted.
    pub fn receive_manifest(
        &mut self,
        storage: &Storage,
        files: &mut Files,
        bytes: &[u8],
        peer_turn: usize,
    ) -> io::Result<()> {
        let Ok(manifest) = postcard::from_bytes::<Manifest>(bytes) else { return Ok(()) };
        let (index, own) = (manifest.position.index, storage.checkpoints.newest.position.index);
        if self.wanted_beyond.take_if(|beyond| index > own.max(*beyond)).is_some() {
            tracing::info!(index = index.0, "fetching a peer's checkpoint");
            self.transfer = Some(Transfer::new(manifest, self.stalls < STALLS_MAX, peer_turn, files)?);
        }
        Ok(())
    }

    /// Learns that a peer has deleted a file which was asked for. If the file is lacking here, it is pruned too, or else
    /// the checkpoint that replaces it is asked for.
    pub fn receive_gone(
        &mut self,
        storage: &mut Storage,
        files: &mut Files,
        (peer, file): (NodeId, ArchiveFile),
        io: &mut dyn Io,
    ) -> io::Result<()> {
        if let Some(transfer) = self.transfer.take_if(|transfer| !transfer.survives_without(file)) {
            transfer.abandon(files)?;
        }
        match file {
            _ if !self.lacks(file) => {}
            ArchiveFile::History(index) if index < storage.checkpoints.newest.position.index => {
                retention::prune_through(storage, files, index)?;
            }
            ArchiveFile::State(index) | ArchiveFile::Writes(index) | ArchiveFile::History(index) => {
                self.want_checkpoint(peer, index, io);
            }
            ArchiveFile::Headers => {}
        }
        Ok(())
    }

    /// Writes records that a peer or the backup has sent, if a repair or the transfer waits for just those.
    pub fn receive_records(
        &mut self,
        files: &mut Files,
        file: ArchiveFile,
        offset: u64,
        bytes: &[u8],
        source: Source,
    ) -> io::Result<()> {
        let mut file_repairs = self
            .transfer
            .iter_mut()
            .flat_map(|transfer| &mut transfer.file_repairs)
            .chain(&mut self.file_repairs);
        if let Some(file_repair) = file_repairs
            .find(|file_repair| (file_repair.rest.file, file_repair.rest.offset) == (file, offset))
        {
            self.fetched_bytes += bytes.len() as u64;
            self.unanswered_count = 0;
            file_repair.patch(files, bytes, source)?;
        }
        Ok(())
    }

    /// Hands over a transfer of which everything has come.
    pub fn take_transfer(&mut self) -> Option<Transfer> {
        self.transfer.take_if(|transfer| transfer.file_repairs.is_empty())
    }

    /// Does a step of transferring, repairing or scrubbing, and says when to do the next.
    pub fn step(
        &mut self,
        storage: &Storage,
        files: &mut Files,
        peers: &[NodeId],
        io: &mut dyn Io,
    ) -> io::Result<Time> {
        if let Some(transfer) = self.transfer.take_if(|transfer| transfer.has_stalled()) {
            self.stalls += 1;
            tracing::warn!(
                stalls = self.stalls,
                "no peer sends the rest of its checkpoint: giving that one up"
            );
            transfer.abandon(files)?;
        }
        if let Some(transfer) = &mut self.transfer {
            return transfer.step(files, peers, io);
        }
        let scrub_due = self.scrub(storage, files, io.now())?;
        let Some(file_repair) = self.file_repairs.front_mut() else {
            self.unanswered_count = 0;
            return Ok(scrub_due);
        };
        if file_repair.rest.is_empty() || storage.extent(file_repair.rest.file).is_none() {
            tracing::info!(file = records::name(file_repair.rest.file), "a file needs no more repair");
            self.file_repairs.pop_front();
            return Ok(io.now());
        }
        let failures = file_repair.failures;
        let due = file_repair.step(files, peers, io)?;
        self.unanswered_count += file_repair.failures - failures;
        // A file that no peer can supply must not hold up the others.
        if file_repair.failures > failures && file_repair.failures % (peers.len() + 1) == 0 {
            self.file_repairs.rotate_left(1);
        }
        Ok(due.min(scrub_due))
    }

    fn scrub(&mut self, storage: &Storage, files: &mut Files, now: Time) -> io::Result<Time> {
        if now < self.scrub_due {
            return Ok(self.scrub_due);
        }
        if self.unscrubbed.is_empty() {
            rewrite_if_damaged(storage, files)?;
            self.unscrubbed = storage.inventory().collect();
        }
        let limit = files.read_bytes + STEP_BYTES;
        while files.read_bytes < limit
            && let Some(mut extent) = self.unscrubbed.pop_front()
        {
            let intact_bytes = files.intact(extent, STEP_BYTES)?.len() as u64;
            extent.offset += intact_bytes;
            match (extent.is_empty(), intact_bytes) {
                (true, _) => {}
                (false, 0) => self.report_damage(storage, extent.file),
                (false, _) => self.unscrubbed.push_front(extent),
            }
        }
        self.scrub_due = now + if self.unscrubbed.is_empty() { SCRUB_PAUSE } else { SCRUB_PERIOD };
        Ok(self.scrub_due)
    }
}

/// Checks the two files that differ between archives. Both are in memory as well.
fn rewrite_if_damaged(storage: &Storage, files: &mut Files) -> io::Result<()> {
    let (manifest, floor) = (&storage.checkpoints.newest, storage.floor().index);
    if manifest.position.index > LogIndex(0) && files.load::<Manifest>(&manifest.name())?.is_none() {
        files.save(&manifest.name(), manifest)?;
    }
    if floor > files.load(FLOOR)?.unwrap_or_default() {
        files.save(FLOOR, &floor)?;
    }
    Ok(())
}
