//! The table of lines: both sides of every leg, in order of account and then of sequence.
//!
//! A statement opens with the sum of all the account's earlier lines, and the market maker has billions. So a row
//! group that goes on with an account begins, as a page of a paper ledger does, with what is *brought forward*: for
//! each asset, the sum of the account's earlier lines in this run. Any sum then needs one row group of each run.

use std::io;

use keelhaul_clearing::{AccountId, AssetId, LegKind, Seq, SettledLeg};
use keelhaul_protocol::{
    Timestamp,
    history::{Entry, Line, subjects::Cause},
};
use rustc_hash::FxHashMap;

use super::{
    Manifest,
    sorted::{Cursor, Table},
};
use crate::parquet_file::{Column, Kind, NULL, ParquetFiles, Rows};

pub(crate) const WIDTH: usize = 7;
pub(crate) type Row = [i64; WIDTH];

/// The `kind` of a row that is no line, but a sum of earlier ones.
const BROUGHT_FORWARD: i64 = -1;

/// What is wrong with an index in which a balance is below 0.
pub(crate) const OVERDRAWN: &str = "an account gives more than it has received";

/// For each asset, a sum of lines. The sum over any range of the sequence is a change of a balance, and so fits.
pub(crate) type Sums = FxHashMap<AssetId, i64>;

#[derive(Default)]
pub(crate) struct Lines;

impl Table<WIDTH> for Lines {
    const NUMBER: usize = 0;
    const COLUMNS: &[Column] = &[
        Column::new("account", Kind::Rising),
        Column::new("seq", Kind::Rising),
        Column::new("time", Kind::Time),
        Column::new("kind", Kind::Repeating),
        Column::new("asset", Kind::Repeating),
        Column::new("amount", Kind::Scattered),
        Column::nullable("counterparty", Kind::Scattered),
    ];
    /// Larger runs have most of the accounts that anybody asks about, and their filters would not fit in memory.
    const FILTERED_LEVELS: u8 = 2;

    /// The account's rows in the group before include what was brought forward to that.
    fn preamble(before: &Rows<WIDTH, 0>, &[account, seq, time, ..]: &Row) -> Vec<Row> {
        let ([accounts, _, _, _, assets, amounts, _], mut sums) = (&before.numbers, Sums::default());
        let own = accounts.partition_point(|&other| other < account);
        for (&asset, &amount) in assets[own..].iter().zip(&amounts[own..]) {
            // Within a `settle` it may pass either end of the range, and come back.
            let sum = sums.entry(AssetId(asset as u32)).or_default();
            *sum = sum.wrapping_add(amount);
        }
        let row =
            |(asset, sum): (AssetId, i64)| [account, seq, time, BROUGHT_FORWARD, asset.0.into(), sum, NULL];
        let mut rows: Vec<_> = sums.into_iter().filter(|&(_, sum)| sum != 0).map(row).collect();
        rows.sort_unstable();
        rows
    }

    fn is_preamble(&[_, _, _, kind, ..]: &Row) -> bool {
        kind == BROUGHT_FORWARD
    }
}

/// A leg's lines, each with its account: the giver's, and then the receiver's.
#[inline]
pub(crate) fn sides(
    seq: Seq,
    time: Timestamp,
    leg: SettledLeg,
) -> impl Iterator<Item = (AccountId, Line)> + use<> {
    let amount = leg.amount.0.cast_signed();
    let line = move |amount, counterparty| Line {
        seq,
        time,
        kind: leg.kind,
        asset: leg.asset,
        amount,
        counterparty,
    };
    let giving = leg.from.map(|account| (account, line(-amount, leg.to)));
    giving.into_iter().chain(leg.to.map(|account| (account, line(amount, leg.from))))
}

/// Whether a line of a `settle` is that of its item's seller or buyer, and not of who gets a fee or a charge.
pub(crate) fn is_of_side(line: &Line) -> bool {
    line.amount < 0 || !matches!(line.kind, LegKind::Fee | LegKind::Charge)
}

/// What both lines of a leg have.
#[derive(Clone, Copy)]
struct Unsorted {
    seq: Seq,
    time: Timestamp,
    kind: i64,
    amount: i64,
    asset: AssetId,
    /// The giver's id and the receiver's, combined so that either gives the other.
    accounts: Option<u32>,
}

/// The lines of one range, in the order of the sequence. They are kept as legs, which take under half of the room.
pub(crate) struct UnsortedLines {
    legs: Vec<Unsorted>,
    /// For each line: its account, and its leg's place with whether the account receives.
    order: Vec<(u32, u32)>,
}

