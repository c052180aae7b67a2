//! One check of the whole backup against an archive's files, in small steps.
//!
//! It reads every piece in order, then the newest snapshot, and then every page of headers. What is missing or
//! damaged it uploads again from the archive's files, except for a snapshot, which is replaced by a fresh one. On the
//! way it deletes what the archive has pruned.

use std::{collections::VecDeque, io, ops::Range};

use keelhaul_protocol::{archive::BackupEnd, log::LogIndex, settlement::BatchNumber};
use keelhaul_store::{SharedStore, VenueStore};

use super::{
    JobError,
    layout::{self, PAGE_HEADERS, Piece, Place, Stretch},
    snapshot::Snapshot,
    upload::add_piece,
};
use crate::{files::Files, storage::segment::Segment};

/// What a check has found so far.
#[derive(Clone, Copy, Default)]
pub(super) struct Findings {
    /// Objects that were missing or damaged. Several pieces in a row count as one.
    pub damage_count: u64,
    /// Those of them that the archive could not upload again.
    pub hole_count: u64,
    pub is_snapshot_damaged: bool,
}

pub(super) struct Check {
    backup: SharedStore,
    store: VenueStore,
    /// The archive's segments when the check began, and the backup's end and newest snapshot then.
    segments: Vec<Segment>,
    end: BackupEnd,
    /// That snapshot, until its description is read.
    snapshot: Option<LogIndex>,
    /// The pieces that are yet to be read, once they are listed.
    pieces: Option<VecDeque<Place>>,
    /// The backup has no gap up to here, but for those that were counted.
    covered: BackupEnd,
    /// The pieces since the last intact one, to be deleted when others have taken their place.
    unreadable: Vec<Place>,
    /// The description, with the parts that are yet to be read.
    unread: Option<Snapshot>,
    pages: Range<u64>,
    pub findings: Findings,
    /// How much it has read from the store, when uncompressed.
    pub read_bytes: u64,
}

impl Check {
    pub fn new(store: &VenueStore, segments: Vec<Segment>, end: BackupEnd, snapshot: LogIndex) -> Self {
        let pages = 0..end.headers.0 / PAGE_HEADERS;
        Self {
            backup: store.backup(),
            store: store.clone(),
            segments,
            end,
            snapshot: Some(snapshot).filter(|&index| index > LogIndex(0)),
            pieces: None,
            // The pieces are needed only for the headers that follow the pages.
            covered: BackupEnd { headers: BatchNumber(pages.end * PAGE_HEADERS), ..BackupEnd::default() },
            unreadable: Vec::new(),
            unread: None,
            pages,
            findings: Findings::default(),
            read_bytes: 0,
        }
    }

