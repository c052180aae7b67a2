//! The payments that a plain `set_date` has passed, of bonds that this command has never dealt with.
//!
//! The table of coupons has nothing of those. But the log says who moved the date, and the books say who held the bond then.

use std::{
    collections::{BTreeSet, HashMap},
    ops::Range,
    pin::pin,
};

use anyhow::{Context, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use keelhaul_clearing::{
    Amount, AssetId, BrokerId, Date, Operation, Payment, Schedule, Seq, WHOLE_PPM, json,
};
use keelhaul_client::{
    Client,
    rpc::{CouponHistory, HoldersRequest, LogEntry, StatusReply},
};
use keelhaul_protocol::{Formats, api::REQUEST_TRANSACTIONS_MAX, history::moment::OPEN_DAY_STREAM};

use super::{
    history, holders,
    plan::{Bond, READS_AT_ONCE},
};
use crate::commands::export::page_size::PageSize;

/// The stream on which earlier builds opened days.
const FORMER_STREAM: &str = "open-day";

/// Whether a bond is new to this command, or its history still lists declares of the time when it was.
pub fn applies_to(history: &CouponHistory) -> bool {
    history.settled_by.is_none_or(|first| history.other_declares.iter().any(|it| it.seq < first))
}

/// Gives each of these bonds the date of its first payment that was missed, and those that declares have paid.
pub async fn find(
    client: &Client,
    status: &StatusReply,
    mut bonds: Vec<&mut Bond>,
    histories: &HashMap<AssetId, CouponHistory>,
    today: Date,
) -> anyhow::Result<()> {
    let Some(any) = bonds.first().map(|it| it.asset).filter(|_| today != Date::default()) else {
        return Ok(());
    };
    let first_day: Date = opening_of(client, any, Date(1)).await?.date.parse().map_err(anyhow::Error::msg)?;
    bonds.retain(|it| it.schedule.dates(first_day, today).next().is_some());
    let declares = stream::iter(&bonds).map(async |bond| match histories.get(&bond.asset) {
        Some(history) => {
            let mut all = history::all_declares(client, history).await?;
            all.retain(|seq| history.settled_by.is_none_or(|first| seq.0 < first));
            declares(client, all).await
        }
        None => Ok(Vec::new()),
    });
    let declares: Vec<_> = declares.buffered(READS_AT_ONCE).try_collect().await?;
    let (mut dates, mut open) = (BTreeSet::new(), Vec::new());
    for (bond, declares) in bonds.iter_mut().zip(&declares) {
        let known_since = histories.get(&bond.asset).and_then(|it| it.settled_through.as_ref()?.parse().ok());
        let mut unpaid = Vec::from_iter(bond.schedule.dates(first_day, known_since.unwrap_or(today)));
        for declare in declares.iter().filter(|it| it.is_former) {
            let all = 0..unpaid.partition_point(|&date| date <= declare.date);
            let covered = declare.covers(bond.schedule, &unpaid).unwrap_or(all);
            bond.paid.extend(unpaid.drain(covered));
        }
        dates.extend(&unpaid);
        open.push(unpaid);
    }
    let openings = stream::iter(&dates).map(|&date| opening_of(client, any, date));
    let openings: Vec<_> = openings.buffered(READS_AT_ONCE).try_collect().await?;

    let is_plain = |entry: &LogEntry| !entry.stream().ends_with(OPEN_DAY_STREAM);
    let (mut passed, mut activation) = (BTreeSet::new(), None);
    for (date, opening) in dates.into_iter().zip(openings).rev().filter(|it| is_plain(&it.1)) {
        // Before level 2, coupons were paid by transfers. Any `declare` shows that it had begun.
        if activation.is_none() && history::read(client, Seq(0), Seq(opening.seq)).await?.is_empty() {
            activation = Some(start_of_level_2(client, status).await?);
        }
        if activation > Some(Seq(opening.seq)) {
            break;
        }
        passed.insert(date);
    }
    for ((bond, declares), mut unpaid) in bonds.into_iter().zip(declares).zip(open) {
        let (asset, issuer) = (bond.asset, bond.issuer);
        let at_close = |date| holders::entitled(client, issuer, holders::at_close_before(asset, date));
        // Once a date is missed, this command may pass later ones too without a record of the bond.
        unpaid.drain(..unpaid.iter().take_while(|date| !passed.contains(date)).count());
        while let Some(&date) = unpaid.first()
            && at_close(date).await?.is_empty()
        {
            unpaid.remove(0);
        }
        'declares: for declare in declares.iter().filter(|it| !it.is_former) {
            let Some(covered) = declare.surely_covers(bond, &unpaid) else { continue };
            let paid = holders::entitled(client, issuer, holders::after(asset, declare.seq)).await?;
            for &date in &unpaid[covered.clone()] {
                if at_close(date).await? != paid {
                    continue 'declares;
                }
            }
            bond.counted.push((declare.seq, unpaid[covered.clone()].to_vec()));
            bond.paid.extend(unpaid.drain(covered));
        }
        let is_counted = |it: &Declare| it.is_former || bond.counted.iter().any(|(seq, _)| *seq == it.seq);
        bond.may_be_partly_paid = declares.iter().any(|it| it.rate > Amount(0) && !is_counted(it));
        bond.missed = unpaid.first().copied();
    }
    Ok(())
}

