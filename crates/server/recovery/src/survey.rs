//! What each source holds, and what is wrong with it.

use std::{collections::BTreeMap, io};

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use keelhaul_archive::{Batch, HistoryRecord, Remains, SpooledEntry};
use keelhaul_audit::LedgerSource;
use keelhaul_clearing::Seq;
use keelhaul_history::Tables;
use keelhaul_protocol::{
    Role,
    archive::Position,
    chain::Link,
    log::LogIndex,
    settlement::{BatchNumber, Header},
};
use keelhaul_sequencing::{AnnexKeys, Registry};
use keelhaul_state::Serial;
use keelhaul_store::VenueStore;

use crate::{
    Assurances, Condition, Folder, Report, Sources, Stage,
    annexes::TabledAnnexes,
    correction::{self, Doubt, Halts},
    keys::OldKeys,
    ledger::Anchors,
    lineage::{self, Lineage},
    logs::{Log, Logs},
};

const UNREAD_LEDGER: &str = "cannot read the base ledger; start the ledgers, and if they wait for the archives, run `keelhaul resume \
     --confirm --accept-lost-ledger-entries`. If most of their disks are lost, give --new-ledger";
const WAY_OUT: &str = "take that source away only if you accept the loss";

/// Why a pass has failed, if what it lacks is older than the backup, and so than a snapshot.
#[derive(Debug, derive_more::Display)]
pub(crate) struct OldGap(String);

/// The sources of one generation, opened.
pub(crate) struct Survey<'a> {
    pub lineage: Lineage,
    /// It skips what cannot be read, which [`Self::rebuild`] answers for.
    pub store: VenueStore,
    pub annex_keys: AnnexKeys,
    pub ledger: &'a mut dyn crate::BaseLedger,
    pub mirrors: &'a [crate::MirrorSource],
    pub anchors: Anchors,
    pub assurances: Assurances,
    /// Present if the recovery corrects.
    pub doubt: Option<Doubt>,
    /// Whether a halt that the history has is over, or will be with this recovery.
    pub lifts_halt: bool,
    pub tables: Tables,
    /// The first transaction whose entry must be made anew by executing it, since 0.4 left something out.
    pub incomplete_from: Option<Seq>,
    /// The backup, and then each archive's folder, with their names.
    pub archives: Vec<(String, Remains)>,
    pub logs: Logs,
    /// The pass begins at no later entry, so that it meets the closes that no archive has a record of.
    pub latest_start: Option<LogIndex>,
    /// The last transaction at which a record of this generation will count for the next. Only a rehearsal shows that.
    pub closes_kept_through: Seq,
    /// Every header that any of them has. All are of one chain, which may have gaps beyond the ledger's end.
    pub batches: BTreeMap<BatchNumber, Batch>,
    batch_ends: Vec<Seq>,
    /// The transaction after which the tables must have no hole, whatever the archives hold.
    mended_after: Seq,
    /// For each later generation that does not count, how far its backup reaches.
    later_backups: Vec<(u32, Seq)>,
    pub keys: OldKeys,
    pub progress: fn(Stage),
}

