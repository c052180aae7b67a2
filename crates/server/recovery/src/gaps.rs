//! Keeping the registry right across a *gap*: entries of the log that no source has.
//!
//! From a gap on, each batch is taken in whole, by its annex, which restores all but the ids that the history lacks. A batch
//! from before the switch has no annex, and then all that it might have held is closed:
//!
//! | it lacks | if it came from | so |
//! |---|---|---|
//! | streams | the base ledger | its brokers' streams are closed, unless they were used again or a later checkpoint knows them |
//! | ids | the base ledger | all are lost that can have been made by the log's next known time |

use std::{collections::BTreeMap, ops::RangeInclusive};

use keelhaul_archive::HistoryRecord;
use keelhaul_clearing::{BrokerId, Operation, Seq};
use keelhaul_protocol::{
    RequestId, Timestamp,
    clocks::Skew,
    log::{Command, Reference, Request},
};
use keelhaul_sequencing::{Annex, Bridge, Registry};

/// How far an id can be ahead of the log's time.
const LEAD_MS: u64 = (RequestId::LEAD_MAX.as_millis() + Skew::PLAUSIBLE_MAX.as_millis()) as u64;

fn is_in(stretches: &[(u64, u64)], record: &HistoryRecord) -> bool {
    stretches.iter().any(|&(first, last)| first <= record.end.seq.0 && record.first().0 <= last)
}

#[derive(Default)]
pub(crate) struct Gaps {
    /// The open batch's entries that the registry has yet to take in.
    pub pending: Vec<HistoryRecord>,
    /// Whether any of that batch's entries are missing.
    pub is_in_open_batch: bool,
    /// When the ids were made that the last batch has lost, if one of them may be that of its last transaction.
    cut_id_times: Vec<RangeInclusive<Timestamp>>,
    /// The last transaction before the last checkpoint.
    seen_through: Seq,
    /// The rest is what the history lacks. The registry is told only at the end, or it could not follow the log.
    id_times: Vec<RangeInclusive<Timestamp>>,
    awaits_time: bool,
    holes: BTreeMap<BrokerId, RangeInclusive<Seq>>,
}

impl Gaps {
    pub fn has_losses(&self) -> bool {
        !self.id_times.is_empty() || !self.holes.is_empty()
    }

    /// Takes the pending entries in, and gives them back with their streams, and with the annex that they make.
    ///
    /// `from_ledger` has the stretches that this recovery took from
    /// there, and those that earlier ones did.
    pub fn seal(
        &mut self,
        registry: &mut Registry,
        annex: Option<&Annex>,
        from_ledger: [&[(u64, u64)]; 2],
    ) -> (Vec<HistoryRecord>, Option<Box<Annex>>) {
        let mut records = std::mem::take(&mut self.pending);
        self.is_in_open_batch = false;
        let was_on_ledger =
            |record: &HistoryRecord| from_ledger.iter().any(|stretches| is_in(stretches, record));
        // What has no time of its own was sequenced by the next that is known.
        if let Some(mut next_time) = annex.map(Annex::time) {
            for record in records.iter_mut().rev() {
                record.time = if is_in(from_ledger[0], record) { next_time } else { record.time };
                next_time = record.time;
            }
        }
        records.first_mut().into_iter().for_each(|first| self.drop_cut_id(first));
        let mut bridge = Bridge::new(registry, annex);
        for record in &mut records {
            if !was_on_ledger(record) {
                self.note_time(record.time);
            } else if !bridge.knows_streams() {
                self.note_hole(record, annex.is_none());
            }
            bridge.take(record.time, &mut record.command, &mut record.sequenced);
        }
        annex.into_iter().for_each(|annex| self.note_time(annex.time()));
        let (mut id_times, remade) = bridge.seal();
        // A batch that now ends sooner lacks the ids of transactions that are not kept, and those may be sent again.
        let is_cut_short = annex.map(Annex::span) != remade.as_deref().map(Annex::span);
        if is_cut_short && !records.iter().any(was_on_ledger) {
            id_times.clear();
        }
        self.id_times.extend_from_slice(&id_times);
        let last = records.iter().rev().find_map(|record| record.submissions().last());
        self.cut_id_times =
            if last.is_some_and(|(reference, _)| reference.is_none()) { id_times } else { Vec::new() };
        (records, remade)
    }

