//! An audit in progress: the final chain, read and re-executed at the caller's pace.
//!
//! Only final entries are decoded, so a rewrite never has to be undone. Given sources of bodies, it then goes on through
//! the batches that are only anchored.

use std::{fs, os::unix::fs::FileExt, path::Path};

use keelhaul_clearing::{Date, View};
use keelhaul_engine::Speculator;
use keelhaul_ledger_format::{PublicKey, Watermarks};
use keelhaul_protocol::{
    Hash,
    ledger::{self, Height, PAGE_ENTRIES_MAX},
    settlement::{BatchNumber, Header},
};
use keelhaul_snapshot::{Manifest, SnapshotSource};
use keelhaul_state::Serial;
use serde::Serialize;

use crate::{
    BodySources, Error, Executed, LedgerSource, Outline, Verdicts,
    auditor::Auditor,
    bodies::Downloads,
    seek,
    source::{FinalEntries, unchecked, watermarks_at},
    state_file,
};

/// What has been found to hold, and how far the venue claims to be beyond that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Summary {
    /// The first batch that was checked: 1, unless the audit started from a snapshot.
    pub first_batch: u64,
    /// The last batch that holds, and whose body or certificate is final.
    pub batches: u64,
    /// How many transactions there are up to its end.
    pub transactions: u64,
    /// The size of the venue's entries that were read, with all overhead.
    pub bytes: u64,
    /// The state root after it, in hex.
    pub root: String,
    /// The last batch that holds, even if it is only anchored.
    pub checked_batches: u64,
    /// How many transactions there are up to its end.
    pub checked_transactions: u64,
    /// The state root after it, in hex.
    pub checked_root: String,
    /// The last entry that was read.
    pub height: u64,
    /// How many batches have their header on the ledger, final or not.
    pub anchored_batches: u64,
    /// How many transactions are in those.
    pub anchored_transactions: u64,
    /// The first batch whose body stays unpublished while the ledger has room for it.
    pub withheld_batch: Option<BatchNumber>,
    /// The batch for which the referee has halted the venue, if that verdict stands.
    pub halted_batch: Option<BatchNumber>,
    /// How many of the entries up to `height` were appended in the venue's name, and do not count.
    pub skipped_entries: u64,
    /// The key that the venue's entries are signed with, once it is published.
    pub archives_key: Option<PublicKey>,
    /// Those of the mirrors whose certificates were read.
    pub mirror_keys: Vec<PublicKey>,
}

/// Yields every final transaction with its result, and stops at the first batch that is wrong.
pub struct Audit<'a> {
    source: &'a mut dyn LedgerSource,
    auditor: Auditor,
    speculator: Option<Speculator>,
    downloads: Downloads,
    /// Whether the headers after `goal` have been read since the last refresh.
    has_previewed: bool,
    entries: FinalEntries,
    /// The last final entry when the head was last read, and its watermarks.
    goal: Height,
    finalized: Watermarks,
    included: Watermarks,
    /// The head's revision at the last refresh.
    revision: Option<ledger::Revision>,
    withheld: Option<BatchNumber>,
    verdicts: Verdicts,
    /// If it was saved on a ledger that is lost: the last batch that it saw there, and that this one has too.
    pub unchanged_through: Option<BatchNumber>,
}

impl<'a> Audit<'a> {
    /// Starts from the first entry, and will go as far as is final now.
    pub fn start(source: &'a mut dyn LedgerSource) -> Result<Self, Error> {
        Self::new(source, Auditor::genesis())
    }

    /// Starts from the newest snapshot before the batch `last`, beyond which the audit cannot go, or without that from
    /// the newest whose batch is final. If there is no such snapshot, it starts from the first entry. So it does if the
    /// entries on the way show a fault, to find the first batch that is wrong.
    pub fn start_near(
        source: &'a mut dyn LedgerSource,
        snapshots: &dyn SnapshotSource,
        last: Option<BatchNumber>,
    ) -> Result<Self, Error> {
        let outline = Outline::of_final(source, last)?;
        if outline.flaw().is_some() {
            return Self::start(source);
        }
        let last_final = outline.watermarks().published.batch;
        if last > Some(last_final) {
            return Err(not_final(last_final));
        }
        let before = last.map_or(last_final, |last| BatchNumber(last.0.saturating_sub(1)));
        Self::start_range(source, &outline, snapshots, find_snapshot(snapshots, before)?.as_ref(), last)
    }

