//! Finding damage, and having it put right from peers.
//!
//! Damage is found by any read, and by the *scrub*, which slowly reads everything, over and over. Each
//! damaged file gets a [`Mend`]. When what is needed is gone from the peers too, a [`Transfer`] brings a
//! later checkpoint of theirs.

pub(crate) mod mend;
mod transfer;

use std::{collections::VecDeque, io, time::Duration};

use keelhaul_protocol::{
    Io, NodeId, Time,
    archive::{ArchiveFile, ArchiveMessage},
    log::LogIndex,
};

use self::{
    mend::{Mend, STEP_BYTES},
    transfer::Transfer,
};
use crate::{
    checkpoint::Manifest,
    send,
    store::{
        FLOOR, Store,
        files::{self, Extent, Files},
    },
};

/// After this many stalled transfers the history may be lost, and the archive goes on without waiting for it.
const STALLS_MAX: usize = 3;
/// With [`STEP_BYTES`], this reads 10 MiB a second.
const SCRUB_PERIOD: Duration = Duration::from_millis(100);
/// The rest between two scrubs, which keeps a small archive quiet.
const SCRUB_REST: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Repair {
    /// At most one for each file. The first is being worked on.
    mends: VecDeque<Mend>,
    /// It goes before all mends.
    transfer: Option<Transfer>,
    stalls: usize,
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
    pub fn survey(&mut self, store: &Store, files: &mut Files) -> io::Result<()> {
        *self =
            Self { damage_count: self.damage_count, fetched_bytes: self.fetched_bytes, ..Self::default() };
        for extent in store.inventory() {
            if files.length(extent.file)? < extent.end {
                self.mends.push_back(Mend::new(extent, self.mends.len()));
            }
        }
        Ok(())
    }

    /// Whether a file is known to be incomplete or damaged.
    pub fn lacks(&self, file: ArchiveFile) -> bool {
        self.mends.iter().any(|mend| mend.rest.file == file)
    }

    pub fn files_lacking(&self) -> usize {
        self.mends.len()
    }

    pub fn is_transferring(&self) -> bool {
        self.transfer.is_some()
    }

    /// Has a file mended, ahead of those that nobody has missed yet.
    pub fn report_damage(&mut self, store: &Store, file: ArchiveFile) {
        if let Some(extent) = store.extent(file).filter(|_| !self.lacks(file)) {
            tracing::warn!(file = files::name(file), "a file is damaged, and will be mended from a peer");
            self.damage_count += 1;
            self.mends.push_front(Mend::new(extent, 0));
        }
    }

    /// Asks a peer that no longer has what follows an entry for the checkpoint that covers it.
    pub fn want_checkpoint(&mut self, peer: NodeId, beyond: LogIndex, io: &mut dyn Io) {
        if self.transfer.is_none() {
            self.wanted_beyond = Some(beyond);
            let begun = self.partial_manifest.as_ref().filter(|(sender, ..)| *sender == peer);
            let offset = begun.map_or(0, |(_, _, bytes)| bytes.len() as u64);
            send(io, peer, ArchiveMessage::WantManifest { beyond, offset });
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
        store: &Store,
        files: &mut Files,
        bytes: &[u8],
        peer_turn: usize,
    ) -> io::Result<()> {
        let Ok(manifest) = postcard::from_bytes::<Manifest>(bytes) else { return Ok(()) };
        let (index, own) = (manifest.position.index, store.checkpoints.newest.position.index);
        if self.wanted_beyond.take_if(|beyond| index > own.max(*beyond)).is_some() {
            tracing::info!(index = index.0, "fetching a peer's checkpoint");
            self.transfer = Some(Transfer::new(manifest, self.stalls < STALLS_MAX, peer_turn, files)?);
        }
        Ok(())
    }

    /// Does as a peer did, which has let go of a file.
    pub fn receive_gone(
        &mut self,
        store: &mut Store,
        files: &mut Files,
        (peer, file): (NodeId, ArchiveFile),
        io: &mut dyn Io,
    ) -> io::Result<()> {
        if let Some(transfer) = self.transfer.take_if(|transfer| !transfer.survives_without(file)) {
            transfer.abandon(files)?;
        }
        match file {
            _ if !self.lacks(file) => {}
            ArchiveFile::History(index) if index < store.checkpoints.newest.position.index => {
                store.prune_through(files, index)?;
            }
            ArchiveFile::State(index) | ArchiveFile::Writes(index) | ArchiveFile::History(index) => {
                self.want_checkpoint(peer, index, io);
            }
            ArchiveFile::Headers => {}
        }
        Ok(())
    }

    pub fn receive_records(
        &mut self,
        files: &mut Files,
        file: ArchiveFile,
        offset: u64,
        bytes: &[u8],
    ) -> io::Result<()> {
        let mut mends =
            self.transfer.iter_mut().flat_map(|transfer| &mut transfer.mends).chain(&mut self.mends);
        if let Some(mend) = mends.find(|mend| (mend.rest.file, mend.rest.offset) == (file, offset)) {
            self.fetched_bytes += bytes.len() as u64;
            mend.patch(files, bytes)?;
        }
        Ok(())
    }

    /// Hands over a transfer of which everything has come.
    pub fn take_transfer(&mut self) -> Option<Transfer> {
        self.transfer.take_if(|transfer| transfer.mends.is_empty())
    }

    /// Does a step of transferring, mending or scrubbing, and says when to do the next.
    pub fn step(
        &mut self,
        store: &Store,
        files: &mut Files,
        peers: &[NodeId],
        io: &mut dyn Io,
    ) -> io::Result<Time> {
        if let Some(transfer) = self.transfer.take_if(|transfer| transfer.has_stalled()) {
            self.stalls += 1;
            transfer.abandon(files)?;
        }
        if let Some(transfer) = &mut self.transfer {
            return transfer.step(files, peers, io);
        }
        let scrub_due = self.scrub(store, files, io.now())?;
        let Some(mend) = self.mends.front_mut() else { return Ok(scrub_due) };
        if mend.rest.is_empty() || store.extent(mend.rest.file).is_none() {
            self.mends.pop_front();
            return Ok(io.now());
        }
        let failures = mend.failures;
        let due = mend.step(files, peers, io)?;
        // A file that no peer can supply must not hold up the others.
        if mend.failures > failures && mend.failures % (peers.len() + 1) == 0 {
            self.mends.rotate_left(1);
        }
        Ok(due.min(scrub_due))
    }

    fn scrub(&mut self, store: &Store, files: &mut Files, now: Time) -> io::Result<Time> {
        if now < self.scrub_due {
            return Ok(self.scrub_due);
        }
        if self.unscrubbed.is_empty() {
            rewrite_if_damaged(store, files)?;
            self.unscrubbed = store.inventory().collect();
        }
        let limit = files.read_bytes + STEP_BYTES;
        while files.read_bytes < limit
            && let Some(mut extent) = self.unscrubbed.pop_front()
        {
            let intact_bytes = files.intact(extent, STEP_BYTES)?.len() as u64;
            extent.offset += intact_bytes;
            match (extent.is_empty(), intact_bytes) {
                (true, _) => {}
                (false, 0) => self.report_damage(store, extent.file),
                (false, _) => self.unscrubbed.push_front(extent),
            }
        }
        self.scrub_due = now + if self.unscrubbed.is_empty() { SCRUB_REST } else { SCRUB_PERIOD };
        Ok(self.scrub_due)
    }
}

/// Checks the two files that differ between archives. Both are in memory as well.
fn rewrite_if_damaged(store: &Store, files: &mut Files) -> io::Result<()> {
    let (manifest, floor) = (&store.checkpoints.newest, store.floor().index);
    if manifest.position.index > LogIndex(0) && files.load::<Manifest>(&manifest.name())?.is_none() {
        files.save(&manifest.name(), manifest)?;
    }
    if floor > files.load(FLOOR)?.unwrap_or_default() {
        files.save(FLOOR, &floor)?;
    }
    Ok(())
}
