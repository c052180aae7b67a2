//! The one pass over the history.
//!
//! Up to a checkpoint, only the transactions that posters or the tables still need are gathered, and the headers vouch
//! for them. From there on the log is followed by its hash chain, and executed. Where no source has the next entry, the
//! gap is *bridged* with bare transactions: from the Parquet tables if they have them, and else from the base ledger.
//! After that the registry goes by the batches' annexes. It may lack ids, so a sequencer's raw entries cannot be
//! interpreted, until a later checkpoint makes it exact again.

use std::ops::RangeInclusive;

use anyhow::{Context, ensure};
use bytes::Bytes;
use keelhaul_archive::{Batch, HistoryRecord, NewBackup, OpenBatch, SpooledEntry};
use keelhaul_clearing::{Amount, Outcome, Seq, Status};
use keelhaul_image::Image;
use keelhaul_protocol::{
    Timestamp,
    archive::Position,
    chain::Link,
    log::{Command, rulings::Ruling},
    settlement::{BatchNumber, Header},
};
use keelhaul_sequencing::{Admission, Admitted, Annex, Credentials, Examined, Registry};
use keelhaul_state::Serial;
use keelhaul_store::VenueStore;

use crate::{
    Bridged, Corrected, Kept, Stage, Stretch, Wrong,
    annexes::{self, TabledAnnexes},
    closes::Closes,
    correction,
    gaps::Gaps,
    ledger::Bodies,
    rulings::Rulings,
    survey::Survey,
};

/// The history that was kept.
pub(crate) struct Rebuilt {
    pub kept: Kept,
    pub headers: Vec<Batch>,
    /// The last entry of the old log that is part of it, with the last transaction.
    pub cut: Position,
    /// Where the new log starts, if a backup was written.
    pub start: Position,
    /// The venue's last time. The log's is later, if a jump of the clocks was taken back.
    pub time: Timestamp,
    pub annex_key: usize,
    /// The batch for which the log has halted the venue, unless that is lifted.
    pub halted_at: Option<u64>,
    /// The last transaction of the last day whose end it executed.
    pub last_close: Seq,
    /// The state and the registry after the last batch that had a header, if those are known exactly.
    pub checkpoint: Option<(Image, Registry)>,
}

/// Starts from the newest checkpoint that serves. With a `store`, it writes that generation's backup.
///
/// An `earlier` pass over the same generation spares it most of the execution, which is nearly all of its work.
pub(crate) fn run(
    survey: &mut Survey,
    store: Option<&VenueStore>,
    earlier: Option<Rebuilt>,
) -> anyhow::Result<Rebuilt> {
    if let Some(Rebuilt { checkpoint: Some((image, registry)), kept, headers, .. }) = earlier
        && survey.incomplete_from.is_none()
        && survey.has_headers_of(&headers[..registry.position().batch.0 as usize])
    {
        let mut replay = Replay::new(survey, store, Serial::resume(image.into_state()), registry)?;
        replay.kept.executed_after = kept.executed_after;
        if replay.gather()? {
            return replay.execute();
        }
    }
    let mut latest = survey.incomplete_from.map_or(Seq(u64::MAX), |first| Seq(first.0 - 1));
    for (position, source) in survey.checkpoints() {
        if position.seq <= latest
            && let Some((serial, registry)) = survey.load(position, source)?
        {
            let mut replay = Replay::new(survey, store, serial, registry)?;
            if replay.gather()? {
                return replay.execute();
            }
            // Only execution can give the results of the next transaction.
            latest = replay.last_seq;
        }
    }
    Replay::new(survey, store, Serial::new(), Registry::default())?.execute()
}

fn transactions_of(record: &HistoryRecord) -> impl Iterator<Item = keelhaul_clearing::Transaction> {
    let sequenced =
        record.command.requests().iter().zip(&record.sequenced).filter(|(_, is_sequenced)| **is_sequenced);
    sequenced
        .filter_map(|(request, _)| request.submission())
        .flat_map(|(_, transactions)| transactions.iter())
}

/// Whether a broker could tell a history with this entry from one without.
fn has_consequences(command: &Command) -> bool {
    !command.requests().is_empty() || matches!(command, Command::Ruling(Ruling::Strike(..)))
}

