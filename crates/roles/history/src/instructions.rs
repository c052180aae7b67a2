//! What happened to instructions, from the index and then from the tail.

use std::{collections::BTreeMap, io};

use keelhaul_clearing::{AccountId, BrokerId, InstructionId, Seq};
use keelhaul_protocol::history::{
    REFERENCE_PAGE_MAX,
    subjects::{Steps, StepsQuery},
};

use crate::{
    index::{
        Span,
        instructions::{self, Step},
    },
    tail::Unstored,
    view::HistoryView,
};

/// Each instruction's steps, in order.
pub(crate) type Lives = BTreeMap<InstructionId, Vec<(Seq, Step)>>;

/// The steps up to a transaction of some instructions, each of which comes after the one side under which it is looked for.
pub(crate) fn lives(
    view: &HistoryView,
    ids: impl IntoIterator<Item = (AccountId, InstructionId)>,
    to: Seq,
) -> io::Result<Lives> {
    let (mut keys, mut lives): (Vec<_>, Lives) = ids
        .into_iter()
        .map(|(account, id)| (instructions::key_of_steps(account, id), (id, Vec::new())))
        .unzip();
    if lives.is_empty() {
        return Ok(lives);
    }
    keys.sort_unstable();
    let mut add = |seq, id, step| {
        // Its other side's key may be another instruction's, and then its steps are found twice.
        if let Some(life) = lives.get_mut(&id).filter(|it| seq <= to && it.last().is_none_or(|it| it.0 < seq))
        {
            life.push((seq, step));
        }
    };
    let span = Span { first: Seq(1), last: to };
    let find = |run: &_| instructions::find(&view.files, run, &keys, span);
    for found in view.files.read_each(view.catalog.runs_in(span), |run| find(run)) {
        found?.into_iter().for_each(|(seq, id, step)| add(seq, id, step));
    }
    for entry in view.unstored(Unstored::has_instructions) {
        instructions::for_each_step(&entry, |id, step| add(entry.seq, id, step));
    }
    Ok(lives)
}

/// The `reference` that a broker gave to the use of an instruction that was open at a transaction.
pub(crate) fn own_reference(life: &[(Seq, Step)], at: Seq, reader: BrokerId) -> Option<String> {
    let earlier = life[..life.partition_point(|&(seq, _)| seq < at)].iter().rev().map(|(_, step)| step);
    let mut steps = earlier
        .skip_while(|step| !matches!(step, Step::Instruct { .. }))
        .filter(|step| !matches!(step, Step::SetHold));
    // One `instruct` matched it, and at most one came before that.
    let matching = steps.next();
    let opening = steps.next().filter(|step| matches!(step, Step::Instruct { is_matched: false, .. }));
    matching.into_iter().chain(opening).find_map(|step| match step {
        Step::Instruct { by, reference, .. } if *by == reader => reference.clone(),
        _ => None,
    })
}

/// The view must reach the query's `to`.
pub(crate) fn history(view: &HistoryView, query: &StepsQuery) -> io::Result<Steps> {
    let mut life =
        lives(view, [(query.id.seller, query.id)], query.to)?.remove(&query.id).unwrap_or_default();
    let mut unindexed = None;
    for last in view.files.read_each(&view.catalog.runs, |run| instructions::last_unindexed(&view.files, run))
    {
        unindexed = unindexed.max(last?);
    }
    // An earlier run may have been made again, but its last step need not be the instruction's last.
    life.retain(|&(seq, _)| Some(seq) > unindexed);
    let is_visible = |seq: &Seq| query.visible.iter().any(|stretch| stretch.contains(seq));
    let visible = || life.iter().map(|&(seq, _)| seq).filter(is_visible);
    let limit = query.limit.min(REFERENCE_PAGE_MAX + 1) as usize;
    Ok(Steps {
        seqs: visible().filter(|&seq| seq >= query.from).take(limit).collect(),
        is_any_visible: visible().next().is_some(),
        ends_with_cancel: life
            .last()
            .filter(|(seq, _)| is_visible(seq))
            .map(|(_, step)| matches!(step, Step::Cancel)),
        known_from: unindexed
            .filter(|last| query.visible.iter().any(|stretch| stretch.start() <= last))
            .map(|last| Seq(last.0 + 1)),
    })
}
