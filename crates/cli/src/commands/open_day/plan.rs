//! Which payments a new date makes due, and which of them their issuers can fund.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    fmt::Display,
};

use keelhaul_clearing::{AccountId, Amount, AssetId, Date, Rate, Seq, Status};
use keelhaul_client::{Client, Part};
use serde::{Serialize, Serializer};

use super::bonds::Bond;

/// One query reads each of these bonds and its cash for each of their issuers.
const QUERY_BONDS: usize = 200;
/// What `rate` is the cash for, as in a `declare`.
const RATE_UNITS: u128 = 1_000_000_000_000;

/// A payment's date and its bond. In this order an issuer's cash goes to them.
pub type Key = (Date, AssetId);

#[derive(Serialize)]
pub struct Plan {
    #[serde(rename = "from", serialize_with = "as_text")]
    pub today: Date,
    #[serde(serialize_with = "as_text")]
    pub date: Date,
    /// Whether that day has been closed, which nothing undoes.
    #[serde(rename = "closed")]
    pub is_closed: bool,
    #[serde(serialize_with = "as_list")]
    pub payments: BTreeMap<Key, Payment>,
    pub short: Vec<Shortfall>,
}

/// What one bond owes for one date.
#[derive(Serialize)]
pub struct Payment {
    pub asset: AssetId,
    pub symbol: String,
    pub issuer: AccountId,
    pub cash: AssetId,
    /// `coupon` or `redemption`.
    pub kind: &'static str,
    #[serde(serialize_with = "as_text")]
    pub due: Date,
    #[serde(flatten, serialize_with = "as_fields")]
    rate: Rate,
    /// The pot.
    #[serde(serialize_with = "as_text")]
    pub amount: u128,
    #[serde(serialize_with = "as_text")]
    pub state: State,
    /// Whether its issuer's cash went to it when the plan was made.
    #[serde(skip)]
    is_funded: bool,
}

#[derive(Clone, Copy, PartialEq, derive_more::Display)]
#[display(rename_all = "snake_case")]
pub enum State {
    Ready,
    Declared,
    /// Its `coupon` has this status, or would have.
    #[display("{}", _0.name())]
    Held(Status),
}

impl State {
    pub fn is_done(self) -> bool {
        matches!(self, Self::Declared | Self::Held(Status::AlreadyPaid))
    }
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

fn as_list<S: Serializer>(payments: &BTreeMap<Key, Payment>, out: S) -> Result<S::Ok, S::Error> {
    out.collect_seq(payments.values())
}

fn as_fields<S: Serializer>(Rate { cash, units }: &Rate, out: S) -> Result<S::Ok, S::Error> {
    let rounded_up = (u128::from(cash.0) * RATE_UNITS).div_ceil(units.0.into());
    out.collect_map([("rate", rounded_up.to_string()), ("fraction", format!("{cash}/{units}"))])
}

/// The cash that each issuer has available.
type Funds = BTreeMap<(AccountId, AssetId), u64>;

impl Plan {
    pub fn new(today: Date, date: Date) -> Self {
        Self { today, date, is_closed: false, payments: BTreeMap::new(), short: Vec::new() }
    }

    /// Adds all that some bonds owe by its date. They were read by the transaction `at`.
    pub async fn add(&mut self, client: &Client, bonds: &[Bond], at: Seq) -> anyhow::Result<()> {
        let mut owing = Vec::from_iter(bonds.iter().filter(|it| it.due.is_some_and(|due| due <= self.date)));
        owing.sort_by_key(|it| it.issuer);
        let (mut funds, mut added) = (Funds::new(), BTreeMap::new());
        for bonds in owing.chunks(QUERY_BONDS) {
            for (bond, (own_holding, available)) in bonds.iter().zip(read_issuers(client, bonds, at).await?) {
                funds.insert((bond.issuer, bond.cash), available);
                let entitled = Amount(bond.supply.saturating_sub(own_holding));
                let dates = std::iter::successors(bond.due, |&date| bond.schedule.next_after(date));
                let due = dates.take_while(|&date| date <= self.date);
                added.extend(due.map(|date| ((date, bond.asset), Payment::of(bond, date, entitled))));
            }
        }
        self.short.extend(allot(&mut added, &funds));
        self.payments.append(&mut added);
        Ok(())
    }