struct Replay<'a, 'b> {
    survey: &'a mut Survey<'b>,
    output: Option<NewBackup>,
    /// Every batch from the first on, and the last transaction, sealed or not.
    sealed: Vec<Batch>,
    open: OpenBatch,
    last_seq: Seq,
    /// The state at the checkpoint, and later after the last transaction that was kept.
    serial: Serial,
    registry: Registry,
    /// Whether the registry has taken in every entry since a checkpoint.
    is_exact: bool,
    /// The last entry of the old log that was reached.
    reached: Position,
    bodies: Bodies,
    tabled: TabledAnnexes,
    gaps: Gaps,
    rulings: Rulings,
    /// Whether a request was kept that may have been struck, so that the numbers after it may not be those that were given.
    is_open_to_strike: bool,
    checkpoint: Option<(Image, Registry)>,
    kept: Kept,
    corrected: Corrected,
    closes: Closes,
}

impl<'a, 'b> Replay<'a, 'b> {
    fn new(
        survey: &'a mut Survey<'b>,
        store: Option<&VenueStore>,
        serial: Serial,
        registry: Registry,
    ) -> anyhow::Result<Self> {
        survey.archives.iter_mut().for_each(|(_, remains)| remains.rewind());
        survey.logs.rewind();
        let (reached, needed_after) = (registry.position(), survey.needed_after());
        // A backup holds at least the batch that its snapshot follows.
        let earlier = survey.batches.range(..reached.batch).map(|(_, batch)| *batch);
        let sealed: Vec<_> = earlier.take_while(|batch| batch.header.last <= needed_after).collect();
        let begin = |store| NewBackup::begin(store, &sealed, survey.tables.file_ends()?);
        let output = store.map(begin).transpose()?;
        let kept = Kept { executed_after: reached.seq.0, certain_through: reached.seq.0, ..Kept::default() };
        let (bodies, tabled, gaps) = Default::default();
        Ok(Self {
            closes: Closes::new(survey, store),
            survey,
            output,
            open: OpenBatch::after(sealed.last()),
            last_seq: sealed.last().map_or(Seq(0), |last| last.header.last),
            sealed,
            serial,
            registry,
            is_exact: true,
            rulings: Rulings::default(),
            is_open_to_strike: false,
            reached,
            bodies,
            gaps,
            tabled,
            checkpoint: None,
            corrected: Corrected::default(),
            kept,
        })
    }

    fn open_number(&self) -> BatchNumber {
        BatchNumber(self.sealed.len() as u64 + 1)
    }

    /// The transactions of the open batch, so far.
    fn open_span(&self) -> RangeInclusive<Seq> {
        Seq(self.sealed.last().map_or(0, |last| last.header.last.0) + 1)..=self.last_seq
    }

    fn is_open_empty(&self) -> bool {
        self.open_span().is_empty()
    }

    /// Gathers the transactions before the checkpoint, with their results. False if some are in no archive or table.
    fn gather(&mut self) -> anyhow::Result<bool> {
        while self.last_seq < self.reached.seq {
            let (seq, header) = (self.last_seq, self.survey.batches[&self.open_number()].header);
            let next = self.survey.first_record(|end| end.seq > seq)?.map(HistoryRecord::split_at_batch_ends);
            let records = match next.into_iter().flatten().find(|part| part.end.seq > seq) {
                Some(record) if record.first().0 == seq.0 + 1 => vec![record],
                later => {
                    self.read_tables(later.map_or(header.last, |it| header.last.min(Seq(it.first().0 - 1))))?
                }
            };
            if records.is_empty() {
                return Ok(false);
            }
            records.into_iter().try_for_each(|record| self.keep(record))?;
            if self.last_seq >= header.last {
                ensure!(self.last_seq == header.last, "an entry spans the end of batch {}", header.number.0);
                let mut annex = Bytes::new();
                if self.registry.switched_at().is_some_and(|at| at < header.first) {
                    let seal = self.survey.first_record(|end| end.batch >= header.number)?;
                    let mut parts = seal.into_iter().flat_map(HistoryRecord::split_at_batch_ends);
                    let in_seal = parts
                        .find(|it| it.command == Command::Seal && it.end.seq == header.last)
                        .map(|it| it.annex);
                    let found = self.find_annex(in_seal.unwrap_or_default())?;
                    annex = found
                        .filter(|(_, it)| it.span() == self.open_span())
                        .map_or(annexes::LOST, |it| it.0);
                }
                self.seal(header.root, annex)?;
            }
        }
        Ok(true)
    }