    /// As [`Self::start_near`], for an audit [with bodies](Self::with_bodies). Only the snapshot's header need be final.
    pub fn start_near_anchored(
        source: &'a mut dyn LedgerSource,
        snapshots: &dyn SnapshotSource,
        last: Option<BatchNumber>,
    ) -> Result<Self, Error> {
        let outline = Outline::of_final(source, None)?;
        let Watermarks { anchored, published, .. } = outline.watermarks();
        let before =
            last.map_or(anchored.batch, |last| anchored.batch.min(BatchNumber(last.0.saturating_sub(1))));
        let manifest = find_snapshot(snapshots, before)?.filter(|_| outline.flaw().is_none());
        let Some(manifest) = manifest.as_ref().filter(|it| it.batch() > published.batch) else {
            return Self::start_range(source, &outline, snapshots, manifest.as_ref(), None);
        };
        let batch = manifest.batch();
        let (_, header) =
            outline.find_header(source, batch)?.ok_or_else(|| seek::refusal(batch, "it has no header"))?;
        let reader = seek::reader_before(source, &outline, published.batch, None)?;
        let serial = seek::load(snapshots, manifest).map_err(|error| seek::refusal(batch, error))?;
        Self::new(source, seek::with_state(reader, &header, serial)?)
    }

    /// Starts from the newest snapshot from before a date's close. Only its state tells a snapshot's date, so each later
    /// one is loaded too.
    pub fn start_before_close(
        source: &'a mut dyn LedgerSource,
        snapshots: &dyn SnapshotSource,
        date: Date,
    ) -> Result<Self, Error> {
        let outline = Outline::of_final(source, None)?;
        let mut through =
            if outline.flaw().is_some() { BatchNumber(0) } else { outline.watermarks().published.batch };
        while let Some(manifest) = find_snapshot(snapshots, through)? {
            let auditor = Audit::start_range(source, &outline, snapshots, Some(&manifest), None)?.auditor;
            if auditor.serial.state().date() <= date && !auditor.serial.state().is_day_closed() {
                return Self::new(source, auditor);
            }
            through = BatchNumber(manifest.batch().0 - 1);
        }
        Self::start(source)
    }

    /// Starts from a snapshot or from the first entry, to go no further than `last` if that is given.
    pub(crate) fn start_range(
        source: &'a mut dyn LedgerSource,
        outline: &Outline,
        snapshots: &dyn SnapshotSource,
        manifest: Option<&Manifest>,
        last: Option<BatchNumber>,
    ) -> Result<Self, Error> {
        let Some(manifest) = manifest else { return Self::start(source) };
        let mut reader = seek::reader_before(source, outline, manifest.batch(), last)?;
        let header = match seek::read_through(source, &mut reader, manifest.batch()) {
            Err(Error::Wrong(_)) => return Self::start(source),
            header => header?,
        };
        let serial =
            seek::load(snapshots, manifest).map_err(|error| seek::refusal(manifest.batch(), error))?;
        Self::new(source, seek::with_state(reader, &header, serial)?)
    }

    /// Starts where [`Self::save`] left off. If that was on a ledger which this one has replaced, it starts from the first
    /// entry, once this one has the same headers.
    pub fn resume(source: &'a mut dyn LedgerSource, path: &Path) -> Result<Self, Error> {
        let name = path.display();
        let bytes = fs::read(path).map_err(|error| unchecked(format!("cannot read {name}: {error}")))?;
        let (mut auditor, link, newest) = state_file::decode(&bytes)
            .ok_or_else(|| unchecked(format!("{name} is damaged: remove it to audit from the start")))?;
        if link.height > Height(0)
            && source.entries(link.height, 1)?.1.first().map(ledger::LedgerEntry::hash) != Some(link.hash)
        {
            let new = source.new_ledger()?;
            let kept = new.ok_or_else(|| unchecked(format!("{name} was saved from another ledger")))?.batches;
            ensure_posted_again(source, kept, &auditor, newest)?;
            let unchanged_through = Some(newest.0.max(auditor.verified.batch));
            return Ok(Self { unchanged_through, ..Self::start(source)? });
        }
        let key = source.published_key()?;
        for (correction, _) in
            key.iter().flat_map(|key| &key.corrections).filter(|(_, slot)| link.slot <= *slot)
        {
            let kept = watermarks_at(source, key.as_ref(), correction.after.min(link.height))?.anchored;
            if correction.after < link.height || kept < auditor.verified {
                return Self::start(source);
            }
        }
        ensure_past_stands(&auditor, key.as_ref())?;
        auditor.learn_key(key.as_ref());
        Self::new(source, auditor)
    }