impl<'a> Survey<'a> {
    /// Lists every source in the report, even if one of them makes it fail.
    ///
    /// The backup is read after all that is made from it, so that beside a live venue it is ahead of those too.
    pub fn take(
        sources: &'a mut Sources,
        suspect: Option<BatchNumber>,
        report: &mut Report,
    ) -> anyhow::Result<Self> {
        (sources.progress)(Stage::Surveying);
        let anchors = Anchors::read(sources.ledger);
        match &anchors {
            Ok(anchors) => report.note(
                "ledger",
                Condition::Whole,
                format!("headers up to transaction {}", anchors.last()),
            ),
            Err(error) => report.note("ledger", Condition::Missing, error),
        }
        sources.mirrors.iter().for_each(|mirror| mirror.describe(report));
        let marked = lineage::marked_generation(&sources.store)
            .inspect_err(|error| report.note("store", Condition::Missing, format!("{error:#}")))?;
        if marked.is_none() {
            report.note("store", Condition::Damaged, "the marks of its owner are gone");
        }
        let lineage = Lineage::read(sources).context("cannot read the store")?;
        let store = sources.store.for_reading(lineage.generation).keeping(&lineage.tables_kept).skipping();
        let shown =
            anchors.as_ref().ok().filter(|_| !sources.assurances.corrects).map_or(Seq(0), Anchors::last);
        let posted_after = anchors.as_ref().map_or(Seq(u64::MAX), |anchors| anchors.needed_after);
        let (mut tables, mended_after, backup) =
            survey_store(&store, (shown, posted_after), sources.assurances, report)
                .context("cannot read the store")?;
        let lacks_recovery = lineage.generation > sources.store.generation() && lineage.cuts.is_empty();
        let keys = OldKeys::new(&sources.keys, &lineage.recoveries, lacks_recovery);
        let later_backups = survey_later_backups(&store, marked).context("cannot read the store")?;

        let (mut archives, mut logs, mut objection) =
            (vec![("the backup".to_owned(), backup)], Vec::new(), Ok(()));
        for folder in &sources.folders {
            let unreadable = || format!("cannot read {}", folder.name);
            match (folder.generation.filter(|&it| it < lineage.generation), folder.node.role) {
                (Some(generation), _) => {
                    report.note(
                        &folder.name,
                        Condition::Unused,
                        format!("it is of generation {generation}, from before a recovery"),
                    );
                    objection = objection.and(ensure_was_kept(folder, lineage.cuts.get(&generation)));
                }
                (None, Role::Archive) => {
                    let remains = Remains::of_folder(folder.disk.share()).with_context(unreadable)?;
                    let mut flaws = remains.flaws.clone();
                    for (at, _) in remains.unstored_closes.iter().filter(|(_, is_intact)| !**is_intact) {
                        flaws.push(format!("the record of the close at transaction {at} is damaged"));
                    }
                    report.note_flaws(&folder.name, remains.describe(), &flaws);
                    archives.push((folder.name.clone(), remains));
                }
                (None, _) => {
                    let mut log = Log::open(folder).with_context(unreadable)?;
                    let flaws = log.stopped.find_damage().with_context(unreadable)?;
                    let (last, committed) = (log.stopped.last().1.0, log.stopped.committed().0);
                    let holds =
                        format!("the log up to entry {last}, known to be committed up to {committed}");
                    report.note_flaws(&folder.name, (last > 0 || !flaws.is_empty()).then_some(holds), &flaws);
                    logs.push(log);
                }
            }
        }
        objection?;
        let (mut anchors, halts) = (anchors.context(UNREAD_LEDGER)?, Halts::read(sources)?);
        let mut doubt =
            sources.assurances.corrects.then(|| Doubt::new(sources, halts, suspect)).transpose()?;
        if let Some(doubt) = &mut doubt {
            archives.iter().for_each(|(_, remains)| doubt.compare(&remains.batches));
            anchors = Anchors::in_doubt(doubt, sources.ledger)?;
        }
        let batches = join_headers(&archives, &anchors, doubt.as_ref(), sources.ledger)?;
        if let Some(from) = doubt.as_ref().and_then(|doubt| doubt.from) {
            tables.doubt_after(batches.range(..from).next_back().map_or(Seq(0), |(_, it)| it.header.last));
        }
        // It takes time, which a recovery from whole folders has, and one after a disaster may not.
        let Assurances { are_folders_current, accepts_lost_tables, .. } = sources.assurances;
        let completes = are_folders_current == Some(true) && !accepts_lost_tables;
        let incomplete_from =
            if completes { tables.first_incomplete().context("cannot read the store")? } else { None };
        incomplete_from.into_iter().for_each(|first| tables.doubt_after(Seq(first.0 - 1)));
        let mut survey = Self {
            incomplete_from,
            latest_start: archives.iter().filter_map(|(_, remains)| remains.before_unrecorded).min(),
            closes_kept_through: Seq(u64::MAX),
            lineage,
            store,
            ledger: &mut *sources.ledger,
            mirrors: &sources.mirrors,
            anchors,
            lifts_halt: doubt.is_some() || halts.is_lifted,
            doubt,
            assurances: sources.assurances,
            tables,
            archives,
            logs: Logs::new(
                logs,
                sources.founders.clone(),
                sources.assurances.are_folders_current == Some(false),
            ),
            batch_ends: batches.values().map(|batch| batch.header.last).collect(),
            batches,
            mended_after,
            keys,
            later_backups,
            annex_keys: sources.annex_keys.clone(),
            progress: sources.progress,
        };
        survey.begin_before_damaged_closes()?;
        survey.leave_pruned_to_tables().context("cannot read the store")?;
        Ok(survey)
    }

