//! Reading every file of the tables and the index back, slowly, and making again what is missing or damaged.
//!
//! | object | is made again from |
//! |---|---|
//! | a run of the index | the files of transactions: its manifest is deleted, and the writer goes over that span again |
//! | a file of legs | its file of transactions |
//! | a file of transactions | the archive's own files, for as long as it holds them; after that it is *lost* |
//!
//! An object that the store will not give may be intact, so it is only reported.
//!
//! A file that has failed a read is looked at first. A recovered venue also lists each folder of the tables as it comes to
//! it, since files of the history that was given up may arrive late, under names that the index does not have.

use std::{
    collections::{BTreeSet, VecDeque},
    io,
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use keelhaul_clearing::Seq;
use keelhaul_disk::Task;
use keelhaul_protocol::{
    Time,
    history::ExecutedBundle,
    timing::{IDLE_CHECK_PAUSE_MAX, IdleBackoff},
};
use keelhaul_store::{Fault, Object, Store, if_intact, is_damage, is_spoilt};
use tracing::{error, warn};

use crate::{
    annexes::Annexes,
    index::{
        FOLDER, Manifest, Span,
        catalog::{self, Catalog},
    },
    parquet_file::ParquetFiles,
    tables::{self, legs, transactions},
    tail::Tail,
};

/// The least rest between two objects, since a store may charge for each.
const REST_MIN: Duration = Duration::from_millis(50);
const BYTES_PER_S: f64 = 4e6;

enum Finding {
    /// With the object's size.
    Intact(u64),
    Mended,
    /// The file of transactions that begins with this one is missing or damaged.
    BadTransactions(Seq),
    /// The store answers, but would not let the object be read or mended.
    Unchecked(io::Error),
}

/// One round through a part of the store, in the order of the sequence.
#[derive(Default)]
struct Round {
    /// The transactions that it has yet to come to. The end is fixed when it begins, as the store may grow faster than
    /// it is checked.
    ahead: Range<Seq>,
    keys: VecDeque<String>,
    /// The folders that it has listed last.
    folders: [String; 2],
    /// When it last gave a key.
    worked_at: Time,
}

impl Round {
    fn has_ended(&self) -> bool {
        self.keys.is_empty() && self.ahead.is_empty()
    }

    /// The next object, or a folder with a `/` at its end. After the last, the round begins again, through what its
    /// `part` has become.
    fn next_key(&mut self, catalog: &Catalog, part: Range<Seq>, is_recovered: bool) -> Option<String> {
        if self.keys.is_empty() {
            let left = self.ahead.start.max(part.start)..self.ahead.end.min(part.end);
            let is_new = left.is_empty();
            self.ahead = if is_new { part } else { left };
            let file = catalog.file_span(self.ahead.start).filter(|_| !self.ahead.is_empty())?;
            let listed = std::mem::replace(&mut self.folders, tables::folders(file.first));
            if is_recovered && (is_new || listed != self.folders) {
                self.keys.extend(self.folders.iter().map(|folder| format!("{folder}/")));
            }
            let run = catalog.runs.iter().find(|run| run.span.first == file.first);
            self.keys.extend(run.into_iter().flat_map(|run| run.keys()));
            self.keys.extend([transactions::key(file.first), legs::key(file.first)]);
            self.ahead.start = Seq(file.last.0 + 1);
        }
        self.keys.pop_front()
    }
}

pub(crate) struct TableChecker {
    files: ParquetFiles,
    task: Task<(String, io::Result<Finding>)>,
    /// They take turns: one goes through what the archive has pruned, and one through what it can still make again.
    rounds: [Round; 2],
    is_recent_round: bool,
    resume_at: Time,
    /// Goes by how far the store reaches, and by the damage found.
    idle: IdleBackoff<(Seq, u64)>,
    /// A file of transactions that is to be made again, and those of them that the archive has given so far.
    remake: Option<(Span, Tail, Annexes)>,
    /// The keys of the files that are lost.
    pub lost: BTreeSet<String>,
    /// The keys of the objects that it could not read or mend when it last tried.
    pub unchecked: BTreeSet<String>,
    /// The first transaction of each file of transactions that was not intact when it last looked.
    pub doubted: BTreeSet<Seq>,
    pub damage_count: u64,
}

impl TableChecker {
    pub fn new(files: ParquetFiles) -> Self {
        Self {
            task: Task::new("history-checker", files.store.is_simulated()),
            files,
            rounds: Default::default(),
            is_recent_round: false,
            resume_at: Time::ZERO,
            idle: IdleBackoff::default(),
            remake: None,
            lost: BTreeSet::new(),
            unchecked: BTreeSet::new(),
            doubted: BTreeSet::new(),
            damage_count: 0,
        }
    }

    /// The transaction that it must be fed next, if any.
    pub fn wanted(&self) -> Option<Seq> {
        let (span, tail, _) = self.remake.as_ref()?;
        (tail.end() < span.last).then_some(Seq(tail.end().0 + 1))
    }

    pub fn wanted_annex(&self) -> Option<Seq> {
        self.remake.as_ref().and_then(|(span, _, annexes)| annexes.wanted_by(span.last))
    }

    pub fn feed_annex(&mut self, held: Seq, last: Seq, annex: Bytes) {
        if let Some((.., annexes)) = &mut self.remake {
            annexes.push(held, last, annex);
        }
    }

    /// Whether the file with a transaction was found lost, or is in a run that had to be passed. It may be back since.
    pub fn may_have_lost(&self, catalog: &Catalog, seq: Seq) -> bool {
        let Some(file) = catalog.file_span(seq) else { return false };
        self.lost.contains(&transactions::key(file.first))
            || catalog
                .runs
                .iter()
                .any(|run| run.level == Manifest::LOST && (run.span.first..=run.span.last).contains(&seq))
    }

    pub fn feed(&mut self, bundles: &[ExecutedBundle]) {
        if let Some((_, tail, _)) = &mut self.remake {
            bundles.iter().for_each(|bundle| tail.push(bundle.clone()));
        }
    }

    /// Takes in the job's result, and says whether the store has changed. The archive holds what is `held`.
    pub fn poll(&mut self, catalog: &Catalog, held: &Range<Seq>, now: Time) -> bool {
        let Some((key, result)) = self.task.poll(now) else { return false };
        self.resume_at = now + REST_MIN;
        // If the store is away, the writer says so, and the next round comes back to the object.
        let Ok(finding) = result else { return false };
        self.note_doubts(&key, &finding, catalog);
        match finding {
            Finding::Unchecked(_) => {}
            Finding::Intact(size) => {
                self.resume_at = now + REST_MIN.max(Duration::from_secs_f64(size as f64 / BYTES_PER_S));
                self.lost.remove(&key);
            }
            Finding::Mended => {
                warn!(key, "a file in the store was missing or damaged, and is made again");
                self.damage_count += 1;
                self.lost.remove(&key);
                self.files.forget();
                return true;
            }
            Finding::BadTransactions(first) => match catalog.file_span(first) {
                Some(span) if held.contains(&first) => {
                    let (after, mut annexes) = (Seq(first.0 - 1), Annexes::default());
                    annexes.begin_after(after);
                    self.remake = Some((span, Tail::empty_after(after), annexes));
                }
                _ if self.lost.insert(transactions::key(first)) => {
                    error!(
                        key = transactions::key(first),
                        "a file in the store is missing or damaged: put it back"
                    );
                    self.damage_count += 1;
                }
                _ => {}
            },
        }
        false
    }

    fn note_doubts(&mut self, key: &str, finding: &Finding, catalog: &Catalog) {
        let was_unchecked = self.unchecked.remove(key);
        let first = tables::first_of(key).filter(|&first| key == transactions::key(first));
        match finding {
            Finding::Intact(_) | Finding::Mended => first.iter().for_each(|it| _ = self.doubted.remove(it)),
            Finding::BadTransactions(first) => _ = self.doubted.insert(*first),
            Finding::Unchecked(error) => {
                if !was_unchecked {
                    error!(key, %error, "cannot check or mend a file in the store, so it is left as it is");
                }
                self.unchecked.insert(key.to_owned());
                self.doubted.extend(first);
            }
        }
        // No round comes back to a run that has been merged away.
        let of_index = format!("{FOLDER}/")..format!("{FOLDER}0");
        let is_gone = |key: &String| catalog.runs.iter().all(|run| Span::of_key(key) != Some(run.span));
        self.unchecked.extract_if(of_index, is_gone).for_each(drop);
    }

    /// Starts the next job if it is time for one, and says when to be called again.
    pub fn advance(&mut self, catalog: &Catalog, held: &Range<Seq>, now: Time) -> Time {
        if [self.wanted(), self.wanted_annex()].iter().flatten().any(|&wanted| wanted < held.start) {
            self.remake = None;
        }
        if !self.task.is_busy() && now >= self.resume_at && self.wanted().or(self.wanted_annex()).is_none() {
            let files = ParquetFiles::new(self.files.store.clone());
            if let Some((span, tail, annexes)) = self.remake.take() {
                self.task.start(async move {
                    let mut writer = transactions::Writer::new(&files.store).with_annexes(annexes.of(span));
                    tail.entries(span).for_each(|entry| _ = writer.push(&entry));
                    let (key, file) = writer.finish(&files.store, span, &tail);
                    let outcome = files.store.replace(&key, file).map(|()| Finding::Mended);
                    (key, unless_away(&files, outcome))
                });
            } else if let Some(key) = self.next_key(catalog, held, now) {
                let (catalog, held) = (catalog.clone(), held.clone());
                self.task.start(async move {
                    let outcome = check(&files, &catalog, &held, &key);
                    (key, unless_away(&files, outcome))
                });
            }
        }
        self.task.due(now)
    }

    fn next_key(&mut self, catalog: &Catalog, held: &Range<Seq>, now: Time) -> Option<String> {
        let end = Seq(catalog.stored().0 + 1);
        let pause = self.idle.period((end, self.damage_count), now).min(IDLE_CHECK_PAUSE_MAX);
        let is_well = self.lost.is_empty() && self.unchecked.is_empty() && self.doubted.is_empty();
        let mut take_turn = || {
            self.is_recent_round ^= true;
            let part = if self.is_recent_round { held.start..end } else { Seq(1)..held.start.min(end) };
            let round = &mut self.rounds[usize::from(self.is_recent_round)];
            if is_well && round.has_ended() && now < round.worked_at + pause {
                return None;
            }
            round
                .next_key(catalog, part, self.files.store.generation() > 0)
                .inspect(|_| round.worked_at = now)
        };
        // A round that has nothing to check leaves its turn to the other.
        self.files.take_suspect().or_else(&mut take_turn).or_else(take_turn)
    }
}

/// Makes a finding of a failure, unless the whole store fails or the object has only been merged away.
fn unless_away(files: &ParquetFiles, outcome: io::Result<Finding>) -> io::Result<Finding> {
    match outcome {
        Err(error) if !is_damage(&error) && files.store.answers() => Ok(Finding::Unchecked(error)),
        other => other,
    }
}

fn check(files: &ParquetFiles, catalog: &Catalog, held: &Range<Seq>, key: &str) -> io::Result<Finding> {
    if let Some(folder) = key.strip_suffix('/') {
        return set_aside_leftovers(files, catalog, folder);
    }
    let run = catalog.runs.iter().find(|run| Span::of_key(key) == Some(run.span));
    if let Some(run) = run.filter(|run| run.span.manifest_key() == key) {
        return match catalog::read(&files.store, run.span) {
            Err(error) if is_spoilt(&error) => {
                catalog::commit(&files.store, &[(**run).clone()]).map(|()| Finding::Mended)
            }
            // A writer that was killed may have left out the copy, so that counts as no damage.
            other => catalog::mend_copy(&files.store, &other?).map(|()| Finding::Intact(0)),
        };
    }
    let unindexed = tables::first_of(key).filter(|&first| first > catalog.stored() && held.contains(&first));
    match files.check(key) {
        // The writer is yet to come to it, and will store the same range again.
        Err(error) if is_spoilt(&error) && unindexed.is_some() => {
            return files.store.set_aside(key).map(|()| Finding::Mended);
        }
        Err(error) if is_damage(&error) => {}
        other => return other.map(Finding::Intact),
    }
    if let Some(first) = tables::first_of(key) {
        return match catalog.file_span(first).filter(|_| key == legs::key(first)) {
            Some(span) => remake_legs(files, catalog, span),
            None => Ok(Finding::BadTransactions(first)),
        };
    }
    // The run may only have been merged away.
    let fresh = catalog.refreshed(&files.store)?;
    let Some(run) = run.filter(|run| fresh.runs.iter().any(|it| it.span == run.span)) else {
        return Ok(Finding::Intact(0));
    };
    // Most of a run still serves, so it stays unless it can be made again.
    for &first in &run.files {
        if if_intact(files.check(&transactions::key(first)))?.is_none() {
            return Ok(Finding::BadTransactions(first));
        }
    }
    files.store.delete(&run.span.manifest_key()).map(|()| Finding::Mended)
}

/// A damaged file that the index has passed over would never be made again, and its rows are in another by now.
fn set_aside_leftovers(files: &ParquetFiles, catalog: &Catalog, folder: &str) -> io::Result<Finding> {
    let is_unknown = |first| catalog.file_span(first).is_none_or(|span| span.first != first);
    let mut finding = Finding::Intact(0);
    for Object { key, .. } in files.store.list(folder)? {
        let Some(first) = tables::first_of(&key).filter(|&first| is_unknown(first)) else { continue };
        let is_leftover = |error| {
            Fault::of(&error) == Some(Fault::GivenUp) || is_damage(&error) && first <= catalog.stored()
        };
        if files.check(&key).is_err_and(is_leftover) {
            warn!(key, "a file that is left over from before a recovery is set aside");
            files.store.set_aside(&key)?;
            finding = Finding::Mended;
        }
    }
    Ok(finding)
}

fn remake_legs(files: &ParquetFiles, catalog: &Catalog, span: Span) -> io::Result<Finding> {
    let tail = if_intact(transactions::read_all(files, span.first))?.filter(|tail| tail.end() >= span.last);
    let Some(tail) = tail else { return Ok(Finding::BadTransactions(span.first)) };
    let mut writer = legs::Writer::new();
    for entry in tail.entries(span) {
        entry.for_each_leg(|asset| catalog.listings.terms(asset), |leg| writer.push(&entry, &leg));
    }
    let (key, file) = writer.finish(&files.store, span);
    files.store.put(&key, file).map(|()| Finding::Mended)
}