    fn execute(mut self) -> anyhow::Result<Rebuilt> {
        loop {
            if !self.is_exact {
                self.adopt_registry()?;
            }
            let next = self.reached.index.next();
            match self.survey.first_record(|end| end.index >= next)? {
                Some(record) if record.end.index == next => {
                    self.survey.ensure_all_follow(self.reached, record.link())?;
                    self.take_record(record)?;
                }
                _ if self.is_exact
                    && let Some(entry) = self.survey.spooled_after(self.reached)? =>
                {
                    self.take_spooled(entry)?;
                }
                later => {
                    let shows_more = later.is_some() || self.survey.last_shown().1 > self.last_seq;
                    let logs = &mut self.survey.logs;
                    let entry =
                        if self.is_exact { logs.entry_after(self.reached, shows_more)? } else { None };
                    if let Some((link, command)) = entry {
                        self.take_entry(link, command, shows_more)?;
                    } else if !self.adopt_registry()? && !self.bridge(later)? {
                        return self.finish();
                    }
                }
            }
        }
    }

    /// Takes an entry that a resolver has executed, and so was committed.
    fn take_record(&mut self, record: HistoryRecord) -> anyhow::Result<()> {
        if self.is_exact {
            self.survey.logs.follow(record.end.index, record.link())?;
            let admitted = self.registry.admit(self.reached.index.next(), record.link(), &record.command)?;
            let (sequenced, annex) = self.as_recorded(&admitted)?;
            ensure!(
                sequenced == record.sequenced && annex == record.annex,
                "entry {} is not what the log makes of it",
                record.end.index.0
            );
        }
        self.take_admitted(record)
    }

    /// Takes such an entry that no archive has made a record of, as one would.
    fn take_spooled(&mut self, entry: SpooledEntry) -> anyhow::Result<()> {
        let SpooledEntry { index, link, command, outcomes, particulars } = entry;
        self.survey.logs.follow(index, link)?;
        let admitted = self.registry.admit(index, link, &command)?;
        let (sequenced, annex) = self.as_recorded(&admitted)?;
        let end = self.registry.position();
        ensure!(
            end.seq.0 == self.last_seq.0 + outcomes.len() as u64,
            "entry {} in the backup is not what the log makes of it",
            index.0
        );
        self.take_admitted(HistoryRecord {
            end,
            previous: link.previous,
            time: self.registry.time(),
            command,
            sequenced,
            outcomes,
            particulars,
            revocation_count: self.registry.revocation_count(),
            annex,
            brokers: Default::default(),
        })
    }

    fn take_admitted(&mut self, record: HistoryRecord) -> anyhow::Result<()> {
        self.reached = record.end;
        for mut part in record.split_at_batch_ends() {
            self.check_results(&mut part)?;
            self.take(part)?;
        }
        self.kept.certain_through = self.last_seq.0;
        Ok(())
    }

