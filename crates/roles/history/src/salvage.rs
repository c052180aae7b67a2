//! The table of transactions as a source for a recovery.
//!
//! A file that a [skipping](VenueStore::skipping) view passes over is no hole. It stays as it is, and nothing is made in
//! its place. If its rows are asked for, that fails.

use std::{collections::BTreeSet, io, ops::Range};

use bytes::Bytes;
use keelhaul_clearing::{Seq, Unopened};
use keelhaul_protocol::history::ExecutedBundle;
use keelhaul_store::{Fault, Object, Store, VenueStore, if_intact, in_parallel};

use crate::{
    index::{FOLDER, MANIFESTS, Manifest, Span, catalog},
    parquet_file::{FileReader, ParquetFiles},
    settings::Sizes,
    tables::{first_of, legs, transactions},
};

/// So many full files have some 50 million transactions, which one core executes in about 20 minutes.
const SHORT_FILES_MAX: u64 = 192;

/// Says how badly an object is needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileRole {
    /// An intact file of transactions follows it, so it is needed only for its rows.
    Settled,
    /// It describes a run of the index, and nothing can be stored until it is read or taken away.
    Manifest,
    /// It is named after a later transaction than the last intact file has, so a trim must move it.
    BeyondEnd,
}

/// The files of `transactions/`, as they were when they were listed.
pub struct Tables {
    files: ParquetFiles,
    /// The same, but passing over nothing.
    strict: ParquetFiles,
    /// The first transaction of each.
    firsts: Vec<Seq>,
    /// The last transaction in any file that can be opened.
    last: Seq,
    /// The last in any file that is intact.
    last_intact: Seq,
    /// The last transaction with which `legs/` or the index proves a file to have ended.
    last_file_end: Seq,
    /// The first transaction of each stretch that is missing or damaged.
    holes: Vec<Seq>,
    /// The last transaction that `legs/` or the index has a sign of, and the object with that sign.
    pub last_sign: (Seq, String),
}

impl Tables {
    /// Lists the files, and finds where they end.
    pub fn open(store: &VenueStore) -> io::Result<Self> {
        let files = ParquetFiles::new(store.clone());
        // These are made from the transactions, so beside a live venue they are read first.
        let (in_legs, in_index) = (last_in_legs(&files)?, last_in_index(&files)?);
        let before_last_legs = first_of(&in_legs.1).map_or(0, |first| first.0.saturating_sub(1));
        let (last_file_end, last_sign) = (in_index.0.max(Seq(before_last_legs)), in_legs.max(in_index));
        let objects = store.list("transactions")?;
        let firsts =
            objects.iter().filter_map(|object| first_of(&object.key)).filter(|first| first.0 > 0).collect();
        let (last, last_intact, holes) = Default::default();
        let strict = ParquetFiles::new(store.for_reading(store.generation()));
        let mut tables = Self { files, strict, firsts, last, last_intact, last_file_end, holes, last_sign };
        for &first in tables.firsts.iter().rev() {
            let Some(file) = if_intact(transactions::open(&tables.files, first))? else { continue };
            let last = Seq(first.0 + file.row_count() - 1);
            tables.last = tables.last.max(last);
            if if_intact(tables.files.check(&file.key))?.is_some() {
                tables.last_intact = last;
                break;
            }
        }
        Ok(tables)
    }

    /// The last transaction that an SQL engine would find, in a file that proves to be the venue's.
    pub fn last(&self) -> Seq {
        self.last
    }

    /// Tries to read all that a [trim](Self::trim) would have to copy.
    pub fn try_trim(&self) -> io::Result<()> {
        let (store, keys) = (&self.files.store, named_after(&self.files.store, self.last_intact)?);
        in_parallel(store, &keys, |key| if_intact(store.get(key)).map(drop)).collect()
    }

    /// What an object is to the tables, if it is theirs or their index's.
    pub fn role_of(&self, key: &str) -> Option<FileRole> {
        Some(match named_for(key)? {
            seq if seq > self.last_intact => FileRole::BeyondEnd,
            _ if key.starts_with(MANIFESTS) => FileRole::Manifest,
            _ => FileRole::Settled,
        })
    }

