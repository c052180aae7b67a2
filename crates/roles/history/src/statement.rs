//! Making a page of a statement, from the index and then from the tail.

use std::io;

use keelhaul_clearing::{AccountId, Amount, AssetId, Seq};
use keelhaul_protocol::history::{
    Line, LineNote, STATEMENT_LINES_MAX, Statement, StatementQuery,
    subjects::{Cause, Subject},
};

use crate::{
    index::{
        Span,
        lines::{self, AccountLines, Lines, Sums},
        notes::{self, LineNotes},
        sorted::runs_with,
    },
    parquet_file::damaged,
    subjects,
    view::HistoryView,
};

/// A page ends early with the transaction that gives its lines so many bytes of notes.
const NOTE_BYTES_MAX: usize = 2 << 20;
/// Each row group of shared notes counts as so many, since it takes a call to the store.
const SHARED_GROUP_BYTES: usize = NOTE_BYTES_MAX / 32;

/// A page that is being filled with lines, which come in order.
struct Page {
    from: Seq,
    /// The balances before it.
    sums: Sums,
    lines: Vec<Line>,
    /// One for each line that is stored, and perhaps more.
    causes: Vec<Cause>,
    limit: usize,
    to: Seq,
    has_more: bool,
}

impl Page {
    /// Adds a line, unless the page ends before it. False if no later line can be added either.
    fn add(&mut self, line: Line) -> bool {
        if line.seq > self.to {
            return false;
        }
        // The first transaction is taken whole however many lines it has, or paging would never pass it.
        if self.lines.len() >= self.limit && self.lines.first().is_some_and(|first| first.seq < line.seq) {
            self.lines.truncate(self.lines.partition_point(|taken| taken.seq < line.seq));
            self.to = Seq(line.seq.0 - 1);
            self.has_more = true;
            return false;
        }
        self.lines.push(line);
        true
    }

    /// Ends it with a transaction, if it has later lines.
    fn end_with(&mut self, end: Seq) {
        if self.lines.last().is_some_and(|last| last.seq > end) {
            self.lines.retain(|line| line.seq <= end);
            (self.to, self.has_more) = (end, true);
        }
    }

    /// Finds what its lines are about, and ends it sooner if their references are too large.
    fn find_subjects(&mut self, view: &HistoryView, query: StatementQuery) -> io::Result<Vec<Subject>> {
        let (subjects, mut bytes) = (subjects::find(view, query, &self.lines, &self.causes)?, 0);
        let filling = subjects.iter().position(|subject| {
            bytes += subject.reference.as_ref().map_or(0, String::len);
            bytes >= NOTE_BYTES_MAX
        });
        self.end_with(filling.map_or(self.to, |place| self.lines[place].seq));
        Ok(subjects)
    }

    fn lines_in(&self, span: Span) -> &[Line] {
        let later = &self.lines[self.lines.partition_point(|line| line.seq < span.first)..];
        &later[..later.partition_point(|line| line.seq <= span.last)]
    }

    /// Finds the notes on its lines, and ends it sooner if those are too large.
    fn find_notes(&mut self, view: &HistoryView, account: AccountId) -> io::Result<Vec<LineNote>> {
        let span_of = |lines: &[Line]| Some(Span { first: lines.first()?.seq, last: lines.last()?.seq });
        let size = |(LineNote { seq, note, .. }, group_count): &(LineNote, usize)| {
            let text_bytes: usize = note.borrowed().fields().map(|(_, text)| text.len()).sum();
            text_bytes * self.lines_in(Span { first: *seq, last: *seq }).len()
                + group_count * SHARED_GROUP_BYTES
        };
        let runs = view.catalog.runs.iter().filter(|run| !self.lines_in(run.span).is_empty());
        let runs = runs_with::<LineNotes, _>(&view.files, runs, account.0.into());
        let in_runs = view.files.read_each(&runs, |run| {
            let (mut found, mut bytes) = (Vec::new(), 0);
            let span = span_of(self.lines_in(run.span)).expect("the page has lines in it");
            let take = |note, group_count| {
                let note = (note, group_count);
                bytes += size(&note);
                found.push(note);
                bytes < NOTE_BYTES_MAX
            };
            notes::read(&view.files, run, (account, span), take).map(|()| found)
        });
        let in_tail = view
            .tail
            .among(|group| !self.lines_in(group.span).is_empty())
            .filter(|it| !it.bundle.notes.is_empty())
            .map(|unstored| {
                let (bundle, first) = (&unstored.bundle, Seq(view.catalog.stored().0 + 1));
                let lines = self.lines_in(Span { first: bundle.first.max(first), last: bundle.last() });
                let entries = bundle
                    .entries()
                    .take(lines.last().map_or(0, |last| last.seq.0 + 1 - bundle.first.0) as usize);
                let own = entries.filter(|entry| {
                    notes::is_on_lines(entry)
                        && lines.binary_search_by_key(&entry.seq, |line| line.seq).is_ok()
                });
                let own = own.map(|entry| LineNote {
                    seq: entry.seq,
                    note: entry.note.owned(),
                    only_for: notes::only_for(&entry, account),
                });
                io::Result::Ok(Vec::from_iter(own.map(|note| (note, 0))))
            });
        let (mut found, mut bytes, mut end) = (Vec::new(), 0, self.to);
        'all: for some in in_runs.chain(in_tail) {
            for note in some? {
                let seq = note.0.seq;
                bytes += size(&note);
                found.push(note.0);
                if bytes >= NOTE_BYTES_MAX {
                    end = seq;
                    break 'all;
                }
            }
        }
        self.end_with(end);
        Ok(found)
    }
}