    fn new(source: &'a mut dyn LedgerSource, auditor: Auditor) -> Result<Self, Error> {
        let (finalized, included) = Default::default();
        let mut audit = Self {
            source,
            auditor,
            speculator: None,
            downloads: Downloads::default(),
            has_previewed: false,
            entries: FinalEntries::default(),
            goal: Height(0),
            finalized,
            included,
            revision: None,
            withheld: None,
            verdicts: Verdicts::default(),
            unchanged_through: None,
        };
        audit.refresh()?;
        Ok(audit)
    }

    /// Has it check every anchored batch, with bodies from these sources where the ledger has none.
    #[must_use]
    pub fn with_bodies(mut self, sources: BodySources) -> Self {
        self.downloads.sources = sources;
        self
    }

    /// Has it run rules ahead of their turn. Its findings are the same.
    #[must_use]
    pub fn with_speculator(self, speculator: Option<Speculator>) -> Self {
        Self { speculator, ..self }
    }

    /// Extends the audit to what the ledger has gained since.
    pub fn refresh(&mut self) -> Result<(), Error> {
        let head = self.source.head()?;
        if self.revision == Some(head.revision()) {
            return Ok(());
        } else if head.finalized.height < self.goal {
            return Err(unchecked("the ledger no longer has its final entries"));
        }
        let mut key = self.auditor.reader.state.key.clone();
        let known_count = key.as_ref().map(|key| key.corrections.len()).or(self.revision.map(|_| 0));
        self.source.update_key(&mut key)?;
        let key = key.as_ref();
        // It has vouched for what it executed, which a correction may have taken back.
        if let Some((correction, _)) =
            key.zip(known_count).and_then(|(key, count)| key.corrections.get(count))
        {
            return Err(Error::Replaced(*self.auditor.replaced.insert(correction.batch)));
        }
        ensure_past_stands(&self.auditor, key)?;
        self.auditor.learn_key(key);
        if head.finalized.height > self.goal {
            self.finalized = watermarks_at(self.source, key, head.finalized.height)?;
            self.goal = head.finalized.height;
        }
        let is_settled = head.included().height <= self.goal;
        self.included = if is_settled {
            self.finalized
        } else {
            watermarks_at(self.source, key, head.included().height)?
        };
        self.withheld = self.source.withheld_under(key)?.map(|withheld| withheld.batch);
        self.verdicts.update(self.source)?;
        (self.revision, self.has_previewed) = (Some(head.revision()), false);
        Ok(())
    }

    /// Re-executes the next transaction. `None` at the end of the final chain, if all of it holds.
    ///
    /// A transaction is vouched for only once one with `ends_batch` has come.
    pub fn step(&mut self) -> Result<Option<Executed>, Error> {
        loop {
            if let Some(batch) = self.auditor.replaced {
                return Err(Error::Replaced(batch));
            }
            if let Some(executed) = self.auditor.step(self.speculator.as_mut()).map_err(Error::TooOld)? {
                return Ok(Some(executed));
            }
            let Auditor { reader, fault, .. } = &self.auditor;
            let is_decided = reader.is_stopped() || fault.is_some();
            if !is_decided && self.auditor.can_take() && reader.state.link.height < self.goal {
                let entry = self.entries.after(self.source, reader.state.link)?;
                self.auditor.take(&entry);
            } else if is_decided || !self.fetch_body()? {
                return self.auditor.invalid().map_or(Ok(None), |invalid| Err(invalid.into()));
            }
        }
    }

    /// Reads the ledger's own copy of the batches that were executed already, as far as that is final. An audit that was
    /// resumed has yet to.
    pub fn read_executed(&mut self) -> Result<(), Error> {
        loop {
            while self.auditor.read_past_frame() {}
            let Auditor { reader, verified, replaced, .. } = &self.auditor;
            replaced.map_or(Ok(()), |batch| Err(Error::Replaced(batch)))?;
            let read = &reader.state;
            if reader.is_stopped() || read.watermarks.published >= *verified || read.link.height >= self.goal
            {
                let invalid = self.auditor.invalid().filter(|invalid| invalid.batch <= verified.batch);
                return invalid.map_or(Ok(()), |invalid| Err(invalid.into()));
            }
            let entry = self.entries.after(self.source, read.link)?;
            self.auditor.take(&entry);
        }
    }

