//! When new blocks go to the [spool](crate::spool), and when they leave it.

use keelhaul_protocol::{
    Fatal, Io, Message, Role, Time,
    archive::{ArchiveMessage, Block},
    log::LogIndex,
};

use super::{Archive, mending::STRANDED_TIMEOUT, packed_bytes};
use crate::{block_writer::POLL_PERIOD, reader};

impl Archive {
    /// The entry after which blocks go to the spool, unless they are stored.
    pub(super) fn spooled(&self) -> Option<LogIndex> {
        let stored = self.storage.position().index;
        let is_wanted = self.opening.is_busy() || self.do_all_await_refills() || self.spool.continues(stored);
        Some(self.spool.end()).filter(|&end| end > stored && is_wanted && !self.disk_watch.is_low())
    }

    /// The entry after which it wants blocks.
    pub(super) fn fetched(&self) -> LogIndex {
        self.spooled().unwrap_or(self.storage.position().index)
    }

    /// Whether the log continues from no archive that can be heard, so that no resolver could make the blocks that one lacks.
    fn do_all_await_refills(&self) -> bool {
        let is_continued = |stored: LogIndex| self.log_pruned <= Some(stored);
        !is_continued(self.storage.position().index)
            && !self.peers.any(|peer| is_continued(peer.stored.index))
    }

    /// Stores blocks, the first of which must be the next.
    pub(super) fn store(&mut self, blocks: Vec<Block>, now: Time) -> Result<(), Fatal> {
        blocks.iter().try_for_each(Block::ensure_supported)?;
        if !blocks.is_empty() {
            self.stored_at = now;
        }
        self.storage.append(&mut self.files, blocks, now)
    }

    /// Whether a message can be taken in without the archive's own files.
    pub(super) fn is_for_spool(&self, message: &Message) -> bool {
        matches!(message, Message::Archive(ArchiveMessage::Blocks(..))) && self.spooled().is_some()
    }

    /// A turn while those files are being opened. Says when to look again.
    pub(super) fn only_spool(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        self.disk_watch.advance(0, self.topology.of(Role::Gateway), io);
        if self.heartbeat.due(io.now()) {
            let audience = self.topology.of(Role::Resolver).chain(self.topology.of(Role::Gateway));
            io.send_each(audience, ArchiveMessage::Status(self.status().into()));
        }
        Ok(self.back_up_spool(io.now())?.min(self.fetch_blocks(io)).min(io.now() + POLL_PERIOD))
    }

    /// Backs up what is spooled, and then what follows it until the backup's pieces have caught up. Says when to look again.
    pub(super) fn back_up_spool(&mut self, now: Time) -> Result<Time, Fatal> {
        let in_pieces = self.backup.uploader.store_end().unwrap_or_default().index;
        let is_stored = |after| (self.storage.writes_floor..self.storage.position().index).contains(&after);
        let blocks = match self.backup.spooled.wanted(in_pieces, !self.spool.is_empty()) {
            Some(after) if is_stored(after) && !self.opening.is_busy() && self.damaged_file.is_none() => {
                let read = reader::blocks(&self.storage, &mut self.files, after);
                self.tolerate(read)?.map(|blocks| (blocks, self.floors.epochs()[0]))
            }
            Some(after) => self.spool.peek(after)?,
            None => None,
        };
        let has_gathered = blocks.is_some_and(|(blocks, epoch)| self.backup.spooled.gather(blocks, epoch));
        let due = self.backup.spooled.advance(now);
        Ok(if has_gathered { now } else { due })
    }

    /// Begins to spool if that is needed, or stores some of what is spooled. Says when to look again.
    pub(super) fn tend_spool(&mut self, now: Time) -> Result<Time, Fatal> {
        let stored = self.storage.position().index;
        // What it holds can be made again, and must not take the room of the refill for which it waits.
        if self.disk_watch.is_exhausted() || (self.disk_watch.is_low() && !self.spool.continues(stored)) {
            self.spool.clear()?;
            return Ok(Time::MAX);
        }
        if self.do_all_await_refills() && now >= self.block_fetcher.delivered_at + STRANDED_TIMEOUT {
            self.spool.skip_to_offer(stored, now);
        }
        if !self.spool.continues(stored) || self.storage.annex_key().is_err() {
            return Ok(Time::MAX);
        }
        // A later epoch may have been promised since they came.
        if let Some((blocks, epoch)) = self.spool.pop(stored)?
            && self.floors.admits_blocks(epoch)
            && self.disk_watch.admit(blocks.iter().map(packed_bytes).sum())
        {
            self.store(blocks, now)?;
        }
        Ok(now)
    }
}