/// Takes the declares of this command's earlier builds out of a history, if [`find`] has counted them. Any that came after
/// this build had dealt with the bond stays, and raises a question.
pub async fn leave_out_former(client: &Client, history: &mut CouponHistory) -> anyhow::Result<()> {
    let counted =
        history.other_declares.iter().filter(|it| history.settled_by.is_none_or(|seq| it.seq < seq));
    let found = declares(client, counted.map(|it| Seq(it.seq)).collect()).await?;
    history.other_declares.retain(|other| !found.iter().any(|it| it.is_former && it.seq.0 == other.seq));
    Ok(())
}

/// The declares that the history forgot as the bond was last settled, though they may have been early for the payment `due`.
pub async fn early_declares(
    client: &Client,
    history: &CouponHistory,
    schedule: Schedule,
    due: Date,
) -> anyhow::Result<Vec<Seq>> {
    let last = schedule.dates(Date(due.0.saturating_sub(367)), holders::eve_of(due)).last();
    let is_nearer = |day: Date| last.is_none_or(|last| 2 * day.0 > last.0 + due.0);
    let settled_on = history.settled_through.as_ref().and_then(|it| it.parse().ok());
    let Some(settlement) = history.settled_by.filter(|_| settled_on.is_some_and(is_nearer)) else {
        return Ok(Vec::new());
    };
    let mut forgotten = history::before(client, history.asset, settlement).await?.other_declares;
    forgotten.retain(|it| !history.other_declares.contains(it));
    let mut found = declares(client, forgotten.iter().map(|it| Seq(it.seq)).collect()).await?;
    // One that paid more may have joined it with others.
    let rate = schedule.joined(&[due], due).map_or(0, |it| it.rate().0.saturating_sub(1));
    found.retain(|it| !it.is_former && is_nearer(it.date) && it.rate.0 >= rate);
    Ok(found.iter().map(|it| it.seq).collect())
}

/// As the log has it.
pub struct Declare {
    pub seq: Seq,
    pub date: Date,
    /// For 1,000,000,000,000 units.
    pub rate: Amount,
    pub retire_ppm: u32,
    /// Whether an earlier build of this command is known to have sent it.
    pub is_former: bool,
}

impl Declare {
    /// Whether the payments of these dates come to just its rate.
    fn fits(&self, schedule: Schedule, dates: &[Date]) -> bool {
        dates.last().and_then(|&last| schedule.joined(dates, last)).is_some_and(|due| {
            // Each coupon's rate may have been rounded either way.
            due.rate().0.abs_diff(self.rate.0) <= dates.len() as u64
                && self.retire_ppm == if due.next.is_none() { WHOLE_PPM } else { 0 }
        })
    }

