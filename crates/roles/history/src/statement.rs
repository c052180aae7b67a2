//! Making a page of a statement, from the index and then from the tail.

use std::io;

use keelhaul_clearing::{Amount, AssetId, Seq};
use keelhaul_protocol::history::{Line, STATEMENT_LINES_MAX, Statement, StatementQuery};

use crate::{
    index::{
        lines::{self, AccountLines, Sums},
        listings::Listings,
    },
    parquet_file::damaged,
    view::HistoryView,
};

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

    let opening = balances(&sums)?;
    page.lines.iter().for_each(|line| add(&mut sums, line.asset, line.amount));
    let Page { lines, to, has_more, .. } = page;
    Ok(Statement { from, to, opening, lines, closing: balances(&sums)?, has_more })
}

fn balances(sums: &Sums) -> io::Result<Vec<(AssetId, Amount)>> {
    let balance = |(&asset, &sum): (&AssetId, &i64)| Some((asset, Amount(u64::try_from(sum).ok()?)));
    let balances: Option<Vec<_>> = sums.iter().filter(|&(_, &sum)| sum != 0).map(balance).collect();
    let mut balances = balances.ok_or_else(|| damaged("the index", lines::OVERDRAWN))?;
    balances.sort_unstable();
    Ok(balances)
}
