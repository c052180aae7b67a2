//! The one pass over the history.
//!
//! Up to a checkpoint, only the transactions that posters or the tables still need are gathered, and the headers vouch
//! for them. From there on the log is followed by its hash chain, and executed. Where no source has the next entry, the
//! gap is *bridged* with bare transactions: from the Parquet tables if they have them, and else from the base ledger.
//! After that the registry is only a good guess, so a sequencer's raw entries cannot be interpreted, until a later
//! checkpoint makes it exact again.

use std::{ops::RangeInclusive, time::Duration};

use anyhow::{Context, ensure};
use keelhaul_archive::{Batch, HistoryRecord, NewBackup, OpenBatch};
use keelhaul_clearing::Seq;
use keelhaul_ledger_format::Memo;
use keelhaul_protocol::{
    RequestId, Timestamp, archive::Position, chain::Link, log::Command, settlement::BatchNumber,
};
use keelhaul_sequencing::{Holes, Registry, Submitter};
use keelhaul_state::{Serial, State};
use keelhaul_store::VenueStore;

use crate::{Bridged, Kept, ledger::Bodies, survey::Survey};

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
    /// The state and the registry after the last batch that had a header, if those are known exactly.
    pub checkpoint: Option<(State, Registry)>,
}

/// Starts from the newest checkpoint that serves. With a `store`, it writes that generation's backup.
///
/// An `earlier` pass over the same generation spares it most of the execution, which is nearly all of its work.
pub(crate) fn run(
    survey: &mut Survey,
    store: Option<&VenueStore>,
    earlier: Option<Rebuilt>,
) -> anyhow::Result<Rebuilt> {
    if let Some(Rebuilt { checkpoint: Some((state, registry)), kept, headers, .. }) = earlier
        && survey.has_headers_of(&headers[..registry.position().batch.0 as usize])
    {
        let mut replay = Replay::new(survey, store, Serial::resume(state), registry)?;
        replay.kept.executed_after = kept.executed_after;
        if replay.gather()? {
            return replay.execute();
        }
    }
    let mut latest = Seq(u64::MAX);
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
    /// For each stretch that came without its ids and streams, when those ids can have been made by the log's times.
    gaps: Vec<RangeInclusive<Timestamp>>,
    /// The first such time, while the last transaction is in such a stretch.
    open_gap: Option<Timestamp>,
    holes: Holes,
    checkpoint: Option<(State, Registry)>,
    kept: Kept,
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
        let (bodies, gaps, holes) = Default::default();
        Ok(Self {
            survey,
            output,
            open: OpenBatch::after(sealed.last()),
            last_seq: sealed.last().map_or(Seq(0), |last| last.header.last),
            sealed,
            serial,
            registry,
            is_exact: true,
            reached,
            bodies,
            gaps,
            open_gap: None,
            holes,
            checkpoint: None,
            kept,
        })
    }

    fn open_number(&self) -> BatchNumber {
        BatchNumber(self.sealed.len() as u64 + 1)
    }

    fn is_open_empty(&self) -> bool {
        self.last_seq == self.sealed.last().map_or(Seq(0), |last| last.header.last)
    }

    /// Gathers the transactions before the checkpoint, with their results. False if some are in no archive or table.
    fn gather(&mut self) -> anyhow::Result<bool> {
        while self.last_seq < self.reached.seq {
            let (seq, header) = (self.last_seq, self.survey.batches[&self.open_number()].header);
            let records = match self.survey.first_record(|end| end.seq > seq)? {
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
                self.seal(header.root)?;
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
                later => {
                    let shows_more = later.is_some() || self.survey.last_shown().1 > self.last_seq;
                    let logs = &mut self.survey.logs;
                    let entry =
                        if self.is_exact { logs.entry_after(self.reached, shows_more)? } else { None };
                    if let Some((link, command)) = entry {
                        self.take_entry(link, command)?;
                    } else if !self.adopt_registry()? && !self.bridge(later)? {
                        return self.finish();
                    }
                }
            }
        }
    }

    /// Takes an entry that a resolver has executed, and so was committed.
    fn take_record(&mut self, mut record: HistoryRecord) -> anyhow::Result<()> {
        if self.is_exact {
            self.survey.logs.follow(record.end.index, record.link())?;
            let sequenced = self.admit(record.link(), &record.command)?;
            ensure!(
                sequenced == record.sequenced,
                "entry {} is not what the log makes of it",
                record.end.index.0
            );
        } else {
            self.registry.assume(record.time, &record.command, &record.sequenced, record.first());
        }
        self.reached = record.end;
        self.check_results(&mut record)?;
        self.take(record)?;
        self.kept.certain_through = self.last_seq.0;
        Ok(())
    }

    /// Takes an entry that only the sequencers have, as a resolver would.
    fn take_entry(&mut self, link: Link, mut command: Command) -> anyhow::Result<()> {
        if let Command::Bundle(bundle) = &mut command {
            let submitters: Vec<_> = bundle.requests.iter().map(|it| Submitter::of(it, drop)).collect();
            self.survey.authorizer.authorize(bundle, &submitters, &self.registry);
        }
        let sequenced = self.admit(link, &command)?;
        self.reached = self.registry.position();
        self.survey.logs.follow(self.reached.index, link)?;
        let (end, time, (outcomes, particulars)) = (self.reached, self.registry.time(), Default::default());
        let mut record = HistoryRecord {
            end,
            previous: link.previous,
            time,
            command,
            sequenced,
            outcomes,
            particulars,
            revocation_count: self.registry.revocation_count(),
            annex: Default::default(),
        };
        record.execute(&mut self.serial)?;
        self.take(record)?;
        if self.survey.logs.is_committed(end.index) {
            self.kept.certain_through = self.last_seq.0;
        }
        Ok(())
    }

    /// Says for each of an entry's requests whether it got sequence numbers.
    fn admit(&mut self, link: Link, command: &Command) -> anyhow::Result<Vec<bool>> {
        Ok(self.registry.admit(self.reached.index.next(), link, command)?.are_sequenced().collect())
    }

    fn check_results(&mut self, record: &mut HistoryRecord) -> anyhow::Result<()> {
        let (first, recorded) = (Seq(self.last_seq.0 + 1), record.outcomes.clone());
        ensure!(record.first() == first, "transaction {} comes where {first} should", record.first());
        record.execute(&mut self.serial)?;
        ensure!(
            record.outcomes == recorded,
            "the transactions from {first} on have other results when executed again"
        );
        Ok(())
    }

    fn take(&mut self, record: HistoryRecord) -> anyhow::Result<()> {
        if record.command == Command::Seal { self.seal_executed() } else { self.keep(record) }
    }

    /// Goes some way towards the next entry that any source has, and says whether there was any way to go.
    fn bridge(&mut self, later: Option<HistoryRecord>) -> anyhow::Result<bool> {
        let seq = self.last_seq;
        let goal = later.as_ref().map_or(self.survey.last_shown().1, |record| Seq(record.first().0 - 1));
        if later.is_none() && goal <= seq {
            return Ok(false);
        }
        self.is_exact = false;
        let batch_end = self.survey.batch_end_from(Seq(seq.0 + u64::from(self.is_open_empty())));
        if batch_end == Some(seq) {
            return self.seal_executed().map(|()| true);
        }
        if let Some(record) = later.filter(|_| goal <= seq) {
            return self.take_record(record).map(|()| true);
        }
        let last = batch_end.map_or(goal, |end| end.min(goal));
        let mut records = self.read_tables(last)?;
        records.iter_mut().try_for_each(|record| {
            self.check_results(record)?;
            self.take_bare(record.clone())
        })?;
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
            self.bodies.read(self.survey.ledger, sealed, seq, last).context("cannot read the base ledger")?;
        if transactions.is_empty() {
            return Err(self.survey.gap_after(seq));
        }
        self.note_bridged(Seq(seq.0 + transactions.len() as u64), true);
        let mut record = HistoryRecord::of_transactions(seq, self.registry.time(), transactions);
        record.execute(&mut self.serial)?;
        self.take_bare(record)
    }

    fn take_bare(&mut self, record: HistoryRecord) -> anyhow::Result<()> {
        self.registry.assume(record.time, &record.command, &record.sequenced, record.first());
        self.keep(record)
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
                && state.root() == sealed.header.root
            {
                self.registry.adopt(registry);
                (self.reached, self.is_exact) = (position, true);
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn keep(&mut self, record: HistoryRecord) -> anyhow::Result<()> {
        if record.outcomes.is_empty() {
            return Ok(());
        }
        if self.is_lost(&record) {
            self.registry.lose_streams(record.transactions_without_reference());
            self.holes.add(record.first()..=record.end.seq, record.transactions_without_reference());
            let oldest = self.registry.key_time().0.saturating_sub(RequestId::AGE_MAX.as_millis() as u64);
            self.open_gap.get_or_insert(Timestamp(oldest));
        } else if let Some(oldest) = self.open_gap.take() {
            let newest = record.time.0.saturating_add(RequestId::LEAD_MAX.as_millis() as u64);
            self.gaps.push(oldest..=Timestamp(newest));
        }
        self.open.add(&record);
        self.last_seq.0 += record.outcomes.len() as u64;
        if let Some(output) = &mut self.output {
            output.push(record);
        }
        Ok(())
    }

    /// Whether this recovery or an earlier one took some of a record from the base ledger, and the registry may not know.
    fn is_lost(&self, record: &HistoryRecord) -> bool {
        let mut lost = self.survey.lineage.lost.iter().copied().chain(self.kept.lost());
        !self.is_exact
            && lost.any(|(first, last)| first <= record.end.seq.0 && record.first().0 <= last)
            && record.transactions_without_reference().next().is_some()
    }

    fn seal_executed(&mut self) -> anyhow::Result<()> {
        if self.is_open_empty() {
            return Ok(());
        }
        let root = self.serial.root();
        let is_last = self.survey.batches.keys().next_back() == Some(&self.open_number());
        let is_sealed_here = self.registry.position().batch == self.open_number();
        if is_last
            && is_sealed_here
            && self.is_exact
            && self.output.is_none()
            && self.kept.lost().next().is_none()
        {
            self.checkpoint = Some((self.serial.state().clone(), self.registry.clone()));
        }
        self.seal(root)
    }

    fn seal(&mut self, root: keelhaul_protocol::Hash) -> anyhow::Result<()> {
        assert!(!self.is_open_empty(), "no batch is empty");
        let batch = self.open.seal(self.last_seq).finished(self.sealed.last(), root);
        self.sealed.push(batch);
        self.survey.ensure_agrees(&batch.header)?;
        self.output
            .as_mut()
            .map_or(Ok(()), |output| output.seal(batch, Default::default()))
            .context("cannot write to the store")
    }

    fn finish(mut self) -> anyhow::Result<Rebuilt> {
        self.survey.logs.ensure_none_committed_after(self.reached.index)?;
        self.seal_executed()?;
        let last = self.last_seq;
        assert!(last >= self.survey.last_shown().1, "the pass ends only when no source shows more");
        self.kept.is_end_known = self.survey.logs.end_at(self.reached.index);
        self.kept.left_out = self.survey.logs.left_out_after(self.reached.index)?;
        self.survey.ensure_store_ends_by(last)?;

        let Self { survey, mut registry, mut serial, sealed, .. } = self;
        survey.complete_keys(&mut registry)?;
        ensure!(
            last > Seq(0) || registry.keys().is_empty(),
            "the venue has changed its keys but has no transaction, so make a new one"
        );
        // An id in a new gap may still be ahead of the clocks. It must be in the past before the new log has a stamp, as
        // that ends every span. A rehearsal makes no log.
        let must_wait = self.output.is_some() && self.kept.lost().next().is_some();
        let now = (survey.clock)(if must_wait { RequestId::LEAD_MAX } else { Duration::ZERO });
        self.gaps.extend(self.open_gap.map(|oldest| oldest..=now));
        if !self.gaps.is_empty() {
            registry.doubt_ids(self.gaps);
            let lost = Vec::from_iter(survey.lineage.lost.iter().copied().chain(self.kept.lost()));
            let references =
                survey.memos.references(survey.ledger, &lost).context("cannot read the base ledger")?;
            registry.lose_ids(references.id_times());
            references.other_last_ids(now).for_each(|made_at| registry.doubt_last_id(made_at));
            registry.lose_openings(references.opened);
        }
        if !self.is_exact {
            // The log's time stands still after a jump that was taken back, so only a later one was a stamp.
            let (time, key_time) = (registry.time(), registry.key_time());
            let stamps = survey.memos.times.iter().filter(|&&told| told > time).chain([&key_time]);
            let untold_ms = self.kept.lost().next().map_or(0, |_| Memo::TIME_STEP_MS);
            stamps.for_each(|stamp| registry.lose_refusals(Timestamp(stamp.0.saturating_add(untold_ms))));
        }
        if !self.is_exact || !self.kept.is_end_known {
            registry.lose_closed(&survey.memos.closed);
        }
        registry.lose_history(self.holes);
        let time = registry.key_time();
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
            checkpoint: self.checkpoint,
        })
    }
}
