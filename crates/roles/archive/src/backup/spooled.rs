//! The backup of the [spool](crate::spool), under the keys `spool/EPOCH-FIRST-LAST`.
//!
//! A piece is a copy of an archive's files, so none is added while all archives wait for a refill. What is acknowledged
//! meanwhile is stored as bare entries instead, until the pieces have caught up. Only a recovery reads those.
//!
//! Every archive that spools stores its own, since each spool may begin elsewhere, and be lost at any time.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    io,
    time::Duration,
};

use keelhaul_clearing::{Outcome, Packed};
use keelhaul_disk::Worker;
use keelhaul_protocol::{
    Time,
    archive::{Block, Position},
    chain::Link,
    epochs::Epoch,
    history::Particulars,
    log::{Command, LogIndex},
    timing::log_limited,
};
use keelhaul_store::{SharedStore, Store};
use serde::{Deserialize, Serialize};

use super::{layout, upload::PIECE_BYTES};
use crate::block_writer::POLL_PERIOD;

const FOLDER: &str = "spool";

/// An entry of the log that was executed, and so committed. It takes the registry to make a record of it.
#[derive(Clone, Serialize, Deserialize)]
pub struct SpooledEntry {
    /// Its place in the log.
    pub index: LogIndex,
    /// Its place in the hash chain.
    pub link: Link,
    /// The entry, as its block has it.
    pub command: Command,
    /// One for each transaction that was sequenced.
    pub outcomes: Packed<Outcome>,
    /// What else is needed to show them.
    pub particulars: Particulars,
}

impl SpooledEntry {
    fn size_bytes(&self) -> u64 {
        let requests = self.command.requests().iter().map(|request| request.transaction_bytes());
        (size_of::<Self>() + requests.sum::<usize>() + self.outcomes.bytes().len()) as u64
    }
}

/// What an object's key says: the sequencers' epoch in which its entries came, and which they are.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Span {
    epoch: Epoch,
    first: LogIndex,
    last: LogIndex,
}

impl Span {
    fn key(self) -> String {
        format!("{FOLDER}/{:010}-{:020}-{:020}", self.epoch.0, self.first.0, self.last.0)
    }

    /// Those in the backup, the earliest epoch first.
    fn list(backup: &dyn Store) -> io::Result<Vec<Self>> {
        let parse = |key: &str| {
            let mut numbers = key.rsplit('/').next()?.split('-');
            let epoch = Epoch(numbers.next()?.parse().ok()?);
            let mut index = || numbers.next()?.parse().ok().map(LogIndex);
            Some(Self { epoch, first: index()?, last: index()? }).filter(|span| span.key() == key)
        };
        Ok(backup.list(FOLDER)?.iter().filter_map(|object| parse(&object.key)).collect())
    }
}

/// Deletes the objects for which the snapshot at an entry stands in.
pub(super) fn delete_through(backup: &dyn Store, snapshot: LogIndex) -> io::Result<()> {
    let mut replaced = Span::list(backup)?.into_iter().filter(|span| span.last <= snapshot);
    replaced.try_for_each(|span| backup.delete(&span.key()))
}

pub(crate) struct SpoolUploader {
    backup: SharedStore,
    period: Duration,
    /// A job that fails hands its entries back.
    worker: Worker<Result<(), (io::Error, Vec<SpooledEntry>)>>,
    /// The entries of the next object, their size, and their epoch. None are gathered while a job runs.
    gathered: Vec<SpooledEntry>,
    gathered_bytes: u64,
    epoch: Epoch,
    /// The last entry that was gathered.
    end: LogIndex,
    /// The first entry of the last object. It is `None` once the pieces have reached that, and nothing is spooled.
    lead: Option<LogIndex>,
    started_at: Time,
    retry_at: Time,
}

impl SpoolUploader {
    pub fn new(backup: SharedStore, period: Duration) -> Self {
        let worker = Worker::new("spool-backup", backup.is_simulated());
        let (gathered, gathered_bytes, epoch, end, lead, started_at, retry_at) = Default::default();
        Self { backup, period, worker, gathered, gathered_bytes, epoch, end, lead, started_at, retry_at }
    }

    /// The entry after which it wants blocks, if it does, given the last one that is `in_pieces`.
    pub fn wanted(&mut self, in_pieces: LogIndex, has_spool: bool) -> Option<LogIndex> {
        if has_spool {
            self.lead.get_or_insert(in_pieces.next());
        } else {
            self.lead.take_if(|lead| *lead <= in_pieces);
        }
        let has_room = !self.worker.is_busy() && self.gathered_bytes < PIECE_BYTES;
        self.lead.filter(|_| has_room).map(|_| self.end.max(in_pieces))
    }

