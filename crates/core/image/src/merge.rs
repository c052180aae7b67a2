//! Making a section's image from an earlier one and the writes since.
//!
//! The writes are sorted by account, and the old image is read once beside them. Only the accounts that they touch
//! are decoded.

use std::{collections::BTreeMap, io};

use keelhaul_clearing::{
    Account, AccountId, Amount, AssetId, Authority, BrokerId, PARTITION_RUN, PARTITIONS, Packer, Row, RowKey,
    RowValue, Shard, Table, Write,
};
use keelhaul_state::State;

use crate::{
    Piece, Section,
    accounts::{Holdings, Writer, take_apart},
};

/// About 12,000 writes. It is part of the checkpoints' format.
const WRITES_BYTES: usize = 128 << 10;

/// Fewer changes than this are sorted sooner by comparing them.
const RADIX_CHANGES_MIN: usize = 128;

/// The image of the section that some pieces rebuild. Their writes must all be to that section.
pub fn merge(section: Section, pieces: &[Piece]) -> io::Result<Vec<Piece>> {
    let (mut old, writes) = take_apart(pieces)?;
    let Section::Partition(partition) = section else { return Ok(merge_catalog(writes)) };
    let mut changes = Changes::default();
    if partition == AccountId::FEES.partition() && old.peek().is_none() {
        changes.records.push((AccountId::FEES, Account::default()));
    }
    writes.for_each(|write| changes.add(write));
    let Changes { mut records, mut authorities, mut balances, rows } = changes;
    // These sorts are stable, so the changes of one thing keep the log's order.
    records.sort_by_key(|&(account, _)| account);
    authorities.sort_by_key(|&(account, _)| account);
    radsort::sort_by_key(&mut balances, |&(account, _)| place_in_partition(account));
    // Most accounts have a few changes, which a radix sort would move three more times.
    for own in balances.chunk_by_mut(|a, b| a.0 == b.0) {
        if own.len() < RADIX_CHANGES_MIN {
            own.sort_by_key(|(_, change)| change.asset);
        } else {
            radsort::sort_by_key(own, |(_, change)| change.asset.0);
        }
    }

    let (mut records, mut authorities, mut balances) = (&records[..], &authorities[..], &balances[..]);
    let (mut new, mut holdings, mut spare) = (Writer::default(), Holdings::default(), Vec::new());
    loop {
        let changed = [first(records), first(authorities), first(balances)].into_iter().flatten().min();
        while let Some((account, body)) = old.peek().filter(|&(next, _)| changed.is_none_or(|it| next < it)) {
            new.push_entry(account, body)?;
            old.advance()?;
        }
        let Some(account) = changed else { break };
        old.read_account(account, &mut holdings)?;
        take_own(&mut records, account).for_each(|record| holdings.record = record);
        for (broker, terms) in take_own(&mut authorities, account) {
            match terms {
                Some(terms) => holdings.authorities.insert(broker, terms),
                None => holdings.authorities.remove(&broker),
            };
        }
        std::mem::swap(&mut holdings.balances, &mut spare);
        merge_balances(&spare, take_own(&mut balances, account), &mut holdings.balances);
        new.push_account(account, &holdings)?;
    }
    let rows = rows.into_iter().map(|(key, value)| Write::Row(Box::new(Row { key, value })));
    Ok(new.finish()?.into_iter().chain(in_pieces(rows)).collect())
}

/// An account's id without the digit that all of its partition share.
fn place_in_partition(AccountId(id): AccountId) -> u32 {
    id / (PARTITION_RUN * u32::from(PARTITIONS)) * PARTITION_RUN + id % PARTITION_RUN
}

/// The assets stay out of the state, which would index them all.
fn merge_catalog(writes: impl Iterator<Item = Write>) -> Vec<Piece> {
    let (mut state, mut assets) = (State::genesis(Shard { index: 0, count: PARTITIONS }), Vec::new());
    state.apply_all(writes.filter_map(|write| match write {
        Write::Asset { asset, record } => {
            assets.push((asset, record));
            None
        }
        other => Some(other),
    }));
    assets.sort_by_key(|&(asset, _)| asset);
    let mut assets = assets.into_iter().peekable();
    let latest = std::iter::from_fn(|| {
        let (asset, first) = assets.next()?;
        let later = std::iter::from_fn(|| assets.next_if(|next| next.0 == asset));
        Some(Write::Asset { asset, record: later.last().map_or(first, |(_, record)| record) })
    });
    in_pieces(state.catalog_writes().chain(latest))
}

