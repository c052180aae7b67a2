//! Which payments a new date makes due, and which of them their issuers can fund.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
};

use futures_util::{TryStreamExt, stream};
use keelhaul_clearing::{
    AccountId, Accrual, Amount, AssetId, BrokerId, Coupon, Date, FeatureLevel, Operation, Payment, Schedule,
    Seq, Status, Transaction,
};
use keelhaul_client::{
    Client, Code, Part,
    rpc::{AssetRecord, CouponHistory, StatusReply},
};
use serde::{Serialize, Serializer};

use super::{
    history::{self, Answer, Answers, Question},
    holders::{self, Owed},
    missed, surplus,
};

/// One query reads each of these bonds and its cash for each of their issuers.
const QUERY_BONDS: usize = 200;
/// So many questions are put to the history at a time.
pub const READS_AT_ONCE: usize = 4;

#[derive(Serialize)]
pub struct Plan {
    #[serde(rename = "from", serialize_with = "as_text")]
    pub today: Date,
    #[serde(serialize_with = "as_text")]
    pub date: Date,
    /// The oldest first, which is the order in which an issuer's cash goes to them.
    pub payments: Vec<Due>,
    pub short: Vec<Shortfall>,
    /// The transaction up to which the history was read.
    #[serde(skip)]
    pub at: Seq,
    /// Whether a `declare` can state any fraction.
    #[serde(skip)]
    has_level_3: bool,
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
    #[serde(serialize_with = "as_text")]
    pub question: Question,
    /// The latest transactions that may have paid it.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub other_declares: Vec<String>,
    /// Whether it is in doubt because others hold the bond than at the close before its date.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub holders_changed: bool,
    /// If so, what each holder of that close is owed, once the last of its dates has come.
    #[serde(skip_serializing_if = "Option::is_none")]
    owed: Option<Vec<Owed>>,
    #[serde(skip)]
    pub schedule: Schedule,
    /// The dates whose payments it joins.
    #[serde(serialize_with = "as_texts")]
    pub dates: Vec<Date>,
    /// The declares by hand that count as other dates' payments.
    #[serde(skip_serializing_if = "Vec::is_empty", serialize_with = "as_counted")]
    pub counted: Vec<(Seq, Vec<Date>)>,
    /// The record date of some other event, which has to make way.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub displaced: Option<String>,
    /// The record date that is still to be announced.
    #[serde(skip)]
    record_date: Option<Date>,
    /// Whether it is late, and the history has nothing of this command's for the bond.
    #[serde(skip)]
    pub is_missed: bool,
    #[serde(skip)]
    supply: u64,
    /// Whether the rounded rate is known to be exact for these holders, though not for all that the supply allows.
    #[serde(skip)]
    is_rounded: bool,
}

#[derive(Clone, Copy, PartialEq, derive_more::Display)]
#[display(rename_all = "snake_case")]
pub enum State {
    Ready,
    Declared,
    /// Its `declare` has this status, or would have.
    #[display("{}", _0.name())]
    Held(Status),
    /// Somebody else's `declare` may have paid it. Or it is overdue, and this command has never dealt with the bond.
    /// Or the operator has answered another question about it, or the holders have changed.
    InDoubt,
    /// Another run has dealt with the bond since this one's plan.
    Overtaken,
    /// No rate of 12 digits pays its holders exactly.
    #[display("needs_level_3")]
    NeedsLevel3,
    /// The operator says so.
    Paid,
}

