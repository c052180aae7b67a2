//! The venue's bonds, as far as their records bear on their payments.

use std::collections::BTreeSet;

use anyhow::Context;
use keelhaul_clearing::{
    AccountId, Accrual, AssetId, BrokerId, Coupon, Date, Operation, Packed, Schedule, Seq, Transaction,
};
use keelhaul_client::{Client, rpc::AssetRecord};

pub fn by_venue(operations: impl IntoIterator<Item = Operation>) -> Packed<Transaction> {
    operations.into_iter().map(|operation| Transaction { by: BrokerId::VENUE, operation }).collect()
}

/// Every bond. There are none before feature level 2, whose records lack some of the terms.
pub struct Bonds {
    /// The transaction after which the last was read.
    pub at: Seq,
    /// The business date then.
    pub today: Date,
    pub list: Vec<Bond>,
}

impl Bonds {
    pub async fn read(client: &Client) -> anyhow::Result<Self> {
        let (mut list, mut from) = (Vec::new(), AssetId(0));
        loop {
            let page = client.assets_from(from).await?;
            list.extend(page.assets.into_iter().filter_map(Bond::of));
            let Some(next) = page.next else {
                let today = page.date.parse().ok().context("the gateway gave no business date")?;
                return Ok(Self { at: Seq(page.seq), today, list });
            };
            from = AssetId(next);
        }
    }

    /// Reads only the pages that hold some bonds.
    pub async fn read_some(client: &Client, wanted: &BTreeSet<AssetId>) -> anyhow::Result<Vec<Bond>> {
        let (mut list, mut from) = (Vec::new(), wanted.first());
        while let Some(&first) = from {
            let page = client.assets_from(first).await?;
            from = page.next.and_then(|next| wanted.range(AssetId(next)..).next());
            list.extend(page.assets.into_iter().filter_map(Bond::of).filter(|it| wanted.contains(&it.asset)));
        }
        Ok(list)
    }

    /// A `track` for each bond that is untracked and has payments left.
    pub fn to_track(&self) -> Vec<Operation> {
        let track = |it: &Bond| Some(Operation::Track { asset: it.asset, due: it.due_to_track(self.today)? });
        self.list.iter().filter_map(track).collect()
    }

    /// The untracked ones that have matured and are still held, for which [`Self::to_track`] has no guess.
    pub fn perhaps_unredeemed(&self) -> Vec<AssetId> {
        let is_left = |it: &&Bond| {
            let has_matured = it.schedule.next_after(self.today).is_none();
            has_matured && !it.is_tracked && it.supply > 0 && it.due_to_track(self.today).is_none()
        };
        self.list.iter().filter(is_left).map(|it| it.asset).collect()
    }
}

#[derive(Clone)]
pub struct Bond {
    pub asset: AssetId,
    pub symbol: String,
    pub issuer: AccountId,
    pub cash: AssetId,
    pub supply: u64,
    pub schedule: Schedule,
    /// Its first payment date that is not settled, if it is tracked and not redeemed.
    pub due: Option<Date>,
    /// Whether it has an event or a struck cycle, which a `coupon` must wait for.
    pub is_paying: bool,
    is_tracked: bool,
    record_date: Option<Date>,
}

impl Bond {
    fn of(record: AssetRecord) -> Option<Self> {
        let date = |text: &Option<String>| text.as_ref()?.parse().ok();
        let coupon = Coupon {
            rate_bps: record.coupon_bps? as u16,
            frequency: record.frequency? as u8,
            maturity: date(&record.maturity)?,
            end_of_month: record.end_of_month(),
            dated: date(&record.dated),
            day_count: record.day_count().parse().ok()?,
        };
        let accrual = Accrual {
            coupon_hundredths: record.coupon_hundredths? as u8,
            first_coupon: date(&record.first_coupon),
        };
        Some(Self {
            asset: AssetId(record.asset),
            issuer: AccountId(record.issuer?),
            cash: AssetId(record.cash?),
            supply: record.supply,
            schedule: Schedule(coupon, accrual),
            due: date(&record.due),
            is_paying: record.paying() || record.cycle() == "struck",
            is_tracked: record.tracked(),
            record_date: date(&record.record_date),
            symbol: record.symbol,
        })
    }

    /// If it is untracked, the first payment that it seems to owe: the one that it is suspended for, or else the next.
    /// A venue that has no date yet owes nothing for the years since 1970.
    pub fn due_to_track(&self, today: Date) -> Option<Date> {
        let unpaid = self.record_date.filter(|&date| date <= today && self.schedule.pays_on(date));
        unpaid.or(self.schedule.next_after(today)).filter(|_| !self.is_tracked && today > Date::default())
    }
}
