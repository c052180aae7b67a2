//! The declares by hand that have paid more than the coupons which were settled since.
//!
//! To settle a bond empties its history's list of declares, whichever coupons those were for. So the earlier lists are read.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, ensure};
use keelhaul_clearing::{AssetId, Date, Operation, Schedule, Seq, WHOLE_PPM};
use keelhaul_client::{Client, Failure, rpc::CouponHistory};

use super::{history, holders, missed};

/// Settlements that are no further apart are read together.
const GAP_MAX: u64 = 1_000;
/// The rate that repays a millionth of the face value.
const RATE_OF_PPM: u64 = 1_000_000;

/// The bonds whose last settlement was a `declare` that no other came before. Most are, so they are found without a question
/// about each.
pub async fn routine_bonds(
    client: &Client,
    histories: &HashMap<AssetId, CouponHistory>,
) -> anyhow::Result<HashSet<AssetId>> {
    let mut settlements =
        Vec::from_iter(histories.iter().filter_map(|(&asset, it)| Some((it.settled_by?, asset))));
    settlements.sort();
    let mut routine = HashSet::new();
    for group in settlements.chunk_by(|one, next| next.0 - one.0 <= GAP_MAX) {
        let (mut from, last) = (group[0].0, group[group.len() - 1].0);
        let mut before = history::read(client, Seq(0), Seq(from - 1)).await?;
        before.retain(|_, it| !it.other_declares.is_empty());
        let mut declared: HashSet<_> = before.into_keys().collect();
        while from <= last {
            let page = client.log(Seq(from), last + 1 - from).await?;
            for entry in &page.entries {
                if let Operation::Declare { asset, .. } = entry.transaction.operation
                    && declared.insert(asset)
                    && group.binary_search(&(entry.seq.0, asset)).is_ok()
                {
                    routine.insert(asset);
                }
            }
            ensure!(page.next.0 > from, "the log does not show transaction {from}");
            from = page.next.0;
        }
    }
    Ok(routine)
}

/// The declares that the history has forgotten, if all that was declared exceeds what was settled by the coupon `due`.
pub async fn declares(
    client: &Client,
    history: &CouponHistory,
    schedule: Schedule,
    due: Date,
) -> anyhow::Result<Vec<Seq>> {
    let interest = |rate: u64, retire_ppm: u32| rate.saturating_sub(u64::from(retire_ppm) * RATE_OF_PPM);
    // Its rate may have been rounded down.
    let coupon = |date| {
        let payment = schedule.joined(&[date], date);
        payment.map_or(0, |it| interest(it.rate().0, it.next.map_or(WHOLE_PPM, |_| 0)).saturating_sub(1))
    };
    let (mut surplus, mut by_hand) = (0_u64, Vec::new());
    for Period { settlement, after, through, declares } in periods(client, history).await?.into_iter().rev() {
        surplus =
            declares.iter().map(|it| interest(it.rate.0, it.retire_ppm)).fold(surplus, u64::saturating_add);
        surplus = schedule.dates(after, through).map(coupon).fold(surplus, u64::saturating_sub);
        by_hand.extend(declares.iter().filter(|it| !it.is_former && it.seq != settlement).map(|it| it.seq));
    }
    by_hand.retain(|_| surplus >= coupon(due).max(1));
    Ok(by_hand)
}

/// No day may depend for ever on a part of the history that is lost.
pub fn unless_lost<T: Default>(found: anyhow::Result<T>) -> anyhow::Result<T> {
    match found {
        Err(error) if error.downcast_ref::<Failure>().is_some_and(|it| !it.code.is_retryable()) => {
            remark!("warning: cannot look for coupons that were declared long before their dates ({error})");
            Ok(T::default())
        }
        found => found,
    }
}

/// From one settlement of a bond to the next.
struct Period {
    settlement: Seq,
    after: Date,
    through: Date,
    /// The settlement is among them, unless it was an answer of `--paid`.
    declares: Vec<missed::Declare>,
}

/// The latest first, back to the last in which only this command declared anything.
async fn periods(client: &Client, history: &CouponHistory) -> anyhow::Result<Vec<Period>> {
    let settled_on = |it: &CouponHistory| it.settled_through.as_ref()?.parse::<Date>().ok();
    let (asset, mut settled, mut periods) =
        (history.asset, history.settled_by.zip(settled_on(history)), Vec::new());
    while let Some((seq, through)) = settled {
        let (settlement, entries) = (Seq(seq), client.log(Seq(seq), 1).await?.entries);
        let entry = entries.first().with_context(|| format!("the log does not show transaction {seq}"))?;
        let is_declare = match entry.transaction.operation {
            // A bond's first announcement empties no list.
            Operation::Announce { record_date: Some(_), .. } => break,
            Operation::Announce { .. } => false,
            _ => true,
        };
        let before = history::before(client, asset, seq).await?;
        let mut seqs = history::all_declares(client, &before).await?;
        if is_declare && seqs.is_empty() {
            break;
        }
        seqs.extend(is_declare.then_some(settlement));
        let declares = missed::declares(client, seqs).await?;
        let starts = declares.iter().map(|it| holders::eve_of(it.date));
        let after = match before.settled_by.zip(settled_on(&before)) {
            Some((seq, date)) if declares.iter().all(|it| it.seq.0 > seq) => date,
            _ => starts.fold(through, Date::min),
        };
        periods.push(Period { settlement, after, through, declares });
        settled = before.settled_by.zip(settled_on(&before));
    }
    Ok(periods)
}