impl State {
    pub fn is_done(self) -> bool {
        matches!(self, Self::Declared | Self::Paid)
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

pub fn as_text<S: Serializer>(value: &impl Display, out: S) -> Result<S::Ok, S::Error> {
    out.collect_str(value)
}

fn as_texts<S: Serializer>(dates: &[Date], out: S) -> Result<S::Ok, S::Error> {
    out.collect_seq(texts(dates))
}

fn as_counted<S: Serializer>(counted: &[(Seq, Vec<Date>)], out: S) -> Result<S::Ok, S::Error> {
    out.collect_map(counted.iter().map(|(seq, dates)| (seq.to_string(), texts(dates))))
}

pub fn texts(dates: &[Date]) -> Vec<String> {
    dates.iter().map(Date::to_string).collect()
}

fn as_fields<S: Serializer>(payment: &Payment, out: S) -> Result<S::Ok, S::Error> {
    let (due, rate) = (payment.due.to_string(), payment.rate().to_string());
    let fraction = format!("{}/{}", payment.cash, payment.units);
    out.collect_map([("kind", kind(payment)), ("due", &due), ("rate", &rate), ("fraction", &fraction)])
}

pub fn kind(payment: &Payment) -> &'static str {
    if payment.next.is_some() { "coupon" } else { "redemption" }
}

/// The cash that each issuer has available.
type Funds = BTreeMap<(AccountId, AssetId), u64>;

impl Plan {
    /// It takes out the answers that it uses.
    pub async fn make(
        client: &Client,
        status: &StatusReply,
        today: Date,
        date: Date,
        answers: &mut Answers,
    ) -> anyhow::Result<Self> {
        // A venue that gets its first date owes nothing for the years since 1970.
        let after = if today == Date::default() { date } else { today };
        let (mut bonds, at) = read_bonds(client).await?;
        let mut histories =
            if bonds.is_empty() { Default::default() } else { history::read(client, Seq(0), at).await? };
        let is_new = |bond: &&mut Bond| histories.get(&bond.asset).is_none_or(missed::applies_to);
        missed::find(client, status, bonds.iter_mut().filter(is_new).collect(), &histories, today).await?;
        bonds.retain(|it| !it.owed_dates(histories.get(&it.asset), after, date).is_empty());
        let owing = BTreeSet::from_iter(bonds.iter().map(|it| it.asset));
        histories.retain(|asset, _| owing.contains(asset));
        stream::iter(histories.values_mut().map(Ok))
            .try_for_each_concurrent(READS_AT_ONCE, |it| missed::leave_out_former(client, it))
            .await?;
        let routine = surplus::unless_lost(surplus::routine_bonds(client, &histories).await)?;
        let recall = async |bond: &mut Bond| {
            if let Some(history) = histories.get(&bond.asset) {
                let due = bond.owed_dates(Some(history), after, date)[0];
                bond.early = missed::early_declares(client, history, bond.schedule, due).await?;
                if !routine.contains(&bond.asset) {
                    let earlier =
                        surplus::unless_lost(surplus::declares(client, history, bond.schedule, due).await)?;
                    bond.early.extend(earlier);
                    bond.early.sort();
                    bond.early.dedup();
                }
            }
            anyhow::Ok(())
        };
        stream::iter(bonds.iter_mut().map(Ok)).try_for_each_concurrent(READS_AT_ONCE, &recall).await?;
        let mut payments = Vec::from_iter(bonds.into_iter().filter_map(|bond| {
            let history = histories.remove(&bond.asset).unwrap_or_default();
            Due::of(bond, &history, after, date, answers)
        }));
        let funds = read_books(client, &mut payments, at).await?;
        payments.sort_by_key(|it| (it.payment.due, it.asset));
        let has_level_3 = status.feature_level >= FeatureLevel::THIRD.0.into();
        let mut plan = Self { today, date, payments, short: Vec::new(), at, has_level_3 };
        plan.compare_holders(client, at, |it| it.state != State::Held(Status::StillPaying)).await?;
        plan.check_rounding(client, at).await?;
        plan.allot(&funds);
        Ok(plan)
    }

    /// Puts in doubt each of these payments that is late, and that a `declare` would pay to the wrong holders.
    pub async fn compare_holders(
        &mut self,
        client: &Client,
        now: Seq,
        is_wanted: impl Fn(&Due) -> bool,
    ) -> anyhow::Result<()> {
        let today = self.today;
        let late = self.payments.iter_mut().filter(|it| it.payment.due <= today && is_wanted(it));
        let compare = async |due: &mut Due| {
            if let Some(owed) = holders::owed_if_changed(client, due, today, now).await? {
                // Until the last of its dates has come, nobody knows all the holders, so no transfers can have paid them.
                if due.dates.last() > Some(&today) {
                    (due.state, due.holders_changed, due.question.dates) = (State::InDoubt, true, 0);
                    return Ok(());
                }
                due.amount = Amount(owed.iter().fold(0, |sum, it| it.amount.saturating_add(sum)));
                (due.holders_changed, due.owed) = (true, Some(owed));
                if due.state != State::Paid {
                    due.state = State::InDoubt;
                }
            }
            Ok(())
        };
        stream::iter(late.map(Ok)).try_for_each_concurrent(READS_AT_ONCE, &compare).await
    }

