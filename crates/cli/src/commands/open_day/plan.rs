//! Which payments a new date makes due, and which of them their issuers can fund.

use std::{collections::BTreeMap, fmt::Display};

use keelhaul_clearing::{
    AccountId, Accrual, Amount, AssetId, Coupon, Date, Operation, Payment, Schedule, Seq, Status, WHOLE_PPM,
};
use keelhaul_client::{Client, Part, rpc::AssetRecord};
use serde::{Serialize, Serializer};

/// One query reads each of these bonds and its cash for each of their issuers.
const QUERY_BONDS: usize = 200;

#[derive(Serialize)]
pub struct Plan {
    #[serde(rename = "from", serialize_with = "as_text")]
    pub today: Date,
    #[serde(serialize_with = "as_text")]
    pub date: Date,
    /// The oldest first, which is the order in which an issuer's cash goes to them.
    pub payments: Vec<Due>,
    pub short: Vec<Shortfall>,
}

/// What one bond owes.
#[derive(Serialize)]
pub struct Due {
    pub asset: AssetId,
    pub symbol: String,
    pub issuer: AccountId,
    pub cash: AssetId,
    #[serde(flatten, serialize_with = "as_fields")]
    pub payment: Payment,
    /// The pot.
    #[serde(serialize_with = "as_text")]
    pub amount: Amount,
    #[serde(serialize_with = "as_text")]
    pub state: State,
    /// The record date of some other event, which has to make way.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub displaced: Option<String>,
    /// The record date that is still to be announced.
    #[serde(skip)]
    marker: Option<Date>,
    #[serde(skip)]
    supply: u64,
}

#[derive(Clone, Copy, PartialEq, derive_more::Display)]
#[display(rename_all = "snake_case")]
pub enum State {
    Ready,
    Declared,
    /// Its `declare` has this status, or would have.
    #[display("{}", _0.name())]
    Held(Status),
    /// Its record date is a coupon's own, and has come. Either the date was moved past an undeclared coupon by other means, or
    /// the venue has announced that date again, as for a call. Or it is the coupon's eve, and its record date is a later coupon's.
    InDoubt,
}

#[derive(Serialize)]
pub struct Shortfall {
    pub issuer: AccountId,
    pub cash: AssetId,
    #[serde(serialize_with = "as_text")]
    pub owed: u128,
    #[serde(serialize_with = "as_text")]
    pub available: u64,
}

fn as_text<S: Serializer>(value: &impl Display, out: S) -> Result<S::Ok, S::Error> {
    out.collect_str(value)
}

fn as_fields<S: Serializer>(payment: &Payment, out: S) -> Result<S::Ok, S::Error> {
    let (due, rate) = (payment.due.to_string(), payment.rate.to_string());
    out.collect_map([("kind", kind(payment)), ("due", &due), ("rate", &rate)])
}

pub fn kind(payment: &Payment) -> &'static str {
    if payment.next.is_some() { "coupon" } else { "redemption" }
}

/// The cash that each issuer has available.
type Funds = BTreeMap<(AccountId, AssetId), u64>;

impl Plan {
    pub async fn make(client: &Client, today: Date, date: Date) -> anyhow::Result<Self> {
        // A venue that gets its first date owes nothing for the years since 1970.
        let after = if today == Date::default() { date } else { today };
        let (mut payments, mut next, mut seq) = (Vec::new(), Some(0), Seq(0));
        while let Some(from) = next {
            let page = client.assets_from(AssetId(from)).await?;
            (next, seq) = (page.next, Seq(page.seq));
            payments.extend(page.assets.into_iter().filter_map(|record| Due::of(record, after, date)));
        }
        let funds = read_books(client, &mut payments, seq).await?;
        payments.sort_by_key(|it| (it.payment.due, it.asset));
        let mut plan = Self { today, date, payments, short: Vec::new() };
        plan.allot(&funds);
        Ok(plan)
    }