    /// Archives that were short of room have pruned part of what the posters need, and the new ones could not hold it either.
    /// So that stays in the tables, unless they lack any of it, or an earlier recovery has given a batch another annex.
    fn leave_pruned_to_tables(&mut self) -> io::Result<()> {
        let (backup, after) = (&self.archives[0].1, self.anchors.needed_after);
        let pruned = backup.start.unwrap_or_default().min(self.anchors.finalized);
        if pruned <= after || !backup.flaws.is_empty() || self.tables.whole_through(after) < pruned {
            return Ok(());
        }
        let (spans, mut tabled) =
            (self.batches.values().map(|it| it.header.first..=it.header.last), TabledAnnexes::default());
        for span in spans.filter(|span| after < *span.start() && *span.end() <= pruned) {
            let is_own = |sealed: Bytes| {
                sealed.is_empty() || self.annex_keys.open(&sealed).is_some_and(|annex| annex.span() == span)
            };
            if !tabled.of(&self.tables, &self.annex_keys, &span)?.is_some_and(is_own) {
                return Ok(());
            }
        }
        if self.store.unread().is_empty() {
            self.anchors.needed_after = pruned;
        }
        Ok(())
    }

    /// The checkpoints before which no header is missing, the newest first, each with the archive that has it.
    /// None is past a close that an archive was yet to record, so that the pass records it.
    pub fn checkpoints(&self) -> Vec<(Position, usize)> {
        let chained = self.batches.keys().zip(1..).take_while(|(batch, number)| batch.0 == *number).count();
        let latest = self.latest_start;
        self.checkpoints_where(|position| {
            position.batch.0 <= chained as u64
                && !self.doubts(position.batch)
                && latest.is_none_or(|latest| position.index <= latest)
        })
    }

    /// Whether the sources' roots and results of a batch may be wrong.
    pub fn doubts(&self, batch: BatchNumber) -> bool {
        self.doubt.as_ref().is_some_and(|doubt| doubt.covers(batch))
    }

    /// The checkpoints after a transaction, the newest first, each with the archive that has it.
    pub fn checkpoints_at(&self, seq: Seq) -> Vec<(Position, usize)> {
        self.checkpoints_where(|position| position.seq == seq)
    }

    fn checkpoints_where(&self, is_wanted: impl Fn(&Position) -> bool) -> Vec<(Position, usize)> {
        let of_archive =
            |place: usize| self.archives[place].1.checkpoints().iter().map(move |&it| (it, place));
        let mut found: Vec<_> = (0..self.archives.len()).flat_map(of_archive).collect();
        found.retain(|(position, _)| is_wanted(position) && self.batches.contains_key(&position.batch));
        found.sort_by_key(|&(position, place)| (std::cmp::Reverse(position.index), place));
        found
    }

    /// Whether it has each of these batches, as it is.
    pub fn has_headers_of(&self, batches: &[Batch]) -> bool {
        batches
            .iter()
            .all(|batch| self.batches.get(&batch.header.number).is_some_and(|it| it.header == batch.header))
    }

    /// A checkpoint's state and registry, unless it is damaged. Only its root can show that a state is the true one.
    /// Of a batch in doubt, only the registry is of use.
    pub fn load(&mut self, position: Position, source: usize) -> anyhow::Result<Option<(Serial, Registry)>> {
        (self.progress)(Stage::Loading);
        let is_in_doubt = self.doubts(position.batch);
        let (header, (name, remains)) = (self.batches[&position.batch].header, &mut self.archives[source]);
        let loaded = remains.load(position).with_context(|| format!("cannot read {name}"))?;
        Ok(loaded.and_then(|(state, registry)| {
            let mut serial = Serial::resume(state);
            (header.last == position.seq && (is_in_doubt || serial.root() == header.root))
                .then_some((serial, registry))
        }))
    }

    /// The transaction after which the new archives need the history: to post it, to store it, or to mend the tables.
    pub fn needed_after(&self) -> Seq {
        let held_after =
            self.archives.iter().filter_map(|(_, remains)| remains.start).min().unwrap_or(Seq(u64::MAX));
        let whole = self.tables.whole_through(held_after.min(self.mended_after));
        self.anchors.needed_after.min(whole).min(self.tables.sound_through(held_after))
    }

    /// Does without the transactions that only the base ledger needs. Posting then waits at the first that is lost.
    pub fn give_up_unposted(&mut self) {
        self.anchors.needed_after = Seq(u64::MAX);
    }

