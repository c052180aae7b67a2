//! Lifting a halt. From the first batch in doubt on, only the transactions are believed, and no root, result or checkpoint.
//!
//! The pass makes the true headers. If the base ledger has others, or a fault of its own, a *correction* voids its entries
//! from there on, and the new generation posts them again. If not, the verdict was mistaken, and is *withdrawn*.
//!
//! There may be no verdict yet, or it may be lost with the ledger. So the pass is a witness too: of the halt in the log, and of
//! any batch that comes out otherwise.

use std::collections::BTreeMap;

use anyhow::{Context, bail, ensure};
use keelhaul_archive::{Batch, HistoryRecord};
use keelhaul_audit::{Defect, Inspection, LedgerSource};
use keelhaul_clearing::{Detail, Outcome, Packed, Seq};
use keelhaul_ledger_format::{Correction, Notice};
use keelhaul_protocol::{
    history::Particulars,
    ledger::{Height, Reply, Request},
    settlement::{BatchNumber, GenerationName, Header},
};

use crate::{
    ChangedResult, Corrected, Sources, Wrong, lineage::Lineage, succession, survey::Survey,
    unvouched::Unvouched,
};

/// What the notice board says of halts.
#[derive(Clone, Copy, Default)]
pub(crate) struct Halts {
    /// The first wrong batch of the verdicts that stand.
    pub upheld: Option<BatchNumber>,
    /// Whether there was one, and it was lifted.
    pub is_lifted: bool,
    /// The first batch in doubt of a run that lifted one and was then interrupted. The sources are still the wrong ones.
    unfinished: Option<BatchNumber>,
}

impl Halts {
    pub fn read(sources: &mut Sources) -> anyhow::Result<Self> {
        let generation = Lineage::read(sources)?.generation;
        let names = sources.store.for_reading(0).names().context("cannot read the store")?;
        let mut halts = Self::default();
        sources.ledger.read_notes(&mut |note| match Notice::read(note) {
            Some(Notice::Verdict(verdict)) => halts.upheld = earliest([halts.upheld, verdict.wrong]),
            Some(notice) => {
                let Some((name, batch)) = notice.lifting() else { return };
                let is_unfinished = names.iter().any(|it| it.0 > generation && it.1 == name.0);
                let unfinished = earliest([halts.unfinished, is_unfinished.then_some(batch)]);
                halts = Self { upheld: None, is_lifted: true, unfinished };
            }
            None => {}
        })?;
        halts.is_lifted &= halts.upheld.is_none();
        ensure!(
            halts.unfinished.is_none() || sources.assurances.corrects,
            "a correction was interrupted: give --correct again"
        );
        Ok(halts)
    }
}

fn earliest<const COUNT: usize>(batches: [Option<BatchNumber>; COUNT]) -> Option<BatchNumber> {
    batches.into_iter().flatten().min()
}

/// What a recovery that corrects does not believe.
pub(crate) struct Doubt {
    /// The first batch whose header may be wrong, in any source.
    pub from: Option<BatchNumber>,
    /// An earlier one that a pass has found to be wrong, so that it must be made again.
    pub overlooked: Option<BatchNumber>,
    is_halted: bool,
    disowned: Option<BatchNumber>,
    chain: Inspection,
}

impl Doubt {
    /// `suspect` is what an earlier pass has overlooked.
    pub fn new(sources: &mut Sources, halts: Halts, suspect: Option<BatchNumber>) -> anyhow::Result<Self> {
        let disowned = sources.assurances.disowned;
        let mut from = earliest([halts.upheld, halts.unfinished, disowned]);
        if from.is_none() {
            let generation = Lineage::read(sources)?.generation;
            let finality = succession::known_finality(sources, generation)?;
            if let Some(claims) = Unvouched::read(sources.ledger, finality)? {
                from = claims.false_body(sources.ledger)?;
            }
        }
        let from = earliest([from, suspect]);
        let top = sources.ledger.head()?.included();
        let chain = Inspection::of(sources.ledger, top.height, from)?;
        let from = earliest([from, chain.fault.map(|(_, invalid)| invalid.batch)]);
        Ok(Self { from, overlooked: None, is_halted: halts.upheld.is_some(), disowned, chain })
    }

    pub fn covers(&self, batch: BatchNumber) -> bool {
        self.from.is_some_and(|from| from <= batch)
    }

    /// The ledger's headers whose transactions the venue stays bound to.
    pub fn binding_headers(&self) -> impl Iterator<Item = Header> {
        let headers = self.chain.headers.iter().map(|&(_, header)| header);
        headers.take_while(|header| self.disowned.is_none_or(|first| header.number < first))
    }

    /// Widens it to the first batch of which the venue has kept another header than the ledger.
    pub fn compare(&mut self, own: &BTreeMap<BatchNumber, Batch>) {
        let differs = |header: &Header| own.get(&header.number).is_some_and(|own| own.header != *header);
        let first = self.binding_headers().find(differs).map(|header| header.number);
        self.from = earliest([self.from, first]);
    }