    /// Takes out of the payments that could be sent now each that would use cash which is meant for an older one. That one
    /// waits for its bond, which is among those that are `overdue`.
    pub fn withhold(&mut self, sendable: &mut BTreeSet<Key>, overdue: &[Bond]) {
        let (overdue, mut reserved) =
            (HashSet::<_>::from_iter(overdue.iter().map(|it| it.asset)), HashSet::new());
        for (key, payment) in self.payments.iter_mut().filter(|(_, it)| !it.state.is_done()) {
            let cash = (payment.issuer, payment.cash);
            if payment.is_funded && overdue.contains(&payment.asset) && !sendable.contains(key) {
                reserved.insert(cash);
            } else if !payment.is_funded
                && payment.amount <= Amount::MAX.0.into()
                && reserved.contains(&cash)
                && sendable.remove(key)
            {
                payment.state = State::Held(Status::InsufficientFunds);
            }
        }
    }

    /// Takes in how the bonds stand that are still overdue. Somebody else may have settled any payment of the others.
    pub fn follow(&mut self, overdue: &[Bond]) {
        let overdue = HashMap::<_, _>::from_iter(overdue.iter().map(|it| (it.asset, it)));
        for payment in self.payments.values_mut().filter(|it| !it.state.is_done()) {
            payment.state = match overdue.get(&payment.asset) {
                Some(bond) if bond.due < Some(payment.due) => State::Held(Status::NotDue),
                Some(bond) if bond.due == Some(payment.due) && bond.is_paying => {
                    State::Held(Status::StillPaying)
                }
                Some(bond) if bond.due == Some(payment.due) => payment.state,
                _ => State::Held(Status::AlreadyPaid),
            };
        }
    }
}

impl Payment {
    fn of(bond: &Bond, due: Date, entitled: Amount) -> Self {
        let (coupon, is_last) = (bond.schedule.coupon(due), bond.schedule.next_after(due).is_none());
        let rate = if is_last { Rate { cash: coupon.cash + coupon.units, ..coupon } } else { coupon };
        let amount = rate.of(entitled);
        Self {
            asset: bond.asset,
            symbol: bond.symbol.clone(),
            issuer: bond.issuer,
            cash: bond.cash,
            kind: if is_last { "redemption" } else { "coupon" },
            due,
            rate,
            amount,
            is_funded: false,
            state: match bond.is_paying {
                true => State::Held(Status::StillPaying),
                _ if amount > Amount::MAX.0.into() => State::Held(Status::Overflow),
                _ => State::Ready,
            },
        }
    }
}

/// Gives each issuer's cash to its payments in order, holds those that it does not cover, and lists who is short.
fn allot(payments: &mut BTreeMap<Key, Payment>, funds: &Funds) -> Vec<Shortfall> {
    let (mut left, mut owed) = (funds.clone(), BTreeMap::<_, u128>::new());
    let mut unfunded = HashSet::new();
    for payment in payments.values_mut().filter(|it| it.state != State::Held(Status::Overflow)) {
        *owed.entry((payment.issuer, payment.cash)).or_default() += payment.amount;
        let left = left.entry((payment.issuer, payment.cash)).or_default();
        if unfunded.contains(&payment.asset) {
            payment.state = State::Held(Status::NotDue);
        } else if let Some(rest) = left.checked_sub(payment.amount as u64) {
            (*left, payment.is_funded) = (rest, true);
        } else {
            payment.state = State::Held(Status::InsufficientFunds);
            unfunded.insert(payment.asset);
        }
    }
    let all = owed.into_iter().map(|(key @ (issuer, cash), owed)| Shortfall {
        issuer,
        cash,
        owed,
        available: funds[&key],
    });
    all.filter(|it| it.owed > it.available.into()).collect()
}

/// For each bond, how much of it its issuer holds, and how much of its cash that has available.
async fn read_issuers(client: &Client, bonds: &[&Bond], at: Seq) -> anyhow::Result<Vec<(u64, u64)>> {
    let mut issuers = Vec::from_iter(bonds.iter().map(|it| it.issuer));
    let mut assets = Vec::from_iter(bonds.iter().flat_map(|it| [it.asset, it.cash]));
    issuers.dedup();
    assets.sort();
    assets.dedup();
    let reply = client.query_part(&issuers, &Part { assets, ..Part::default() }, Some(at)).await?;
    let books = BTreeMap::from_iter(reply.accounts.iter().map(|it| (AccountId(it.account), it)));
    let of_bond = |bond: &&Bond| {
        let books = books.get(&bond.issuer);
        let held = |asset: AssetId| books.and_then(|it| it.balances.get(&asset.0)).copied().unwrap_or(0);
        let reserved = books.and_then(|it| it.reserved.as_ref()?.amounts.get(&bond.cash.0));
        (held(bond.asset), held(bond.cash) - reserved.unwrap_or(&0))
    };
    Ok(bonds.iter().map(of_bond).collect())
}