impl UnsortedLines {
    /// Legs are copied this many at a time before they are used, so that their cache misses overlap.
    const GATHERED: usize = 256;

    pub fn with_capacity(leg_count: usize) -> Self {
        Self { legs: Vec::with_capacity(leg_count), order: Vec::with_capacity(2 * leg_count) }
    }

    /// The column `kind` has the leg's kind in its lowest byte, its operation in the next, and above those its security
    /// plus 1. So a cause takes no row of its own, and a row that has only a kind has the default one.
    #[inline]
    pub fn push(&mut self, entry: &Entry, leg: SettledLeg, cause: Cause) {
        let place = (self.legs.len() as u32) << 1;
        self.order.extend(leg.from.map(|account| (account.0, place)));
        self.order.extend(leg.to.map(|account| (account.0, place | 1)));
        let security = cause.security.map_or(0, |asset| i64::from(asset.0) + 1);
        self.legs.push(Unsorted {
            seq: entry.seq,
            time: entry.time,
            kind: leg.kind as i64 | i64::from(cause.op) << 8 | security << 16,
            amount: leg.amount.0.cast_signed(),
            asset: leg.asset,
            accounts: leg.from.zip(leg.to).map(|(from, to)| from.0 ^ to.0),
        });
    }

    pub fn sorted(&mut self) -> impl Iterator<Item = Row> {
        radsort::sort_by_key(&mut self.order, |&(account, _)| account);
        self.order.chunks(Self::GATHERED).flat_map(|lines| {
            let legs = Vec::from_iter(lines.iter().map(|&(_, place)| self.legs[place as usize >> 1]));
            lines.iter().zip(legs).map(|(&(account, place), leg)| {
                [
                    account.into(),
                    leg.seq.0.cast_signed(),
                    leg.time.0.cast_signed(),
                    leg.kind,
                    leg.asset.0.into(),
                    if place & 1 == 1 { leg.amount } else { -leg.amount },
                    leg.accounts.map_or(NULL, |both| (both ^ account).into()),
                ]
            })
        })
    }
}

fn line_of([_, seq, time, kind, asset, amount, counterparty]: Row) -> (Line, Cause) {
    let security = (kind >> 16 > 0).then(|| AssetId(((kind >> 16) - 1) as u32));
    let line = Line {
        seq: Seq(seq.cast_unsigned()),
        time: Timestamp(time.cast_unsigned()),
        kind: LegKind::from_repr(usize::from(kind as u8)).expect("a line holds a kind of leg"),
        asset: AssetId(asset as u32),
        amount,
        counterparty: (counterparty != NULL).then_some(AccountId(counterparty as u32)),
    };
    (line, Cause { op: (kind >> 8) as u8, security })
}

/// One account's lines in one run, from some transaction on.
pub(crate) struct AccountLines {
    account: i64,
    cursor: Cursor<WIDTH>,
    /// What its lines before that transaction add up to.
    pub earlier: Vec<(AssetId, i64)>,
    /// The lines that were read along with that sum.
    first_lines: Option<Vec<(Line, Cause)>>,
}

impl AccountLines {
    pub fn seek(files: &ParquetFiles, run: &Manifest, account: AccountId, from: Seq) -> io::Result<Self> {
        let (account, from) = (i64::from(account.0), from.0.cast_signed());
        let mut cursor = Cursor::seek::<Lines>(files, run, (account, from))?;
        let (mut earlier, mut lines) = (Vec::new(), Vec::new());
        let group = cursor.next_group_of((account, i64::MAX))?.unwrap_or_default();
        for row @ [_, seq, _, _, asset, amount, _] in rows_of(&group) {
            if seq < from || Lines::is_preamble(&row) {
                earlier.push((AssetId(asset as u32), amount));
            } else {
                lines.push(line_of(row));
            }
        }
        Ok(Self { account, cursor, earlier, first_lines: Some(lines) })
    }

    /// Some more lines, in whole transactions, or `None` if there are no more up to `to`. A few may lie beyond it.
    pub fn next_lines(&mut self, to: Seq) -> io::Result<Option<Vec<(Line, Cause)>>> {
        if let Some(lines) = self.first_lines.take() {
            return Ok(Some(lines));
        }
        let group = self.cursor.next_group_of((self.account, to.0.cast_signed()))?;
        let lines = |group| rows_of(&group).filter(|row| !Lines::is_preamble(row)).map(line_of).collect();
        Ok(group.map(lines))
    }
}

fn rows_of(group: &Rows<WIDTH, 0>) -> impl Iterator<Item = Row> {
    (0..group.len()).map(|row| group.numbers_at(row))
}