    fn allot(&mut self, funds: &Funds) {
        let (mut left, mut owed) = (funds.clone(), BTreeMap::<_, u128>::new());
        for due in self.payments.iter_mut().filter(|it| it.state == State::Ready) {
            *owed.entry((due.issuer, due.cash)).or_default() += u128::from(due.amount.0);
            let left = left.entry((due.issuer, due.cash)).or_default();
            match left.checked_sub(due.amount.0) {
                Some(rest) => *left = rest,
                None => due.state = State::Held(Status::InsufficientFunds),
            }
        }
        let all = owed.into_iter().map(|(key @ (issuer, cash), owed)| Shortfall {
            issuer,
            cash,
            owed,
            available: funds[&key],
        });
        self.short = all.filter(|it| it.owed > it.available.into()).collect();
    }
}

/// Works out each pot, which leaves out the issuer's own holding.
async fn read_books(client: &Client, payments: &mut [Due], seq: Seq) -> anyhow::Result<Funds> {
    let mut funds = Funds::new();
    payments.sort_by_key(|it| it.issuer);
    for bonds in payments.chunks_mut(QUERY_BONDS) {
        let mut issuers = Vec::from_iter(bonds.iter().map(|it| it.issuer));
        let mut assets = Vec::from_iter(bonds.iter().flat_map(|it| [it.asset, it.cash]));
        issuers.dedup();
        assets.sort();
        assets.dedup();
        let reply = client.query_part(&issuers, &Part { assets, ..Part::default() }, Some(seq)).await?;
        let books = BTreeMap::from_iter(reply.accounts.iter().map(|it| (AccountId(it.account), it)));
        for due in bonds {
            let books = books.get(&due.issuer);
            let held = |asset: AssetId| books.and_then(|it| it.balances.get(&asset.0)).copied().unwrap_or(0);
            let reserved =
                books.and_then(|it| it.reserved.as_ref()?.amounts.get(&due.cash.0)).copied().unwrap_or(0);
            funds.insert((due.issuer, due.cash), held(due.cash) - reserved);
            match due.payment.pot(Amount(due.supply.saturating_sub(held(due.asset)))) {
                Some(pot) => due.amount = pot,
                None => due.state = State::Held(Status::Overflow),
            }
        }
    }
    Ok(funds)
}

impl Due {
    /// It is `None` too for what is no bond, and before feature level 2.
    fn of(record: AssetRecord, after: Date, through: Date) -> Option<Self> {
        let date = |text: &Option<String>| text.as_ref()?.parse::<Date>().ok();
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
        let (schedule, record_date) = (Schedule(coupon, accrual), date(&record.record_date));
        let eve = |date: Date| Date(date.0 - 1);
        // A `declare` on any later date would have replaced it for good.
        let reached = record_date.filter(|&date| Date::default() < date && date <= after);
        let is_coupon_date = |date| schedule.next_after(eve(date)) == Some(date);
        let doubtful = reached.filter(|&date| is_coupon_date(date));
        let mut payment = schedule.due(doubtful.map(eve).or(reached).unwrap_or(after), through)?;
        // A `declare` by hand on the eve leaves this, and so does the announcement of a call.
        let may_be_paid = eve(payment.due) == after
            && record_date.is_some_and(|date| date > payment.due && is_coupon_date(date));
        // The coupon's own date keeps it in doubt for later runs.
        let marker = if may_be_paid { payment.due } else { eve(payment.due) };
        let other = record_date.filter(|date| ![marker, payment.due].contains(date));
        payment.next = payment.next.map(|next| other.filter(|&date| date > through).unwrap_or(next));
        let is_paying = record.paying() || record.cycle() == "struck";
        Some(Self {
            asset: AssetId(record.asset),
            issuer: AccountId(record.issuer?),
            cash: AssetId(record.cash?),
            payment,
            amount: Amount(0),
            state: match doubtful {
                Some(_) => State::InDoubt,
                None if may_be_paid => State::InDoubt,
                None if is_paying => State::Held(Status::StillPaying),
                None => State::Ready,
            },
            displaced: other.map(|date| date.to_string()),
            marker: (payment.due > after && record_date != Some(marker)).then_some(marker),
            supply: record.supply,
            symbol: record.symbol,
        })
    }

    pub fn announcement(&self) -> Option<Operation> {
        self.marker.map(|date| Operation::Announce { asset: self.asset, record_date: Some(date) })
    }

    pub fn declaration(&self) -> Operation {
        let Payment { rate, next, .. } = self.payment;
        Operation::Declare {
            asset: self.asset,
            rate,
            retire_ppm: if next.is_none() { WHOLE_PPM } else { 0 },
            next,
        }
    }
}