    /// Takes an entry that only the sequencers have, as a resolver would.
    fn take_entry(&mut self, link: Link, mut command: Command, shows_more: bool) -> anyhow::Result<()> {
        let keys = self.survey.keys.authorizer_for(&command)?;
        let examined = command.requests().iter().map(|request| Examined::of(request, drop)).collect();
        let mut credentials = Credentials::take(&mut command, examined);
        let is_switched = !self.registry.formats().is_old();
        if is_switched {
            self.rulings.apply(self.reached, &mut command, &mut self.survey.logs)?;
        }
        let level = &mut self.serial.state().catalog().feature_level();
        let mut admission = Admission { keys, registry: &mut self.registry, level };
        let admitted =
            admission.admit(self.reached.index.next(), link, &mut command, Some(&mut credentials))?;
        let (sequenced, annex) = self.as_recorded(&admitted)?;
        self.reached = self.registry.position();
        self.survey.logs.follow(self.reached.index, link)?;
        let (end, time, particulars) = (self.reached, self.registry.time(), Default::default());
        // Each batch's part is executed on its own, and gets its true results then.
        let outcomes =
            (self.last_seq.0..end.seq.0).map(|_| Outcome { status: Status::Ok, amount: Amount(0) }).collect();
        let record = HistoryRecord {
            end,
            previous: link.previous,
            time,
            command,
            sequenced,
            outcomes,
            particulars,
            revocation_count: self.registry.revocation_count(),
            annex,
            brokers: Default::default(),
        };
        for mut part in record.clone().split_at_batch_ends() {
            part.execute_with_closes(&mut self.serial, |state, at| self.closes.take(state, at))?;
            self.take(part)?;
        }
        let may_be_copies = self.survey.assurances.are_folders_current != Some(true);
        let is_end_lost = shows_more || may_be_copies || !self.survey.logs.are_complete();
        if is_switched
            && is_end_lost
            && self.rulings.leave_open(end.index, &record.command, self.serial.state())
        {
            self.is_open_to_strike = true;
            self.ensure_tables_agree(&record)?;
        }
        let is_committed = self.survey.logs.is_committed(end.index);
        self.kept.may_keep_overruled |= !is_committed && has_consequences(&record.command);
        if is_committed && !self.is_open_to_strike {
            self.kept.certain_through = self.last_seq.0;
        }
        Ok(())
    }

    /// The tables may go on from where an old log ends, and must not be joined to requests that they lack.
    fn ensure_tables_agree(&mut self, record: &HistoryRecord) -> anyhow::Result<()> {
        if record.outcomes.is_empty() {
            return Ok(());
        }
        let bundles =
            self.survey.tables.read(record.first(), record.end.seq).context("cannot read the store")?;
        let tabled = Vec::from_iter(bundles.iter().map(HistoryRecord::of_bundle));
        ensure!(
            tabled
                .iter()
                .flat_map(transactions_of)
                .zip(transactions_of(record))
                .all(|(tabled, logged)| tabled == logged),
            "a request of entry {} was struck after the sequencers' logs that survive had ended; take their folders away",
            record.end.index.0
        );
        Ok(())
    }

    /// Says for each of an entry's requests whether it got sequence numbers, and gives the annex of any batch that it seals.
    fn as_recorded(&self, admitted: &Admitted) -> anyhow::Result<(Vec<bool>, Bytes)> {
        let key = self.survey.annex_keys.in_force(&self.registry)?;
        Ok((admitted.are_sequenced().collect(), HistoryRecord::annex_for(admitted, &key)))
    }

    fn check_results(&mut self, record: &mut HistoryRecord) -> anyhow::Result<()> {
        let first = Seq(self.last_seq.0 + 1);
        let (outcomes, particulars) = (record.outcomes.clone(), record.particulars.clone());
        ensure!(record.first() == first, "transaction {} comes where {first} should", record.first());
        record.execute_with_closes(&mut self.serial, |state, at| self.closes.take(state, at))?;
        if record.outcomes != outcomes {
            self.survey.ensure_doubts(self.open_number())?;
        }
        if self.survey.doubts(self.open_number()) {
            self.corrected.compare(&outcomes, &particulars, record);
        }
        Ok(())
    }

    fn take(&mut self, record: HistoryRecord) -> anyhow::Result<()> {
        if record.command == Command::Seal {
            return self.seal_executed(Some(record.annex));
        }
        self.keep(record)
    }