    /// Sets aside what the new archives must store again. The index goes back to a hole, or they might prune the history
    /// that fills it before their checks came round. In long tables a run can take hours, so recent holes are left to those.
    pub fn trim_tables(&self, store: &VenueStore) -> io::Result<()> {
        self.tables.unindex_holes(self.needed_after(), self.unindexed_through(), store)?;
        self.tables.trim(store)
    }

    /// The last transaction at which a hole takes its run out of the index.
    pub fn unindexed_through(&self) -> Seq {
        if self.tables.are_short() {
            self.tables.last()
        } else {
            self.archives[0].1.start.unwrap_or_default()
        }
    }

    /// The earliest record in any archive whose end `is_wanted`. Each archive forgets those before.
    pub fn first_record(
        &mut self,
        is_wanted: impl Fn(Position) -> bool,
    ) -> anyhow::Result<Option<HistoryRecord>> {
        let mut records = Vec::new();
        for (name, remains) in &mut self.archives {
            records.extend(remains.next_record(&is_wanted).with_context(|| format!("cannot read {name}"))?);
        }
        Ok(records.into_iter().min_by_key(|record| record.end.index).cloned())
    }

    /// The entry that continues the history from a position, if it was backed up while the archives waited for a refill.
    pub fn spooled_after(&mut self, position: Position) -> anyhow::Result<Option<SpooledEntry>> {
        self.archives[0].1.spooled_after(position).context("cannot read the backup")
    }

    /// Fails unless every archive that has the entry after a position has it with this link, which continues the chain.
    pub fn ensure_all_follow(&mut self, position: Position, link: Link) -> anyhow::Result<()> {
        let (index, expected) = (position.index.next(), Link { previous: position.hash, ..link });
        for (name, remains) in &mut self.archives {
            let own =
                remains.next_record(|end| end.index >= index)?.filter(|record| record.end.index == index);
            ensure!(
                own.is_none_or(|record| record.link() == expected),
                "{name} is of another history than the other sources, at or before entry {}",
                index.0
            );
        }
        Ok(())
    }

    /// The end of the batch that holds a transaction, or of a later one if that header is lost.
    pub fn batch_end_from(&self, seq: Seq) -> Option<Seq> {
        self.batch_ends.get(self.batch_ends.partition_point(|&end| end < seq)).copied()
    }

    /// Fails if a header that was made anew contradicts the one that is known.
    ///
    /// One that never reached the ledger may be cut differently, if the seal before it was lost.
    pub fn ensure_agrees(&self, header: &Header) -> anyhow::Result<()> {
        let Some(Batch { header: known, .. }) = self.batches.get(&header.number) else { return Ok(()) };
        let is_anchored = known.last <= self.anchors.last();
        if self.doubts(header.number) {
            ensure!(known.has_transactions_of(header) || !is_anchored, correction::foreign(header.number));
        }
        ensure!(
            known == header
                || self.doubts(header.number) && known.has_transactions_of(header)
                || !is_anchored && (known.parent, known.last) != (header.parent, header.last),
            "batch {} {} is not the one that survives here",
            header.number.0,
            if is_anchored { "on the base ledger" } else { "in the archives' headers" }
        );
        Ok(())
    }

    /// The last transaction that any source but a sequencer's log shows to have been committed, and that source.
    pub fn last_shown(&self) -> (&str, Seq) {
        let archives = self.archives.iter().map(|(name, remains)| (name.as_str(), remains.last_shown()));
        let in_tables = self.tables.last().max(self.tables.last_sign.0);
        let all = archives.chain([("the tables", in_tables), ("the base ledger", self.anchors.last())]);
        all.max_by_key(|&(_, shown)| shown).expect("there are some")
    }

    /// The transaction after which the base ledger may hold a thief's.
    pub fn authentic_through(&self) -> Seq {
        let own = self.archives.iter().flat_map(|(_, remains)| remains.batches.values());
        self.anchors.authentic_through(own.map(|batch| batch.header))
    }

