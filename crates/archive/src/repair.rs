//! Finding damage, and putting it right from peers.
//!
//! There is one tool, the *mend*: walk along a file, step over each intact record, and fetch the others
//! from a peer's identical copy. So three copies that are damaged in different places all recover. A file
//! that is missing is mended from nothing, which is how an empty disk is filled. When what is needed is
//! gone from the peers too, a later checkpoint of theirs is mended from nothing, and replaces it.
//!
//! Damage is found by any read, and by the *scrub*, which slowly reads everything, over and over.

use std::{collections::VecDeque, io, time::Duration};

use keelhaul_protocol::{
    Io, NodeId, Time,
    archive::{ArchiveFile, ArchiveMessage},
    log::LogIndex,
};

use crate::{
    checkpoint::Manifest,
    files::{self, Extent, Files},
    peers, send,
    store::{FLOOR, Store},
};

/// How much of a file is checked in one step, or sent in one message.
pub(crate) const STEP_BYTES: u64 = 1 << 20;
/// How long a peer has to answer before the next is asked.
const PATIENCE: Duration = Duration::from_millis(150);
/// A copy of a checkpoint is given up after this many requests in a row go unanswered.
const COPY_ATTEMPTS_MAX: usize = 20;
/// With [`STEP_BYTES`], this reads 10 MiB a second.
const SCRUB_PERIOD: Duration = Duration::from_millis(100);
/// The rest between two scrubs, which keeps a small archive quiet.
const SCRUB_REST: Duration = Duration::from_secs(5);

struct Mend {
    /// What is not known to be intact yet.
    rest: Extent,
    /// Until when an answer is awaited.
    waiting_until: Option<Time>,
    /// Picks the peer.
    turn: usize,
    /// Requests in a row that went unanswered.
    failures: usize,
}

impl Mend {
    fn new(rest: Extent, turn: usize) -> Self {
        Self { rest, waiting_until: None, turn, failures: 0 }
    }

    /// Checks a little more, or asks for it. Says when to step again.
    fn step(&mut self, files: &mut Files, peers: &[NodeId], io: &mut dyn Io) -> io::Result<Time> {
        let now = io.now();
        match self.waiting_until {
            Some(until) if now < until => return Ok(until),
            Some(_) => (self.turn, self.failures) = (self.turn + 1, self.failures + 1),
            None => {}
        }
        let intact_bytes = files.intact(self.rest, STEP_BYTES)?.len() as u64;
        self.rest.offset += intact_bytes;
        self.waiting_until = (intact_bytes == 0 && !self.rest.is_empty()).then_some(now + PATIENCE);
        if let Some(peer) = peers::in_turn(peers, self.turn).filter(|_| self.waiting_until.is_some()) {
            send(io, peer, ArchiveMessage::WantRecords { file: self.rest.file, offset: self.rest.offset });
        }
        Ok(self.waiting_until.unwrap_or(now))
    }

    fn patch(&mut self, files: &mut Files, bytes: &[u8]) -> io::Result<()> {
        files.write(self.rest.file, self.rest.offset, bytes)?;
        files.sync(self.rest.file)?;
        self.rest.offset += bytes.len() as u64;
        (self.waiting_until, self.failures) = (None, 0);
        Ok(())
    }
}

#[derive(Default)]
pub(crate) struct Repair {
    /// At most one for each file. The first is being worked on.
    mends: VecDeque<Mend>,
    /// A peer's checkpoint on its way here. It goes before all mends.
    copy: Option<(Manifest, Mend)>,
    /// A manifest is welcome if it is later than this entry.
    wanted_beyond: Option<LogIndex>,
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

    pub fn is_copying(&self) -> bool {
        self.copy.is_some()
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
        if self.copy.is_none() {
            self.wanted_beyond = Some(beyond);
            send(io, peer, ArchiveMessage::WantManifest { beyond });
        }
    }

    /// Begins to copy a peer's checkpoint, if one is wanted.
    pub fn receive_manifest(&mut self, store: &Store, bytes: &[u8], peer_turn: usize) {
        let Ok(manifest) = postcard::from_bytes::<Manifest>(bytes) else { return };
        let index = manifest.position.index;
        let own = store.checkpoints.newest.position.index;
        if self.wanted_beyond.take_if(|beyond| index > own.max(*beyond)).is_some() {
            tracing::info!(index = index.0, "copying a peer's checkpoint");
            let mend = Mend::new(manifest.state(), peer_turn);
            self.copy = Some((manifest, mend));
        }
    }

    pub fn receive_records(
        &mut self,
        files: &mut Files,
        file: ArchiveFile,
        offset: u64,
        bytes: &[u8],
    ) -> io::Result<()> {
        let mut mends = self.copy.iter_mut().map(|(_, mend)| mend).chain(&mut self.mends);
        if let Some(mend) = mends.find(|mend| (mend.rest.file, mend.rest.offset) == (file, offset)) {
            self.fetched_bytes += bytes.len() as u64;
            mend.patch(files, bytes)?;
        }
        Ok(())
    }

    /// Ends a copy that has all its records by making it this archive's checkpoint. True if it did.
    pub fn complete_copy(&mut self, files: &mut Files) -> io::Result<bool> {
        let Some((manifest, mend)) = self.copy.take_if(|(_, mend)| mend.rest.is_empty()) else {
            return Ok(false);
        };
        files.sync(mend.rest.file)?;
        files.save(&manifest.name(), &manifest)?;
        Ok(true)
    }

    /// Does a step of copying, mending or scrubbing, and says when to do the next.
    pub fn step(
        &mut self,
        store: &Store,
        files: &mut Files,
        peers: &[NodeId],
        io: &mut dyn Io,
    ) -> io::Result<Time> {
        if let Some((_, mend)) = self.copy.take_if(|(_, mend)| mend.failures >= COPY_ATTEMPTS_MAX) {
            files.disk.remove(&files::name(mend.rest.file))?;
        }
        if let Some((_, mend)) = &mut self.copy {
            return mend.step(files, peers, io);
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
