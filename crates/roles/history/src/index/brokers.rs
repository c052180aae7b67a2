//! The table of brokers, which lets a feed or a page of the log skip the history in which its broker has no entry.
//!
//! The sequence is cut into *blocks* of equal length. The table has a row for each broker and each block in which
//! that broker submitted a transaction, or was a party to one. The venue sees everything and needs no rows, so those
//! under its number stand for the entries that every broker sees.

mod carriers;

use std::io;

use keelhaul_clearing::{AccountId, BrokerId, Seq, SettledLeg};
use keelhaul_protocol::{
    brokers,
    history::{Audience, Entry},
};

pub(crate) use self::carriers::{Carriers, Opening};
use super::{
    Manifest,
    sorted::{Cursor, Table, key_of},
};
use crate::parquet_file::{Column, Kind, ParquetFiles};

/// With 200 busy brokers the table then has a twentieth of a row for each transaction, where the lines have four.
pub(crate) const BLOCK_LENGTH: u64 = 4_096;

const EVERYONE: BrokerId = BrokerId::VENUE;
const NOTED_ACCOUNTS: usize = 256;
/// A longer list would take longer to search than a lookup does.
const NAMED_MAX: usize = 16;

pub(crate) const WIDTH: usize = 2;
pub(crate) type Row = [i64; WIDTH];

#[derive(Default)]
pub(crate) struct Brokers;

impl Table<WIDTH> for Brokers {
    const NUMBER: usize = 2;
    const COLUMNS: &[Column] =
        &[Column::new("broker", Kind::Rising), Column::new("block_last_seq", Kind::Rising)];
}

/// Gathers the rows of one range.
pub(crate) struct Gatherer<'a> {
    /// Who has carried each account, up to the end of the range.
    carriers: &'a Carriers,
    /// Those that the present entry's block names. To look one up in `carriers` misses the cache twice.
    named: Vec<(AccountId, BrokerId)>,
    /// For each broker, the last block in which it has a row.
    last_blocks: Vec<u64>,
    /// Some accounts, with the last block in which each was noted. Most come up again at once, which this spares a search.
    noted: [(AccountId, u64); NOTED_ACCOUNTS],
    rows: Vec<Row>,
}

impl<'a> Gatherer<'a> {
    pub fn new(carriers: &'a Carriers) -> Self {
        Self {
            carriers,
            named: Vec::new(),
            last_blocks: vec![0; usize::from(u16::MAX) + 1],
            noted: [(AccountId(0), 0); _],
            rows: Vec::new(),
        }
    }

    /// Who carried an account after the entry that was noted last.
    #[inline]
    pub fn carrier(&self, account: AccountId, seq: Seq) -> Option<BrokerId> {
        self.named_carrier(account).or_else(|| self.carriers.of(account, seq))
    }

    #[inline]
    fn named_carrier(&self, account: AccountId) -> Option<BrokerId> {
        self.named.iter().find(|&&(named, _)| named == account).map(|&(_, broker)| broker)
    }

    pub fn note_entry(&mut self, entry: &Entry, named: &brokers::Brokers) {
        self.named.clear();
        named.by_account(&entry.transaction).take(NAMED_MAX).for_each(|named| self.named.push(named));
        self.note(Some(entry.transaction.by), entry.seq);
        entry.other_parties().iter().for_each(|&account| self.note_account(account, entry.seq));
        // An account that is noted already stays so for the rest of its block, whose row this gives its new broker too.
        for broker in entry.moved().into_iter().flat_map(|moved| [moved.from, moved.to]) {
            self.note(Some(broker), entry.seq);
        }
        match entry.audience() {
            Audience::Nobody => {}
            Audience::Parties => entry.transaction.named_accounts().for_each(|(first, count)| {
                first.range(count).for_each(|account| self.note_account(account, entry.seq));
            }),
            Audience::Everyone => self.add_row(EVERYONE, entry.seq),
        }
    }

    pub fn note_leg(&mut self, entry: &Entry, leg: &SettledLeg) {
        leg.accounts().for_each(|account| self.note_account(account, entry.seq));
    }

    fn note_account(&mut self, account: AccountId, seq: Seq) {
        if let Some(broker) = self.named_carrier(account) {
            return self.note(Some(broker), seq);
        }
        let noted = (account, seq.0.next_multiple_of(BLOCK_LENGTH));
        if std::mem::replace(&mut self.noted[account.0 as usize % NOTED_ACCOUNTS], noted) != noted {
            self.note(self.carriers.of(account, seq), seq);
        }
    }

    fn note(&mut self, broker: Option<BrokerId>, seq: Seq) {
        if let Some(broker) = broker.filter(|&broker| broker != BrokerId::VENUE) {
            self.add_row(broker, seq);
        }
    }

    fn add_row(&mut self, broker: BrokerId, seq: Seq) {
        let block = seq.0.next_multiple_of(BLOCK_LENGTH);
        if std::mem::replace(&mut self.last_blocks[usize::from(broker.0)], block) != block {
            self.rows.push([broker.0.into(), block.cast_signed()]);
        }
    }

    /// The sorted rows.
    pub fn finish(mut self) -> Vec<Row> {
        radsort::sort_by_key(&mut self.rows, |&[broker, _]| broker as u16);
        self.rows
    }
}

/// The last transaction of the first block in this run that concerns a broker, and does not end before `from`.
pub(crate) fn next_block(
    files: &ParquetFiles,
    run: &Manifest,
    broker: BrokerId,
    from: Seq,
) -> io::Result<Option<Seq>> {
    let (own, common) = (next_row(files, run, broker, from)?, next_row(files, run, EVERYONE, from)?);
    Ok(own.into_iter().chain(common).min())
}

fn next_row(files: &ParquetFiles, run: &Manifest, broker: BrokerId, from: Seq) -> io::Result<Option<Seq>> {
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
