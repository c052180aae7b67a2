//! Finding what each line of a statement's page is about.

use std::io;

use keelhaul_clearing::{Date, Seq};
use keelhaul_protocol::history::{
    Line, StatementQuery,
    subjects::{Cause, Subject},
};

use crate::{
    index::{Span, instructions as table, lines},
    own_references::{self, Use},
    view::HistoryView,
};

/// `causes` has one for each line that is stored. Those come first.
pub(crate) fn find(
    view: &HistoryView,
    StatementQuery { account, reader, .. }: StatementQuery,
    page: &[Line],
    causes: &[Cause],
) -> io::Result<Vec<Subject>> {
    let (stored, unstored) = page.split_at(page.partition_point(|line| line.seq <= view.catalog.stored()));
    let is_settled = |cause: &Cause| cause.op_name() == Some("settle");
    let mut settled =
        stored.iter().zip(causes).filter(|(_, cause)| is_settled(cause)).map(|(line, _)| line.seq);
    let mut ids = Vec::new();
    if let Some(first) = settled.next() {
        let (span, key) =
            (Span { first, last: settled.next_back().unwrap_or(first) }, table::key_of_lines(account));
        let in_runs = view.files.read_each(view.catalog.runs_in(span), |run| {
            let mut found = Vec::new();
            let take = |(seq, id, _)| {
                found.push((seq, id));
                true
            };
            table::read(&view.files, run, (key, span), take).map(|()| found)
        });
        for found in in_runs {
            ids.extend(found?);
        }
    }
    let (mut ids, mut dates) = (ids.into_iter().peekable(), view.catalog.dates().peekable());
    let (mut subjects, mut date) = (Vec::with_capacity(page.len()), Date::default());
    for (line, &cause) in stored.iter().zip(causes) {
        while let Some((_, later)) = dates.next_if(|&(seq, _)| seq <= line.seq) {
            date = later;
        }
        while ids.next_if(|it| it.0 < line.seq).is_some() {}
        let instruction = ids.next_if(|it| it.0 == line.seq && lines::is_of_side(line)).map(|it| it.1);
        subjects.push(Subject { date, cause, instruction, reference: None });
    }

    if !unstored.is_empty() {
        let listed = view.unstored_listings();
        let terms = |asset| view.catalog.listings.terms(asset).or_else(|| listed.get(&asset).copied());
        let has_line = |first: Seq, last: Seq| {
            unstored
                .get(unstored.partition_point(|line| line.seq < first))
                .is_some_and(|line| line.seq <= last)
        };
        let bundles = view.tail.among(|it| has_line(it.span.first, it.span.last));
        let bundles = bundles.filter(|it| has_line(it.bundle.first, it.bundle.last()));
        let entries = bundles.flat_map(|it| it.entries_of(account, terms));
        for entry in entries.filter(|entry| has_line(entry.seq, entry.seq)) {
            entry.for_each_caused_leg(terms, |leg, cause, id| {
                let own = lines::sides(entry.seq, entry.time, leg).filter(|&(its, _)| its == account);
                subjects.extend(own.map(|(_, line)| Subject {
                    date: entry.date,
                    cause,
                    instruction: id.filter(|_| lines::is_of_side(&line)),
                    reference: None,
                }));
            });
        }
    }

    let used = |(line, subject): (&Line, &Subject)| {
        Some(Use { id: subject.instruction?, side: account, before: line.seq })
    };
    let uses = Vec::from_iter(page.iter().zip(&subjects).filter_map(used));
    let mut references = own_references::find(view, &uses, reader)?.into_iter();
    for subject in &mut subjects {
        match subject.instruction {
            Some(_) => subject.reference = references.next().flatten(),
            // Whoever only gets a fee or a charge does not see the item.
            None if is_settled(&subject.cause) => subject.cause.security = None,
            None => {}
        }
    }
    Ok(subjects)
}