    /// Whether one of their objects is known, without reading it, to have no sign of a transaction after this one.
    /// Those of the index are named after their ends. The files of both tables end together, and a run ends with a file.
    pub fn ends_by(&self, key: &str, last: Seq) -> bool {
        match first_of(key) {
            Some(first) => first <= self.last_file_end && self.last_file_end <= last,
            None => named_for(key).is_some_and(|end| end <= last),
        }
    }

    /// Whether an object is of `legs/` or the index, from which no transaction can be had.
    pub fn is_derived(key: &str) -> bool {
        named_for(key).is_some_and(|seq| key != transactions::key(seq))
    }

    /// The last transaction in any file that is intact, which is where a [trim](Self::trim) leaves them.
    pub fn last_intact(&self) -> Seq {
        self.last_intact
    }

    /// Takes the results after a transaction to be wrong. Their files can still be read, and a trim sets them aside.
    pub fn doubt_after(&mut self, seq: Seq) {
        if seq < self.last_intact {
            self.last_intact =
                self.firsts.iter().map(|first| Seq(first.0 - 1)).rfind(|&end| end <= seq).unwrap_or_default();
        }
    }

    /// The first entry of which 0.4 did not record whose accounts were open, if a recovery can afford to execute all from
    /// there on. It is 0.4's entries that have no annex, so the search ends at the first file that has only others.
    pub fn first_incomplete(&self) -> io::Result<Option<Seq>> {
        if !self.are_short() || !self.holes.is_empty() || !self.files.store.unread().is_empty() {
            return Ok(None);
        }
        let mut next = Seq(1);
        while let Some((rows, annexes)) = self.annexes(next)?
            && (annexes.is_empty() || annexes.iter().any(Bytes::is_empty))
        {
            while next < rows.end {
                let bundles = self.read(next, Seq(rows.end.0 - 1))?;
                let Some(last) = bundles.last().map(ExecutedBundle::last) else { return Ok(None) };
                let mut entries = bundles.iter().flat_map(ExecutedBundle::entries);
                if let Some(found) = entries
                    .find(|it| Unopened::is_lacking(&it.transaction, it.outcome.status, it.detail.as_ref()))
                {
                    return Ok(Some(found.seq));
                }
                next = Seq(last.0 + 1);
            }
        }
        Ok(None)
    }

    /// Reads every file that holds a transaction after this one, and returns the first of each stretch that is lost.
    pub fn check(&mut self, after: Seq) -> io::Result<&[Seq]> {
        let skipped = self.firsts.partition_point(|first| first.0 <= after.0 + 1).saturating_sub(1);
        let mut next = if skipped == 0 { Some(Seq(1)) } else { None };
        let (files, firsts) = (&self.files, &self.firsts.split_off(skipped));
        let mut unread = Vec::new();
        let check = |&first: &Seq| open_checked(files, first);
        for (&first, file) in firsts.iter().zip(in_parallel(&files.store, firsts, check)) {
            let is_unread = file.as_ref().is_err_and(|error| Fault::of(error) == Some(Fault::PassedOver));
            let file = if_intact(file)?;
            // An object that is named after a row of the file before is a stray, and no hole.
            if file.is_none() && next > Some(first) {
                continue;
            }
            self.firsts.push(first);
            self.holes.extend(next.filter(|&next| next < first));
            next = file.map(|file| Seq(first.0 + file.row_count()));
            self.holes.extend((next.is_none() && !is_unread).then_some(first));
            unread.extend(is_unread.then_some(first));
        }
        if !unread.is_empty() {
            self.holes.extend(self.missing_behind(&unread)?);
            self.holes.sort_unstable();
        }
        Ok(&self.holes)
    }