    /// Deals with one object, and says whether there may be more. The archive has `pruned` its history up to there.
    pub fn step(&mut self, files: &mut Files, pruned: LogIndex) -> Result<bool, JobError> {
        let Some(pieces) = &mut self.pieces else {
            self.begin(pruned)?;
            return Ok(true);
        };
        if let Some(place) = pieces.pop_front() {
            self.check_piece(place, files, pruned)?;
        } else if !Place::of(&self.covered).covers(Place::of(&self.end)) {
            self.close_gap(Place::of(&self.end), files, pruned)?;
        } else if self.snapshot.is_some() || self.unread.is_some() {
            self.check_snapshot()?;
        } else if let Some(page) = self.pages.next() {
            self.check_page(page, files)?;
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    fn begin(&mut self, pruned: LogIndex) -> io::Result<()> {
        self.pass_over_pruned(pruned)?;
        let mut pieces = VecDeque::new();
        for place in Place::list(&*self.backup)?.into_iter().filter(|&place| place <= Place::of(&self.end)) {
            // The newest piece stays, since it says where the backup ends.
            if place.history < self.covered.next && place.headers <= self.covered.headers {
                self.backup.delete(&place.key())?;
            } else {
                pieces.push_back(place);
            }
        }
        self.pieces = Some(pieces);
        Snapshot::delete_before(&*self.backup, self.covered.next.0)
    }

    /// What any archive has pruned is no longer needed. That is marked before it is deleted, so it is never missed.
    fn pass_over_pruned(&mut self, pruned: LogIndex) -> io::Result<()> {
        let (start, pruned) = (layout::start(&*self.backup)?, pruned.min(self.end.next.0));
        if pruned > start {
            layout::mark_start(&*self.backup, pruned)?;
        }
        self.covered.next = self.covered.next.max((start.max(pruned), 0));
        Ok(())
    }

    fn check_piece(&mut self, place: Place, files: &mut Files, pruned: LogIndex) -> Result<(), JobError> {
        let Some(piece) = Piece::get(&*self.backup, place)? else {
            self.unreadable.push(place);
            return Ok(());
        };
        for stretch in piece.stretches() {
            stretch.compare(files)?;
            self.read_bytes += stretch.bytes.len() as u64;
        }
        self.close_gap(piece.start, files, pruned)?;
        self.cover(place);
        self.covered.position = piece.end.position;
        Ok(())
    }

    fn cover(&mut self, place: Place) {
        self.covered.next = self.covered.next.max(place.history);
        self.covered.headers = self.covered.headers.max(place.headers);
    }

    /// Uploads whatever the backup lacks before a place.
    fn close_gap(&mut self, until: Place, files: &mut Files, pruned: LogIndex) -> Result<(), JobError> {
        // Since the pieces were listed, others may have deleted those that are no longer needed, or have added some.
        if !Place::of(&self.covered).covers(until) {
            self.pass_over_pruned(pruned)?;
            self.covered.headers = self.covered.headers.max(layout::last_in_pages(&*self.backup)?);
        }
        if !Place::of(&self.covered).covers(until) && !self.unreadable.contains(&until) {
            self.check_piece(until, files, pruned)?;
        }
        if !Place::of(&self.covered).covers(until) {
            let is_mended = self.upload(until, files)?;
            self.note_damage(&until.key(), is_mended);
            self.cover(until);
            if !is_mended {
                self.unreadable.clear();
            }
        }
        for place in std::mem::take(&mut self.unreadable) {
            if Piece::get(&*self.backup, place)?.is_none() {
                self.backup.delete(&place.key())?;
            }
        }
        Ok(())
    }

    /// The last piece that it makes has the key that the one before `until` had. False if the files cannot give all.
    fn upload(&self, until: Place, files: &mut Files) -> io::Result<bool> {
        let (next, headers) = (self.covered.next.min(until.history), self.covered.headers.min(until.headers));
        let mut end = BackupEnd { next, headers, ..self.covered };
        while Place::of(&end) != until {
            let segment = self.segments.iter().find(|segment| segment.start.index == end.next.0);
            match add_piece(&*self.backup, files, segment, end, until)? {
                Some(later) => end = later,
                None => return Ok(false),
            }
        }
        Ok(true)
    }

    fn check_snapshot(&mut self) -> io::Result<()> {
        let is_intact = if let Some(index) = self.snapshot.take() {
            // It may have been deleted since, if the archives have pruned beyond it.
            self.unread = Snapshot::get(&*self.backup, index)?;
            match &self.unread {
                Some(snapshot) => snapshot.is_published(&self.store)?,
                None => index < layout::start(&*self.backup)?,
            }
        } else if let Some(mut snapshot) = self.unread.take()
            && let Some(part) = snapshot.parts.pop()
        {
            self.read_bytes += keelhaul_snapshot::PART_BYTES as u64;
            let is_intact = snapshot.read(&self.store, &part)?.is_some()
                || snapshot.position.index < layout::start(&*self.backup)?;
            self.unread = Some(snapshot);
            is_intact
        } else {
            true
        };
        if !is_intact {
            tracing::warn!("the newest snapshot is missing or damaged, so a fresh one will be stored");
            self.findings.damage_count += 1;
            self.findings.is_snapshot_damaged = true;
            self.unread = None;
        }
        Ok(())
    }

    fn check_page(&mut self, page: u64, files: &mut Files) -> Result<(), JobError> {
        let key = layout::page_key(page);
        match layout::if_intact(self.backup.get(&key))? {
            Some(bytes) => {
                _ = Stretch::of_headers(BatchNumber(page * PAGE_HEADERS), &bytes).compare(files)?
            }
            None => self.note_damage(&key, layout::put_page(&*self.backup, page, files)?),
        }
        Ok(())
    }

    fn note_damage(&mut self, key: &str, is_mended: bool) {
        self.findings.damage_count += 1;
        self.findings.hole_count += u64::from(!is_mended);
        if is_mended {
            tracing::warn!(key, "an object of the backup was missing or damaged, and is stored again");
        } else {
            tracing::error!(
                key,
                "an object of the backup is missing or damaged, and this archive lacks it too"
            );
        }
    }
}