    /// Takes blocks that follow the [wanted](Self::wanted) entry, and says whether it has taken any.
    pub fn gather(&mut self, blocks: Vec<Block>, epoch: Epoch) -> bool {
        let Some(last) = blocks.last().filter(|_| self.gathered.is_empty() || epoch == self.epoch) else {
            return false;
        };
        (self.end, self.epoch) = (last.index, epoch);
        self.extend(blocks.into_iter().map(
            |Block { index, link, command, outcomes, particulars, .. }| SpooledEntry {
                index,
                link,
                command,
                outcomes,
                particulars,
            },
        ));
        true
    }

    fn extend(&mut self, entries: impl IntoIterator<Item = SpooledEntry>) {
        let sized = entries.into_iter().inspect(|entry| self.gathered_bytes += entry.size_bytes());
        self.gathered.extend(sized);
    }

    /// Keeps the worker going, and says when to be called again.
    pub fn advance(&mut self, now: Time) -> Time {
        match self.worker.poll() {
            Some(Ok(())) => return now,
            Some(Err((error, entries))) => {
                log_limited!(warn, %error, "cannot back up the blocks that it keeps aside");
                self.extend(entries);
                self.retry_at = now + self.period;
            }
            None if self.worker.is_busy() => return now + POLL_PERIOD,
            None => {}
        }
        if self.lead.is_none() {
            (self.gathered, self.gathered_bytes, self.end) = Default::default();
        }
        let Some((first, last)) = self.gathered.first().zip(self.gathered.last()) else { return Time::MAX };
        let is_full = self.gathered_bytes >= PIECE_BYTES;
        let due = if is_full { self.retry_at } else { self.retry_at.max(self.started_at + self.period) };
        if now < due {
            return due;
        }
        let span = Span { epoch: self.epoch, first: first.index, last: last.index };
        let (backup, entries) = (self.backup.clone(), std::mem::take(&mut self.gathered));
        (self.lead, self.started_at, self.gathered_bytes) = (Some(span.first), now, 0);
        self.worker.start(move || {
            let stored = layout::encode(&entries).and_then(|bytes| backup.put(&span.key(), bytes));
            stored.map_err(|error| (error, entries))
        });
        now + POLL_PERIOD
    }
}

/// The objects that a recovery has listed, and those of them that it is reading.
#[derive(Default)]
pub(crate) struct SpooledEntries {
    listed: Vec<Span>,
    read: BTreeMap<Span, Vec<SpooledEntry>>,
}

impl SpooledEntries {
    pub fn list(backup: &dyn Store) -> io::Result<Self> {
        Ok(Self { listed: Span::list(backup)?, read: BTreeMap::new() })
    }

    /// The entry that continues the chain from a position. It adds the keys of objects that gave nothing to `missed`.
    ///
    /// An operator may have let the log go on without its end, so the latest epoch's entry is preferred.
    pub fn after(
        &mut self,
        position: Position,
        backup: &dyn Store,
        missed: &mut Vec<String>,
    ) -> io::Result<Option<SpooledEntry>> {
        let index = position.index.next();
        let holds = |span: &Span| (span.first..=span.last).contains(&index);
        self.read.retain(|span, _| holds(span));
        let mut holders = Vec::from_iter(self.listed.iter().copied().filter(holds));
        holders.sort_by_key(|span| std::cmp::Reverse((span.epoch, self.read.contains_key(span), span.last)));
        for span in holders {
            if let Entry::Vacant(unread) = self.read.entry(span) {
                let entries: Option<Vec<SpooledEntry>> = layout::get(backup, &span.key())?;
                missed.extend(entries.is_none().then(|| span.key()));
                unread.insert(entries.unwrap_or_default());
            }
            let entries = &self.read[&span];
            let found = entries.binary_search_by_key(&index, |entry| entry.index).map(|it| &entries[it]);
            if let Some(entry) = found.ok().filter(|entry| entry.link.previous == position.hash) {
                return Ok(Some(entry.clone()));
            }
        }
        Ok(None)
    }
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default()
        .with::<Vec<SpooledEntry>>("an object of spooled entries")
        .assert_pinned("backup-spool");
}
