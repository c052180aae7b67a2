//! The plan and its outcome, for a person to read.

use super::plan::{Payment, Plan, State};

const ROWS_MAX: usize = 25;

pub fn before(plan: &Plan) {
    let Plan { today, date, payments, short, .. } = plan;
    match date > today {
        true => say!("The business date moves from {today} to {date}."),
        false => say!("The business date is {date} already."),
    }
    let coupons = payments.values().filter(|it| it.kind == "coupon").count();
    say!("Coupons due: {coupons}. Redemptions due: {}.", payments.len() - coupons);
    let mut rows = Vec::from_iter(payments.values());
    rows.sort_by_key(|it| it.state == State::Ready);
    print_payments(&rows);
    print_table(
        &format!("Issuers that are short:\n{:>10} {:>10} {:>20} {:>20}", "issuer", "cash", "owes", "lacks"),
        short.iter().map(|it| {
            format!(
                "{:>10} {:>10} {:>20} {:>20}",
                it.issuer.0,
                it.cash.0,
                it.owed,
                it.owed - u128::from(it.available)
            )
        }),
    );
}

pub fn after(plan: &Plan) {
    let left = Vec::from_iter(plan.payments.values().filter(|it| !it.state.is_done()));
    let declared = plan.payments.values().filter(|it| it.state == State::Declared).count();
    let state =
        if plan.is_closed { "stays closed, so nothing moves until you open a later day" } else { "is open" };
    say!("{} {state}. Payments declared now: {declared}.", plan.date);
    if !left.is_empty() {
        say!(
            "Not declared: {}. docs/operators/opening-a-day.md says what to do about each state.",
            left.len()
        );
        print_payments(&left);
    }
}

fn print_payments(rows: &[&Payment]) {
    let line = |[asset, symbol, kind, due, issuer, amount, state]: [&dyn ToString; 7]| {
        let [asset, symbol, kind, due, issuer, amount, state] =
            [asset, symbol, kind, due, issuer, amount, state].map(ToString::to_string);
        format!("{asset:>10} {symbol:<14} {kind:<10} {due:<10} {issuer:>10} {amount:>20}  {state}")
    };
    print_table(
        &line([&"asset", &"symbol", &"payment", &"due", &"issuer", &"amount", &"state"]),
        rows.iter()
            .map(|it| line([&it.asset, &it.symbol, &it.kind, &it.due, &it.issuer, &it.amount, &it.state])),
    );
}

fn print_table(heading: &str, rows: impl ExactSizeIterator<Item = String>) {
    let count = rows.len();
    if count > 0 {
        say!("{heading}");
    }
    rows.take(ROWS_MAX).for_each(|row| say!("{row}"));
    if count > ROWS_MAX {
        say!("and {} more, which --json lists.", count - ROWS_MAX);
    }
}
