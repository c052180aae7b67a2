//! Execution: the checks of each operation in the contract's order, and then its effect.
//!
//! A check that fails ends the transaction with its [`Status`], so inside this module a status is an
//! error. Nothing is written before the last check has passed, except legs and the use of
//! authorities' limits, which are taken back.

mod administration;
mod authorities;
mod books;
mod coupons;
mod entitlements;
mod events;
mod foresight;
mod gross;
mod imports;
mod instructions;
mod movement;
mod netting;
mod orders;
mod reservations;
mod rule_call;
mod settlement;

pub use events::Claim;
pub use foresight::{call_rules, execute_movements};
pub use imports::answer;
pub use netting::Netting;
pub use settlement::{SETTLE_COST_MAX, Shortfall, settlement_legs, try_settlement};

use crate::{
    Account, Amount, Authority, BrokerId, Detail, OpenItems, Operation, Order, Outcome, Reason, Rules,
    SettledLeg, Status, Transaction, View, Write, tables::RateUnits, transaction::ensure,
};

/// What a transaction that ends `ok` comes to.
#[derive(Default)]
struct Done {
    amount: Amount,
    detail: Option<Detail>,
}

impl Done {
    fn with_legs(amount: Amount, legs: Vec<SettledLeg>) -> Self {
        Self { amount, detail: Detail::recorded(legs, Vec::new()) }
    }
}

impl From<()> for Done {
    fn from((): ()) -> Self {
        Self::default()
    }
}

impl From<Amount> for Done {
    fn from(amount: Amount) -> Self {
        Self { amount, detail: None }
    }
}

/// Why a transaction did not.
struct Stop {
    status: Status,
    reason: Option<Reason>,
    member: Option<u8>,
}

impl Stop {
    fn at_member(self, place: usize) -> Self {
        Self { member: Some(place as u8), ..self }
    }
}

impl From<Status> for Stop {
    fn from(status: Status) -> Self {
        Self { status, reason: None, member: None }
    }
}

impl From<Reason> for Stop {
    fn from(reason: Reason) -> Self {
        Self { status: reason.status(), reason: Some(reason), member: None }
    }
}

/// Gives verdicts both on a view and on legs that are netted on top of it, as every kind of transaction needs.
pub trait AllRules<V: View>: Rules<V> + for<'a> Rules<Netting<'a>> {}

impl<V: View, R: Rules<V> + for<'a> Rules<Netting<'a>>> AllRules<V> for R {}

/// Runs one transaction, which must have passed [`Transaction::check`] and [`Transaction::check_level`].
#[inline]
pub fn execute<V: View>(transaction: &Transaction, view: &mut V, rules: &mut impl AllRules<V>) -> Outcome {
    execute_in_detail(transaction, view, rules).0
}

/// As [`execute`], and also gives what [`for_each_leg`](crate::for_each_leg) needs beyond the outcome.
pub fn execute_in_detail<V: View>(
    transaction: &Transaction,
    view: &mut V,
    rules: &mut impl AllRules<V>,
) -> (Outcome, Option<Detail>) {
    // Nearly all traffic is single movements, which are spared the large frame of `dispatch`.
    let result = match &transaction.operation {
        Operation::Move(movement) if !view.is_day_closed() => {
            gross::settle_one(movement, transaction.by, view, rules)
        }
        operation => dispatch(operation, transaction.by, view, rules),
    };
    match result {
        Ok(Done { amount, detail }) => (Outcome { status: Status::Ok, amount }, detail),
        Err(Stop { status, reason, member }) => {
            let detail = reason.map(|reason| Detail::Stopped(reason, member));
            (Outcome { status, amount: Amount(0) }, detail.or(member.map(Detail::FailedMember)))
        }
    }
}