    /// Gives the auditor the next batch's body. False if there is no such batch to check.
    fn fetch_body(&mut self) -> Result<bool, Error> {
        if self.downloads.sources.is_empty() {
            let certified = Error::Certified(self.auditor.verified.next_batch());
            return self.auditor.can_take().then_some(false).ok_or(certified);
        }
        let Auditor { reader, preview, .. } = &mut self.auditor;
        if !self.has_previewed && reader.state.link.height >= self.goal {
            let (head, entries) =
                self.source.entries(preview.next_height(&reader.state), PAGE_ENTRIES_MAX)?;
            preview.read(&reader.state, &head, &entries);
            self.has_previewed = true;
        }
        let anchored =
            self.auditor.wanted().take_while(|header| header.number <= self.included.anchored.batch);
        Ok(self.downloads.next(anchored).transpose()?.map(|body| self.auditor.supply(body)).is_some())
    }

    fn run_to(&mut self, batch: BatchNumber) -> Result<(), Error> {
        while self.auditor.verified.batch < batch {
            self.step()?.ok_or_else(|| not_final(self.auditor.verified.batch))?;
        }
        Ok(())
    }

    /// Executes up to the end of a batch, or of the final chain.
    pub(crate) fn run_through(&mut self, last: Option<BatchNumber>) -> Result<(), Error> {
        match last {
            Some(last) => self.run_to(last)?,
            None => while self.step()?.is_some() {},
        }
        // The next range takes this entry's watermarks on trust, so the rest of it is read to check them.
        while self.auditor.reader.next_frame().is_some() {}
        self.auditor.invalid().map_or(Ok(()), |invalid| Err(invalid.into()))
    }

    /// Whether every batch that could be checked at the last refresh has been found to hold.
    pub fn has_caught_up(&self) -> bool {
        let end =
            if self.downloads.sources.is_empty() { self.finalized.published } else { self.included.anchored };
        self.auditor.verified >= end
    }

    /// Writes a file to resume from. Call it straight after a step that ends a batch.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        assert_eq!(self.auditor.first_batch.0, 1, "the file vouches for every batch before it");
        let (draft, mut encoder) =
            (path.with_added_extension("new"), state_file::Encoder::new(&self.auditor));
        let mut parts = std::iter::from_fn(|| encoder.next_part(&self.auditor));
        fs::File::create(&draft)
            .and_then(|file| {
                parts.try_for_each(|(at, bytes)| file.write_all_at(&bytes, at)).and_then(|()| file.sync_all())
            })
            .and_then(|()| fs::rename(&draft, path))
            .map_err(|error| unchecked(format!("cannot write {}: {error}", path.display())))
    }

    /// Executes up to the end of a batch that has not been passed, and gives a proof under that batch's root.
    pub fn prove_at<Proof>(
        &mut self,
        batch: BatchNumber,
        prove: impl Fn(&mut Serial) -> Proof,
    ) -> Result<Proof, Error> {
        assert!(self.auditor.verified.batch < batch, "an audit cannot go back");
        self.run_to(batch)?;
        Ok(prove(&mut self.auditor.serial))
    }

    /// Executes until `date` has closed, and gives the first batch that ends at or after that moment, with a proof under
    /// that batch's root. A `close_day` ends no batch, so what `read` finds must not have changed in between.
    pub fn prove_at_close<Fact: PartialEq, Proof>(
        &mut self,
        date: Date,
        read: impl Fn(&Serial) -> Fact,
        prove: impl Fn(&mut Serial) -> Proof,
    ) -> Result<(BatchNumber, Proof), Error> {
        let mut is_at_batch_end = self.auditor.verified.batch > BatchNumber(0);
        let (mut at_close_day, mut proven) = (None, None);
        loop {
            let (batch, serial) = (self.auditor.verified.batch, &mut self.auditor.serial);
            if !serial.state().is_day_closed() {
                (at_close_day, proven) = (None, None);
            } else if at_close_day.is_none() {
                (at_close_day, proven) = (Some(read(serial)), None);
            }
            if is_at_batch_end && proven.is_none() {
                proven = Some((batch, read(serial), prove(serial)));
            }
            if at_close_day.is_some() && proven.is_some() && serial.state().date() == date {
                break;
            }
            let not_closed = || unchecked(format!("{date} has not closed in any final batch"));
            is_at_batch_end = self.step()?.ok_or_else(not_closed)?.ends_batch;
            if self.auditor.serial.state().date() > date {
                // Only the end of its batch vouches for the transaction that moved the date.
                let next = batch.0 + 1;
                self.run_to(BatchNumber(next))?;
                if proven.is_none() {
                    return Err(unchecked(format!(
                        "no batch ended at the close of {date}, which is within batch {next}: use --batch"
                    )));
                }
                break;
            }
        }
        let (batch, fact, proof) = proven.expect("the loop ends with a proof");
        if at_close_day.is_some_and(|before| before != fact) {
            return Err(unchecked(format!(
                "this changed between the close of {date} and the end of its batch, {}: use --batch",
                batch.0
            )));
        }
        Ok((batch, proof))
    }

    /// Where the audit stands.
    pub fn summary(&self) -> Summary {
        let Auditor { verified: checked, reader, .. } = &self.auditor;
        let (verified, root) = self.auditor.read_through();
        Summary {
            first_batch: self.auditor.first_batch.0,
            batches: verified.batch.0,
            transactions: verified.seq.0,
            bytes: reader.state.bytes,
            root: hex::encode(root),
            checked_batches: checked.batch.0,
            checked_transactions: checked.seq.0,
            checked_root: hex::encode(self.auditor.root),
            height: reader.state.link.height.0,
            anchored_batches: self.included.anchored.batch.0,
            anchored_transactions: self.included.anchored.seq.0,
            withheld_batch: self.withheld,
            halted_batch: self.verdicts.first_wrong(),
            skipped_entries: reader.state.chain.skipped_count,
            archives_key: reader.state.key.as_ref().map(|published| published.key),
            mirror_keys: reader.state.mirror_keys.iter().copied().collect(),
        }
    }
}