    /// Goes some way towards the next entry that any source has, and says whether there was any way to go.
    fn bridge(&mut self, later: Option<HistoryRecord>) -> anyhow::Result<bool> {
        let seq = self.last_seq;
        let goal = later.as_ref().map_or(self.survey.last_shown().1, |record| Seq(record.first().0 - 1));
        if later.is_none() && goal <= seq {
            return Ok(false);
        }
        (self.is_exact, self.gaps.is_in_open_batch) = (false, true);
        let held = Seq(seq.0 + u64::from(self.is_open_empty()));
        let tabled = self.tabled.batch_end_from(&self.survey.tables, &self.survey.annex_keys, held);
        let batch_end = tabled
            .context("cannot read the store")?
            .into_iter()
            .chain(self.survey.batch_end_from(held))
            .min();
        if batch_end == Some(seq) {
            return self.seal_executed(None).map(|()| true);
        }
        if let Some(record) = later.filter(|_| goal <= seq) {
            return self.take_record(record).map(|()| true);
        }
        let last = batch_end.map_or(goal, |end| end.min(goal));
        let mut records = self.read_tables(last)?;
        for record in &mut records {
            self.check_results(record)?;
            self.keep(record.clone())?;
        }
        if records.is_empty() {
            // The tables may take over again only where they cannot cut a request from its id.
            let next =
                self.survey.tables.next_group_after(Seq(seq.0 + 1)).context("cannot read the store")?;
            let last = next.map_or(last, |next| last.min(Seq(next.0 - 1)));
            while self.last_seq < last {
                self.bridge_from_ledger(last)?;
            }
        }
        self.kept.certain_through = self.last_seq.0;
        Ok(true)
    }

    fn read_tables(&mut self, last: Seq) -> anyhow::Result<Vec<HistoryRecord>> {
        let first = Seq(self.last_seq.0 + 1);
        let bundles = self.survey.tables.read(first, last).context("cannot read the store")?;
        bundles.last().into_iter().for_each(|bundle| self.note_bridged(bundle.last(), false));
        Ok(bundles.iter().map(HistoryRecord::of_bundle).collect())
    }

    fn bridge_from_ledger(&mut self, last: Seq) -> anyhow::Result<()> {
        let (seq, sealed) = (self.last_seq, BatchNumber(self.open_number().0 - 1));
        let transactions =
            self.bodies.read(self.survey, sealed, seq, last).context("cannot read the base ledger")?;
        if transactions.is_empty() {
            return Err(self.survey.gap_after(seq));
        }
        self.note_bridged(Seq(seq.0 + transactions.len() as u64), true);
        let time = self.gaps.pending.last().map_or(self.registry.time(), |before| before.time);
        // A frame may hold a thousand ranges, whose legs would not fit in one message.
        for piece in keelhaul_clearing::Demands::pieces_that_fit(&transactions) {
            let mut record = HistoryRecord::of_transactions(self.last_seq, time, piece);
            record.execute_with_closes(&mut self.serial, |state, at| self.closes.take(state, at))?;
            self.keep(record)?;
        }
        Ok(())
    }

    fn note_bridged(&mut self, Seq(last): Seq, from_ledger: bool) {
        let (bridged, first) = (&mut self.kept.bridged, self.last_seq.0 + 1);
        let before = bridged.pop_if(|it| it.last + 1 == first && it.from_ledger == from_ledger);
        bridged.push(Bridged { first: before.map_or(first, |it| it.first), last, from_ledger });
    }