    /// The files that are missing just after these, which could not be read and so do not show where they end. The index
    /// and `legs/` each show where a file once began.
    fn missing_behind(&self, unread: &[Seq]) -> io::Result<BTreeSet<Seq>> {
        let is_behind = |first: &Seq| match self.firsts.binary_search(first) {
            Ok(_) | Err(0) => false,
            Err(place) => *first <= self.last_intact && unread.binary_search(&self.firsts[place - 1]).is_ok(),
        };
        let mut missing = BTreeSet::from_iter(self.indexed(false)?.1.into_iter().filter(is_behind));
        for Object { key, .. } in self.files.store.list("legs")? {
            if let Some(first) = first_of(&key).filter(is_behind) {
                missing.extend(if_intact(self.files.check(&key))?.map(|_| first));
            }
        }
        Ok(missing)
    }

    /// Whether a recovery can afford to read all the files, and to execute all their transactions.
    pub fn are_short(&self) -> bool {
        self.last.0 <= SHORT_FILES_MAX * Sizes::of(&self.files.store).file_transactions
    }

    /// The transaction up to which the index will be whole after a [trim](Self::trim). The archives make the rest again
    /// from the files, and cannot get past a hole. With it comes the first transaction of each file that the index knows
    /// of so far, and that is missing. A run that the archives have passed over as lost counts only if it `may_stay_lost`.
    pub fn indexed(&self, may_stay_lost: bool) -> io::Result<(Seq, Vec<Seq>)> {
        let (store, mut indexed, mut missing) = (&self.files.store, Seq(0), Vec::new());
        let objects: BTreeSet<_> = store.list(FOLDER)?.into_iter().map(|object| object.key).collect();
        for span in catalog::list_runs(store)? {
            let is_next = span.first.0 == indexed.0 + 1 && span.last <= self.last_intact;
            if is_next
                && let Some(run) = if_intact(catalog::read(store, span))?
                && (may_stay_lost && run.level == Manifest::LOST
                    || run.keys().all(|key| objects.contains(&key)))
            {
                indexed = span.last;
                missing.extend(run.files.iter().filter(|first| self.firsts.binary_search(first).is_err()));
            }
        }
        Ok((indexed, missing))
    }

    /// What is lost of the transactions after this one. A hole lasts until the next file, however many it has swallowed.
    fn lost_after(&self, after: Seq) -> impl Iterator<Item = Range<Seq>> {
        let end = |hole| self.firsts.get(self.firsts.partition_point(|&first| first <= hole));
        let stretch = move |&hole: &Seq| hole.max(Seq(after.0 + 1))..*end(hole).unwrap_or(&Seq(u64::MAX));
        self.holes.iter().map(stretch).filter(|lost| !lost.is_empty())
    }

    /// Sets aside the manifest of each run that holds a part of a hole, of those that begin by `last`. A run stays if it
    /// could not be made again from the transactions after `after`.
    pub fn unindex_holes(&self, after: Seq, last: Seq, store: &VenueStore) -> io::Result<()> {
        for run in self.runs_with_holes(after, last)? {
            if self.are_intact(run.first..Seq(after.0 + 1))? {
                store.set_aside(&run.manifest_key())?;
            }
        }
        Ok(())
    }

    /// What the store says of a file that cannot be read, if only that keeps [such a run](Self::unindex_holes) in the index,
    /// or if it may hide a hole that the transactions after `after` would not fill.
    pub fn obstacle_to_mending(&self, after: Seq, last: Seq) -> io::Result<Option<String>> {
        for run in self.runs_with_holes(after, last)? {
            let earlier = run.first..Seq(after.0 + 1);
            if !self.holes.iter().any(|hole| earlier.contains(hole)) && !self.are_intact(earlier.clone())? {
                let mut unread =
                    self.files.store.unread().into_iter().filter(|it| !Self::is_derived(&it.key));
                let found = unread.find(|it| first_of(&it.key).is_some_and(|first| earlier.contains(&first)));
                return Ok(found.map(|it| it.message));
            }
        }
        self.hider_of_a_hole(after)
    }

