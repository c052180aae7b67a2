//! The archive's one way to mend itself. The store is the truth, and the disk is its cache.
//!
//! Whatever is wrong, the archive *refills* its disk from the store, and starts over from the newest snapshot. From
//! there it takes in the blocks that its own files still hold, and fetches the rest like any new block.
//!
//! It gives nothing up before the refill has come, and works on meanwhile. Nor does it lose what the store lacks, since
//! the log is never pruned beyond a snapshot.

use std::{io, time::Duration};

use keelhaul_protocol::{Role, Time};

use super::Archive;
use crate::{
    backup::Refilled,
    block_writer::POLL_PERIOD,
    records::{self, ReadError},
    root_checker::RootChecker,
    scrub::Scrub,
    storage::Storage,
};

/// By then every source of blocks has been asked several times.
pub(super) const STRANDED_TIMEOUT: Duration = Duration::from_millis(600);

impl Archive {
    /// Notes damage, and lets the caller go on without what it wanted. A failure of the disk itself stops the node.
    pub(super) fn tolerate<T>(&mut self, read: Result<T, ReadError>) -> io::Result<Option<T>> {
        match read {
            Ok(value) => return Ok(Some(value)),
            Err(ReadError::Damaged(file)) if self.storage.keeps(file) => {
                self.note_damage(records::name(file))
            }
            Err(ReadError::Damaged(_)) => {}
            Err(ReadError::Fatal(error)) => return Err(error),
        }
        Ok(None)
    }

    pub(super) fn note_damage(&mut self, file: String) {
        if self.damaged_file.is_none() {
            tracing::warn!(file, "a file is damaged or missing, so the disk will be refilled from the store");
            self.damage_count += 1;
            self.damaged_file = Some(file);
        }
    }

    /// Whether it knows of nothing that is missing or damaged.
    pub(super) fn is_whole(&self) -> bool {
        self.damaged_file.is_none() && !self.storage.is_short
    }

    /// Whether another archive, which may be down, could have what a hole in the backup has kept from this one.
    pub(super) fn may_peers_be_whole(&self) -> bool {
        let lacking_count = self.peers.statuses().filter(|(_, peer)| !peer.is_whole).count();
        lacking_count + 1 < self.topology.of(Role::Archive).count()
    }

    /// Whether it has stored no block for a while, and others may have pruned those that it needs.
    fn is_stranded(&self, now: Time) -> bool {
        let stored = self.storage.position().index;
        let is_passed = self.log_pruned > Some(stored)
            || self.peers.any(|peer| peer.snapshot.index > stored)
            || self.backup.uploader.store_end().is_some_and(|end| end.index > stored);
        is_passed && now >= self.stored_at + STRANDED_TIMEOUT
    }

    /// Looks for damage, keeps a refill going if one is needed, and says when to look again.
    pub(super) fn mend(&mut self, now: Time) -> io::Result<Time> {
        if let Some(file) = self.scrub.step(&self.storage, &mut self.files, now)? {
            self.note_damage(file);
        }
        if let Some(refilled) = self.refill.poll(now)? {
            match self.objection(&refilled, now) {
                Some(reason) => tracing::warn!(reason, "the refill is of no use yet"),
                None => return self.start_over(refilled, now).map(|()| now),
            }
        }
        // Until a sequencer has been heard, it is not known how much of the log is pruned.
        let is_needed = (!self.is_whole() || self.is_stranded(now)) && self.log_pruned.is_some();
        // A refill that filled the disk would keep it from being pruned. Mere lag can wait until that is done.
        let is_cramped =
            if self.is_whole() { self.disk_watch.is_low() } else { self.disk_watch.is_exhausted() };
        if is_needed && !is_cramped && self.refill.is_due(now) {
            let beyond = self.is_whole().then_some(self.storage.position().index);
            self.refill.start(beyond, &self.storage, &mut self.files, now)?;
        }
        Ok(if self.refill.is_busy() { now + POLL_PERIOD } else { self.scrub.due })
    }

    /// Why the archive should not start over from what has come.
    fn objection(&self, Refilled { manifest, is_short }: &Refilled, now: Time) -> Option<&'static str> {
        let snapshot = manifest.position.index;
        let helps = self.damaged_file.is_some()
            || (self.is_stranded(now) && snapshot > self.storage.position().index)
            || (self.storage.is_short && (!is_short || manifest.floor().index < self.storage.floor().index));
        if self.log_pruned > Some(snapshot) {
            Some("the log does not continue from any intact snapshot")
        } else if *is_short && self.peers.any(|peer| peer.is_whole && peer.stored.index >= snapshot) {
            Some("the backup has a hole, which another archive will mend")
        } else {
            (!helps).then_some("the store has nothing that this archive lacks")
        }
    }

    fn start_over(&mut self, Refilled { manifest, is_short }: Refilled, now: Time) -> io::Result<()> {
        let (took, snapshot) = (self.refill.took(now), manifest.position.index.0);
        tracing::info!(?took, snapshot, is_short, "refilled from the store");
        self.compactor.abandon()?;
        // It may hold less than before, and must not pass for healthy on the strength of what it had.
        self.catch_up.start_over();
        self.files.block_writer.catch_up(self.files.disk.as_mut())?;
        let terms = (self.storage.settings, self.storage.annex_keys.clone());
        let mut files = self.files.share();
        let open = move || Storage::start_over(terms, &manifest, is_short, &mut files, now);
        // To take in all blocks since the snapshot may take longer than the resolvers can wait.
        if self.spooled().is_some() {
            self.opening.start(open);
        } else {
            self.go_on_from(open()?, now);
        }
        Ok(())
    }

    /// Takes the files that it has opened after a refill.
    pub(super) fn go_on_from(&mut self, storage: Storage, now: Time) {
        // The old handle may still reach a file that somebody deleted, and that has been made anew.
        (self.storage, self.files.disk) = (storage, self.files.disk.share());
        self.storage.batches.votes.note_sole_voters(&self.topology);
        self.root_checker = RootChecker::new(&self.files);
        (self.scrub, self.damaged_file) = (Scrub::default(), None);
        (self.block_fetcher.delivered_at, self.stored_at) = (now, now);
        self.refill.reset();
        self.refill_count += 1;
    }
}
