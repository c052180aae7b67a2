//! A page of what happened to one instruction, from the index and then from the tail.

use std::{collections::BTreeSet, io};

use keelhaul_clearing::Seq;
use keelhaul_protocol::history::{
    REFERENCE_PAGE_MAX,
    subjects::{Steps, StepsQuery},
};

use crate::{
    index::{
        Manifest, Span,
        instructions::{self, KeyMaker, Keys, Step, StepSeeker},
    },
    view::HistoryView,
};

/// The view must reach the query's `to`.
pub(crate) fn history(view: &HistoryView, query: &StepsQuery) -> io::Result<Steps> {
    let mut unindexed = None;
    for last in view.files.read_each(&view.catalog.runs, |run| instructions::last_unindexed(&view.files, run))
    {
        unindexed = unindexed.max(last?);
    }
    // An earlier run may have been made again, but its last step need not be the instruction's last.
    let known = Span { first: Seq(unindexed.unwrap_or_default().0 + 1), last: query.to };
    let life = Life { view, keys: KeyMaker::new(&view.files.store).keys(query.id) };
    let mut stretches = query.visible.clone();
    stretches.sort_unstable_by_key(|stretch| *stretch.start());
    let visible = |from: Seq, limit: usize| {
        let (mut found, mut next) = (Vec::new(), from.max(known.first));
        for stretch in &stretches {
            let span = Span { first: next.max(*stretch.start()), last: known.last.min(*stretch.end()) };
            if span.first <= span.last && found.len() < limit {
                found.extend(life.first(span, limit - found.len())?);
                next = Seq(span.last.0 + 1);
            }
        }
        io::Result::Ok(found)
    };
    let seqs = visible(query.from, query.limit.min(REFERENCE_PAGE_MAX + 1) as usize)?;
    let last = life.last(known)?.filter(|(seq, _)| stretches.iter().any(|stretch| stretch.contains(seq)));
    Ok(Steps {
        is_any_visible: !seqs.is_empty() || last.is_some() || !visible(Seq(1), 1)?.is_empty(),
        seqs,
        ends_with_cancel: last.map(|(_, step)| matches!(step, Step::Cancel)),
        known_from: unindexed
            .filter(|last| query.visible.iter().any(|stretch| stretch.start() <= last))
            .map(|_| known.first),
    })
}

/// All the steps of one instruction.
struct Life<'a> {
    view: &'a HistoryView,
    keys: Keys,
}

impl Life<'_> {
    fn keys_in(&self, run: &Manifest) -> impl Iterator<Item = i64> {
        let (keys, seller) = (self.keys, self.keys.id.seller);
        [keys.of_uses(seller), keys.of_others()].into_iter().chain(keys.former(seller, run))
    }

    /// Those of a span that are in the tail. Each bundle is decoded only when it is reached.
    fn unstored(&self, span: Span) -> impl DoubleEndedIterator<Item = (Seq, Step)> {
        self.view.instructing(span).flat_map(move |entries| {
            let mut steps = Vec::new();
            for entry in entries {
                instructions::for_each_step(&entry, |id, step| {
                    steps.extend((id == self.keys.id).then_some((entry.seq, step)));
                });
            }
            steps.dedup_by_key(|it| it.0);
            steps
        })
    }

    fn first(&self, span: Span, limit: usize) -> io::Result<Vec<Seq>> {
        let (files, mut found) = (&self.view.files, Vec::new());
        let first_in = |run: &Manifest| {
            let mut all = BTreeSet::new();
            for key in self.keys_in(run) {
                let mut own = BTreeSet::new();
                instructions::read(files, run, (key, span), |(seq, id, _)| {
                    own.extend((id == self.keys.id).then_some(seq));
                    own.len() < limit
                })?;
                all.append(&mut own);
            }
            io::Result::Ok(all)
        };
        for in_run in files.read_each(self.view.catalog.runs_in(span), |run| first_in(run)) {
            found.extend(in_run?.into_iter().take(limit - found.len()));
            if found.len() == limit {
                return Ok(found);
            }
        }
        found.extend(self.unstored(span).map(|(seq, _)| seq).take(limit - found.len()));
        Ok(found)
    }

    fn last(&self, span: Span) -> io::Result<Option<(Seq, Step)>> {
        if let Some(last) = self.unstored(span).next_back() {
            return Ok(Some(last));
        }
        let (files, end) = (&self.view.files, Seq(span.last.0 + 1));
        let last_in = |run: &Manifest| {
            let mut seeker = StepSeeker::new(files, run);
            let last = |key| instructions::last_before(&mut seeker, (key, self.keys.id), end, |_| true);
            let lasts = self.keys_in(run).map(last).collect::<io::Result<Vec<_>>>()?;
            io::Result::Ok(lasts.into_iter().flatten().max_by_key(|it| it.0))
        };
        let runs = Vec::from_iter(self.view.catalog.runs_in(span).iter().rev());
        let last = files.read_each(&runs, |run| last_in(run)).find_map(Result::transpose).transpose()?;
        Ok(last.filter(|&(seq, _)| seq >= span.first))
    }
}
