//! What one run adds to the balances, read in order of account from whichever of its tables is shortest for the question.

use std::{io, ops::Range};

use keelhaul_clearing::{AccountId, AssetId, RANGE_ACCOUNTS_MAX, Seq};
use keelhaul_protocol::history::moment::PositionKey;

use super::{
    selection::{END, Selection},
    tally::Tally,
};
use crate::{
    index::{
        Manifest,
        holdings::Holdings,
        lines::Lines,
        sorted::{Located, Table},
        totals::Totals,
    },
    parquet_file::{Key, ParquetFiles},
    settings::Sizes,
};

pub(super) struct Source<'a> {
    run: &'a Manifest,
    method: Method,
    /// Every row group is planned that has anything for a wanted account before this one.
    pub next: u64,
}

enum Method {
    /// The lines up to a transaction, of the accounts that may have any that matter.
    Lines(Seq, Selection),
    Totals,
    /// One asset's holdings, from the row group with this key on.
    Holdings(Key),
}

/// A row group that is to be read.
pub(super) struct Step {
    group: Located,
    kind: Kind,
}

enum Kind {
    /// Only these accounts' rows count, and only up to a transaction if the run goes on after it.
    Lines(Range<u64>, Option<Seq>),
    Totals,
    Holdings,
}

/// The columns of a [`Step`]. A table that lacks one leaves it empty.
#[derive(Default)]
pub(super) struct Columns {
    accounts: Vec<i64>,
    assets: Vec<i64>,
    amounts: Vec<i64>,
    seqs: Vec<i64>,
    counts: Vec<i64>,
}

/// A row of holdings can begin before the first account that is wanted.
fn holdings_key(asset: AssetId, first: AccountId) -> Key {
    (asset.0.into(), first.0.saturating_sub(RANGE_ACCOUNTS_MAX).into())
}

impl<'a> Source<'a> {
    /// `security` is the bond or fund that alone is wanted, if any. This may make the tally's window end sooner.
    pub fn open(
        files: &ParquetFiles,
        run: &'a Manifest,
        at: Seq,
        security: Option<AssetId>,
        tally: &mut Tally,
    ) -> io::Result<Self> {
        let (first, is_whole) = (tally.first.account(), run.span.last <= at);
        let method = match security.filter(|_| run.has(Holdings::NUMBER)) {
            Some(asset) if is_whole => Method::Holdings(holdings_key(asset, first)),
            Some(asset) => Method::Lines(at, accounts_that_moved(files, run, asset, tally)?),
            None if is_whole && run.has(Totals::NUMBER) => Method::Totals,
            None => Method::Lines(at, Selection::all()),
        };
        let mut source = Self { run, method, next: 0 };
        source.move_to(first.0.into(), &tally.accounts);
        Ok(source)
    }

    fn move_to(&mut self, account: u64, wanted: &Selection) {
        self.next = wanted.first_from(account);
        match &mut self.method {
            Method::Lines(_, possible) => self.next = possible.first_from(self.next),
            Method::Holdings(key) => {
                key.1 = key.1.max(self.next.cast_signed() - i64::from(RANGE_ACCOUNTS_MAX))
            }
            Method::Totals => {}
        }
    }