    /// A batch ends before a `set_date`, even within a request. If the first part has lost its id, the rest must lose it
    /// too, or it would pass for the whole request.
    fn drop_cut_id(&self, first: &mut HistoryRecord) {
        let Command::Bundle(bundle) = &mut first.command else { return };
        let sequenced =
            bundle.requests.iter_mut().zip(&first.sequenced).find(|(_, is_sequenced)| **is_sequenced);
        if let Some((Request::Submit { reference, transactions, .. }, _)) = sequenced
            && let Some(id) = reference.as_ref().and_then(Reference::id)
            && self.cut_id_times.iter().any(|times| times.contains(&Timestamp(id.made_at_ms())))
            && transactions.iter().next().is_some_and(|it| matches!(it.operation, Operation::SetDate { .. }))
        {
            *reference = None;
        }
    }

    /// The venue may submit for anyone.
    fn note_hole(&mut self, record: &HistoryRecord, has_lost_ids: bool) {
        for broker in record.transactions_without_reference().flat_map(|it| [it.by, BrokerId::VENUE]) {
            let hole = self.holes.entry(broker).or_insert(record.first()..=record.end.seq);
            *hole = *hole.start()..=record.end.seq;
            self.awaits_time |= has_lost_ids;
        }
    }

    /// The log's time never goes back, so no earlier id can be far ahead of it.
    fn note_time(&mut self, time: Timestamp) {
        if std::mem::take(&mut self.awaits_time) {
            self.id_times.push(Timestamp(0)..=Timestamp(time.0.saturating_add(LEAD_MS)));
        }
    }

    /// Notes that the pass goes on from a checkpoint, which knows all that the gaps did.
    pub fn adopt(&mut self, checkpoint: &Registry) {
        self.pending.clear();
        self.cut_id_times.clear();
        self.is_in_open_batch = false;
        self.seen_through = checkpoint.position().seq;
        self.note_time(checkpoint.time());
    }

    /// Tells the registry what the history lacks, and gives the end of the last stretch that lacks its streams. Only the
    /// operator can say when ids were `made_by` that no known time follows.
    pub fn finish(
        mut self,
        registry: &mut Registry,
        made_by: Option<Timestamp>,
    ) -> anyhow::Result<Option<Seq>> {
        for mut record in std::mem::take(&mut self.pending) {
            self.note_time(record.time);
            Bridge::new(registry, None).take(record.time, &mut record.command, &mut record.sequenced);
        }
        // The gap came after the last time that is known, so an id can be later than that.
        let least = registry.time().0;
        if let Some(given) = made_by.filter(|given| self.awaits_time && given.0 < least) {
            anyhow::bail!(
                "--ids-made-by is at least {} s too early, by the last time in the history, so a resend could be paid again",
                (least - given.0).div_ceil(1000)
            );
        }
        registry.switch_formats();
        self.id_times.into_iter().for_each(|times| registry.lose_ids(times));
        if self.awaits_time || registry.are_all_ids_lost() {
            registry.lose_ids_made_by(made_by);
        }
        for (&broker, hole) in &self.holes {
            registry.lose_streams(broker, hole.clone(), *hole.end() <= self.seen_through);
        }
        Ok(self.holes.get(&BrokerId::VENUE).map(|hole| *hole.end()))
    }
}

#[test]
fn a_time_for_the_lost_ids_that_the_history_shows_to_be_too_early_is_refused() {
    for (made_by, awaits_time, is_taken) in [(95_000, true, false), (110_000, true, true), (0, false, true)] {
        let mut registry = Registry::default();
        Bridge::new(&mut registry, None).take(Timestamp(100_000), &mut Command::Seal, &mut Vec::new());
        let outcome = Gaps { awaits_time, ..Gaps::default() }.finish(&mut registry, Some(Timestamp(made_by)));
        assert_eq!(outcome.is_ok(), is_taken, "{made_by}");
    }
}