    /// Goes on from a checkpoint after the batch that was just sealed, and says whether there was one. It knows all that
    /// any gap before it did to streams, ids and keys.
    fn adopt_registry(&mut self) -> anyhow::Result<bool> {
        let Some(sealed) = self.sealed.last().filter(|_| self.is_open_empty()) else { return Ok(false) };
        for (position, source) in self.survey.checkpoints_at(self.last_seq) {
            if (position.index > self.reached.index || !self.is_exact && position == self.reached)
                && let Some((mut state, registry)) = self.survey.load(position, source)?
                && (self.survey.doubts(position.batch) || state.root() == sealed.header.root)
            {
                self.gaps.adopt(&registry);
                (self.registry, self.reached, self.is_exact) = (registry, position, true);
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn keep(&mut self, record: HistoryRecord) -> anyhow::Result<()> {
        self.open.add(&record);
        self.last_seq.0 += record.outcomes.len() as u64;
        if self.is_exact {
            return self.write(record);
        }
        self.gaps.pending.push(record);
        Ok(())
    }

    fn write(&mut self, record: HistoryRecord) -> anyhow::Result<()> {
        let output = self.output.as_mut().filter(|_| !record.outcomes.is_empty());
        output.map_or(Ok(()), |output| output.push(record)).context("cannot write to the store")
    }

    /// The open batch's annex, sealed and opened, or else that of a longer batch which began alike.
    fn find_annex(&mut self, in_seal: Bytes) -> anyhow::Result<Option<(Bytes, Annex)>> {
        let (batch, keys, sealed) =
            (self.open_span(), self.survey.annex_keys.clone(), BatchNumber(self.sealed.len() as u64));
        let covers =
            |annex: &Annex| annex.span().start() == batch.start() && annex.span().end() >= batch.end();
        let open = |bytes: Bytes| keys.open(&bytes).filter(covers).map(|annex| (bytes, annex));
        if !in_seal.is_empty() {
            return Ok(open(in_seal));
        }
        let tabled = self.tabled.of(&self.survey.tables, &keys, &batch).context("cannot read the store")?;
        let (has_none, found) = (tabled.as_ref().is_some_and(Bytes::is_empty), tabled.and_then(open));
        if has_none
            || found.as_ref().is_some_and(|(_, annex)| annex.span() == batch)
            || *batch.end() > self.survey.anchors.last() && self.survey.mirrors.is_empty()
        {
            return Ok(found);
        }
        let published = self.bodies.annex(self.survey, sealed).context("cannot read the base ledger")?;
        Ok(published.and_then(open).or(found))
    }

    /// Has the registry end a batch that it has not seen the log end, and gives the annex that the batch is to have.
    fn seal_registry(&mut self, in_seal: Option<Bytes>) -> anyhow::Result<Bytes> {
        // An earlier recovery has dropped all entries without transactions, but has also sealed all its batches.
        let is_whole = in_seal.is_none() && !self.gaps.is_in_open_batch;
        let found = self.find_annex(in_seal.unwrap_or_default())?;
        let (annex, from_ledger) = (found.as_ref().map(|(_, annex)| annex), Vec::from_iter(self.kept.lost()));
        let (records, remade) =
            self.gaps.seal(&mut self.registry, annex, [&from_ledger, &self.survey.lineage.lost]);
        records.into_iter().try_for_each(|record| self.write(record))?;
        if !self.is_exact {
            // The entry that changed the key may be among those that are lost.
            let (in_use, opened) = (self.survey.store.key_in_use(), self.survey.annex_keys.newest_opened());
            self.registry.raise_annex_key(in_use.max(opened));
        }
        let key = self.survey.annex_keys.in_force(&self.registry)?;
        Ok(match (found, remade) {
            (Some((sealed, annex)), _) if annex.span() == self.open_span() => sealed,
            (None, Some(_)) if !is_whole => annexes::LOST,
            (_, remade) => remade.map(|annex| key.seal(&annex)).unwrap_or_default(),
        })
    }

    /// Ends the open batch. If the record of its seal survives, this is the annex in that.
    fn seal_executed(&mut self, in_seal: Option<Bytes>) -> anyhow::Result<()> {
        if self.is_open_empty() {
            return Ok(());
        }
        let root = self.serial.root();
        let is_last = self.survey.batches.keys().next_back() == Some(&self.open_number());
        let is_sealed_here = self.registry.sealed() >= self.last_seq;
        if is_last
            && is_sealed_here
            && self.registry.position().seq == self.last_seq
            && self.output.is_none()
            && !self.closes.is_any_missing
            && self.kept.lost().next().is_none()
            && !self.gaps.has_losses()
        {
            self.checkpoint = Some((Image::of(self.serial.state()), self.registry.clone()));
        }
        let annex = if is_sealed_here { in_seal.unwrap_or_default() } else { self.seal_registry(in_seal)? };
        self.seal(root, annex)
    }

    fn seal(&mut self, root: keelhaul_protocol::Hash, annex: Bytes) -> anyhow::Result<()> {
        assert!(!self.is_open_empty(), "no batch is empty");
        let batch = self.open.seal(self.last_seq, &annex).finished(self.sealed.last(), root);
        self.sealed.push(batch);
        (self.survey.progress)(Stage::Replaying { reached: self.last_seq, last: self.survey.last_shown().1 });
        let Header { number, parent, .. } = batch.header;
        if let Some(&Batch { header: told, .. }) = self.survey.batches.get(&number)
            && told.has_transactions_of(&batch.header)
            && told.parent == parent
            && told != batch.header
        {
            self.survey.ensure_doubts(number)?;
            let reason = correction::defect(&told, Some(batch.header)).to_string();
            self.corrected.wrong.get_or_insert(Wrong { batch: number.0, reason });
        }
        self.survey.ensure_agrees(&batch.header)?;
        // Of transactions from the base ledger, only a hash shows what brokers were told, and only the root shows their legs.
        if let Some(Batch { header: told, .. }) = self.survey.batches.get(&batch.header.number)
            && told.has_transactions_of(&batch.header)
            && (told.results_hash != batch.header.results_hash
                || told.root != root && self.kept.lost().any(|(_, last)| last >= told.first.0))
        {
            self.corrected.results_change_from.get_or_insert(told.first.0);
        }
        self.output
            .as_mut()
            .map_or(Ok(()), |output| output.seal(batch, annex))
            .context("cannot write to the store")
    }

    fn finish(mut self) -> anyhow::Result<Rebuilt> {
        self.survey
            .logs
            .ensure_none_committed_after(self.reached.index, !self.survey.lineage.cuts.is_empty())?;
        self.seal_executed(None)?;
        let last = self.last_seq;
        assert!(last >= self.survey.last_shown().1, "the pass ends only when no source shows more");
        if self.survey.logs.end_at(self.reached.index) {
            self.kept.has_old_witness = self.survey.logs.may_be_old();
            self.kept.has_most_logs = true;
            self.kept.is_end_known =
                !self.kept.has_old_witness && self.survey.assurances.are_folders_current == Some(true);
        }
        if self.survey.lineage.known_end == Some(last) {
            self.kept.has_most_logs = true;
            self.kept.is_end_known = self.survey.assurances.are_folders_current == Some(true);
        }
        let Seq(authentic) = self.survey.authentic_through();
        let unsigned = self.kept.lost().filter(|&(_, last)| last > authentic);
        self.kept.unsigned = unsigned
            .map(|(first, last)| Stretch { first: first.max(authentic + 1), last })
            .reduce(|all, next| Stretch { last: next.last, ..all });
        self.kept.left_out = self.survey.logs.left_out_after(self.reached.index)?;
        self.survey.ensure_store_ends_by(last)?;

        let Self { survey, mut registry, mut serial, sealed, .. } = self;
        self.closes.outcome?;
        let closed_through = self.gaps.finish(&mut registry, survey.assurances.ids_made_by)?;
        (self.kept.streams_lost_through, self.kept.are_all_ids_lost) =
            (closed_through.map(|it| it.0), registry.are_all_ids_lost());
        self.kept.has_gap = !self.is_exact;
        self.kept.may_keep_struck = self.is_open_to_strike && self.kept.certain_through < last.0;
        if let Some(batch) = registry.halted().filter(|_| survey.doubt.is_some()) {
            survey.ensure_doubts(batch)?;
        }
        if let Some(doubt) = &survey.doubt {
            let wrong = doubt.fault(&sealed)?.map(|(_, wrong)| wrong).or(self.corrected.wrong);
            self.kept.correction = Some(Corrected { wrong, ..self.corrected });
        }
        if survey.lifts_halt {
            registry.lift_halt();
        }
        self.kept.has_gap |= annexes::restore_postscripts(survey.ledger, &survey.annex_keys, &mut registry)
            .context("cannot read the base ledger")?;
        self.kept.may_have_lost = survey.keys.judge(&registry, &self.kept);
        self.kept.awaits_earlier_approval = survey.keys.await_approval(&registry);
        ensure!(
            last > Seq(0) || registry.keys().is_empty(),
            "the venue has changed its keys but has no transaction, so make a new one"
        );
        registry.raise_annex_key(survey.annex_keys.newest_opened());
        let (time, annex_key) = (registry.key_time(), registry.annex_key());
        let halted_at = registry.halted().map(|batch| batch.0);
        let start = match self.output {
            Some(output) => output.finish(serial.state(), registry).context("cannot write to the store")?,
            None => Position::default(),
        };
        let anchored_through = survey.anchors.last().0;
        let kept =
            Kept { kept_through: last.0, anchored_through, root: hex::encode(serial.root()), ..self.kept };
        Ok(Rebuilt {
            kept,
            headers: sealed,
            cut: Position { seq: last, ..self.reached },
            start,
            time,
            annex_key,
            halted_at,
            last_close: self.closes.last,
            checkpoint: self.checkpoint,
        })
    }
}
