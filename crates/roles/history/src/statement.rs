//! Making a page of a statement, from the index and then from the tail.

use std::io;

use keelhaul_clearing::{AccountId, Amount, AssetId, Seq};
use keelhaul_protocol::history::{Line, LineNote, STATEMENT_LINES_MAX, Statement, StatementQuery};

use crate::{
    index::{
        Span,
        lines::{self, AccountLines, Sums},
        listings::Listings,
        notes,
    },
    parquet_file::damaged,
    view::HistoryView,
};

/// A page ends early with the transaction that gives its lines so many bytes of notes.
const NOTE_BYTES_MAX: usize = 2 << 20;

/// A page that is being filled with lines, which come in order.
struct Page {
    lines: Vec<Line>,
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

    fn lines_in(&self, span: Span) -> &[Line] {
        let later = &self.lines[self.lines.partition_point(|line| line.seq < span.first)..];
        &later[..later.partition_point(|line| line.seq <= span.last)]
    }

    /// Finds the notes on its lines, and ends it sooner if those are too large.
    fn find_notes(&mut self, view: &HistoryView, account: AccountId) -> io::Result<Vec<LineNote>> {
        let span_of = |lines: &[Line]| Some(Span { first: lines.first()?.seq, last: lines.last()?.seq });
        let size = |LineNote { seq, note, .. }: &LineNote| {
            let text_bytes: usize = note.borrowed().fields().map(|(_, text)| text.len()).sum();
            text_bytes * self.lines_in(Span { first: *seq, last: *seq }).len()
        };
        let in_runs = view.files.read_each(&view.catalog.runs, |run| {
            let (mut found, mut bytes) = (Vec::new(), 0);
            let Some(span) = span_of(self.lines_in(run.span)) else { return Ok(found) };
            let take = |note| {
                bytes += size(&note);
                found.push(note);
                bytes < NOTE_BYTES_MAX
            };
            notes::read(&view.files, run, (account, span), take).map(|()| found)
        });
        let in_tail = view.tail.iter().filter(|it| !it.bundle.notes.is_empty()).map(|unstored| {
            let (bundle, first) = (&unstored.bundle, Seq(view.catalog.stored().0 + 1));
            let lines = self.lines_in(Span { first: bundle.first.max(first), last: bundle.last() });
            let entries = bundle
                .entries()
                .take(lines.last().map_or(0, |last| last.seq.0 + 1 - bundle.first.0) as usize);
            let own = entries.filter(|entry| {
                notes::is_on_lines(entry) && lines.binary_search_by_key(&entry.seq, |line| line.seq).is_ok()
            });
            io::Result::Ok(Vec::from_iter(own.map(|entry| LineNote {
                seq: entry.seq,
                note: entry.note.owned(),
                only_for: notes::only_for(&entry, account),
            })))
        });
        let (mut found, mut bytes, mut end) = (Vec::new(), 0, self.to);
        'all: for some in in_runs.chain(in_tail) {
            for note in some? {
                let seq = note.seq;
                bytes += size(&note);
                found.push(note);
                if bytes >= NOTE_BYTES_MAX {
                    end = seq;
                    break 'all;
                }
            }
        }
        if self.lines.last().is_some_and(|last| last.seq > end) {
            self.lines.retain(|line| line.seq <= end);
            (self.to, self.has_more) = (end, true);
        }
        Ok(found)
    }
}

/// The view must reach the query's `to`.
pub(crate) fn statement(view: &HistoryView, query: StatementQuery) -> io::Result<Statement> {
    // If there is no transaction to cover, the last is the one before the first.
    let (from, to) = (query.from.clamp(Seq(1), Seq(query.to.0 + 1)), query.to);
    let mut page =
        Page { lines: Vec::new(), limit: query.limit.min(STATEMENT_LINES_MAX) as usize, to, has_more: false };
    let mut sums = Sums::default();
    // A sum of some of an account's lines may pass the largest amount on its way, but never at its end.
    let add = |sums: &mut Sums, asset: AssetId, amount: i64| {
        let sum = sums.entry(asset).or_default();
        *sum = sum.wrapping_add(amount);
    };

    let runs = &view.catalog.runs;
    let runs = &runs[..runs.partition_point(|run| run.span.first <= to)];
    for run in view.files.read_each(runs, |run| AccountLines::seek(&view.files, run, query.account, from)) {
        let mut run = run?;
        run.earlier.iter().for_each(|&(asset, amount)| add(&mut sums, asset, amount));
        while !page.has_more
            && let Some(lines) = run.next_lines(to)?
            && lines.into_iter().all(|line| page.add(line))
        {}
        if page.has_more {
            break;
        }
    }

    let stored = view.catalog.stored();
    let listed = if page.to > stored { view.unstored_listings() } else { Listings::default() };
    let terms = |asset| view.catalog.listings.terms(asset).or_else(|| listed.get(&asset).copied());
    for unstored in &view.tail {
        if unstored.bundle.first.max(Seq(stored.0 + 1)) > page.to {
            break;
        }
        let mut take = |(seq, leg)| {
            let sides = lines::sides(seq, unstored.bundle.time, leg);
            for (_, line) in
                sides.filter(|&(account, _)| account == query.account && stored < seq && seq <= to)
            {
                if line.seq < from {
                    add(&mut sums, line.asset, line.amount);
                } else {
                    page.add(line);
                }
            }
        };
        match unstored.legs(terms) {
            Some(legs) => legs.of(query.account).for_each(take),
            None => {
                unstored.bundle.entries().for_each(|it| it.for_each_leg(terms, |leg| take((it.seq, leg))))
            }
        }
    }

    let (opening, notes) = (balances(&sums)?, page.find_notes(view, query.account)?);
    page.lines.iter().for_each(|line| add(&mut sums, line.asset, line.amount));
    let Page { lines, to, has_more, .. } = page;
    Ok(Statement { from, to, opening, lines, notes, closing: balances(&sums)?, has_more })
}

fn balances(sums: &Sums) -> io::Result<Vec<(AssetId, Amount)>> {
    let balance = |(&asset, &sum): (&AssetId, &i64)| Some((asset, Amount(u64::try_from(sum).ok()?)));
    let balances: Option<Vec<_>> = sums.iter().filter(|&(_, &sum)| sum != 0).map(balance).collect();
    let mut balances = balances.ok_or_else(|| damaged("the index", lines::OVERDRAWN))?;
    balances.sort_unstable();
    Ok(balances)
}
