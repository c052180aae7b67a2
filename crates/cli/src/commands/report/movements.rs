//! What moved on a day, from one pass over the caller's log: totals of everything, and each payment by itself.

use std::{
    collections::{BTreeMap, HashSet},
    pin::pin,
};

use anyhow::Context;
use futures_util::TryStreamExt;
use keelhaul_clearing::{AccountId, AssetId, BrokerId, Date, Operation, Seq, Status};
use keelhaul_client::{
    Client, Entry,
    rpc::{AccountsRequest, Leg, LogEntry},
};

use crate::{
    commands::export::PageSize,
    output::progress_bar,
    sheet::{Names, Report},
};

pub const SETTLED: &[&str] = &["asset", "op", "kind", "count", "received", "given", "net"];
pub const PAYMENTS: &[&str] =
    &["seq", "time", "op", "kind", "from", "to", "asset", "amount", "security", "reference", "memo"];

pub struct Day {
    pub date: Date,
    /// Its last transaction.
    pub last: u64,
    pub reader: BrokerId,
}

#[derive(Default)]
struct Total {
    count: u64,
    received: i128,
    given: i128,
}

/// Gives the number of payments.
pub async fn write(
    client: &Client,
    day: Day,
    names: &Names,
    settled: &mut Report<'_>,
    payments: &mut Report<'_>,
) -> anyhow::Result<u64> {
    let (before, mut carried) = Carried::at_opening(client, &day).await?;
    let (mut next, mut size, progress) = (before + 1, PageSize::new(), progress_bar(Some(day.last - before)));
    let (mut totals, mut count) = (BTreeMap::<_, Total>::new(), 0);
    while next <= day.last {
        let page = size.read(day.last - next + 1, |limit| client.packed_entries(Seq(next), limit)).await?;
        let mut rows = Vec::new();
        for shown in page.entries.iter().filter(|it| it.seq <= day.last && it.status == Status::Ok.name()) {
            let entry = Entry::unpack(shown).context("the cluster is newer than this program")?;
            let (operation, mut delivered) = (&entry.transaction.operation, None);
            carried.follow(operation);
            for leg in &shown.legs {
                let [gives, receives] = [leg.from, leg.to].map(|it| it.is_some_and(|it| carried.has(it)));
                delivered = (leg.kind == "delivery").then_some(AssetId(leg.asset)).or(delivered);
                if !gives && !receives {
                    continue;
                }
                let total =
                    totals.entry((AssetId(leg.asset), operation.name(), leg.kind.clone())).or_default();
                total.count += 1;
                total.received += i128::from(if receives { leg.amount } else { 0 });
                total.given += i128::from(if gives { leg.amount } else { 0 });
                rows.extend(payment(shown, &entry, leg, delivered, names));
            }
        }
        count += rows.len() as u64;
        payments.rows(&rows)?;
        next = page.next;
        progress.set_position(next - 1 - before);
    }
    progress.finish_and_clear();
    let rows = totals.into_iter().map(|((asset, op, kind), Total { count, received, given })| {
        let [received, given, net] = [received, given, received - given].map(|it| names.amount(asset, it));
        [names.assets.name(asset), op.to_owned(), kind, count.to_string(), received, given, net]
    });
    settled.rows(&Vec::from_iter(rows))?;
    Ok(count)
}

/// A leg's row if it is a payment: cash that is not the price of anything, nor a fee on that.
fn payment(
    shown: &LogEntry,
    entry: &Entry,
    leg: &Leg,
    delivered: Option<AssetId>,
    names: &Names,
) -> Option<[String; PAYMENTS.len()]> {
    let (operation, asset) = (&entry.transaction.operation, AssetId(leg.asset));
    let security = match &*leg.kind {
        "delivery" if names.assets.terms(asset)?.cash.is_none() => None,
        "payout" if let Operation::PayHolders { asset, .. } = *operation => Some(asset),
        "claim" => delivered,
        _ => return None,
    };
    let account = |id: Option<u32>| id.map(|id| names.accounts.name(AccountId(id))).unwrap_or_default();
    let note = entry.note.borrowed();
    Some([
        shown.seq.to_string(),
        shown.time.clone(),
        operation.name().to_owned(),
        leg.kind.clone(),
        account(leg.from),
        account(leg.to),
        names.assets.name(asset),
        names.amount(asset, leg.amount.into()),
        security.map(|it| names.assets.name(it)).unwrap_or_default(),
        note.reference().unwrap_or_default().to_owned(),
        note.memo().unwrap_or_default().to_owned(),
    ])
}

/// The reader's accounts, as they change during the day. The venue has all.
struct Carried {
    reader: BrokerId,
    accounts: HashSet<u32>,
}

impl Carried {
    /// With the last transaction of the day before.
    async fn at_opening(client: &Client, day: &Day) -> anyhow::Result<(u64, Self)> {
        let (mut before, mut carried) = (0, Self { reader: day.reader, accounts: HashSet::new() });
        let Some(eve) = day.date.0.checked_sub(1).map(Date) else { return Ok((before, carried)) };
        let is_venue = day.reader == BrokerId::VENUE;
        let (date, limit) = (Some(eve.to_string()), Some(if is_venue { 1 } else { u64::MAX }));
        let mut pages = pin!(client.accounts(AccountsRequest { date, limit, ..Default::default() }));
        while let Some(page) = pages.try_next().await? {
            before = page.at;
            if is_venue {
                break;
            }
            carried.accounts.extend(page.accounts.iter().map(|it| it.account));
        }
        Ok((before, carried))
    }

    fn has(&self, account: u32) -> bool {
        self.reader == BrokerId::VENUE || self.accounts.contains(&account)
    }

    fn follow(&mut self, operation: &Operation) {
        match *operation {
            _ if self.reader == BrokerId::VENUE => {}
            Operation::OpenAccounts { first, count, broker, .. } if broker == self.reader => {
                self.accounts.extend((0..count).map(|nth| first.0 + nth));
            }
            Operation::SetAccount { account, broker: Some(broker), .. } if broker == self.reader => {
                self.accounts.insert(account.0);
            }
            Operation::SetAccount { account, broker: Some(_), .. } => _ = self.accounts.remove(&account.0),
            _ => {}
        }
    }
}