    /// The transaction after which the history may have to be posted again.
    pub fn needed_after(&self, ledger: &mut dyn LedgerSource) -> anyhow::Result<Seq> {
        let doubted = self.chain.headers.iter().find(|(_, header)| self.covers(header.number));
        let heights = doubted
            .map(|(height, _)| Height(height.0 - 1))
            .into_iter()
            .chain(self.chain.fault.map(|it| it.0));
        let after = heights.fold(ledger.head()?.finalized.height, Height::min);
        Ok(ledger.watermarks_at(after)?.segment.after.seq)
    }

    /// What is wrong on the ledger if these are the true batches, and the last entry that can stay.
    pub fn fault(&self, true_batches: &[Batch]) -> anyhow::Result<Option<(Height, Wrong)>> {
        let truth =
            |header: &Header| true_batches.get(header.number.0 as usize - 1).map(|batch| batch.header);
        let is_foreign = |header: &Header| truth(header).is_none_or(|own| !own.has_transactions_of(header));
        if let Some(header) = self.binding_headers().find(is_foreign) {
            bail!(foreign(header.number));
        }
        let in_header = self.chain.headers.iter().find_map(|(height, header)| {
            let reason = match truth(header) {
                _ if self.disowned == Some(header.number) => "it is disowned".to_owned(),
                Some(own) if own == *header => return None,
                own => defect(header, own).to_string(),
            };
            Some((Height(height.0 - 1), Wrong { batch: header.number.0, reason }))
        });
        let in_entry = self
            .chain
            .fault
            .map(|(after, it)| (after, Wrong { batch: it.batch.0, reason: it.defect.to_string() }));
        Ok(in_header.into_iter().chain(in_entry).min_by_key(|&(after, _)| after))
    }

    /// Posts the correction or the withdrawal that these batches call for, by all that is final.
    pub fn lift(
        &mut self,
        ledger: &mut dyn LedgerSource,
        generation: GenerationName,
        number: usize,
        true_batches: &[Batch],
    ) -> anyhow::Result<()> {
        let top = ledger.head()?.finalized.height;
        self.chain = Inspection::of(ledger, top, self.from)?;
        let notice = match (self.fault(true_batches)?, self.from) {
            (Some((after, wrong)), Some(batch)) if batch.0 <= wrong.batch => {
                Notice::Correction(Correction { number, generation, batch, after })
            }
            (Some((_, wrong)), _) => bail!("a wrong batch {} has been anchored meanwhile", wrong.batch),
            (None, Some(batch)) if self.is_halted => Notice::Withdrawal { generation, batch },
            (None, _) => return Ok(()),
        };
        let reply = ledger.ask(Request::Post { body: notice.encode(), stamp: 0 })?.reply;
        ensure!(matches!(reply, Reply::Posted(_)), "the base ledger did not take the correction: {reply:?}");
        Ok(())
    }
}

/// What is wrong with a header that is not the true one.
pub(crate) fn defect(told: &Header, truth: Option<Header>) -> Defect {
    if truth.is_some_and(|truth| truth.root == told.root) { Defect::Results } else { Defect::Root }
}

impl Survey<'_> {
    /// Ends a pass that has believed a wrong batch. A correction begins again, with that one in doubt.
    pub fn ensure_doubts(&mut self, batch: BatchNumber) -> anyhow::Result<()> {
        if self.doubts(batch) {
            return Ok(());
        }
        self.doubt.iter_mut().for_each(|doubt| doubt.overlooked = Some(batch));
        bail!(
            "batch {} has another root or other results when its transactions are executed again: find the cause, and give \
             --correct",
            batch.0
        )
    }
}

impl Corrected {
    /// Lists each transaction whose outcome or legs are not those that were recorded.
    pub(crate) fn compare(
        &mut self,
        outcomes: &Packed<Outcome>,
        particulars: &Particulars,
        truth: &HistoryRecord,
    ) {
        let [old_legs, new_legs] =
            [particulars, &truth.particulars].map(|it| {
                let details = it.details.iter();
                BTreeMap::from_iter(details.filter(|(_, it)| {
                    matches!(it, Detail::Charge(_) | Detail::Members(_) | Detail::Recorded(_))
                }))
            });
        for (place, (was, now)) in (0..).zip(outcomes.iter().zip(truth.outcomes.iter())) {
            if was != now || old_legs.get(&place) != new_legs.get(&place) {
                let seq = truth.first().0 + u64::from(place);
                self.results_change_from.get_or_insert(seq);
                self.changed_results.push(ChangedResult { seq, was, now });
            }
        }
    }
}

pub(crate) fn foreign(batch: BatchNumber) -> String {
    format!(
        "batch {0} on the base ledger has other transactions than survive here. If a thief has signed it, replace the \
         secrets and give --disown {0}",
        batch.0
    )
}