fn not_final(last_final: BatchNumber) -> Error {
    unchecked(format!("that batch is not final: only {} are", last_final.0))
}

/// The newest snapshot that was taken after this batch or an earlier one.
pub(crate) fn find_snapshot(
    snapshots: &dyn SnapshotSource,
    last: BatchNumber,
) -> Result<Option<Manifest>, Error> {
    match snapshots.newest_through(last) {
        Ok(Some(manifest)) if manifest.batch() > last => {
            Err(seek::refusal(manifest.batch(), "it is not the one asked for"))
        }
        Ok(found) => Ok(found.filter(|manifest| manifest.batch() > BatchNumber(0))),
        Err(error) => {
            Err(unchecked(format!("cannot use the newest snapshot up to batch {}: {error}", last.0)))
        }
    }
}

/// Fails unless a new ledger, which is said to get `kept` batches, has the history that a saved audit saw on the old one.
/// Each header's hash covers all before it. The root covers what was executed beyond the `newest` final one.
fn ensure_posted_again(
    source: &mut dyn LedgerSource,
    kept: u64,
    saved: &Auditor,
    (newest, hash): (BatchNumber, Hash),
) -> Result<(), Error> {
    let (mut outline, finalized) = (Outline::default(), source.head()?.finalized.height);
    let mut ensure_has = |batch: BatchNumber, is_same: &dyn Fn(Header) -> bool| match outline
        .anchored_header(source, batch)?
        .filter(|it| it.height <= finalized)
    {
        Some(anchored) if is_same(anchored.header) => Ok(()),
        None if batch.0 <= kept => Err(unchecked(format!(
            "the new ledger has yet to make batch {} final, which the saved audit saw on the old one",
            batch.0
        ))),
        _ => Err(Error::Changed(batch)),
    };
    if newest > BatchNumber(0) {
        ensure_has(newest, &|header| header.hash() == hash)?;
    }
    ensure_has(saved.verified.batch, &|header| (header.last, header.root) == (saved.verified.seq, saved.root))
}

/// Fails if the venue's first key disowns unsigned batches that were vouched for. The ledger cannot show whose they were.
fn ensure_past_stands(
    auditor: &Auditor,
    key: Option<&keelhaul_ledger_format::PublishedKey>,
) -> Result<(), Error> {
    let (read, BatchNumber(verified)) = (&auditor.reader.state, auditor.verified.batch);
    if verified > 0 && key.is_some_and(|key| read.is_disowned_by(key)) {
        return Err(unchecked(format!(
            "the venue's key disowns the unsigned batches 1 to {verified}, which this audit has passed. Ask the venue why. \
             If they were a thief's, audit again from the start"
        )));
    }
    Ok(())
}
