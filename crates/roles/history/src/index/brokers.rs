//! The table of brokers, which lets a feed or a page of the log skip the history in which its broker has no entry.
//!
//! The sequence is cut into *blocks* of equal length. The table has a row for each broker and each block in which
//! that broker submitted a transaction, or was a party to one. The venue sees everything and needs no rows, so those
//! under its number stand for the entries that every broker sees.

use std::{collections::BTreeMap, io};

use keelhaul_clearing::{AccountId, BrokerId, Operation, Seq, SettledLeg, Status};
use keelhaul_protocol::history::{Audience, Entry};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::{
    Manifest,
    sorted::{Cursor, Table, key_of},
};
use crate::parquet_file::{Column, Files, Key, Kind};

/// With 200 busy brokers the table then has a twentieth of a row for each transaction, where the lines have four.
pub(crate) const BLOCK_LENGTH: u64 = 4_096;

const EVERYONE: BrokerId = BrokerId::VENUE;

pub(crate) const WIDTH: usize = 2;
pub(crate) type Row = [i64; WIDTH];

#[derive(Default)]
pub(crate) struct Brokers;

impl Table<WIDTH> for Brokers {
    const NAME: &str = "brokers";
    const COLUMNS: &[Column] =
        &[Column::new("broker", Kind::Rising), Column::new("block_last_seq", Kind::Rising)];

    fn parts(run: &Manifest) -> &[Key] {
        &run.brokers
    }
}

/// Consecutive accounts that were opened for one broker, which carries them for good.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Opening {
    first: AccountId,
    count: u32,
    broker: BrokerId,
}

impl Opening {
    pub fn of(entry: &Entry) -> Option<Self> {
        match entry.transaction.operation {
            Operation::OpenAccounts { first, count, broker, .. } if entry.outcome.status == Status::Ok => {
                Some(Self { first, count, broker })
            }
            _ => None,
        }
    }
}

/// Who carries each account.
#[derive(Clone, Debug, Default)]
pub(crate) struct Carriers(BTreeMap<AccountId, Opening>);

impl Carriers {
    pub fn opening_count(&self) -> usize {
        self.0.len()
    }

    pub fn extend(&mut self, openings: impl IntoIterator<Item = Opening>) {
        self.0.extend(openings.into_iter().map(|opening| (opening.first, opening)));
    }

    fn of(&self, account: AccountId) -> Option<BrokerId> {
        let (_, opening) = self.0.range(..=account).next_back()?;
        (account.0 - opening.first.0 < opening.count).then_some(opening.broker)
    }
}

/// Gathers the rows of one range.
pub(crate) struct Gatherer<'a> {
    /// Who carried each account before the range, and the accounts that were opened in it.
    carriers: (&'a Carriers, Carriers),
    rows: FxHashSet<(BrokerId, u64)>,
}

impl<'a> Gatherer<'a> {
    pub fn new(carriers: &'a Carriers) -> Self {
        Self { carriers: (carriers, Carriers::default()), rows: FxHashSet::default() }
    }

    pub fn note_entry(&mut self, entry: &Entry) {
        self.carriers.1.extend(Opening::of(entry));
        self.note(entry.transaction.by, entry.seq);
        match entry.audience() {
            Audience::Nobody => {}
            Audience::Parties => {
                for account in
                    entry.transaction.named_accounts().flat_map(|(first, count)| first.range(count))
                {
                    self.note_account(account, entry.seq);
                }
            }
            Audience::Everyone => {
                _ = self.rows.insert((EVERYONE, entry.seq.0.next_multiple_of(BLOCK_LENGTH)))
            }
        }
    }

    pub fn note_leg(&mut self, entry: &Entry, leg: &SettledLeg) {
        // Most legs stay between the accounts that the entry names, and this is quicker than looking them up again.
        let is_named = |account: AccountId| {
            entry.transaction.named_accounts().any(|(first, count)| account.0.wrapping_sub(first.0) < count)
        };
        for account in leg.accounts().filter(|&account| account != AccountId::FEES && !is_named(account)) {
            self.note_account(account, entry.seq);
        }
    }

    fn note_account(&mut self, account: AccountId, seq: Seq) {
        if let Some(broker) = self.carriers.0.of(account).or_else(|| self.carriers.1.of(account)) {
            self.note(broker, seq);
        }
    }

    fn note(&mut self, broker: BrokerId, seq: Seq) {
        if broker != BrokerId::VENUE {
            self.rows.insert((broker, seq.0.next_multiple_of(BLOCK_LENGTH)));
        }
    }

    /// The sorted rows, and the accounts that were opened.
    pub fn finish(self) -> (Vec<Row>, Vec<Opening>) {
        let mut rows: Vec<_> =
            self.rows.iter().map(|&(broker, last)| [broker.0.into(), last.cast_signed()]).collect();
        rows.sort_unstable();
        (rows, self.carriers.1.0.into_values().collect())
    }
}

/// The last transaction of the first block in this run that concerns a broker, and does not end before `from`.
pub(crate) fn next_block(
    files: &Files,
    run: &Manifest,
    broker: BrokerId,
    from: Seq,
) -> io::Result<Option<Seq>> {
    let (own, common) = (next_row(files, run, broker, from)?, next_row(files, run, EVERYONE, from)?);
    Ok(own.into_iter().chain(common).min())
}

fn next_row(files: &Files, run: &Manifest, broker: BrokerId, from: Seq) -> io::Result<Option<Seq>> {
    let key = (broker.0.into(), from.0.cast_signed());
    let mut cursor = Cursor::<WIDTH>::seek::<Brokers>(files, run, key)?;
    while let Some(group) = cursor.next_group((key.0, i64::MAX))? {
        let mut rows = (0..group.len()).map(|row| group.numbers_at(row));
        if let Some([found, last]) = rows.find(|row| key_of(row) >= key) {
            return Ok((found == key.0).then_some(Seq(last.cast_unsigned())));
        }
    }
    Ok(None)
}