    /// The places of the latest dates up to its own that it fits.
    fn covers(&self, schedule: Schedule, unpaid: &[Date]) -> Option<Range<usize>> {
        let end = unpaid.partition_point(|&date| date <= self.date);
        (0..end).rev().map(|start| start..end).find(|places| self.fits(schedule, &unpaid[places.clone()]))
    }

    /// The same of one by hand, which may be early if it is nearer to the next payment than to the last. If it may as well be
    /// late, even for a date that this command would never list, it covers nothing.
    fn surely_covers(&self, bond: &Bond, unpaid: &[Date]) -> Option<Range<usize>> {
        let (schedule, day) = (bond.schedule, self.date);
        let last = schedule.dates(Date(day.0.saturating_sub(366)), day).last();
        let is_nearer = |next: Date| last.is_none_or(|last| next.0 - day.0 < day.0 - last.0);
        let next = schedule.dates(day, schedule.0.maturity).next();
        let late = self.covers(schedule, unpaid);
        let Some(next) = next.filter(|&it| is_nearer(it) && self.fits(schedule, &[it])) else { return late };
        let may_be_late =
            late.is_some() || last.is_some_and(|it| !bond.paid.contains(&it) && self.fits(schedule, &[it]));
        unpaid.binary_search(&next).ok().filter(|_| !may_be_late).map(|place| place..place + 1)
    }
}

pub async fn declares(client: &Client, seqs: Vec<Seq>) -> anyhow::Result<Vec<Declare>> {
    let mut declares = Vec::new();
    for seq in seqs {
        let entries = client.entries(seq, 1).await?.entries;
        let entry = entries.first().with_context(|| format!("the log does not show transaction {seq}"))?;
        let (date, transaction) =
            (entry.date.parse().map_err(anyhow::Error::msg)?, json::parse(entry.tx.as_bytes(), None)?);
        let (rate, retire_ppm) = match transaction.operation {
            Operation::Declare { rate, retire_ppm, per: None, .. } => (rate, retire_ppm),
            Operation::Declare { rate, per: Some(per), retire_ppm, next, .. } => {
                (Payment { due: date, cash: rate, units: Amount(per.get()), next }.rate(), retire_ppm)
            }
            _ => bail!("transaction {seq} is no declare"),
        };
        let is_former = entry.stream() == FORMER_STREAM && transaction.by == BrokerId::VENUE;
        declares.push(Declare { seq, date, rate, retire_ppm, is_former });
    }
    Ok(declares)
}

/// The `set_date` that reached or passed a date.
async fn opening_of(client: &Client, any: AssetId, date: Date) -> anyhow::Result<LogEntry> {
    let request = HoldersRequest { limit: Some(1), ..holders::at_close_before(any, date) };
    let close = pin!(client.holders(request)).try_next().await?.context("a list of holders has no page")?.at;
    let entries = client.entries(Seq(close + 1), 1).await?.entries;
    entries.into_iter().next().with_context(|| format!("the log does not show how {date} was opened"))
}

/// No index has that transaction, so the log is searched. It is not before the request that switched the formats, unless a
/// recovery has switched those.
async fn start_of_level_2(client: &Client, status: &StatusReply) -> anyhow::Result<Seq> {
    let switches = status.nodes.iter().filter_map(|it| it.metrics.get("formats_switched_seq"));
    let switch = switches.map(|&seq| seq as u64).max().unwrap_or(0);
    let likely = switch.saturating_sub(REQUEST_TRANSACTIONS_MAX as u64) + 1;
    let (mut size, last) = (PageSize::new(), client.query_at(&[], None).await?.seq);
    for (mut from, end) in [(likely, last + 1), (1, likely)] {
        while from < end {
            let page = size.read(end - from, |limit| client.log(Seq(from), limit)).await?;
            if let Some(entry) = page.entries.iter().find(|it| Formats::is_switched_by(&it.transaction)) {
                return Ok(entry.seq);
            }
            ensure!(page.next.0 > from, "the log does not show transaction {from}");
            from = page.next.0;
        }
    }
    bail!("the log does not show when feature level 2 began")
}