    /// Before level 3, holds each payment that its rounded rate would overpay. Only the operator raises the level.
    pub async fn check_rounding(&mut self, client: &Client, now: Seq) -> anyhow::Result<()> {
        let doubtful = self.payments.iter_mut().filter(|it| {
            let exact = it.payment.declaration(it.asset, Amount(it.supply));
            !self.has_level_3 && it.state == State::Ready && exact.level() == FeatureLevel::THIRD
        });
        let check = async |due: &mut Due| {
            // The status may lag behind an activation, and a dry run does not.
            let operation = due.payment.declaration(due.asset, Amount(due.supply));
            match client.dry_run(&[Transaction { by: BrokerId::VENUE, operation }].iter().collect()).await {
                Ok(_) => return Ok(()),
                Err(failure) if failure.code == Code::Malformed => {}
                Err(failure) => return Err(failure.into()),
            }
            due.is_rounded = holders::bear_rounding(client, due, now).await?;
            if !due.is_rounded {
                due.state = State::NeedsLevel3;
            }
            Ok(())
        };
        stream::iter(doubtful.map(Ok)).try_for_each_concurrent(READS_AT_ONCE, &check).await
    }

    /// A cycle that was struck since the plan may be filled after the close. The next run compares the holders.
    pub async fn hold_unsettled(&mut self, client: &Client) -> anyhow::Result<()> {
        let bonds = BTreeMap::from_iter(read_bonds(client).await?.0.into_iter().map(|it| (it.asset, it)));
        for due in self.payments.iter_mut().filter(|it| it.state == State::Ready) {
            if bonds.get(&due.asset).is_none_or(|bond| bond.is_paying || bond.supply != due.supply) {
                due.state = State::Held(Status::StillPaying);
            }
        }
        Ok(())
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

/// Every bond, and the transaction as of which the last was read.
async fn read_bonds(client: &Client) -> anyhow::Result<(Vec<Bond>, Seq)> {
    let (mut bonds, mut next, mut at) = (Vec::new(), Some(0), Seq(0));
    while let Some(from) = next {
        let page = client.assets_from(AssetId(from)).await?;
        (next, at) = (page.next, Seq(page.seq));
        bonds.extend(page.assets.into_iter().filter_map(Bond::of));
    }
    Ok((bonds, at))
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
                None if due.state == State::Ready => due.state = State::Held(Status::Overflow),
                None => {}
            }
        }
    }
    Ok(funds)
}

/// What a bond's record says that bears on its payments.
pub struct Bond {
    pub asset: AssetId,
    symbol: String,
    pub issuer: AccountId,
    cash: AssetId,
    supply: u64,
    pub schedule: Schedule,
    pub missed: Option<Date>,
    /// The dates that declares paid before this command first dealt with it.
    pub paid: Vec<Date>,
    /// Those of the declares that were made by hand, each with its dates.
    pub counted: Vec<(Seq, Vec<Date>)>,
    /// Whether another of that time paid cash, and fits no date.
    pub may_be_partly_paid: bool,
    /// The declares from before it was last settled that may have paid its next date.
    early: Vec<Seq>,
    record_date: Option<Date>,
    is_paying: bool,
}

fn date(text: &Option<String>) -> Option<Date> {
    text.as_ref()?.parse().ok()
}

impl Bond {
    fn owed_dates(&self, history: Option<&CouponHistory>, today: Date, through: Date) -> Vec<Date> {
        // Of a bond that is new to this command, a record date that has come shows a missed payment too.
        let missed = self.missed.into_iter().chain(self.record_date.filter(|&date| date <= today)).min();
        let after = history.and_then(|it| date(&it.settled_through)).or(missed.map(holders::eve_of));
        self.schedule
            .dates(after.unwrap_or(today), through)
            .filter(|date| !self.paid.contains(date))
            .collect()
    }

    /// It is `None` for any other asset, and before feature level 2.
    fn of(record: AssetRecord) -> Option<Self> {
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
            missed: None,
            paid: Vec::new(),
            counted: Vec::new(),
            may_be_partly_paid: false,
            early: Vec::new(),
            record_date: date(&record.record_date),
            is_paying: record.paying() || record.cycle() == "struck",
            symbol: record.symbol,
        })
    }
}