#[inline(never)]
fn dispatch<V: View>(
    operation: &Operation,
    by: BrokerId,
    view: &mut V,
    rules: &mut impl AllRules<V>,
) -> Result<Done, Stop> {
    use Operation as Op;
    use administration as admin;

    ensure(!(view.is_day_closed() && operation.profile().moves_balances), Status::DayClosed)?;
    ensure(by == BrokerId::VENUE || !operation.is_venue_only(), Status::NotPermitted)?;
    Ok(match *operation {
        Op::Move(ref movement) => gross::settle_one(movement, by, view, rules)?,
        Op::Atomic(ref movements) => gross::settle_group(movements, by, view, rules)?,
        Op::SetAuthority { account, broker, allowed, band_bps, limit } => {
            let record = allowed.then_some(Authority::new(band_bps, limit));
            admin::set_authority(view, by, account, broker, record)?.into()
        }

        Op::OpenAccounts { first, count, broker, class } => {
            admin::open_accounts(view, first, count, Account { broker, class, frozen: false })?.into()
        }
        Op::SetFrozen { account, frozen } => admin::set_frozen(view, account, frozen)?.into(),
        Op::SetAccount { account, broker, class } => admin::set_account(view, account, broker, class)?,
        Op::ListAsset { asset, ref listing, accrual, decimals } => {
            admin::list_asset(view, asset, listing, accrual.unwrap_or_default(), decimals)?.into()
        }
        Op::SetDecimals { asset, decimals } => admin::set_decimals(view, asset, decimals)?.into(),
        Op::SetTolerance { asset, amount } => admin::set_tolerance(view, asset, amount)?.into(),
        Op::SetAsset { asset, suspended, forward } => {
            admin::set_asset(view, asset, suspended, forward)?.into()
        }
        Op::Issue { asset, first, count, amount } => admin::issue(view, asset, first, count, amount)?.into(),
        Op::Retire { asset, account, amount } => admin::retire(view, asset, account, amount)?.into(),
        Op::SetPrice { asset, price } => admin::set_price(view, asset, price)?.into(),
        Op::SetDate { date } => admin::set_date(view, date)?.into(),
        Op::CloseDay { date } => admin::close_day(view, date)?.into(),
        Op::SetDateLimit { days } => {
            view.write(Write::DateLimit(days));
            Done::default()
        }
        Op::SetOpenLimit { broker, limit } => {
            OpenItems::update(view, broker, |items| items.limit = limit.0);
            Done::default()
        }
        Op::SetFeatureLevel { level } => admin::set_feature_level(view, level)?.into(),
        Op::InstallRule { rule, ref module } => admin::install_rule(view, rule, module)?.into(),
        Op::SetRule { asset, rule, param, cost_max, charge_max } => {
            admin::set_rule(view, asset, rule, param, cost_max, charge_max)?.into()
        }

        Op::Reserve { account, reference, ref pledge } => {
            reservations::reserve(view, by, (account, reference), **pledge)?.into()
        }
        Op::Release { account, reference, amount, asset } => {
            reservations::release(view, by, (account, reference), (amount, asset))?
        }
        Op::Capture { account, reference, amount, asset } => {
            reservations::capture(view, by, (account, reference), (amount, asset), rules)?
        }

        Op::Instruct { id, ref deal, held } => instructions::instruct(view, by, id, **deal, held)?.into(),
        Op::SetHold { id, held } => instructions::set_hold(view, by, id, held)?.into(),
        Op::Cancel { id } => instructions::cancel(view, by, id)?.into(),
        Op::Settle { ref items, asset } => settlement::settle(view, by, items, asset, rules)?,

        Op::Announce { asset, record_date } => events::announce(view, by, asset, record_date)?.into(),
        Op::Declare { asset, rate, retire_ppm, next, per, extra } => {
            let per = per.map(|per| RateUnits(Amount(per.get()))).unwrap_or_default();
            events::declare(view, by, asset, (rate, per), retire_ppm, next, extra.unwrap_or(false))?.into()
        }
        Op::Coupon { asset, date, outside } => coupons::coupon(view, by, asset, date, outside)?.into(),
        Op::Track { asset, due } => coupons::track(view, asset, due)?.into(),
        Op::PayHolders { asset, first, count } => events::pay_holders(view, by, asset, first, count)?,

        Op::Order { account, asset, cash_amount, units } => {
            orders::order(view, account, asset, Order { cash: cash_amount, units, maker: by }, rules)?
        }
        Op::WithdrawOrder { account, asset, closed } => {
            orders::withdraw(view, by, account, asset, closed)?.into()
        }
        Op::CutOff { asset } => orders::cut_off(view, by, asset)?.into(),
        Op::Strike { asset, price, fill_ppm } => orders::strike(view, by, asset, price, fill_ppm)?.into(),
        Op::FillOrders { asset, first, count } => orders::fill(view, by, asset, first, count)?,
    })
}