    /// Plans to read one more row group, and moves on.
    pub fn step(&mut self, files: &ParquetFiles, wanted: &Selection) -> io::Result<Option<Step>> {
        let (run, account) = (self.run, self.next.cast_signed());
        let group = match self.method {
            // The last group to begin by the moment has all that the account did until then, most of it brought forward.
            Method::Lines(at, _) => Located::find::<Lines, _>(files, run, (account, at.0.cast_signed()))?,
            Method::Totals => Located::find::<Totals, _>(files, run, (account, i64::MAX))?,
            Method::Holdings(key) => Located::find::<Holdings, _>(files, run, key)?,
        };
        let Some(group) = group else {
            self.next = END;
            return Ok(None);
        };
        let (end, kind) = match &mut self.method {
            &mut Method::Lines(at, _) => {
                let end_of =
                    |(account, seq): Key| account.cast_unsigned() + u64::from(seq > at.0.cast_signed());
                let end = group.next_key.map_or(END, end_of);
                (end, Kind::Lines(self.next..end, (at < run.span.last).then_some(at)))
            }
            Method::Totals => (group.next_key.map_or(END, |key| key.0.cast_unsigned()), Kind::Totals),
            Method::Holdings(key) => {
                *key = group.next_key.filter(|next| next.0 == key.0).unwrap_or((key.0, END.cast_signed()));
                (key.1.cast_unsigned(), Kind::Holdings)
            }
        };
        self.move_to(end.max(self.next), wanted);
        Ok(Some(Step { group, kind }))
    }
}

/// The accounts from the start of a window on that gave or received an asset in a run. If they are many, the window is cut.
fn accounts_that_moved(
    files: &ParquetFiles,
    run: &Manifest,
    asset: AssetId,
    tally: &mut Tally,
) -> io::Result<Selection> {
    let (first, mut selection, mut row_count) = (tally.first.account(), Selection::default(), 0);
    let mut key = holdings_key(asset, first);
    while let Some(group) = Located::find::<Holdings, _>(files, run, key)? {
        let [assets, accounts, counts, _] = group.columns(&["asset", "first_account", "count"])?;
        for row in (0..assets.len()).filter(|&row| assets[row] == key.0) {
            selection.push(accounts[row].cast_unsigned()..(accounts[row] + counts[row]).cast_unsigned());
            row_count += 1;
        }
        let Some(next) = group.next_key.filter(|next| next.0 == key.0) else { break };
        if row_count >= 2 * Sizes::of(&files.store).group_rows && next.1 > first.0.into() {
            tally.last = tally.last.min(PositionKey::last_of(AccountId((next.1 - 1) as u32)));
            break;
        }
        key = next;
    }
    Ok(selection)
}

impl Step {
    pub fn read(&self) -> io::Result<Columns> {
        Ok(match self.kind {
            Kind::Lines(_, until) => {
                let names = &["account", "asset", "amount", "seq"][..3 + usize::from(until.is_some())];
                let [accounts, seqs, _, _, assets, amounts, _] = self.group.columns(names)?;
                Columns { accounts, assets, amounts, seqs, ..Columns::default() }
            }
            Kind::Totals => {
                let [accounts, _, assets, amounts] = self.group.columns(&["account", "asset", "amount"])?;
                Columns { accounts, assets, amounts, ..Columns::default() }
            }
            Kind::Holdings => {
                let [assets, accounts, counts, amounts] =
                    self.group.columns(&["asset", "first_account", "count", "amount"])?;
                Columns { accounts, assets, amounts, counts, ..Columns::default() }
            }
        })
    }

    /// Adds what was [read](Self::read) of one asset, or of all.
    pub fn add_to(&self, tally: &mut Tally, columns: &Columns, only: Option<AssetId>) {
        let Columns { accounts, assets, amounts, seqs, counts } = columns;
        let place = |account: u64| accounts.partition_point(|&it| it < account.cast_signed());
        let rows = match &self.kind {
            Kind::Lines(own, _) => place(own.start)..place(own.end),
            Kind::Totals | Kind::Holdings => 0..accounts.len(),
        };
        for row in rows.filter(|&row| only.is_none_or(|only| assets[row] == i64::from(only.0))) {
            let (account, asset) = (AccountId(accounts[row] as u32), AssetId(assets[row] as u32));
            match self.kind {
                Kind::Lines(_, Some(at)) if seqs[row] > at.0.cast_signed() => {}
                Kind::Lines(..) | Kind::Totals => tally.add(account, asset, amounts[row]),
                Kind::Holdings => tally.add_range(account, counts[row] as u32, asset, amounts[row]),
            }
        }
    }
}