impl Due {
    fn of(
        bond: Bond,
        history: &CouponHistory,
        today: Date,
        through: Date,
        answers: &mut Answers,
    ) -> Option<Self> {
        let mut dates = bond.owed_dates(Some(history), today, through);
        let Bond { asset, symbol, issuer, cash, supply, schedule, counted, record_date, is_paying, .. } =
            bond;
        let (settled, reached) = (date(&history.settled_through), record_date.filter(|&date| date <= today));
        let last_declare = history.other_declares.last().map(|it| it.seq);
        let question = Question {
            asset,
            seq: Seq(last_declare.or(history.settled_by).unwrap_or(0)),
            dates: dates.len(),
        };
        // A record date from before the second date shows that the bond has been suspended since the first. A later one
        // says nothing of the earlier dates.
        let second = dates.get(1).copied();
        let may_be_partly_paid = second.is_some_and(|second| reached >= Some(second));
        let given = answers.remove(&asset);
        let mut answer = given.as_ref().filter(|(asked, _)| *asked == question).map(|(_, answer)| answer);
        if let Some(Answer::Unpaid(unpaid)) = answer {
            let is_too_broad = unpaid.is_empty() && dates.len() > 1 && bond.may_be_partly_paid;
            if is_too_broad || unpaid.iter().any(|date| !dates.contains(date)) {
                answer = None;
            } else if !unpaid.is_empty() {
                dates.retain(|date| unpaid.contains(date));
            }
        }
        let mut payment = schedule.joined(&dates, through)?;
        let is_overdue = payment.due <= today;
        let is_missed = is_overdue && settled.is_none();
        let state = match answer {
            None if given.is_some() || may_be_partly_paid => State::InDoubt,
            Some(Answer::Paid) => State::Paid,
            None if last_declare.is_some() || !bond.early.is_empty() || is_missed => State::InDoubt,
            None if is_overdue && reached.is_none() => State::Held(Status::NotDue),
            _ if is_paying => State::Held(Status::StillPaying),
            _ => State::Ready,
        };
        let is_to_be_declared = answer.is_some_and(|it| *it != Answer::Paid || payment.next.is_none());
        let to_announce = match is_overdue {
            // Nothing records which dates an answer left out. Unless it is declared now, this has the next run ask again.
            _ if dates.len() < question.dates && !is_missed => second.max(Some(today)),
            // A further date falls due before the answer, and its holders must not change.
            true if is_missed && answer.is_none() && reached.is_none() => {
                dates.iter().copied().find(|&date| date > today).filter(|&date| record_date != Some(date))
            }
            true => (is_to_be_declared && reached.is_none()).then_some(today),
            // The first announcement shows in the history from when this command answers for the bond.
            false => (record_date != Some(payment.due) || settled.is_none()).then_some(payment.due),
        };
        let other = record_date.filter(|&date| date != payment.due && Some(date) != payment.next);
        payment.next = payment.next.map(|next| other.filter(|&date| date > through).unwrap_or(next));
        Some(Self {
            asset,
            symbol,
            issuer,
            cash,
            payment,
            amount: Amount(0),
            state,
            question,
            other_declares: bond
                .early
                .iter()
                .map(Seq::to_string)
                .chain(history.other_declares.iter().map(|it| it.seq.to_string()))
                .collect(),
            holders_changed: false,
            owed: None,
            schedule,
            dates,
            counted,
            displaced: other.map(|date| date.to_string()),
            record_date: to_announce,
            is_missed,
            supply,
            is_rounded: false,
        })
    }

    /// Takes in what others have done since the plan, of which no answer knew. That includes a run on another stream.
    pub fn doubt(&mut self, later: &CouponHistory, is_own: impl Fn(Seq) -> bool) {
        if later.settled_by.is_some_and(|seq| !is_own(Seq(seq))) {
            self.state = State::Overtaken;
        }
        for declare in &later.other_declares {
            (self.state, self.question.seq) = (State::InDoubt, Seq(declare.seq));
            self.other_declares.push(declare.seq.to_string());
        }
    }

    pub fn announcement(&self) -> Option<Operation> {
        self.record_date.map(|date| Operation::Announce { asset: self.asset, record_date: Some(date) })
    }

    /// To remove the record date settles the bond in the history, as a `declare` would.
    pub fn receipt(&self) -> impl Iterator<Item = Operation> {
        let dates = [None].into_iter().chain(self.payment.next.map(Some));
        dates.map(|record_date| Operation::Announce { asset: self.asset, record_date })
    }

    /// Its holdings are still to be retired, which a `declare` of no cash does.
    pub fn is_paid_redemption(&self) -> bool {
        self.state == State::Paid && self.payment.next.is_none()
    }

    pub fn declaration(&self) -> Operation {
        let payment = if self.is_rounded { self.payment.rounded() } else { self.payment };
        let cash = if self.state == State::Paid { Amount(0) } else { payment.cash };
        Payment { cash, ..payment }.declaration(self.asset, Amount(self.supply))
    }
}