    /// Says why the history cannot end with a transaction, and names what shows that.
    pub fn gap_after(&self, seq: Seq) -> anyhow::Error {
        let (name, shown) = self.last_shown();
        let archives = self.archives.iter().map(|(name, remains)| (name.as_str(), &remains.last_sign));
        let signs = archives.chain([("the store", &self.tables.last_sign)]).filter(|(_, sign)| sign.0 > seq);
        let signs: String = signs.map(|(name, (_, place))| format!("; see {place} in {name}")).collect();
        let binding = self.doubt.iter().flat_map(Doubt::binding_headers).find(|header| header.last > seq);
        let advice = binding
            .map(|header| format!("; or else {}", correction::foreign(header.number)))
            .unwrap_or_default();
        let is_old = self.archives[0].1.start.is_some_and(|start| seq < start);
        let way_on = if is_old && !self.assurances.accepts_lost_tables && !self.checkpoints().is_empty() {
            "; if only an old file of transactions/ is lost, put it back, or do without it by --accept-lost-tables"
        } else {
            ""
        };
        let text = format!(
            "there are transactions up to {shown} in {name}, but only those up to {seq} can be had without a gap{signs}{advice}{way_on}"
        );
        if is_old { anyhow!(OldGap(text)) } else { anyhow!(text) }
    }

    /// Fails if another generation shows a later transaction than the last that is kept.
    pub fn ensure_store_ends_by(&self, last: Seq) -> anyhow::Result<()> {
        if let Some((generation, shown)) = self.later_backups.iter().find(|(_, shown)| *shown > last) {
            bail!(
                "there are transactions up to {shown} in backup/{generation}, but only those up to {last} in generation {}; \
                 use the plan.json or the folders of that later recovery, or {WAY_OUT}",
                self.lineage.generation
            );
        }
        let (generation, cut) = (self.lineage.generation, self.lineage.cuts.values().next_back());
        if let Some(cut) = cut.filter(|cut| cut.seq > last) {
            bail!(
                "generations/{generation} in the store says that the last recovery kept transactions up to {}, but only \
                 those up to {last} can be had; {WAY_OUT}",
                cut.seq
            );
        }
        Ok(())
    }
}

/// Nothing is shown to the world before it is in the backup. So a backup that ends before that has lost its last pieces.
fn survey_store(
    store: &VenueStore,
    (anchored, posted_after): (Seq, Seq),
    Assurances { accepts_lost_tables, .. }: Assurances,
    report: &mut Report,
) -> anyhow::Result<(Tables, Seq, Remains)> {
    let mut tables = Tables::open(store)?;
    let ((indexed, missing), derived) = (tables.indexed(accepts_lost_tables)?, tables.last_sign.0);
    let mut backup = Remains::of_backup(store)?;
    let shown = anchored.max(tables.last()).max(derived).max(backup.last_shown());
    if backup.end.seq < shown {
        backup.flaws.push(format!("it ends at transaction {}, but once reached {shown}", backup.end.seq));
    }
    let if_young = |is_young: bool| is_young.then(|| "nothing yet".to_owned());
    report.note_flaws("backup", backup.describe().or(if_young(shown == Seq(0))), &backup.flaws);
    report.note_unread(store, &["backup/"]);

    let backup_start = backup.start.unwrap_or_default();
    let flaws = keelhaul_archive::check_snapshots(store)?;
    let newest = backup.checkpoints().iter().map(|snapshot| snapshot.seq).max();
    let holds = newest.map(|seq| format!("the state after transaction {seq}")).or(flaws.first().cloned());
    report.note_flaws(
        "snapshots",
        holds.or(if_young(
            backup_start == Seq(0) && store.generation() == 0 && (backup.start.is_some() || shown == Seq(0)),
        )),
        &flaws,
    );
    let [private, registry] =
        ["snapshots", "registry"].map(|it| format!("backup/{}/{it}/", store.generation()));
    report.note_unread(store, &["snapshots/", &private, &registry]);

    // To read every file, or to make an old one again, takes as long as the venue is old. Storing needs none that is in
    // the index.
    let mended_after = if tables.are_short() && !accepts_lost_tables { Seq(0) } else { indexed };
    let checked_after = backup_start.min(mended_after).min(posted_after);
    let holes = tables.check(checked_after)?.iter();
    let mut flaws: Vec<_> =
        holes.map(|first| format!("the file from transaction {first} on is missing or damaged")).collect();
    let too_old = missing.iter().filter(|&&first| first <= checked_after);
    flaws.extend(
        too_old.map(|first| format!("the file from transaction {first} on is missing, and stays so")),
    );
    let (last, has_holes) = (tables.last(), !flaws.is_empty());
    flaws.extend(
        (last < derived).then(|| format!("they end at transaction {last}, but once reached {derived}")),
    );
    let unread =
        if checked_after > Seq(0) { format!(", checked after {checked_after}") } else { String::new() };
    let holds = (last > Seq(0) || !flaws.is_empty()).then(|| format!("transactions 1 to {last}{unread}"));
    report.note_flaws("tables", holds.or(if_young(anchored == Seq(0))), &flaws);
    tables.try_trim()?;
    // Files may be in cold storage for good, and must not hide damage to the others.
    if !has_holes {
        report.note_unread(store, &["transactions/", "legs/", "index/"]);
    }
    Ok((tables, mended_after, backup))
}