/// The image of one of a state's sections.
pub fn pieces_of(state: &State, section: Section) -> Vec<Piece> {
    let Section::Partition(number) = section else { return in_pieces(state.catalog_writes()) };
    let (mut writer, mut holdings) = (Writer::default(), Holdings::default());
    let written = state.partition_accounts(number, AccountId(0)).try_for_each(|(account, holder)| {
        holdings.clear();
        holdings.record = holder.record();
        holdings
            .authorities
            .extend(holder.has_authorities().then(|| state.authorities(account)).into_iter().flatten());
        holdings.balances.extend(holder.balances());
        writer.push_account(account, &holdings)
    });
    let rows = Table::ALL.iter().flat_map(|&table| state.partition_rows(number, table, 0..=u128::MAX));
    let rows = in_pieces(rows.map(|(key, value)| Write::Row(Box::new(Row { key, value: value.into() }))));
    [written.and_then(|()| writer.finish()).expect("encoding into memory cannot fail"), rows].concat()
}

/// Cuts writes into pieces, each of which ends before an account. Only the catalog, rows or a huge account are cut elsewhere.
pub fn in_pieces(writes: impl Iterator<Item = Write>) -> Vec<Piece> {
    let (mut pieces, mut packer) = (Vec::new(), Packer::default());
    writes.for_each(|write| {
        let size_max = if matches!(write, Write::Accounts { .. }) { WRITES_BYTES } else { 2 * WRITES_BYTES };
        if packer.size_bytes() >= size_max {
            pieces.push(Piece::Writes(packer.take_copy()));
        }
        packer.push_write(&write);
    });
    pieces.extend((packer.count() > 0).then(|| Piece::Writes(packer.take())));
    pieces
}

#[derive(Clone, Copy)]
struct BalanceChange {
    asset: AssetId,
    amount: Amount,
    /// Whether the amount is added to the balance, or takes its place.
    is_credit: bool,
}

/// A partition's writes, by kind.
#[derive(Default)]
struct Changes {
    records: Vec<(AccountId, Account)>,
    authorities: Vec<(AccountId, (BrokerId, Option<Authority>))>,
    balances: Vec<(AccountId, BalanceChange)>,
    rows: BTreeMap<RowKey, RowValue>,
}

impl Changes {
    #[inline]
    fn add(&mut self, write: Write) {
        match write {
            Write::Balance { account, asset, amount } => {
                self.balances.push((account, BalanceChange { asset, amount, is_credit: false }));
            }
            Write::Credit { first, count, asset, amount } => {
                let change = BalanceChange { asset, amount, is_credit: true };
                self.balances.extend(first.range(count).map(|account| (account, change)));
            }
            Write::Accounts { first, count, record } => {
                self.records.extend(first.range(count).map(|account| (account, record)));
            }
            Write::Authority { account, broker, record } => {
                self.authorities.push((account, (broker, record.map(|terms| *terms))));
            }
            Write::Row(row) if row.value.is_empty() => _ = self.rows.remove(&row.key),
            Write::Row(row) => _ = self.rows.insert(row.key, row.value),
            Write::Asset { .. }
            | Write::Rule { .. }
            | Write::Date(_)
            | Write::DayClosed(_)
            | Write::DateLimit(_)
            | Write::FeatureLevel(_) => unreachable!("the catalog is a section of its own"),
        }
    }
}

fn first<T>(changes: &[(AccountId, T)]) -> Option<AccountId> {
    changes.first().map(|&(account, _)| account)
}

/// Takes an account's changes from the front of a sorted list.
fn take_own<'a, T: Copy>(
    changes: &mut &'a [(AccountId, T)],
    account: AccountId,
) -> impl Iterator<Item = T> + use<'a, T> {
    let own;
    (own, *changes) = changes.split_at(changes.iter().take_while(|change| change.0 == account).count());
    own.iter().map(|&(_, change)| change)
}

fn merge_balances(
    mut old: &[(AssetId, Amount)],
    changes: impl Iterator<Item = BalanceChange>,
    new: &mut Vec<(AssetId, Amount)>,
) {
    new.clear();
    for BalanceChange { asset, amount, is_credit } in changes {
        while let [next, rest @ ..] = old
            && next.0 <= asset
        {
            new.push(*next);
            old = rest;
        }
        match new.last_mut().filter(|last| last.0 == asset) {
            Some(last) if is_credit => last.1 += amount,
            Some(last) => last.1 = amount,
            None => new.push((asset, amount)),
        }
    }
    new.retain(|(_, amount)| amount.0 > 0);
    new.extend_from_slice(old);
}