    /// What the store says of a file that cannot be read, if neither the index nor `legs/` shows that it reaches the next.
    fn hider_of_a_hole(&self, after: Seq) -> io::Result<Option<String>> {
        let mut indexed = None;
        for unread in self.files.store.unread().into_iter().filter(|it| !Self::is_derived(&it.key)) {
            let Some(first) = first_of(&unread.key).filter(|&first| first < after) else { continue };
            let Some(next) = self.firsts.iter().find(|&&next| next > first) else { continue };
            let end = Seq(next.0 - 1);
            if indexed.is_none() {
                indexed = Some(self.indexed(true)?.0);
            }
            if indexed < Some(end) && if_intact(legs::last_shown(&self.files, first))? != Some(end) {
                return Ok(Some(unread.message));
            }
        }
        Ok(None)
    }

    /// Whether [that](Self::unindex_holes) or a [trim](Self::trim) may have anything to set aside.
    pub fn need_deletes(&self, after: Seq, last: Seq) -> io::Result<bool> {
        Ok(!named_after(&self.files.store, self.last_intact)?.is_empty()
            || !self.runs_with_holes(after, last)?.is_empty())
    }

    fn runs_with_holes(&self, after: Seq, last: Seq) -> io::Result<Vec<Span>> {
        let has_hole = |run: &Span| {
            self.lost_after(after).any(|lost| lost.start <= run.last.min(last) && run.first < lost.end)
        };
        Ok(catalog::list_runs(&self.files.store)?.into_iter().filter(has_hole).collect())
    }

    /// Whether the files have all of a stretch that begins with one. It may be older than what was [checked](Self::check).
    fn are_intact(&self, stretch: Range<Seq>) -> io::Result<bool> {
        if self.holes.iter().any(|hole| stretch.contains(hole)) {
            return Ok(false);
        }
        let firsts = Vec::from_iter(self.firsts.iter().copied().filter(|first| stretch.contains(first)));
        let files = in_parallel(&self.files.store, &firsts, |&first| open_checked(&self.files, first));
        let mut next = stretch.start;
        for (&first, file) in firsts.iter().zip(files) {
            next.0 += if_intact(file)?.filter(|_| first == next).map_or(0, |file| file.row_count());
        }
        Ok(next >= stretch.end)
    }

    /// The transaction up to which nothing was found to be lost after `after`.
    pub fn whole_through(&self, after: Seq) -> Seq {
        self.lost_after(after).map(|lost| Seq(lost.start.0 - 1)).fold(self.last_intact, Seq::min)
    }

    /// The transaction up to which no file was found on a bad sector, of those that begin after `after`.
    pub fn sound_through(&self, after: Seq) -> Seq {
        let unread = self.files.store.unread().into_iter().filter(|it| it.is_movable);
        let firsts = unread.filter_map(|it| first_of(&it.key)).filter(|&first| first > after);
        firsts.map(|first| Seq(first.0 - 1)).fold(self.last_intact, Seq::min)
    }

    /// Sets aside all that was made from transactions after the last intact file, so that the archives store those again.
    /// A recovery may give them other times, and end their files elsewhere.
    pub fn trim(&self, store: &VenueStore) -> io::Result<()> {
        named_after(store, self.last_intact)?.iter().try_for_each(|key| store.set_aside(key))
    }

    /// The first transaction of the first row group that is known to begin after this one.
    pub fn next_group_after(&self, seq: Seq) -> io::Result<Option<Seq>> {
        if let Some((first, file)) = self.file_before(seq)? {
            let groups = (0..file.group_count()).map(|group| file.first_key(group).0.cast_unsigned());
            if let Some(next) = groups.chain([first.0 + file.row_count()]).find(|&next| next > seq.0) {
                return Ok(Some(Seq(next)));
            }
        }
        Ok(self.firsts.iter().copied().find(|&first| first > seq))
    }

