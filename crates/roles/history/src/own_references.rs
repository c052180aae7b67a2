//! The `reference` that a broker gave to an instruction, for a line of a statement or a fail.
//!
//! A ref can be used again, so the search goes backwards: to the last `instruct`, and if that one matched, to the step before.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use keelhaul_clearing::{AccountId, BrokerId, InstructionId, Seq};

use crate::{
    index::{
        Manifest, Span,
        instructions::{self, KeyMaker, Keys, Step, StepSeeker},
    },
    view::HistoryView,
};

/// One use of an instruction.
#[derive(Clone, Copy)]
pub(crate) struct Use {
    pub id: InstructionId,
    /// The side under which it is looked for.
    pub side: AccountId,
    /// It was open just before this transaction.
    pub before: Seq,
}

/// What a search looks for next.
#[derive(Clone)]
enum Search {
    Last,
    Opening,
    Done(Option<String>),
}

impl Search {
    /// Takes in the next earlier step that is no hold, and says whether it wants more.
    fn take(&mut self, step: &Step, reader: BrokerId) -> bool {
        let own = |by: BrokerId, reference: &Option<String>| reference.clone().filter(|_| by == reader);
        match (&*self, step) {
            (Self::Last, &Step::Instruct { by, is_matched, ref reference }) => {
                *self = match own(by, reference) {
                    None if is_matched => Self::Opening,
                    found => Self::Done(found),
                };
            }
            (Self::Opening, &Step::Instruct { by, is_matched: false, ref reference }) => {
                *self = Self::Done(own(by, reference));
            }
            (Self::Opening, _) => *self = Self::Done(None),
            (Self::Last | Self::Done(_), _) => {}
        }
        !self.is_done()
    }

    fn is_done(&self) -> bool {
        matches!(self, Self::Done(_))
    }
}

/// One for each use. A row group is read at most about once, and a run only while any search is open.
pub(crate) fn find(view: &HistoryView, uses: &[Use], reader: BrokerId) -> io::Result<Vec<Option<String>>> {
    let Some(end) = uses.iter().map(|it| it.before).max() else { return Ok(Vec::new()) };
    let (span, mut searches) = (Span { first: Seq(1), last: Seq(end.0 - 1) }, vec![Search::Last; uses.len()]);
    search_tail(view, span, uses, &mut searches, reader);

    let key_maker = KeyMaker::new(&view.files.store);
    let open = (0..uses.len()).filter(|&place| !searches[place].is_done());
    let mut open = Vec::from_iter(open.map(|it| (it, key_maker.keys(uses[it].id), AtomicBool::new(false))));
    open.sort_unstable_by_key(|&(place, keys, _)| (keys.of_uses(uses[place].side), uses[place].before));
    let steps_in = |run: &Manifest| {
        let wanted = open.iter().enumerate().filter(|(_, (place, _, is_done))| {
            !is_done.load(Relaxed) && uses[*place].before > run.span.first
        });
        let wanted = Vec::from_iter(wanted.map(|(nth, &(place, keys, _))| (nth, uses[place], keys)));
        last_steps(view, run, wanted)
    };
    let runs = Vec::from_iter(view.catalog.runs_in(span).iter().rev());
    for found in view.files.read_each(&runs, |run| steps_in(run)) {
        for (nth, steps) in found? {
            let (place, _, is_done) = &open[nth];
            is_done.fetch_or(!steps.iter().all(|step| searches[*place].take(step, reader)), Relaxed);
        }
    }
    Ok(searches.into_iter().map(|it| if let Search::Done(found) = it { found } else { None }).collect())
}

fn search_tail(view: &HistoryView, span: Span, uses: &[Use], searches: &mut [Search], reader: BrokerId) {
    // For each instruction, the searches that are yet to be reached, the latest last, and those that are under way.
    let mut by_id = BTreeMap::<_, (Vec<usize>, Vec<usize>)>::new();
    uses.iter().enumerate().for_each(|(place, it)| by_id.entry(it.id).or_default().0.push(place));
    by_id.values_mut().for_each(|(waiting, _)| waiting.sort_unstable_by_key(|&place| uses[place].before));
    for entries in view.instructing(span).rev() {
        for entry in Vec::from_iter(entries.filter(instructions::bounds_use)).iter().rev() {
            instructions::for_each_step(entry, |id, step| {
                let Some((waiting, begun)) = by_id.get_mut(&id) else { return };
                begun.extend(waiting.drain(waiting.partition_point(|&it| uses[it].before <= entry.seq)..));
                begun.retain(|&place| searches[place].take(&step, reader));
                if waiting.is_empty() && begun.is_empty() {
                    by_id.remove(&id);
                }
            });
        }
        if by_id.is_empty() {
            break;
        }
    }
}

/// For each of some numbered uses, all the steps in a run that its search can need, the latest first.
fn last_steps(
    view: &HistoryView,
    run: &Manifest,
    wanted: Vec<(usize, Use, Keys)>,
) -> io::Result<Vec<(usize, Vec<Step>)>> {
    let (mut seeker, mut found) = (StepSeeker::new(&view.files, run), Vec::new());
    for &(nth, it, keys) in &wanted {
        found.push((nth, steps_under(&mut seeker, &[keys.of_uses(it.side)], it)?));
    }
    let former = wanted
        .iter()
        .enumerate()
        .filter_map(|(place, &(_, it, keys))| Some((keys.former(it.side, run)?, it.before, place)));
    for (former, _, place) in BTreeSet::from_iter(former) {
        let ((_, it, keys), (_, steps)) = (wanted[place], &mut found[place]);
        let both = [former, keys.of_uses(it.side)];
        *steps = steps_under(&mut seeker, &both[..if steps.is_empty() { 1 } else { 2 }], it)?;
    }
    Ok(found)
}

/// The last step that is no hold. Then the last `instruct`, if that is another, and the step before it if it matched.
fn steps_under(seeker: &mut StepSeeker, keys: &[i64], it: Use) -> io::Result<Vec<Step>> {
    let mut last_before = |before, wanted: fn(&Step) -> bool| {
        let under = |&key: &i64| instructions::last_before(seeker, (key, it.id), before, wanted);
        let lasts = keys.iter().map(under).collect::<io::Result<Vec<_>>>()?;
        io::Result::Ok(lasts.into_iter().flatten().max_by_key(|&(seq, _)| seq))
    };
    let is_no_hold = |step: &Step| !matches!(step, Step::SetHold);
    let is_instruct = |step: &Step| matches!(step, Step::Instruct { .. });
    let mut steps = Vec::from_iter(last_before(it.before, is_no_hold)?);
    if let Some(&(seq, _)) = steps.last().filter(|(_, step)| !is_instruct(step)) {
        steps.extend(last_before(seq, is_instruct)?);
    }
    if let Some(&(seq, Step::Instruct { is_matched: true, .. })) = steps.last() {
        steps.extend(last_before(seq, is_no_hold)?);
    }
    Ok(steps.into_iter().map(|(_, step)| step).collect())
}