/// The view must reach the query's `to`.
pub(crate) fn statement(view: &HistoryView, query: StatementQuery) -> io::Result<Statement> {
    // If there is no transaction to cover, the last is the one before the first.
    let query = StatementQuery { from: query.from.clamp(Seq(1), Seq(query.to.0 + 1)), ..query };
    if !query.is_from_end {
        return complete(view, query, first_page(view, query)?);
    }
    let mut page = last_page(view, query)?;
    let found = loop {
        let seqs = Vec::from_iter(page.lines.iter().map(|line| line.seq));
        let found = complete(view, query, page)?;
        if !found.has_more {
            break found;
        }
        // Its notes have ended it early, so a few lines less will probably fit at its end.
        let from = seqs[seqs.len() - (3 * found.lines.len()).div_ceil(4)].max(Seq(seqs[0].0 + 1));
        page = first_page(view, StatementQuery { from, ..query })?;
    };
    Ok(Statement { has_more: found.from > query.from, ..found })
}

/// The index is read forwards, so this bisects for a start from which one page reaches the end.
fn last_page(view: &HistoryView, query: StatementQuery) -> io::Result<Page> {
    /// A page with so many lines is not worth another step.
    const ENOUGH_LINES: usize = 1_000;
    let whole = first_page(view, query)?;
    if !whole.has_more {
        return Ok(whole);
    }
    let (mut too_early, mut best) = (query.from.0, None::<Page>);
    loop {
        let fits = best.as_ref().map_or(query.to.0 + 1, |page| page.from.0);
        let is_full = |page: &mut Page| page.lines.len() >= page.limit.min(ENOUGH_LINES);
        if let Some(page) = best.take_if(|page| fits - too_early == 1 || is_full(page)) {
            return Ok(page);
        }
        match first_page(view, StatementQuery { from: Seq(too_early.midpoint(fits)), ..query })? {
            page if page.has_more => too_early = page.from.0,
            page => best = Some(page),
        }
    }
}

/// A sum of some of an account's lines may pass the largest amount on its way, but never at its end.
fn add(sums: &mut Sums, asset: AssetId, amount: i64) {
    let sum = sums.entry(asset).or_default();
    *sum = sum.wrapping_add(amount);
}

fn first_page(view: &HistoryView, query: StatementQuery) -> io::Result<Page> {
    let (from, to, limit) = (query.from, query.to, query.limit.clamp(1, STATEMENT_LINES_MAX) as usize);
    let mut page = Page {
        from,
        sums: Sums::default(),
        lines: Vec::new(),
        causes: Vec::new(),
        limit,
        to,
        has_more: false,
    };

    let runs = &view.catalog.runs;
    let runs = &runs[..runs.partition_point(|run| run.span.first <= to)];
    let runs = runs_with::<Lines, _>(&view.files, runs, query.account.0.into());
    for run in view.files.read_each(&runs, |run| AccountLines::seek(&view.files, run, query.account, from)) {
        let mut run = run?;
        run.earlier.iter().for_each(|&(asset, amount)| add(&mut page.sums, asset, amount));
        while !page.has_more
            && let Some(lines) = run.next_lines(to)?
            && lines.into_iter().all(|(line, cause)| {
                page.causes.push(cause);
                page.add(line)
            })
        {}
        if page.has_more {
            break;
        }
    }

    let stored = view.catalog.stored();
    if page.to <= stored {
        return Ok(page);
    }
    let listed = view.unstored_listings();
    let terms = |asset| view.catalog.listings.terms(asset).or_else(|| listed.get(&asset).copied());
    let end = page.to;
    for unstored in view.tail.among(|group| group.span.first <= end && group.may_touch(query.account, terms))
    {
        if unstored.bundle.first.max(Seq(stored.0 + 1)) > page.to {
            break;
        }
        for entry in unstored.entries_of(query.account, terms).filter(|it| stored < it.seq && it.seq <= to) {
            entry.for_each_leg(terms, |leg| {
                for (_, line) in lines::sides(entry.seq, entry.time, leg).filter(|it| it.0 == query.account) {
                    if line.seq < from {
                        add(&mut page.sums, line.asset, line.amount);
                    } else {
                        page.add(line);
                    }
                }
            });
        }
    }

    Ok(page)
}

/// Adds all that a statement has beside its lines.
fn complete(view: &HistoryView, query: StatementQuery, mut page: Page) -> io::Result<Statement> {
    let (mut notes, mut subjects) = (page.find_notes(view, query.account)?, page.find_subjects(view, query)?);
    let Page { from, mut sums, lines, to, has_more, .. } = page;
    notes.retain(|note| note.seq <= to);
    subjects.truncate(lines.len());
    let opening = balances(&sums)?;
    lines.iter().for_each(|line| add(&mut sums, line.asset, line.amount));
    Ok(Statement { from, to, opening, lines, subjects, notes, closing: balances(&sums)?, has_more })
}

fn balances(sums: &Sums) -> io::Result<Vec<(AssetId, Amount)>> {
    let balance = |(&asset, &sum): (&AssetId, &i64)| Some((asset, Amount(u64::try_from(sum).ok()?)));
    let balances: Option<Vec<_>> = sums.iter().filter(|&(_, &sum)| sum != 0).map(balance).collect();
    let mut balances = balances.ok_or_else(|| damaged("the index", lines::OVERDRAWN))?;
    balances.sort_unstable();
    Ok(balances)
}
