//! The plan and its outcome, for a person to read.

use super::plan::{Payment, Plan, Shortfall, State};
use crate::{
    amounts::{Catalog, Measure},
    listing::print_table,
};

pub fn before(plan: &Plan, assets: &Catalog) {
    let Plan { today, date, payments, short, .. } = plan;
    match date > today {
        true => say!("The business date moves from {today} to {date}."),
        false => say!("The business date is {date} already."),
    }
    let coupons = payments.values().filter(|it| it.kind == "coupon").count();
    say!("Coupons due: {coupons}. Redemptions due: {}.", payments.len() - coupons);
    let mut rows = Vec::from_iter(payments.values());
    rows.sort_by_key(|it| it.state == State::Ready);
    print_payments(&rows, assets);
    if !short.is_empty() {
        say!("Issuers that are short:");
    }
    let row = |it: &Shortfall| {
        let words = |amount: u128| assets.words(it.cash.0, Measure::Quantity, amount as i128);
        [
            it.issuer.to_string(),
            assets.name(it.cash),
            words(it.owed),
            words(it.owed - u128::from(it.available)),
        ]
    };
    print_table(["issuer", "cash", "owes", "lacks"], short.iter().map(row));
}

pub fn after(plan: &Plan, assets: &Catalog) {
    let left = Vec::from_iter(plan.payments.values().filter(|it| !it.state.is_done()));
    let declared = plan.payments.values().filter(|it| it.state == State::Declared).count();
    let state =
        if plan.is_closed { "stays closed, so nothing moves until you open a later day" } else { "is open" };
    say!("{} {state}. Payments declared now: {declared}.", plan.date);
    if !left.is_empty() {
        say!(
            "Not declared: {}. docs/operators/business-day.md says what to do about each state.",
            left.len()
        );
        print_payments(&left, assets);
    }
}

fn print_payments(rows: &[&Payment], assets: &Catalog) {
    let row = |it: &&Payment| {
        let amount = assets.words(it.cash.0, Measure::Quantity, it.amount as i128);
        let (asset, kind, issuer) = (it.asset.to_string(), it.kind.to_owned(), it.issuer.to_string());
        [asset, it.symbol.clone(), kind, it.due.to_string(), issuer, amount, it.state.to_string()]
    };
    print_table(["asset", "symbol", "payment", "due", "issuer", "amount", "state"], rows.iter().map(row));
}