/// A later generation is that of a recovery that was interrupted, or else one that has lost its lineage and its leases.
fn survey_later_backups(store: &VenueStore, marked: Option<u32>) -> anyhow::Result<Vec<(u32, Seq)>> {
    let mut backups = Vec::new();
    for later in (store.generation() + 1..).map(|generation| store.for_reading(generation)) {
        if Some(later.generation()) > marked && later.backup().list("")?.is_empty() {
            break;
        }
        backups.push((later.generation(), Remains::of_backup(&later)?.last_shown()));
    }
    Ok(backups)
}

/// A generation may go on acknowledging after a recovery, if it cannot reach the store to learn of it.
fn ensure_was_kept(folder: &Folder, cut: Option<&Position>) -> anyhow::Result<()> {
    let cut = *cut
        .with_context(|| format!("the store does not say how much of {} was kept; {WAY_OUT}", folder.name))?;
    let has_more = if folder.node.role == Role::Archive {
        let mut remains = Remains::of_folder(folder.disk.share())?;
        let at_cut = remains.next_record(|end| end.index >= cut.index)?.map(|record| record.end);
        at_cut.is_some_and(|end| end.index == cut.index && end.hash != cut.hash)
            || remains.last_shown() > cut.seq
    } else {
        let mut log = Log::open(folder)?;
        log.contradicts(cut)? || log.has_requests_between(cut.index, log.stopped.committed())?
    };
    ensure!(
        !has_more,
        "{} holds committed requests that an earlier recovery did not keep, as the old venue lived on or this folder was \
         left out. That recovery kept transactions up to {}; {WAY_OUT}",
        folder.name,
        cut.seq
    );
    Ok(())
}

/// Each header names the one before, so the ledger is asked only for its newest, and for those that nobody else has.
fn join_headers(
    archives: &[(String, Remains)],
    anchors: &Anchors,
    doubt: Option<&Doubt>,
    ledger: &mut dyn LedgerSource,
) -> anyhow::Result<BTreeMap<BatchNumber, Batch>> {
    let mut batches = BTreeMap::<BatchNumber, Batch>::new();
    for (name, remains) in archives {
        for batch in remains.batches.values() {
            ensure!(
                insert(&mut batches, *batch, doubt),
                "{name} is of another history than the other sources, from batch {} on",
                batch.header.number.0
            );
        }
    }
    let first_missing =
        (1..).map(BatchNumber).find(|number| !batches.contains_key(number)).expect("one is free");
    let anchored = match doubt {
        Some(doubt) => doubt.binding_headers().collect(),
        None => anchors.headers_from(first_missing, ledger).context("cannot read the base ledger")?,
    };
    for header in anchored {
        // Only the estimate of the backlog depends on a batch's size.
        let total_bytes =
            batches.range(..header.number).next_back().map_or(0, |(_, before)| before.total_bytes);
        let fits = insert(&mut batches, Batch { header, total_bytes }, doubt);
        ensure!(fits || doubt.is_none(), correction::foreign(header.number));
        ensure!(fits, "batch {} on the base ledger is not the one that survives here", header.number.0);
    }
    Ok(batches)
}

/// False if it does not fit those that are there.
fn insert(batches: &mut BTreeMap<BatchNumber, Batch>, batch: Batch, doubt: Option<&Doubt>) -> bool {
    let Header { number, parent, .. } = batch.header;
    if doubt.is_some_and(|doubt| doubt.covers(number)) {
        return batches.entry(number).or_insert(batch).header.has_transactions_of(&batch.header);
    } else if let Some(known) = batches.get(&number) {
        return known.header == batch.header;
    }
    batches.insert(number, batch);
    let neighbour = |number: u64| batches.get(&BatchNumber(number)).map(|batch| batch.header);
    neighbour(number.0.wrapping_sub(1)).is_none_or(|before| before.hash() == parent)
        && neighbour(number.0.wrapping_add(1)).is_none_or(|after| after.parent == batch.header.hash())
}