    /// The last file that begins with a transaction or before it, of those that can be opened.
    fn file_before(&self, seq: Seq) -> io::Result<Option<(Seq, FileReader)>> {
        let open = |&first| if_intact(transactions::open(&self.strict, first).map(|file| (first, file)));
        let firsts = &self.firsts[..self.firsts.partition_point(|&first| first <= seq)];
        firsts.iter().rev().find_map(|first| open(first).transpose()).transpose()
    }

    /// Where the files of either table end. One that is made again must not run over those that follow it.
    pub fn file_ends(&self) -> io::Result<BTreeSet<Seq>> {
        // A name after the last intact file may be a stray's, and the file is set aside anyway.
        let mut firsts =
            BTreeSet::from_iter(self.firsts.iter().copied().filter(|&it| it <= self.last_intact));
        for Object { key, .. } in self.files.store.list("legs")? {
            if let Some(first) = first_of(&key).filter(|first| !firsts.contains(first)) {
                firsts.extend(if_intact(self.files.check(&key))?.map(|_| first));
            }
        }
        Ok(firsts.iter().map(|first| Seq(first.0 - 1)).chain([self.last_intact]).collect())
    }

    /// The transactions of the file that holds this one, and the annexes of their batches, unless that file is lost.
    pub fn annexes(&self, seq: Seq) -> io::Result<Option<(Range<Seq>, Vec<Bytes>)>> {
        let Some((first, file)) = self.file_before(seq)? else { return Ok(None) };
        let rows = first..Seq(first.0 + file.row_count());
        if rows.contains(&seq) { if_intact(file.annexes().map(|annexes| (rows, annexes))) } else { Ok(None) }
    }

    /// Some transactions from `first` to `last`. There are none if `first` is missing or damaged.
    pub fn read(&self, first: Seq, last: Seq) -> io::Result<Vec<ExecutedBundle>> {
        let Some((_, file)) = self.file_before(first)? else { return Ok(Vec::new()) };
        let limit = (last.0 + 1).saturating_sub(first.0) as usize;
        Ok(if_intact(transactions::read(&file, first, limit))?.unwrap_or_default())
    }
}

fn open_checked(files: &ParquetFiles, first: Seq) -> io::Result<FileReader> {
    files.check(&transactions::key(first)).and_then(|_| transactions::open(files, first))
}

/// The transaction that an object of the tables or the index is named after.
fn named_for(key: &str) -> Option<Seq> {
    Span::of_key(key).filter(|_| key.starts_with(FOLDER)).map(|span| span.last).or(first_of(key))
}

/// The objects that are named after a later transaction than this one, each before those that it was made from.
fn named_after(store: &VenueStore, seq: Seq) -> io::Result<Vec<String>> {
    let is_later = |key: &String| named_for(key) > Some(seq);
    let mut keys = Vec::new();
    for folder in [FOLDER, "legs", "transactions"] {
        keys.extend(store.list(folder)?.into_iter().map(|object| object.key).filter(is_later));
    }
    keys.sort_by_key(|key| !key.starts_with(MANIFESTS));
    Ok(keys)
}

fn last_in_legs(files: &ParquetFiles) -> io::Result<(Seq, String)> {
    for first in files.store.list("legs")?.iter().rev().filter_map(|object| first_of(&object.key)) {
        if let Some(last) = if_intact(legs::last_shown(files, first))? {
            return Ok((last, legs::key(first)));
        }
    }
    Ok(Default::default())
}

/// Each object of the index is named after its run, and its proof covers that name.
fn last_in_index(files: &ParquetFiles) -> io::Result<(Seq, String)> {
    let objects = files.store.list(FOLDER)?.into_iter();
    let mut claims: Vec<_> = objects.filter_map(|it| Some((Span::of_key(&it.key)?, it.key))).collect();
    claims.sort_by_key(|(span, _)| span.last);
    for (span, key) in claims.into_iter().rev() {
        let proven = match key == span.manifest_key() {
            true => catalog::read(&files.store, span).map(drop),
            false => files.open(key.clone(), &[]).map(drop),
        };
        if if_intact(proven)?.is_some() {
            return Ok((span.last, key));
        }
    }
    Ok(Default::default())
}
